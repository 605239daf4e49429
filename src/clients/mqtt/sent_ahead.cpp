#include "mqtt/sent_ahead.hpp"

#include <xxhash.h>

#include "mqtt/oversized.hpp"
#include "tagwarden/codec.hpp"

namespace tw::mqtt {
namespace {

/// They take 64 MiB of memory.
constexpr std::size_t most_sent_ahead = std::size_t{1} << 20U;
constexpr std::size_t hash_bytes = sizeof(history::MessageId);

}  // namespace

SentAhead::SentAhead(std::filesystem::path folder, const std::string& durable,
                     std::chrono::system_clock::time_point origin)
    : folder_(std::move(folder)), name_(durable + ".sent"), seed_(origin.time_since_epoch().count()) {
  try {
    const auto file =
        storage::open_disk(folder_)->open(name_, storage::Access::read, storage::Caching::cached);
    const Bytes saved = file ? storage::read_whole(*file) : Bytes{};
    for (ByteView rest = saved; rest.size() >= hash_bytes; rest = rest.subspan(hash_bytes))
      hashes_.insert(from_bytes<history::MessageId>(rest.first(hash_bytes)));
  } catch (const Error&) {
    return;  // Most bridges never make the folder.
  }
}

history::MessageId SentAhead::hash_of(const Received& event, const std::string& topic) const {
  const std::string names = topic + '#' + event.id();
  const XXH128_hash_t hash = XXH3_128bits_withSeed(event.payload.data(), event.payload.size(),
                                                   XXH3_64bits_withSeed(names.data(), names.size(), seed_));
  return {hash.low64, hash.high64};
}

bool SentAhead::contains(const Received& event, const std::string& topic) const {
  return !hashes_.empty() && hashes_.contains(hash_of(event, topic));
}

void SentAhead::add(const Received& event, const std::string& topic) {
  const history::MessageId hash = hash_of(event, topic);
  if (hashes_.insert(hash).second) encode(unsaved_, hash);
}

void SentAhead::save() {
  if (!unsaved_.empty()) {
    const std::unique_ptr<storage::File> file = open_to_add(folder_, name_);
    file->write(file->size() / hash_bytes * hash_bytes, unsaved_);
    file->sync();
    unsaved_.clear();
  }
  if (hashes_.size() >= most_sent_ahead) throw Error("{} events have gone ahead of them", hashes_.size());
}

void SentAhead::clear() {
  if (hashes_.empty()) return;
  hashes_.clear();
  unsaved_.clear();
  std::error_code ignored;
  std::filesystem::remove(folder_ / name_, ignored);
}

}  // namespace tw::mqtt
