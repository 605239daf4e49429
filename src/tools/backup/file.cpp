#include "backup/file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "folder/packed_file.hpp"
#include "storage/sealed.hpp"

namespace tw::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view first_line = "tagwarden backup\n";
constexpr std::size_t length_bytes = 2 * sizeof(std::uint64_t);

/// It is stored twice, so that damage to it does not pass for a file that was cut off.
struct Length {
  std::uint64_t plain = 0;
  std::uint64_t inverted = 0;
};

/// A Record that is a Head. A variant's alternatives cannot be read in an earlier format.
struct FirstRecord {
  std::uint8_t kind = 0;
  Head head;
};

bool starts_as_backup(std::istream& file) {
  std::string start(first_line.size(), '\0');
  file.read(start.data(), std::ssize(start));
  start.resize(file.gcount());
  return first_line.starts_with(start);
}

}  // namespace

Time Head::whole_until() const {
  return std::ranges::min_element(cuts, {}, &protocol::ShardCut::cut_at)->cut_at;
}

Tag Head::tag() const {
  Tag last;
  for (const protocol::ShardCut& cut : cuts) last = std::max({last, cut.furthest, Tag{cut.cut_at}});
  return last;
}

Writer::Writer(fs::path path)
    : path_(std::move(path)), draft_(path_.string() + std::string{storage::draft_suffix}) {
  const auto holds_backup = [&] {
    std::ifstream earlier{path_, std::ios::binary};
    return earlier && starts_as_backup(earlier);
  };
  if (!path_.has_filename() || (fs::exists(path_) && !(fs::is_regular_file(path_) && holds_backup())))
    throw Error("{} is not a backup, so it is not overwritten. Name another file", path_.string());
  file_ = storage::Descriptor{
      ::open(draft_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR)};
  if (!file_) fail();
  // The other may have renamed it just before it let go.
  struct stat opened {};
  struct stat named {};
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0 || ::fstat(file_.get(), &opened) != 0 ||
      ::stat(draft_.c_str(), &named) != 0 || opened.st_ino != named.st_ino)
    throw Error("another backup is writing {}", path_.string());
}

Writer::~Writer() {
  if (!draft_.empty()) ::unlink(draft_.c_str());
}

void Writer::fail() const { throw Error("cannot write {}: {}", path_.string(), std::strerror(errno)); }

void Writer::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(size_));
    if (written < 0) fail();
    size_ += written;
    bytes = bytes.subspan(written);
  }
}

void Writer::begin(const Head& head) {
  if (::ftruncate(file_.get(), 0) != 0) fail();
  size_ = seed_ = 0;
  write(Bytes{first_line.begin(), first_line.end()});
  add(head);
}

void Writer::add(const Record& record) {
  const Bytes packed = folder::pack_bytes(to_bytes(record), seed_);
  seed_ = storage::checksum(packed, seed_);
  write(to_bytes(Length{packed.size(), ~packed.size()}));
  write(packed);
  // A node's log may share the disk, and its commits would wait behind one large sync at the end.
  if (::fdatasync(file_.get()) != 0) fail();
}

std::uint64_t Writer::finish() {
  add(End{});
  if (::rename(draft_.c_str(), path_.c_str()) != 0) fail();
  draft_.clear();
  storage::open_disk(fs::absolute(path_).parent_path())->sync_names();
  return size_;
}

Reader::Reader(const fs::path& path) : name_(path.string()) {
  if (!fs::is_regular_file(path))
    throw Error("{} is {}", name_, fs::exists(path) ? "not a backup" : "missing");
  file_.open(path, std::ios::binary | std::ios::ate);
  if (!file_) throw Error("cannot read {}: {}", name_, std::strerror(errno));
  size_ = file_.tellg();
  if (!starts_as_backup(file_.seekg(0))) throw Error("{} is not a backup, or its start is damaged", name_);
  rewind();
}

void Reader::rewind() {
  offset_ = std::min(first_line.size(), size_);
  seed_ = 0;
  file_.seekg(static_cast<std::streamoff>(offset_));
  const std::uint64_t seed = seed_;
  auto first = folder::unpack<FirstRecord>(next_packed(), seed, name_);
  if (first.kind != 0 || first.head.cuts.empty()) throw Error("{} is damaged at its start", name_);
  head_ = std::move(first.head);
}

Bytes Reader::read(std::uint64_t count) {
  if (count > size_ - offset_) throw Error("{} is cut off: it ends after {} bytes", name_, size_);
  Bytes bytes(count);
  if (!file_.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)))
    throw Error("cannot read {} after byte {}", name_, offset_);
  offset_ += count;
  return bytes;
}

Bytes Reader::next_packed() {
  const std::uint64_t start = offset_;
  const auto damaged = [&] { return Error("{} is damaged between bytes {} and {}", name_, start, offset_); };
  const auto length = from_bytes<Length>(read(length_bytes));
  if (length.plain != ~length.inverted) throw damaged();
  Bytes packed = read(length.plain);
  if (!storage::unseal_body(packed, seed_, name_)) throw damaged();
  seed_ = storage::checksum(packed, seed_);
  return packed;
}

Record Reader::next() {
  const std::uint64_t seed = seed_;
  auto record = folder::unpack<Record>(next_packed(), seed, name_);
  if (std::holds_alternative<End>(record) && offset_ != size_)
    throw Error("{} is damaged: {} bytes follow its end", name_, size_ - offset_);
  return record;
}

}  // namespace tw::backup
