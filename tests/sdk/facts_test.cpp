#include "tagwarden/facts.hpp"

#include <gtest/gtest.h>

#include <map>

namespace tw {
namespace {

enum Side { port, starboard };
enum class Far : std::uint16_t { away = 1000 };
struct Idle {};

struct Tree {
  std::optional<Side> side;
  std::vector<Tree> branches;
};

struct Kept {
  std::array<std::chrono::milliseconds, 2> spans;
  std::variant<Idle, Tree> work;
  Far far;
};

template <class T>
std::map<std::string, std::string> facts_at(const std::string& port) {
  Facts facts;
  detail::add_facts<T>(facts, port);
  std::map<std::string, std::string> senses;
  for (const Fact& fact : facts) EXPECT_TRUE(senses.emplace(fact.subject, fact.sense).second) << fact.subject;
  return senses;
}

TEST(Facts, OfAStateCoverVariantsAndStructsThatHoldThemselves) {
  const std::map<std::string, std::string> expected{{"", "{spans, work, far}"},
                                                    {".spans", "an array of 2"},
                                                    {".spans[]", "i64"},
                                                    {".spans[] unit", "1/1000 s"},
                                                    {".work", "a variant"},
                                                    {".work<0>", "{}"},
                                                    {".work<0> type", "Idle"},
                                                    {".work<1>", "{side, branches}"},
                                                    {".work<1> type", "Tree"},
                                                    {".work<1>.side", "an optional"},
                                                    {".work<1>.side[]", "u32"},
                                                    {".work<1>.side[] name port", "0"},
                                                    {".work<1>.side[] name starboard", "1"},
                                                    {".work<1>.side[] value 0", "port"},
                                                    {".work<1>.side[] value 1", "starboard"},
                                                    {".work<1>.branches", "a list"},
                                                    {".work<1>.branches[]", "the struct 1 further out"},
                                                    {".far", "u16"},
                                                    {".far name away", "1000"},
                                                    {".far value 1000", "away"}};
  EXPECT_EQ(facts_at<Kept>({}), expected);
}

TEST(Facts, OfAPortLeaveItsShapeToTheSchema) { EXPECT_TRUE(facts_at<std::vector<int>>("in").empty()); }

}  // namespace
}  // namespace tw
