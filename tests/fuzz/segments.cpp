// The input replaces one segment of a small log. Its first byte says which, and whether the header then gets
// a right checksum, without which no change would reach the code behind it.

#include "fuzz/targets.hpp"
#include "storage/log_reader.hpp"
#include "storage/sealed.hpp"
#include "storage/segment.hpp"
#include "storage/sim/log_rig.hpp"

namespace tw::fuzz {
namespace {

using namespace storage;

constexpr Index entries = 24;
constexpr std::uint64_t rigs_log_id = 7;

const SimDisk& sound_disk() {
  static const SimDisk disk = [] {
    LogRig rig;
    rig.commit_through(entries);
    return rig.disk.clone();
  }();
  return disk;
}

std::vector<SegmentFile> segments_on(Disk& disk) {
  std::vector<SegmentFile> files;
  for (const std::string& name : disk.list()) {
    if (const auto file = SegmentFile::parse(name)) files.push_back(*file);
  }
  return files;
}

void reseal(Bytes& content, SegmentFile file) {
  const std::uint64_t around = seal({}).size();
  const std::uint64_t size = sealed_size(content).value_or(0);
  if (size < around || size > content.size()) return;
  const ByteView body = ByteView{content}.subspan(seal_front_bytes, size - around);
  std::ranges::copy(seal(body, file.seed(rigs_log_id)), content.begin());
}

void check(const Entry& entry) {
  invariant(same(entry, sample_entry(entry.index)), "a log returns what was written, or nothing");
}

}  // namespace

void open_segment(ByteView input) {
  SimDisk disk = sound_disk().clone();
  const std::vector<SegmentFile> files = segments_on(disk);
  const std::uint8_t choice = take(input, 1)[0];
  const SegmentFile file = files[choice / 2 % files.size()];
  Bytes content = copy_of(input);
  if (choice % 2 == 1) reseal(content, file);
  disk.remove(file.name());
  disk.open(file.name(), Access::create, Caching::cached)->write(0, content);

  std::optional<std::string> failure;
  try {
    LogReader reader{disk};
    while (const std::optional<Entry> entry = reader.next()) check(*entry);
  } catch (const Error& error) {
    failure = error.what();
  }
  SimRunner runner;
  const std::unique_ptr<Log> log = open_log(disk, runner, small_log_options());
  for (Index index = log->first(); index <= log->last() && !log->failure(); ++index) {
    std::ignore = log->read(index);
    runner.run_all();
    log->poll();
    if (const std::optional<Entry> entry = log->read(index)) check(*entry);
  }
  if (failure) throw Error("{}", *failure);
}

std::vector<Bytes> sample_segments() {
  SimDisk disk = sound_disk().clone();
  std::vector<Bytes> samples;
  for (const SegmentFile file : segments_on(disk)) {
    for (int resealed = 0; resealed < 2; ++resealed) {
      Bytes sample{static_cast<std::uint8_t>(samples.size())};
      append(sample, read_whole(*disk.open(file.name(), Access::read, Caching::cached)));
      samples.push_back(std::move(sample));
    }
  }
  return samples;
}

}  // namespace tw::fuzz
