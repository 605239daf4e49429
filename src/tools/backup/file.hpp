#pragma once

// A backup's file. docs/internals/formats.md describes it. Calls throw Error, which names the file.

#include <fstream>

#include "folder/code_bundle.hpp"
#include "folder/data_folder.hpp"
#include "protocol/backup.hpp"
#include "storage/descriptor.hpp"

namespace tw::backup {

namespace old {

struct Head {
  folder::Identity identity;
  Bytes plan;
  NodeList nodes;
  std::vector<protocol::ShardCut> cuts;
  std::vector<CodeId> replaced;
  std::vector<Duration> replaced_time_limits;

  static constexpr std::size_t format_4_fields = 4;
};

}  // namespace old

/// The first record.
struct Head {
  using UpToFormat5 = old::Head;

  folder::Identity identity;
  Bytes plan;  // The plan's file.
  NodeList nodes;
  std::vector<protocol::ShardCut> cuts;   // By shard.
  std::vector<TypeCode> first_modules{};  // None before format 6.

  /// The backup has all that was saved before this.
  [[nodiscard]] Time whole_until() const;
  /// No federate is past it. A restored federation goes on as after a stop here.
  [[nodiscard]] Tag tag() const;
};

namespace old {

inline backup::Head upgraded(Head head) {
  return {head.identity, std::move(head.plan), std::move(head.nodes), std::move(head.cuts)};
}

}  // namespace old

/// The next bytes of a shard's entries. The shards come in order.
struct ShardPiece {
  ShardId shard = 0;
  std::vector<protocol::EntryPart> parts;
};

/// A module that made some of the logged steps, or that a schedule names.
struct Code {
  CodeId id = unknown_code;
  std::vector<folder::CodeBundle::File> files;
};

struct End {};

using Record = std::variant<Head, ShardPiece, Code, End>;

/// Writes a draft beside the file, which takes its place only once it is whole and synced.
class Writer {
 public:
  /// Refuses a path that holds anything but an earlier backup, or that another Writer has.
  explicit Writer(std::filesystem::path path);
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer();

  /// Drops whatever has been written.
  void begin(const Head& head);
  void add(const Record& record);
  /// Returns the file's size.
  std::uint64_t finish();

 private:
  void write(ByteView bytes);
  [[noreturn]] void fail() const;

  std::filesystem::path path_;
  std::filesystem::path draft_;  // Empty once it has been renamed.
  storage::Descriptor file_{-1};
  std::uint64_t size_ = 0;
  std::uint64_t seed_ = 0;
};

class Reader {
 public:
  explicit Reader(const std::filesystem::path& path);

  [[nodiscard]] const Head& head() const { return head_; }
  /// Call it until it gives an End.
  Record next();
  /// Goes back to the record after the head. A later backup may have taken the file's name meanwhile.
  void rewind();
  [[nodiscard]] std::uint64_t percent_read() const { return 100 * offset_ / size_; }

 private:
  Bytes read(std::uint64_t count);
  Bytes next_packed();

  std::string name_;
  std::ifstream file_;
  std::uint64_t size_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t seed_ = 0;
  Head head_;
};

}  // namespace tw::backup
