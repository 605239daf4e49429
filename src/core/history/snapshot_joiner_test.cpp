#include "history/snapshot_joiner.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace tw::history {
namespace {

using testing::ElementsAre;

class Joining : public testing::Test {
 protected:
  struct Entry {
    Index index = 0;
    SharedBytes payload;
  };

  auto reader() {
    return Overloaded{[this](const Entry& entry) {
                        read_.push_back(std::to_string(entry.index));
                        scan_batch(*entry.payload, [&](const SnapshotMark& mark) { joiner_.expect(mark); });
                      },
                      [this](const Snapshot& snapshot) {
                        read_.push_back(fmt::format("{} of {}", snapshot.state.size(), snapshot.federate));
                      },
                      [this](const DecodeError&) { read_.emplace_back("unreadable"); }};
  }

  void pass(Index index, const auto&... notes) {
    Writer batch;
    (batch.note(notes), ...);
    joiner_.pass({index, std::make_shared<const Bytes>(batch.seal({}))}, reader());
  }

  static SnapshotPiece half(std::uint32_t federate, bool second) {
    AppendBuffer packed;
    put_packed(packed, Snapshot{.federate = federate, .state = Bytes(100, 7)});
    return {federate, copy_of(second ? packed.view().subspan(60) : packed.view().first(60))};
  }

  static SnapshotEnd end(std::uint32_t federate, Index mark) { return {federate, mark, 100, format_version}; }

  SnapshotJoiner<Entry> joiner_;
  std::vector<std::string> read_;
};

TEST_F(Joining, SnapshotsComeRightAfterTheirMarks) {
  pass(1, SnapshotMark{3}, SnapshotMark{4});
  pass(2, half(3, false));
  pass(3, half(3, true), end(3, 1), half(4, false));
  EXPECT_THAT(read_, ElementsAre("1"));
  pass(4, half(4, true), end(4, 1), SnapshotMark{3});
  pass(5, half(3, false), half(3, true), end(3, 4));
  EXPECT_THAT(read_, ElementsAre("1", "100 of 3", "100 of 4", "2", "3", "4", "100 of 3", "5"));
}

TEST_F(Joining, OneThatIsNeverFinishedCostsNoEntry) {
  pass(1, SnapshotMark{3});
  pass(2, half(3, false), Resume{}, SnapshotMark{3});
  pass(3, SnapshotEnd{3}, SnapshotMark{3});
  pass(4, half(3, false));
  pass(9, half(3, true), end(3, 3), SnapshotMark{3});
  pass(10);
  joiner_.flush(reader());
  EXPECT_THAT(read_, ElementsAre("1", "2", "3", "4", "9", "10"));
}

TEST_F(Joining, AMissingPieceIsReported) {
  pass(1, SnapshotMark{3});
  pass(2, half(3, false), end(3, 1));
  EXPECT_THAT(read_, ElementsAre("1", "unreadable", "2"));
}

}  // namespace
}  // namespace tw::history
