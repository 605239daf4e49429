#include "storage/state_file.hpp"

#include "storage/sealed.hpp"

namespace tw::storage {
namespace {

constexpr std::size_t slot_count = 3;
constexpr std::size_t mark_slot = 2;
constexpr std::size_t min_slot_bytes = 256;

}  // namespace

void StateFile::create(Disk& disk, std::uint64_t log_id) {
  const std::size_t slot_bytes = round_up(min_slot_bytes, disk.block_bytes());
  const Bytes sealed = seal(to_bytes(State{.log_id = log_id}));
  invariant(sealed.size() <= min_slot_bytes, "the state fits its slot");
  Bytes content(slot_count * slot_bytes, 0);
  for (const std::size_t slot : {0, 1}) std::ranges::copy(sealed, &content[slot * slot_bytes]);
  write_atomically(disk, name, content);
}

StateFile::StateFile(Disk& disk, Access access)
    : file_(disk.open(name, access, Caching::cached)),
      slot_bytes_(round_up(min_slot_bytes, disk.block_bytes())) {
  const std::string path = disk.describe(name);
  if (!file_) throw Damaged("{} is missing", path);
  // A killed process may have left its last save unsynced, and the next must not tear the other slot too.
  if (access == Access::write) file_->sync();

  Bytes content(slot_count * slot_bytes_, 0);
  file_->read(0, content);
  const auto slot = [&](std::size_t which) {
    return ByteView{content}.subspan(which * slot_bytes_, slot_bytes_);
  };
  const auto first = unseal<State>(slot(0), 0, path);
  const auto second = unseal<State>(slot(1), 0, path);
  if (!first && !second) throw Damaged("{} is damaged: neither copy of the ballot can be read", path);
  durable_slot_ = !first || (second && second->serial > first->serial) ? 1 : 0;
  state_ = durable_slot_ == 0 ? *first : *second;

  const auto mark = unseal<Tail>(slot(mark_slot), state_.log_id, path);
  const bool further = mark && mark->segment >= state_.open_from && mark->last > state_.tail.last;
  synced_ = further ? *mark : state_.tail;
}

void StateFile::save(const State& state) {
  const std::uint64_t serial = state_.serial + 1;
  state_ = state;
  state_.serial = serial;
  const Bytes sealed = seal(to_bytes(state_));
  const std::size_t other = 1 - durable_slot_;
  file_->write(other * slot_bytes_, sealed);
  file_->sync();
  write_hint(durable_slot_, sealed);
  durable_slot_ = other;
}

void StateFile::mark(const Tail& tail) { write_hint(mark_slot, seal(to_bytes(tail), state_.log_id)); }

void StateFile::write_hint(std::size_t slot, ByteView sealed) {
  try {
    file_->write(slot * slot_bytes_, sealed);
  } catch (const DiskFull&) {
    return;  // Only on a file system that copies on write. An old hint is safe.
  }
}

}  // namespace tw::storage
