#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "base/scratch_directory.hpp"
#include "base/wall_time.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::mcap {

/// Writes JSON messages as an indexed MCAP file with zstd chunks. Calls throw Error.
///
/// A viewer plots only the fields that a topic's schema has, and a schema comes before its messages. So each
/// is made from all of its messages, which wait in a scratch file.
class Writer {
 public:
  using Json = nlohmann::ordered_json;

  explicit Writer(const std::filesystem::path& path);

  void add(const std::string& topic, WallTime time, const Json& message);
  /// Only now does the file appear.
  void finish();

 private:
  struct Topic {
    std::uint16_t id = 0;  // Of its channel, and of its schema.
    Json schema;
    std::uint64_t messages = 0;
    Bytes index;  // Of its messages in the open chunk.
  };

  struct Chunk {
    WallSpan span{forever, {}};
    std::uint64_t offset = 0;  // Offsets are in the scratch file.
    std::uint64_t bytes = 0;
    std::map<std::uint16_t, std::uint64_t> index_offsets;
    std::uint64_t index_bytes = 0;
    std::uint64_t packed_bytes = 0;
    std::uint64_t plain_bytes = 0;
  };

  void close_chunk();
  [[nodiscard]] Bytes chunk_indexes(std::uint64_t shift) const;
  [[nodiscard]] Bytes statistics() const;

  std::filesystem::path path_;
  ScratchDirectory scratch_;
  std::fstream chunks_file_;
  std::uint64_t chunks_bytes_ = 0;
  std::map<std::string, Topic> topics_;
  std::vector<Chunk> chunks_;
  Chunk open_;
  Bytes messages_;
};

}  // namespace tw::mcap
