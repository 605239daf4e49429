#include "old_formats/translator.hpp"

#include <gmock/gmock.h>

#include "base/overloaded.hpp"

namespace tw::old_formats {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
namespace old = history::old;

constexpr std::uint32_t ledger = 0;
constexpr std::uint32_t printer = 1;

ShardSpec ledger_and_printer() {
  ShardSpec spec;
  spec.types = {{.name = "Ledger", .kind = abi::Kind::federate},
                {.name = "Printer", .kind = abi::Kind::sink}};
  spec.federates.resize(2);
  for (const std::uint32_t each : {ledger, printer}) {
    spec.federates[each].id = 10 + each;
    spec.federates[each].type = each;
    spec.federates[each].params = {5};
  }
  return spec;
}

struct StartedWith final : CodeStore {
  [[nodiscard]] CodeId first(std::string_view /*type*/) const override { return module; }
  Found find(CodeId /*module*/) override { return {}; }

  CodeId module = 1;
};

/// Writes entries as format 5 did, and follows their translation as a replay does.
class OldLog : public testing::Test {
 protected:
  template <class Today>
  void write_old(const auto& note) {
    constexpr std::size_t position = boost::mp11::mp_find<history::Note, Today>::value;
    history::Scribe body;
    history::put_packed(body, note);
    batch.copy({position + 4 * history::note_ids_per_format, body.view()});
  }

  void start_with(CodeId code) { batch.note(old::NewCode{ledger, code, true}); }
  void give_spans(std::vector<old::CodeSpan> spans) { batch.note(old::CodeSpans{ledger, std::move(spans)}); }
  void give_price(std::uint8_t price, Time from) {
    write_old<history::NewSettings>(old::NewSettings{.federate = ledger, .params = {price}, .from = from});
  }
  void apply(old::AppliedCode code) {
    write_old<history::ShardSettings>(old::ShardSettings{.shared = {{.code = std::move(code)}}});
  }
  void fail_at(Time time, const std::string& reason) {
    batch.note(history::Quarantine{ledger, Tag{time}, reason, history::Occasion::other});
  }
  void release_in_format_5() { write_old<history::Release>(history::Release{ledger}); }
  void step(Time time, bool second_phase = false) { batch.step(ledger, Tag{time}, second_phase, 1); }

  static std::string text(const history::Binding& binding) {
    return fmt::format("{} by {}", binding.params_or({5}).front(), binding.module);
  }

  /// Gives the binding of each step.
  std::vector<std::string> read() {
    std::vector<std::string> steps;
    history::scan_records(
        translator.translate(batch.view()),
        Overloaded{[&](const history::Rebind& note) { schedules.at(note.federate).apply(note); },
                   [&](const history::Switch& note) { schedules.at(note.federate).switch_to(note.binding); },
                   [&](const history::Snapshot& saved) { schedules.at(saved.federate) = saved.schedule; },
                   [&](const history::Step& step) {
                     const history::Schedule& schedule = schedules.at(step.federate);
                     EXPECT_EQ(schedule.at(step.tag.time), schedule.current) << "verify would object";
                     steps.push_back(text(schedule.current));
                   }});
    batch.clear();
    return steps;
  }

  /// What a leader that takes over gives the ledger's tags at 1 s, 2 s and 3 s.
  std::vector<std::string> outlook() {
    read();
    for (const history::Rebind& note : translator.finish(&codes)) schedules.at(note.federate).apply(note);
    const history::Schedule& schedule = schedules[ledger];
    return {text(schedule.at(1s)), text(schedule.at(2s)), text(schedule.at(3s))};
  }

  const ShardSpec spec = ledger_and_printer();
  StartedWith codes;
  Translator translator{spec};
  history::Writer batch;
  std::array<history::Schedule, 2> schedules;
};

TEST_F(OldLog, GetsASwitchBeforeTheFirstStepWithNewParams) {
  start_with(1);
  give_price(7, 2s);
  step(1s);
  step(2s);
  EXPECT_THAT(read(), ElementsAre("5 by 1", "7 by 1"));
}

TEST_F(OldLog, KeepsItsParamsThroughBothPhasesOfATag) {
  start_with(1);
  step(1s);
  give_price(7, history::at_once);
  step(1s, true);
  step(2s);
  EXPECT_THAT(read(), ElementsAre("5 by 1", "5 by 1", "7 by 1"));
}

TEST_F(OldLog, GoesBackToEarlierCodeForABacklog) {
  start_with(1);
  give_spans({{1, 2s}, {2}});
  batch.note(old::NewCode{ledger, 2});
  EXPECT_THAT(outlook(), ElementsAre("5 by 1", "5 by 2", "5 by 2"));
  batch.note(old::NewCode{ledger, 1});
  step(1s);
  EXPECT_THAT(read(), ElementsAre("5 by 1"));
}

TEST_F(OldLog, HasSnapshotsWhoseSpansAndParamsBecomeOneSchedule) {
  write_old<history::Snapshot>(old::Snapshot{.federate = ledger,
                                             .code = 2,
                                             .settings = {{.params = {5}, .next = {{3s, {9}}}}},
                                             .code_spans = {{1, 2s}, {2}}});
  EXPECT_THAT(outlook(), ElementsAre("5 by 1", "5 by 2", "9 by 2"));
  EXPECT_EQ(schedules[ledger].current, history::Binding{2}) << "the plan's params are not stated";
}

TEST_F(OldLog, GivesATenureTheParamsOfItsFirstTag) {
  start_with(1);
  give_price(7, 2s);
  batch.note(history::Tenure{.federate = ledger, .first = Tag{3s}});
  read();
  EXPECT_EQ(text(schedules[ledger].current), "7 by 1");
}

class OldFix : public OldLog {
 protected:
  OldFix() {
    start_with(1);
    fail_at(1s, "it threw");
    give_spans({{1, 2s}, {2, 2s}, {2}});
  }
};

TEST_F(OldFix, GotTheBacklogAtItsRelease) {
  release_in_format_5();
  EXPECT_THAT(outlook(), ElementsAre("5 by 2", "5 by 2", "5 by 2"));
}

TEST_F(OldFix, MeansNothingToALaterRelease) {
  batch.note(history::Release{ledger});
  EXPECT_THAT(outlook(), ElementsAre("5 by 1", "5 by 2", "5 by 2"));
}

TEST_F(OldLog, SkippedWithdrawnCodeAndItsParamsAtARelease) {
  start_with(1);
  give_price(7, 2s);
  give_price(5, 3s);
  give_spans({{1, 2s}, {2, 3s, true}, {1}});
  fail_at(2s, "it threw");
  EXPECT_THAT(outlook(), ElementsAre("5 by 1", "7 by 2", "5 by 1"));
  release_in_format_5();
  EXPECT_THAT(outlook(), ElementsAre("5 by 1", "5 by 1", "5 by 1"));
}

TEST_F(OldLog, GaveLaterCodeAfterACrashOnlyWhereTheParamsStay) {
  start_with(1);
  give_price(7, 3s);
  give_spans({{1, 2s}, {2, 3s}, {3}});
  fail_at(1s, "it crashed");
  release_in_format_5();
  EXPECT_THAT(outlook(), ElementsAre("5 by 2", "5 by 2", "7 by 3"));
}

TEST_F(OldLog, EndsATrialThatWasUnderWay) {
  start_with(1);
  apply({.types = {{"Ledger", 1}},
         .tried = {{"Ledger", 2}},
         .tried_on = {10},
         .tried_params = {{10, {7}, {5}}}});
  give_price(7, history::at_once);
  give_spans({{2}});
  batch.note(old::NewCode{ledger, 2});
  step(0s);
  EXPECT_THAT(read(), ElementsAre("7 by 2"));
  EXPECT_THAT(outlook(), ElementsAre("5 by 1", "5 by 1", "5 by 1"));
  batch.note(history::Resume{});
  read();
  EXPECT_THAT(translator.finish(&codes), IsEmpty());
}

TEST_F(OldLog, GivesASinkTheAppliedModuleOnlyInPlaceOfOneThatItReplaced) {
  constexpr CodeId first = 0x1'0000'0001;
  constexpr CodeId applied = 0x2'0000'0001;
  apply({.types = {{"Printer", applied}}, .replaced = {first, applied}});
  const auto module_after_start_with = [&](CodeId own) {
    codes.module = own;
    schedules = {};
    outlook();
    return schedules[printer].last().module;
  };
  EXPECT_EQ(module_after_start_with(first), applied);
  EXPECT_EQ(module_after_start_with(first + 1), applied) << "the replaced program, with new data";
  EXPECT_EQ(module_after_start_with(applied + 1), unknown_code) << "the applied program, with new data";
  EXPECT_EQ(module_after_start_with(0x3'0000'0001), unknown_code) << "a later program";
  batch.note(history::Resume{});
  EXPECT_EQ(module_after_start_with(first), unknown_code) << "a later leader has bound it";
}

TEST_F(OldLog, IsLeftAloneFromItsFirstScheduleOn) {
  start_with(1);
  give_price(7, 2s);
  read();
  batch.note(history::Rebind{ledger, 2s, forever, {3}});
  batch.note(history::Switch{ledger, {3}});
  step(2s);
  EXPECT_EQ(translator.translate(batch.view()).data(), batch.view().data());
  EXPECT_THAT(read(), ElementsAre("5 by 3"));
}

}  // namespace
}  // namespace tw::old_formats
