#include "change/change.hpp"

#include <gtest/gtest.h>

namespace tw::change {
namespace {

TEST(EndOfAGeneration, HasTheSessionsThoughOneCopyCouldNotBeRead) {
  SavedShard sound{.term = 2, .last = 9};
  sound.tables.sessions = {{.name = "vehicle", .saved = 3}};
  for (std::size_t damaged = 0; damaged < 3; ++damaged) {
    std::vector<Export> exports(3);
    for (Export& each : exports) each.shards = {sound};
    exports[damaged].shards = {{.term = 2, .last = 9, .trouble = "a record is damaged"}};
    const protocol::GenerationEnd end = end_of(exports);
    ASSERT_EQ(end.sessions.size(), 1) << "with copy " << damaged << " damaged";
    EXPECT_EQ(end.sessions[0].saved, 3);
  }
}

}  // namespace
}  // namespace tw::change
