#include "storage/state_file.hpp"

#include "storage/sealed.hpp"

namespace tw::storage {
namespace {

constexpr std::size_t slot_count = 3;
constexpr std::size_t mark_slot = 2;
constexpr std::size_t min_slot_bytes = 4096;

constexpr bool fits_its_slot(std::uint32_t copies) {
  constexpr std::size_t all_else = 432;
  return copies * (starts_kept_among(copies) * sizeof(StartNumber) + endings_kept * sizeof(Ending)) +
             all_else <=
         min_slot_bytes;
}
static_assert(fits_its_slot(3) && fits_its_slot(max_copies));

}  // namespace

void require_owner(std::uint64_t found, std::uint64_t expected, const std::string& log) {
  if (found == 0 || expected == 0 || found == expected) return;
  throw Error(
      "{} holds the log of another shard, generation or federation. Put its own log back, or move this one "
      "away for the other copies to refill",
      log);
}

void StateFile::create(Disk& disk, std::uint64_t log_id) {
  const std::size_t slot_bytes = round_up(min_slot_bytes, disk.block_bytes());
  const Bytes sealed = seal(to_bytes(State{.log_id = log_id}));
  Bytes content(slot_count * slot_bytes, 0);
  for (const std::size_t slot : {0, 1}) std::ranges::copy(sealed, &content[slot * slot_bytes]);
  write_atomically(disk, name, content);
}

StateFile::StateFile(Disk& disk, Access access)
    : file_(disk.open(name, access, Caching::cached)),
      block_bytes_(disk.block_bytes()),
      slot_bytes_(round_up(min_slot_bytes, disk.block_bytes())) {
  const std::string path = disk.describe(name);
  if (!file_) throw Damaged("{} is missing", path);

  Bytes content(slot_count * slot_bytes_, 0);
  const auto slot = [&](std::size_t which) {
    return std::span{content}.subspan(which * slot_bytes_, slot_bytes_);
  };
  for (const std::size_t which : {0, 1})
    salvage(*file_, which * slot_bytes_, slot(which), disk.block_bytes());
  mark_was_readable_ = salvage(*file_, mark_slot * slot_bytes_, slot(mark_slot), disk.block_bytes()).whole;
  const auto first = unseal<State>(slot(0), 0, path);
  const auto second = unseal<State>(slot(1), 0, path);
  if (!first && !second) throw Damaged("{} is damaged: neither copy of the ballot can be read", path);
  durable_slot_ = !first || (second && second->serial > first->serial) ? 1 : 0;
  state_ = durable_slot_ == 0 ? *first : *second;

  const auto mark = unseal<Tail>(slot(mark_slot), state_.log_id, path);
  const bool further = mark && mark->segment >= state_.open_from && mark->last > state_.tail.last;
  synced_ = further ? *mark : state_.tail;

  // The last save may be in a cache only, even one that takes it for clean after a failed sync. The next must
  // not tear the other slot too.
  if (access != Access::write) return;
  mark_file_ = disk.open(name, access, Caching::cached);
  if (!mark_file_) throw Damaged("{} is missing", path);
  write_slot(*file_, durable_slot_, copy_of(slot(durable_slot_)));
  file_->sync();
}

void StateFile::save(const State& state) {
  const std::lock_guard lock{saving_};
  if (state.serial <= saved_serial_) return;
  const Bytes sealed = seal(to_bytes(state));
  for (const std::size_t slot : {1 - durable_slot_, durable_slot_}) {
    write_slot(*file_, slot, sealed);
    file_->sync();
    durable_slot_ = slot;
  }
  saved_serial_ = state.serial;
}

void StateFile::mark(const Tail& tail) {
  try {
    write_slot(*mark_file_, mark_slot, seal(to_bytes(tail), state_.log_id));
  } catch (const DiskFull&) {
    return;  // Only on a file system that copies on write. An old mark is safe.
  }
}

// Whole blocks, or the cache would first have to read a block that may be unreadable.
void StateFile::write_slot(File& file, std::size_t slot, ByteView sealed) const {
  invariant(sealed.size() <= slot_bytes_, "the state fits its slot");
  // Every commit comes here, and `resize` would fill the block byte by byte.
  Bytes blocks(round_up(sealed.size(), block_bytes_));
  std::memset(blocks.data(), 0, blocks.size());
  std::ranges::copy(sealed, blocks.data());
  file.write(slot * slot_bytes_, blocks);
}

}  // namespace tw::storage
