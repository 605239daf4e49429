#include "storage/sim/sim_disk.hpp"

#include <algorithm>
#include <array>
#include <random>
#include <set>
#include <utility>

namespace tw::storage {

/// A file as it reads now, and how to undo each sector written since its last sync.
struct SimDisk::Content {
  Bytes bytes;
  std::size_t synced_size = 0;
  std::vector<std::size_t> undo_offsets;
  Bytes undo_sectors;
  std::map<std::size_t, Bytes> dropped;  // What the disk has of sectors whose sync failed, by their offsets.
  std::set<std::size_t> unreadable;

  void grow_to(std::size_t size) {
    const std::size_t old_size = bytes.size();
    if (size > old_size) std::memset(grow(bytes, size - old_size), 0, size - old_size);
  }

  void write(std::size_t offset, ByteView data, std::size_t sector) {
    for (std::size_t at = offset - offset % sector; at < offset + data.size(); at += sector) {
      if (at >= offset && at + sector <= offset + data.size()) unreadable.erase(at);
      undo_offsets.push_back(at);
      std::uint8_t* saved = grow(undo_sectors, sector);
      const std::size_t held = std::min(sector, bytes.size() - at);
      std::memcpy(saved, &bytes[at], held);
      std::memset(saved + held, 0, sector - held);
      if (const auto on_disk = dropped.extract(at)) std::ranges::copy(on_disk.mapped(), saved);
    }
    std::ranges::copy(data, bytes.data() + offset);
  }

  void sync() {
    synced_size = bytes.size();
    undo_offsets.clear();
    undo_sectors.clear();
  }

  void fail_sync(std::size_t sector) {
    for (std::size_t i = 0; i < undo_offsets.size(); ++i)
      dropped.try_emplace(undo_offsets[i], copy_of(ByteView{undo_sectors}.subspan(i * sector, sector)));
    undo_offsets.clear();
    undo_sectors.clear();
  }

  /// Each sector ends up as any one of its versions.
  template <class Keeps>
  void lose_power(Keeps keeps, std::size_t sector) {
    for (const auto& [at, old] : std::exchange(dropped, {}))
      std::memcpy(&bytes[at], old.data(), std::min(sector, bytes.size() - at));
    std::set<std::size_t> kept;
    for (std::size_t i = undo_offsets.size(); i-- > 0;) {
      const std::size_t at = undo_offsets[i];
      if (kept.contains(at)) continue;
      if (keeps()) {
        kept.insert(at);
      } else {
        std::memcpy(&bytes[at], &undo_sectors[i * sector], std::min(sector, bytes.size() - at));
      }
    }
    while (bytes.size() > synced_size && !keeps()) bytes.resize((synced_size + bytes.size()) / 2);
    sync();
  }
};

class SimDisk::Handle final : public File {
 public:
  Handle(SimDisk& disk, std::shared_ptr<Content> content, Access access, Caching caching)
      : disk_(disk),
        content_(std::move(content)),
        writable_(access != Access::read),
        unit_(caching == Caching::direct ? disk.block_bytes_ : 1) {}

  std::uint64_t size() override { return content_->bytes.size(); }

  std::size_t read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    check_alignment(offset, into.size());
    const auto bad = content_->unreadable.lower_bound(offset - offset % disk_.block_bytes_);
    if (bad != content_->unreadable.end() && *bad < offset + into.size())
      throw Damaged("cannot read the simulated disk: Input/output error");
    const ByteView rest = ByteView{content_->bytes}.subspan(std::min(offset, size()));
    const ByteView found = rest.first(std::min(rest.size(), into.size()));
    std::ranges::copy(found, into.data());
    return found.size();
  }

  /// Like a real one, it may write what fits before it finds the disk full.
  void write(std::uint64_t offset, ByteView bytes) override {
    check_alignment(offset, bytes.size());
    const bool cannot_copy = disk_.copies_on_write_ && disk_.free_bytes() == 0;
    const std::uint64_t end = claim(cannot_copy ? offset : offset + bytes.size());
    if (end > offset) content_->write(offset, bytes.first(end - offset), disk_.block_bytes_);
    if (end < offset + bytes.size()) throw DiskFull("the simulated disk is full");
  }

  void reserve(std::uint64_t bytes) override {
    if (claim(bytes) < bytes) throw DiskFull("the simulated disk is full");
  }

  void sync() override {
    if (auto work = std::exchange(disk_.during_syncs_, {})) {
      work();
      disk_.during_syncs_ = std::move(work);
    }
    if (disk_.fail_syncs_) content_->fail_sync(disk_.block_bytes_);
    disk_.count_sync();
    content_->sync();
  }

 private:
  void check_alignment(std::uint64_t offset, std::uint64_t bytes) const {
    invariant(offset % unit_ == 0 && bytes % unit_ == 0, "direct I/O is in whole blocks");
  }

  /// Grows the file towards `end`, and returns how far it can be written.
  std::uint64_t claim(std::uint64_t end) {
    invariant(writable_, "a file opened for reading is not written");
    disk_.count_operation();
    if (end > size() && disk_.capacity_ != unlimited) {
      const std::uint64_t room = disk_.capacity_ - std::min(disk_.capacity_, disk_.used_bytes());
      const std::size_t block = disk_.block_bytes_;
      const std::uint64_t rest_of_last_block = (block - size() % block) % block;  // It is the file's already.
      end = std::min(end, size() + rest_of_last_block + room - room % block);
    }
    content_->grow_to(end);
    return end;
  }

  SimDisk& disk_;
  std::shared_ptr<Content> content_;
  bool writable_;
  std::size_t unit_;
};

std::vector<std::string> SimDisk::list() {
  std::vector<std::string> names;
  names.reserve(names_.size());
  for (const auto& [name, content] : names_) names.push_back(name);
  return names;
}

std::unique_ptr<File> SimDisk::open(const std::string& name, Access access, Caching caching) {
  if (access == Access::create) change_name({name, std::make_shared<Content>()});
  const auto found = names_.find(name);
  return found == names_.end() ? nullptr : std::make_unique<Handle>(*this, found->second, access, caching);
}

void SimDisk::rename(const std::string& from, const std::string& to) {
  const auto found = names_.find(from);
  if (found == names_.end()) throw Error("cannot rename {}: there is no such file", from);
  change_name({to, found->second, from});
}

void SimDisk::remove(const std::string& name) {
  if (const auto found = names_.find(name); found != names_.end()) change_name({"", found->second, name});
}

void SimDisk::sync_names() {
  count_sync();
  for (const NameChange& change : unsynced_names_) apply(change, synced_names_);
  unsynced_names_.clear();
}

void SimDisk::apply(const NameChange& change, Names& names) {
  const auto old = names.find(change.old_name);
  if (old != names.end() && old->second == change.content) {
    names.erase(old);
  } else if (!change.old_name.empty()) {  // A power loss dropped an earlier change.
    std::erase_if(names, [&](const auto& named) { return named.second == change.content; });
  }
  if (!change.name.empty()) names[change.name] = change.content;
}

void SimDisk::change_name(NameChange change) {
  count_operation();
  apply(change, names_);
  unsynced_names_.push_back(std::move(change));
}

void SimDisk::count_operation() {
  if (stopped()) throw Error("the simulated disk has stopped");
  if (operations_left_) --*operations_left_;
}

void SimDisk::count_sync() {
  count_operation();
  if (fail_syncs_) throw Error("cannot sync the simulated disk: Input/output error");
  ++syncs_;
}

void SimDisk::lose_power(std::uint64_t seed) {
  // Losses of nothing, of everything and of a single sector each find bugs of their own.
  constexpr std::array<std::uint64_t, 5> kept_in_16{0, 4, 8, 15, 16};
  std::mt19937_64 random{seed};
  const std::uint64_t chance = kept_in_16[random() % kept_in_16.size()];
  const auto keeps = [&] { return random() % 16 < chance; };

  for (const NameChange& change : unsynced_names_) {
    if (keeps()) apply(change, synced_names_);
  }
  unsynced_names_.clear();
  names_ = synced_names_;
  for (const auto& [name, content] : names_) content->lose_power(keeps, block_bytes_);
  operations_left_.reset();
  fail_syncs_ = false;
}

SimDisk SimDisk::clone() const {
  SimDisk copy{block_bytes_};
  std::map<const Content*, std::shared_ptr<Content>> twins;
  const auto twin_of = [&](const std::shared_ptr<Content>& content) {
    std::shared_ptr<Content>& twin = twins[content.get()];
    if (!twin) twin = std::make_shared<Content>(*content);
    return twin;
  };
  for (const auto& [name, content] : names_) copy.names_[name] = twin_of(content);
  for (const auto& [name, content] : synced_names_) copy.synced_names_[name] = twin_of(content);
  for (const auto& [name, content, old_name] : unsynced_names_)
    copy.unsynced_names_.push_back({name, twin_of(content), old_name});
  return copy;
}

void SimDisk::corrupt(const std::string& name, std::uint64_t offset) {
  names_.at(name)->bytes.at(offset) ^= 0xFFU;
}

void SimDisk::make_unreadable(const std::string& name, std::uint64_t offset) {
  names_.at(name)->unreadable.insert(offset - offset % block_bytes_);
}

std::uint64_t SimDisk::used_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, content] : names_) bytes += content->bytes.size();
  return bytes;
}

}  // namespace tw::storage
