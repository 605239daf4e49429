#pragma once

#include <map>

#include "history/batch.hpp"
#include "model/shard_spec.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// What the holders of seats read of each entry, which is a small part of it. After an outage hundreds of
/// them are behind, each at a place of its own. If each scanned the log for itself, none would overtake it.
class SeatExcerpts {
 public:
  struct Excerpt {
    struct Message {
      Channel channel = 0;
      std::uint32_t size = 0;
      std::size_t offset = 0;
      Tag tag;
    };

    [[nodiscard]] ByteView payload_of(const Message& message) const {
      return ByteView{payloads}.subspan(message.offset, message.size);
    }

    std::vector<Message> messages;
    Bytes payloads;
    Time sealed{};
  };

  SeatExcerpts(const ShardSpec& spec, storage::Log& log)
      : spec_(spec), log_(log), kept_(spec.own_channels()) {}

  /// Excerpts have those outputs of a seat from now on, and the same outputs of the other seats.
  void keep(std::span<const Channel> channels);
  /// Of a committed entry. Null if the log does not have that at hand and whole. It lasts until the next
  /// call. The bytes that it had to read for it are added to `scanned`.
  const Excerpt* of(Index index, std::uint64_t& scanned);
  /// Lets go of them all once nobody has asked for a while.
  void review(Duration now);

 private:
  const ShardSpec& spec_;
  storage::Log& log_;
  std::vector<bool> kept_;  // By channel.
  std::map<Index, Excerpt> excerpts_;
  std::size_t bytes_ = 0;
  bool was_asked_ = false;
  Duration review_at_{};
};

}  // namespace tw::shard
