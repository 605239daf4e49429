#include "shard/settings/settings_keeper.hpp"

#include <fmt/core.h>

#include "order/settings.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr int settings_per_portion = 1'024;
constexpr int reviews_before_search = 8;

/// Only a shard that `apply` could not reach depends on this. It grows with the shard's number, so that the
/// decider gets under 400 questions a second from 5,000 shards.
Duration between_questions(ShardId shard) { return 1s + shard * 10ms; }

bool have_spares_begun(const order::State& state, Time now) {
  return std::ranges::all_of(state.pools.spares(), [&](const SeatMembers& seat) {
    return state.tenures.at(seat.federates.front()).first.time + state.spec.max_skew < now;
  });
}

}  // namespace

SettingsKeeper::SettingsKeeper(const LeaderParts& parts, order::Engine& engine, CodeKeeper& code,
                               Tables& tables, Index epoch, std::function<void()> wake)
    : parts_(parts),
      engine_(engine),
      code_(code),
      settings_(tables.settings),
      desk_(parts, tables, epoch),
      wake_(std::move(wake)) {
  if (settings_.hold) engine.hold_for_settings(*settings_.hold);
}

void SettingsKeeper::serve(ClientId client, const protocol::GetSettings& asked) {
  wanted_ = std::max(wanted_, asked.wanted);
  if (needs_answer()) ask();
  protocol::SettingsInForce answer{settings_.version};
  answer.spares_have_begun = have_spares_begun(parts_.state, engine_.now());
  if (asked.with_edition) {
    answer.edition = parts_.tables.edition;
    answer.claims = parts_.tables.claims;
  }
  parts_.reply_after_commit(client, std::move(answer));
}

bool SettingsKeeper::decides_for(ClientId client) {
  if (parts_.copy.decides_stops()) return true;
  parts_.reply_after_commit(client, protocol::Refused{.reason = "that shard does not decide settings"});
  return false;
}

void SettingsKeeper::serve(ClientId client, const protocol::ProposeSettings& asked) {
  if (decides_for(client)) parts_.reply_after_commit(client, desk_.propose(asked));
}

void SettingsKeeper::serve(ClientId client, const protocol::DecideSettings& asked) {
  if (decides_for(client)) parts_.reply_after_commit(client, desk_.decide(asked));
}

std::optional<std::string> SettingsKeeper::objection_to(const protocol::HoldForSettings& asked) const {
  if (settings_.hold || settings_.version != asked.based_on)
    return "it has yet to hear how an earlier change ended";
  for (const std::uint32_t federate : asked.hold.federates) {
    if (federate >= parts_.state.members.size()) return "it has no such federate";
    if (parts_.state.members[federate].floor > Tag{asked.hold.from})
      return fmt::format("{} has passed the tag", parts_.spec.federates[federate].name);
  }
  return std::nullopt;
}

void SettingsKeeper::serve(ClientId client, const protocol::HoldForSettings& asked) {
  if (!settings_.hold || settings_.hold->proposal != asked.hold.proposal) {
    if (std::optional<std::string> objection = objection_to(asked)) {
      ask();
      return parts_.reply_after_commit(client, protocol::Refused{.temporary = true, .reason = *objection});
    }
    engine_.hold_for_settings(settings_.hold.emplace(asked.hold));
    parts_.note(settings_);
  }
  parts_.reply_after_commit(client, protocol::SettingsInForce{settings_.version});
}

void SettingsKeeper::review() {
  if (needs_answer() || parts_.copy.monotonic() >= ask_at_) ask();
  // The decider's copies may have moved. The line looks for them until it gets an answer.
  unanswered_ = needs_answer() ? unanswered_ + 1 : 0;
  if (unanswered_ == reviews_before_search) parts_.copy.stop_line.ask();
}

void SettingsKeeper::ask() {
  if (incoming_ && !code_.awaited()) return;  // A later version may do without the code.
  const ShardId self = parts_.spec.id;
  ask_at_ = parts_.copy.monotonic() + between_questions(self);
  const SettingsQuestion question{settings_.version, settings_.hold.has_value()};
  const StopPlan& plan = parts_.copy.options.stop_plan;
  if (parts_.copy.decides_stops()) return on_question(parts_.copy.self, self, question);
  parts_.copy.stop_line.tell_decider(
      to_shard(Envelope::Kind::settings_question, plan.decider, self, question), parts_.copy.monotonic());
}

void SettingsKeeper::on_question(WorkerAddress from, ShardId its_shard, const SettingsQuestion& question) {
  if (!parts_.copy.decides_stops()) throw DecodeError("that shard does not decide settings");
  const std::optional<SettingsAnswer> answer = desk_.answer(its_shard, question);
  if (!answer) return;
  Bytes frame = to_shard(Envelope::Kind::settings_answer, its_shard, parts_.spec.id, *answer);
  parts_.after_commit(
      [&line = parts_.copy.stop_line, from, frame = std::move(frame)] { line.tell(from, frame); });
}

void SettingsKeeper::on_answer(const SettingsAnswer& answer) {
  // An earlier leader on this worker had a version that was never committed, and was not sent its part.
  if (answer.asked_with > settings_.version) return;
  if (answer.version > (incoming_ ? incoming_->version : settings_.version)) {
    Incoming incoming{answer.version, answer.shared};
    if (!answer.packed.empty()) incoming.left = order::unpack_settings(parts_.spec, answer.packed);
    std::erase_if(incoming.left, [&](const auto& each) { return each.version <= settings_.version; });
    for (const history::NewSettings& each : incoming.left) {
      if (each.in_use_since != 0) incoming.in_use.push_back(each.federate);
    }
    std::ranges::reverse(incoming.left);
    incoming_ = std::move(incoming);
  }
  ended_before_ = std::max(ended_before_, answer.ended_before);
}

bool SettingsKeeper::has_lapsed(const history::AppliedCode& code) const {
  return !code.tried_on.empty() && engine_.now() > later_by(code.from, code.trial_lasts);
}

const history::AppliedCode& SettingsKeeper::code_in_force() const {
  static const history::AppliedCode no_code;
  return settings_.shared ? settings_.shared->code : no_code;
}

void SettingsKeeper::adopt_params_of_trial(const history::AppliedCode& code) {
  std::map<std::uint32_t, Bytes> params;
  const auto position_of = [this](const history::TriedParams& tried) {
    const auto found = std::ranges::find(parts_.spec.federates, tried.federate, &FederateSpec::id);
    return static_cast<std::uint32_t>(found - parts_.spec.federates.begin());
  };
  for (const history::TriedParams& tried : code_in_force().tried_params) {
    if (!renewed_.contains(position_of(tried))) params[position_of(tried)] = tried.earlier;
  }
  for (const history::TriedParams& tried : code.tried_params) params[position_of(tried)] = tried.params;
  params.erase(parts_.spec.federates.size());  // Those of other shards.
  for (const auto& [federate, its] : params) {
    const std::unique_ptr<history::OwnSettings>& own = parts_.state.own_settings[federate];
    engine_.adopt({federate, settings_.version, parts_.state.maxwait_of(federate), its, history::at_once,
                   own ? own->latest_start : parts_.spec.federates[federate].latest_start});
    renewed_.insert(federate);
  }
}

void SettingsKeeper::take(history::SharedSettings shared) {
  if (has_lapsed(shared.code)) shared.code.end_trial();
  if (shared.code != code_in_force()) {
    adopt_params_of_trial(shared.code);
    code_.take(shared.code, settings_.hold, renewed_);
  }
  for (const std::uint32_t federate : std::exchange(renewed_, {})) engine_.set_awaits_code(federate, false);
  settings_.shared = std::move(shared);
}

Duration SettingsKeeper::poll(Duration now) {
  const bool ends_hold = settings_.hold && settings_.hold->proposal < ended_before_;
  const bool ends_trial = settings_.shared && has_lapsed(settings_.shared->code);
  if (!incoming_ && !ends_hold && !ends_trial) [[likely]]
    return forever;
  if (now < look_for_code_at_) return look_for_code_at_;
  if (incoming_ && !code_.can_take(incoming_->shared.code)) return look_for_code_at_ = now + 100ms;
  if (incoming_) {
    std::vector<history::NewSettings>& left = incoming_->left;
    for (int count = 0; !left.empty(); ++count, left.pop_back()) {
      if (count == settings_per_portion || !engine_.has_room()) {
        wake_();
        return now + 1ms;
      }
      const bool has_other_params =
          left.back().params != order::latest_params(parts_.state, left.back().federate);
      engine_.adopt(left.back());
      if (left.back().from != history::at_once) continue;
      if (has_other_params) code_.give_backlog_to_latest(left.back().federate);
      renewed_.insert(left.back().federate);
      if (incoming_->shared.code != code_in_force()) engine_.set_awaits_code(left.back().federate, true);
    }
    settings_.version = incoming_->version;
    take(std::move(incoming_->shared));
    engine_.seating().put_in_use(std::move(incoming_->in_use));
    incoming_.reset();
  } else if (ends_trial) {
    take(*settings_.shared);
  }
  if (ends_hold) {
    engine_.end_hold(*settings_.hold);
    settings_.hold.reset();
  }
  parts_.note(settings_);
  wake_();
  return forever;
}

bool SettingsKeeper::is_changing() const {
  const history::Edition& decided = parts_.tables.edition;
  const history::AppliedCode& code = code_in_force();
  const bool is_on_trial = !code.tried_on.empty() || (code.trial_lasts > Duration{} &&
                                                      engine_.now() < later_by(code.from, code.trial_lasts));
  return settings_.hold || incoming_ || is_on_trial || decided.version > settings_.version ||
         engine_.now() < decided.last_common_tag + 1s;
}

void SettingsKeeper::describe(protocol::ShardStatus& status) const {
  status.settings = {settings_.version, parts_.tables.edition.version};
  if (settings_.hold) status.settings.held_from = settings_.hold->from;
}

}  // namespace tw::shard
