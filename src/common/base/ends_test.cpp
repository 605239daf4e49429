#include "base/ends.hpp"

#include <gtest/gtest.h>

#include <sstream>

namespace tw {
namespace {

/// Of an enum whose `names` count up from `first`.
Facts enum_of(const std::string& names, int first = 0) {
  Facts facts;
  std::istringstream words{names};
  for (std::string name; words >> name;) facts.push_back({"in", " value " + std::to_string(first++), name});
  return facts;
}

/// The subject, which must be found from either side.
std::string dispute(const Facts& one, const Facts& another) {
  const auto found = disagreement(one, another);
  EXPECT_EQ(found.has_value(), disagreement(another, one).has_value());
  return found ? found->subject : "";
}

TEST(Ends, MaySpellANameInTheirOwnStyle) {
  for (const char* names : {"clear too_close", "Clear TooClose", "kClear kTooClose", "clear_ too_close_",
                            "PATH_CLEAR PATH_TOO_CLOSE PATH_COUNT", "PathClear"})
    EXPECT_EQ(dispute(enum_of(names), enum_of("CLEAR TOO_CLOSE")), "") << names;
  EXPECT_EQ(dispute(enum_of("kReady kNotReady"), enum_of("READY NOT_READY")), "");
  EXPECT_EQ(dispute(enum_of("ready"), enum_of("NOT_READY", 1)), "");
  EXPECT_EQ(dispute(enum_of("mW MW"), enum_of("mW")), "");
}

TEST(Ends, MayNotHaveDifferentPrefixes) {
  EXPECT_EQ(dispute(enum_of("clear too_close"), enum_of("PATH_CLEAR PATH_TOO_CLOSE NUM_PATHS")), "");
  EXPECT_EQ(dispute(enum_of("kW kV"), enum_of("mW mV")), " value 0");
  EXPECT_EQ(dispute(enum_of("k1 k2"), enum_of("MINUS_1 MINUS_2")), " value 0");
  EXPECT_EQ(dispute(enum_of("kLow kHigh"), enum_of("TOO_LOW TOO_HIGH")), " value 0");
  EXPECT_EQ(dispute(enum_of("k20Ft k40Ft"), enum_of("_20FT _40FT")), "");
  EXPECT_EQ(dispute(enum_of("kW mW"), enum_of("KW MW")), "");
  EXPECT_EQ(dispute(enum_of("OPEN_DOOR OPEN_GATE"), enum_of("SHUT_DOOR SHUT_GATE")), " value 0");
}

TEST(Ends, TakeWordsInFrontForAPrefixOnlyIfTheWholeEnumHasThem) {
  EXPECT_EQ(dispute(enum_of("unknown ok"), enum_of("UNKNOWN NOT_OK")), " value 1");
  EXPECT_EQ(dispute(enum_of("stop ahead back"), enum_of("STOP FULL_AHEAD FULL_BACK")), " value 1");
  EXPECT_EQ(dispute(enum_of("Stop Ahead"), enum_of("GEAR_STOP GEAR_FULL_AHEAD")), " value 1");
  EXPECT_EQ(dispute(enum_of("mW kW"), enum_of("mW W")), " value 1");
  EXPECT_EQ(dispute(enum_of("hot"), enum_of("TOO_HOT COLD")), " value 0");
  EXPECT_EQ(dispute(enum_of("ok ready"), enum_of("IS_NOT_OK IS_NOT_READY")), " value 0");
}

TEST(Ends, ReadAGainedNameAsOneOfItsEnum) {
  const Facts known = enum_of("stop ahead");
  EXPECT_TRUE(disagreement(known, enum_of("STOP FULL_AHEAD"), enum_of("FULL_AHEAD", 1)));
  EXPECT_FALSE(disagreement(known, enum_of("GEAR_STOP GEAR_AHEAD"), enum_of("GEAR_AHEAD", 1)));
  EXPECT_FALSE(disagreement(known, enum_of("HALT AHEAD"), enum_of("AHEAD", 1)));
  EXPECT_TRUE(disagreement(known, enum_of("GEAR_STOP GEAR_GO GEAR_AHEAD"), enum_of("GEAR_AHEAD", 2)));
  EXPECT_FALSE(disagreement(enum_of("TOO_LOW TOO_HOT"), enum_of("TOO_LOW TOO_HOT HOT"), enum_of("HOT", 2)));
}

TEST(Ends, GiveNoNumberTwoNames) {
  EXPECT_EQ(dispute(enum_of("clear slow"), enum_of("CLEAR SLOW", 1)), " value 1");
  EXPECT_EQ(dispute(enum_of("open shut"), enum_of("PARK DRIVE")), " value 0");
  EXPECT_EQ(dispute(enum_of("kLocked kUnlocked"), enum_of("LOCKED UNLOCKED", 1)), " value 1");
}

TEST(Ends, GiveNoNameTwoNumbers) {
  EXPECT_EQ(dispute(enum_of("clear slow"), enum_of("CLEAR SLOW", 5)), " name clear");
  EXPECT_EQ(dispute(enum_of("kClear kBlocked"), enum_of("CLEAR BLOCKED", 10)), " name kClear");
  EXPECT_EQ(dispute(enum_of("low high"), enum_of("IS_TOO_LOW IS_TOO_HIGH IS_LOW")), " name low");
  EXPECT_EQ(dispute(enum_of("kReady kNotReady"), enum_of("READY NOT_READY", 1)), " value 1");
  EXPECT_NE(dispute(enum_of("ready not_ready"), enum_of("NOT_READY READY")), "");
  EXPECT_NE(dispute(enum_of("mW MW"), enum_of("MW mW")), "");
}

TEST(Ends, CompareOnlyWhatBothKnowOfAField) {
  const Facts seconds{{"in", ".span unit", "1/1 s"}, {"in", ".code enum", "Code"}};
  EXPECT_EQ(dispute(seconds, {{"out", ".span unit", "60/1 s"}}), ".span unit");
  EXPECT_EQ(dispute(seconds, {{"out", ".wait unit", "60/1 s"}, {"out", ".code enum", "OwnCode"}}), "");
  EXPECT_EQ(dispute(seconds, {}), "");
}

}  // namespace
}  // namespace tw
