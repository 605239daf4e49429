// Every file states its format, and one of a later format is refused and left as it is.

#include "folder/files.hpp"
#include "storage/log_reader.hpp"
#include "storage/state_file.hpp"
#include "stored_format/unpacked.hpp"

namespace tw::test {
namespace {

class Versions : public Unpacked {
 protected:
  Versions() { unpack(1, "stopped"); }

  static storage::StateFile state_beside(const fs::path& file) {
    return {*storage::open_disk(file.parent_path()), storage::Access::read};
  }

  /// What seeds the checksum of the envelope that this file of a node's folder starts with.
  static std::uint64_t seed_of(const fs::path& file) {
    const fs::path directory = file.parent_path();
    if (const auto segment = storage::SegmentFile::parse(file.filename()))
      return segment->seed(state_beside(file).state().log_id);
    if (file.filename() == folder::plan_file)
      return folder::FolderView{directory}.identity().plan_fingerprint;
    if (file.filename() != folder::node_plan_file) return 0;
    const folder::FolderView node{directory};
    return folder::seed_of(node.identity(), node.node());
  }

  static bool holds_releases(const fs::path& file) { return file.parent_path().filename() == "releases"; }

  /// The file as a later format would start it. Nothing if it does not start with a version.
  static std::optional<Bytes> in_next_format(const fs::path& file) {
    Bytes content = folder::read_file(file);
    if (holds_releases(file))
      return std::exchange(content.at(0), format_version + 1) == 1 ? std::optional{content} : std::nullopt;
    const auto unsealed = storage::unseal_body(content, seed_of(file), file);
    if (!unsealed) return std::nullopt;
    std::ranges::copy(storage::seal(unsealed->body, seed_of(file), format_version + 1), content.begin());
    return content;
  }

  [[nodiscard]] std::set<fs::path> files_in(const fs::path& directory) const {
    std::set<fs::path> files;
    for (const auto& entry : fs::recursive_directory_iterator{folder_ / directory}) {
      if (entry.is_regular_file() && entry.file_size() > 0) files.insert(entry.path());
    }
    return files;
  }

  /// The newest file of node0's that holds something, and whose path ends like `pattern`.
  [[nodiscard]] fs::path newest(const std::string& pattern) const {
    for (const fs::path& file : files_in("data/node0") | std::views::reverse) {
      const std::string name = file.lexically_relative(folder_ / "data/node0");
      if (testing::Value(name, testing::MatchesRegex(pattern)) && in_next_format(file)) return file;
    }
    throw std::runtime_error("no file is like " + pattern);
  }

  void expect_refusal_of(const std::string& pattern, const std::function<Program&()>& reader) {
    const fs::path file = newest(pattern);
    const Bytes original = folder::read_file(file);
    const Bytes later = *in_next_format(file);
    folder::write_file(file, later);
    Program& program = reader();
    EXPECT_EQ(program.exit_code(), 1) << pattern;
    EXPECT_THAT(program.out() + program.err(),
                HasSubstr(fmt::format(
                    "{} is in format {}, newer than the format {} that this Tagwarden writes",
                    file.lexically_relative(folder_).string(), format_version + 1, format_version)));
    ASSERT_TRUE(folder::read_file(file) == later) << pattern << " was changed";
    folder::write_file(file, original);
  }
};

TEST_F(Versions, EveryFileWithContentHasOne) {
  const std::set<fs::path> files = files_in("data");
  EXPECT_GT(files.size(), 100U);
  const Bytes front{'T', 'A', 'G', 'W', 1, 0, 0, 0};
  for (const fs::path& file : files) {
    if (file.extension() != ".segment") {
      EXPECT_TRUE(in_next_format(file)) << file;
      continue;
    }
    // A spare is blank, or still starts as the segment did that it was recycled from.
    const Bytes content = folder::read_file(file);
    const bool blank = std::ranges::count(content, 0) == std::ssize(content);
    EXPECT_TRUE(blank || std::ranges::equal(ByteView{content}.first(front.size()), front)) << file;
  }
}

TEST_F(Versions, ANodeRefusesALaterOneAndSetsNothingAside) {
  for (const char* pattern :
       {"tagwarden-folder", "plan", "node-plan", "usage", "shard-[0-9]+/state", "shard-[0-9]+/.*segment",
        "shard-[0-9]+/.*thin", "shard-.*incidents/state", "shard-.*incidents/.*segment"}) {
    expect_refusal_of(pattern, [&]() -> Program& { return start_node(0); });
  }
  for (const fs::path& file : files_in("data/node0")) EXPECT_THAT(file.string(), Not(HasSubstr(".damaged")));
}

TEST_F(Versions, ToolsRefuseALaterOne) {
  for (const char* pattern : {"shard-[0-9]+/state", "shard-[0-9]+/.*segment", "shard-[0-9]+/.*thin"}) {
    for (const char* tool : {"verify", "history"})
      expect_refusal_of(pattern, [&]() -> Program& { return start({tool, "data"}); });
  }
  for (const char* pattern : {"releases/.*", "usage"})
    expect_refusal_of(pattern, [&]() -> Program& {
      return start({"sum-up", "data/node0", "--out=summary"});
    });
}

}  // namespace
}  // namespace tw::test
