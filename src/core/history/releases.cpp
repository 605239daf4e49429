#include "history/releases.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <boost/interprocess/file_mapping.hpp>
#include <fstream>
#include <set>

#include "base/format_version.hpp"
#include "base/varint.hpp"

// A file is one block. It starts with a Front, followed by varints: zero introduces a Heading, and any other
// is one more than the zigzag distance from the previous federate.

namespace tw::history {
namespace {

namespace ipc = boost::interprocess;

constexpr std::uint32_t block_bytes = 256U << 10U;
constexpr std::uint32_t sample_room = 64;

struct Front {
  std::uint32_t version = 0;
  std::uint32_t used = 0;  // Bytes after this.
};

struct Heading {
  std::uint64_t shard = 0;
  Time tag{};
  Time released{};
};

bool is_full(std::size_t used) { return used + sample_room > block_bytes; }

/// The part that is in use. The count is read first, since the writer may be at work.
Bytes read_block(const std::filesystem::path& file) {
  std::ifstream in;
  in.rdbuf()->pubsetbuf(nullptr, 0);
  in.open(file, std::ios::binary);
  Front front;
  if (!in.read(reinterpret_cast<char*>(&front), sizeof front) || front.version == 0) return {};
  require_format(front.version, file.string());
  Bytes samples(std::min(front.used, block_bytes));
  if (!in.read(reinterpret_cast<char*>(samples.data()), static_cast<std::streamsize>(samples.size())))
    throw DecodeError("a file of release times is cut short");
  return samples;
}

/// Each writer's in the order of their writing.
std::set<std::filesystem::path> blocks_in(const std::filesystem::path& folder) {
  std::set<std::filesystem::path> files;
  if (!std::filesystem::exists(folder)) return files;
  for (const auto& file : std::filesystem::directory_iterator{folder}) {
    if (!file.is_directory()) files.insert(file.path());
  }
  return files;
}

void visit_samples(ByteView samples, const auto& visit) {
  ReleaseSample release;
  while (!samples.empty()) {
    if (const std::uint64_t code = take_varint(samples); code == 0) {
      const auto heading = from_bytes<Heading>(take(samples, sizeof(Heading)));
      release = {static_cast<ShardId>(heading.shard), 0, heading.tag, heading.released};
    } else {
      release.federate += static_cast<std::uint32_t>(unzigzag(code - 1));
      visit(release);
    }
  }
}

}  // namespace

ReleaseWriter::ReleaseWriter(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  std::string name = folder / "releases-XXXXXX";
  const int descriptor = ::mkstemp(name.data());
  if (descriptor < 0) throw Error("cannot create a file in {}: {}", folder.string(), std::strerror(errno));
  ::close(descriptor);
  file_ = name;
  map_next_block();
}

void ReleaseWriter::map_next_block() {
  const std::string file = blocks_ == 0 ? file_.string() : fmt::format("{}-{:08}", file_.string(), blocks_);
  if (!std::ofstream{file}) throw Error("cannot create {}: {}", file, std::strerror(errno));
  const ipc::file_mapping mapping{file.c_str(), ipc::read_write};
  // Claiming the space now turns a full disk into an error here, and not a SIGBUS later.
  if (const int failure = ::posix_fallocate(mapping.get_mapping_handle().handle, 0, block_bytes))
    throw Error("cannot extend {}: {}", file, std::strerror(failure));
  block_ = ipc::mapped_region{mapping, ipc::read_write, 0, block_bytes};
  static_cast<Front*>(block_.get_address())->version = format_version;
  ++blocks_;
  used_ = 0;
}

void ReleaseWriter::record(const ReleaseSample& release) {
  if (is_full(used_)) map_next_block();
  auto* const front = static_cast<Front*>(block_.get_address());
  auto* const samples = reinterpret_cast<std::uint8_t*>(front + 1);
  std::uint8_t* end = samples + used_;

  const bool same_moment =
      release.released <= last_.released && release.released > last_.released - release_grain;
  if (used_ == 0 || !same_moment || release.tag != last_.tag || release.shard != last_.shard) {
    const Time rounded = (release.released + release_grain - Duration{1}) / release_grain * release_grain;
    last_ = {release.shard, 0, release.tag, rounded};
    const Heading heading{release.shard, release.tag, rounded};
    *end++ = 0;
    std::memcpy(end, &heading, sizeof heading);
    end += sizeof heading;
  }
  end = put_varint(end, zigzag(std::int64_t{release.federate} - last_.federate) + 1);
  last_.federate = release.federate;
  used_ = static_cast<std::uint32_t>(end - samples);
  std::atomic_ref{front->used}.store(used_, std::memory_order_release);
}

void read_releases(const std::filesystem::path& folder,
                   const std::function<void(const ReleaseSample&)>& visit) {
  for (const std::filesystem::path& file : blocks_in(folder)) visit_samples(read_block(file), visit);
}

void drop_releases(const std::filesystem::path& folder, Time before) {
  for (const std::filesystem::path& file : blocks_in(folder)) {
    const Bytes samples = read_block(file);
    if (!is_full(samples.size())) continue;
    Time newest = Time::min();
    visit_samples(samples, [&](const ReleaseSample& sample) { newest = std::max(newest, sample.tag); });
    if (newest < before) std::filesystem::remove(file);
  }
}

}  // namespace tw::history
