#include "base/ends.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "tagwarden/facts.hpp"

namespace tw {

enum class FarTariff { refund = -999, free = 0, day = 1000, peak = 9999, toll = 123'456, flag = 1 << 20 };
template <>
inline constexpr std::array large_enumerators<FarTariff>{FarTariff::toll};

namespace {

/// Of a C++ enum whose `names` count up from `first`.
Facts enum_of(const std::string& names, int first = 0, const std::string& type = "Path") {
  Facts facts{{"in", " called", type}};
  std::istringstream words{names};
  for (std::string name; words >> name;) facts.push_back({"in", " value " + std::to_string(first++), name});
  return with_short_names(facts);
}

Facts python_enum_of(const std::string& names, const Facts& further = {}) {
  Facts facts = further;
  std::istringstream words{names};
  int number = 0;
  for (std::string name; words >> name;)
    facts.push_back({"in", " spelling " + name, std::to_string(number++)});
  return with_short_names(facts);
}

/// The first subject. As many must be found from either side.
std::string dispute(const Facts& one, const Facts& another) {
  const std::vector<Disagreement> found = disagreements(one, another);
  EXPECT_EQ(found.size(), disagreements(another, one).size());
  return found.empty() ? "" : found[0].subject;
}

std::string unknown_to(const Facts& port, const Facts& client) {
  return find_unknown_name(client, std::array{std::span{port}}).value_or(Disagreement{}).one;
}

TEST(Ends, MaySpellANameInTheirOwnStyle) {
  for (const char* names : {"clear too_close", "Clear TooClose", "kClear kTooClose", "clear_ too_close_",
                            "PATH_CLEAR PATH_TOO_CLOSE NUM_PATHS", "PathClear", "kPathClear kPathTooClose"})
    EXPECT_EQ(dispute(enum_of(names), enum_of("CLEAR TOO_CLOSE")), "") << names;
  EXPECT_EQ(dispute(enum_of("kReady kNotReady"), enum_of("READY NOT_READY")), "");
  EXPECT_EQ(dispute(enum_of("ready"), enum_of("NOT_READY", 1)), "");
  EXPECT_EQ(dispute(enum_of("k20Ft k40Ft"), enum_of("_20FT _40FT")), "");
  EXPECT_EQ(dispute(enum_of("kW mW"), enum_of("KW MW")), "");
}

TEST(Ends, GoByCaseWhereItTellsAnEnumsNamesApart) {
  EXPECT_EQ(dispute(enum_of("mW MW"), enum_of("mW")), "");
  EXPECT_EQ(dispute(enum_of("mW MW"), enum_of("MW")), " value 0");
  EXPECT_EQ(dispute(enum_of("mW MW"), enum_of("MW mW")), " value 0");
}

TEST(Ends, LeaveOutNoWordButTheEnumsOwnName) {
  EXPECT_EQ(dispute(enum_of("ROUTE_CLEAR ROUTE_SHUT", 0, "Route"), enum_of("PATH_CLEAR PATH_SHUT")), "");
  EXPECT_EQ(dispute(enum_of("kClear kShut"), enum_of("PATH_CLEAR PATH_SHUT")), "");
  EXPECT_EQ(dispute(enum_of("PATH_CLEAR CLEAR"), enum_of("PATH_CLEAR CLEAR")), "");
  EXPECT_EQ(dispute(enum_of("PATH_CLEAR CLEAR"), enum_of("CLEAR")), " value 0");
  EXPECT_EQ(dispute(enum_of("PATHLESS"), enum_of("LESS")), " value 0");
  EXPECT_EQ(dispute(enum_of("low high"), enum_of("TOO_LOW TOO_HIGH")), " value 0");
  EXPECT_EQ(dispute(enum_of("kLow kHigh"), enum_of("TOO_LOW TOO_HIGH")), " value 0");
  EXPECT_EQ(dispute(enum_of("kW kV"), enum_of("mW mV")), " value 0");
  EXPECT_EQ(dispute(enum_of("kV kW"), enum_of("V W")), " value 0");
  EXPECT_EQ(dispute(enum_of("k1 k2"), enum_of("MINUS_1 MINUS_2")), " value 0");
  EXPECT_EQ(dispute(enum_of("OPEN_DOOR OPEN_GATE"), enum_of("SHUT_DOOR SHUT_GATE")), " value 0");
  EXPECT_EQ(dispute(enum_of("unknown ok"), enum_of("UNKNOWN NOT_OK")), " value 1");
  EXPECT_EQ(dispute(enum_of("Stop Ahead"), enum_of("GEAR_STOP GEAR_FULL_AHEAD", 0, "Gear")), " value 1");
  EXPECT_EQ(dispute(enum_of("mW kW"), enum_of("mW W")), " value 1");
}

enum LaneState : std::uint8_t { lane_state_clear, lane_state_shut };

TEST(Ends, LearnAnEnumsNameFromTheCompiler) {
  Facts facts;
  detail::add_facts<LaneState>(facts, "in");
  EXPECT_EQ(dispute(with_short_names(facts), enum_of("CLEAR SHUT")), "");
  EXPECT_EQ(dispute(with_short_names(facts), enum_of("SHUT CLEAR")), " value 0");
}

TEST(Ends, AreComparedOnLargeEnumeratorsToo) {
  Facts declared;
  detail::add_facts<FarTariff>(declared, "in");
  const Facts facts = with_short_names(declared);
  for (const auto& [name, number] :
       {std::pair{"REFUND", -999}, {"DAY", 1000}, {"PEAK", 9999}, {"TOLL", 123'456}, {"FLAG", 1 << 20}}) {
    EXPECT_EQ(dispute(facts, enum_of(name, number)), "");
    EXPECT_NE(dispute(facts, enum_of(name, 2000)), "") << name;
    EXPECT_NE(dispute(facts, enum_of("NIGHT", number)), "") << name;
  }
}

TEST(Ends, MayLeaveOutAKThatOnlyASentinelLacks) {
  Facts facts = enum_of("kIdle kBusy");
  facts.push_back({"in", " value 2147483647", "FORCE_32_BITS"});
  EXPECT_EQ(dispute(facts, enum_of("IDLE BUSY")), "");
}

TEST(Ends, KeepNoTraceOfAnEnumsNameThatIsNoPrefix) {
  EXPECT_EQ(enum_of("clear shut", 0, "Path"), enum_of("clear shut", 0, "Lane"));
}

TEST(Ends, GiveNoNumberTwoNames) {
  EXPECT_EQ(dispute(enum_of("clear slow"), enum_of("CLEAR SLOW", 1)), " value 1");
  EXPECT_EQ(dispute(enum_of("open shut"), enum_of("PARK DRIVE")), " value 0");
  EXPECT_EQ(dispute(enum_of("kLocked kUnlocked"), enum_of("LOCKED UNLOCKED", 1)), " value 1");
}

TEST(Ends, GiveNoNameTwoNumbers) {
  EXPECT_EQ(dispute(enum_of("clear slow"), enum_of("CLEAR SLOW", 5)), " name clear");
  EXPECT_EQ(dispute(enum_of("kClear kBlocked"), enum_of("CLEAR BLOCKED", 10)), " name Clear");
  EXPECT_EQ(dispute(enum_of("CLEAR"), enum_of("PATH_CLEAR", 10)), " name CLEAR");
  EXPECT_EQ(dispute(python_enum_of("CLEAR", {{"in", " alias OK", "0"}}), enum_of("clear ok")), " name OK");
}

TEST(Ends, MayShareAnAlias) {
  EXPECT_EQ(dispute(python_enum_of("FIRST SHUT", {{"in", " alias CLEAR", "0"}}), enum_of("clear shut")), "");
}

TEST(Ends, AreToldWhichAliasesWouldDo) {
  const Facts python = python_enum_of("CLEAR SHUT");
  EXPECT_THAT(how_to_agree({"lidar.out", enum_of("WAY_CLEAR WAY_SHUT")}, {"guard.in", python}),
              testing::EndsWith("`WAY_CLEAR = 0`, `WAY_SHUT = 1` to the enum of guard.in"));
  EXPECT_THAT(how_to_agree({"lidar.out", enum_of("shut clear")}, {"guard.in", python}),
              testing::Not(testing::HasSubstr("alias")));
}

TEST(Ends, CompareNamesOfSeveralBitsOnlyAtTheSameNumber) {
  const Facts worn = python_enum_of("NONE FRONT REAR", {{"in", " mask 3", "WORN"}});
  EXPECT_EQ(dispute(worn, python_enum_of("NONE FRONT REAR", {{"in", " mask 3", "SOUND"}})), " value 3");
  EXPECT_EQ(dispute(worn, enum_of("none front rear sound")), " value 3");
  EXPECT_EQ(dispute(worn, python_enum_of("NONE FRONT REAR", {{"in", " mask 7", "WORN"}})), "");
}

TEST(Ends, CompareOnlyWhatBothKnowOfAField) {
  const Facts seconds{{"in", ".span unit", "1/1 s"}, {"in", ".code enum", "Code"}};
  EXPECT_EQ(dispute(seconds, {{"out", ".span unit", "60/1 s"}}), ".span unit");
  EXPECT_EQ(dispute(seconds, {{"out", ".wait unit", "60/1 s"}, {"out", ".code enum", "OwnCode"}}), "");
  EXPECT_EQ(dispute(seconds, {}), "");
}

TEST(Ends, MustHaveEveryNumberThatAClientNames) {
  EXPECT_EQ(unknown_to(enum_of("clear shut"), enum_of("CLEAR")), "");
  EXPECT_EQ(unknown_to(enum_of("clear"), enum_of("CLEAR SHUT")), "SHUT");
  EXPECT_EQ(unknown_to({}, enum_of("CLEAR")), "CLEAR");
  const Facts far = python_enum_of("CLEAR", {{"in", " spelling FAR", "1000"}});
  EXPECT_EQ(unknown_to(python_enum_of("CLEAR"), far), "FAR");
  EXPECT_EQ(unknown_to(enum_of("clear"), far), "");  // C++ cannot tell whether it has that one.
}

}  // namespace
}  // namespace tw
