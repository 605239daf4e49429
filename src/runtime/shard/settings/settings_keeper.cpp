#include "shard/settings/settings_keeper.hpp"

#include <fmt/core.h>

#include "base/growth.hpp"
#include "old_formats/edition.hpp"
#include "order/settings.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr int settings_per_portion = 256;
constexpr int reviews_before_search = 8;
constexpr Duration time_to_fetch = 2s;

/// Only a shard that `apply` could not reach depends on this. It grows with the shard's number, so that the
/// decider gets under 400 questions a second from 5,000 shards.
Duration between_questions(ShardId shard) { return 1s + shard * 10ms; }

bool have_spares_begun(const order::State& state, Time now) {
  return std::ranges::all_of(state.pools.spares(), [&](const SeatMembers& seat) {
    return state.tenures.at(seat.federates.front()).first.time + state.spec.max_skew < now;
  });
}

void add_bindings(const order::State& state, order::Binder& binder, protocol::SettingsInForce& answer) {
  for (std::uint32_t type = 0; type < state.spec.types.size(); ++type)
    answer.state_facts.push_back({state.spec.types[type].name, state.state_facts[type]});
  std::set<const abi::Type*> added;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const history::Schedule& schedule = state.schedules[federate];
    answer.modules.push_back(schedule.last().module);
    if (schedule.is_mended) answer.mended.push_back({federate, schedule.last()});
    if (state.members[federate].type->kind != abi::Kind::federate) continue;
    const abi::Type* latest = binder.find(federate, schedule.last().module).type;
    Facts& facts = answer.state_facts[state.spec.federates[federate].type].facts;
    if (latest != nullptr && added.insert(latest).second)
      facts = with_other_subjects(facts_of(*latest), facts);
  }
}

}  // namespace

SettingsKeeper::SettingsKeeper(const LeaderParts& parts, order::Engine& engine, const SinkFeed& sinks,
                               IngressTypes& ingress, Tables& tables, Index epoch, std::function<void()> wake)
    : parts_(parts),
      engine_(engine),
      sinks_(sinks),
      ingress_(ingress),
      epoch_(epoch),
      tables_(tables),
      desk_(parts, tables, epoch),
      wake_(std::move(wake)) {
  if (settings_.hold) engine.hold_for_settings(*settings_.hold);
  if (parts.copy.decides_stops()) desk_.tell_of_names();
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
  if (asked.with_bindings) add_bindings(parts_.state, engine_.binder(), answer);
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

void SettingsKeeper::serve(ClientId client, const protocol::RaiseLevel& asked) {
  const auto refuse = [&](std::string reason) {
    parts_.reply_after_commit(client, protocol::Refused{.reason = std::move(reason)});
  };
  if (asked.level > tables_.level) {
    if (const Levels own = own_build().levels; !own.has(asked.level))
      return refuse(fmt::format("the leader of shard {} runs only at {}", parts_.spec.id, own.text()));
    if (!parts_.copy.decides_stops()) {
      ask();
    } else if (asked.nodes_version != tables_.nodes.version) {
      return refuse("nodes have been added or retired meanwhile");
    } else {
      raise_level(asked.level);
    }
  }
  parts_.reply_after_commit(client,
                            protocol::SettingsInForce{.version = settings_.version, .level = tables_.level});
}

void SettingsKeeper::raise_level(std::uint32_t level) {
  parts_.note(history::Level{tables_.level = level});
  wake_();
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
  if (incoming_ && !awaited_module_) return;  // A later version may do without the code.
  const ShardId self = parts_.spec.id;
  ask_at_ = parts_.copy.monotonic() + between_questions(self);
  SettingsQuestion question{settings_.version, settings_.hold.has_value()};
  question.level = tables_.level;
  if (ingress_.is_in_doubt()) question.doubt = {epoch_, ingress_.doubts()};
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
  const auto send = [&line = parts_.copy.stop_line, from, frame = std::move(frame)] {
    line.tell(from, frame);
  };
  // A deposed leader would deny the fields that its heir has taken.
  question.doubt ? parts_.after_fresh_commit(send) : parts_.after_commit(send);
}

void SettingsKeeper::on_answer(const SettingsAnswer& answer) {
  // Its peers still read what it writes at the old level, until one of a later release takes over.
  if (own_build().levels.has(answer.level)) decided_level_ = std::max(decided_level_, answer.level);
  // An earlier leader on this worker had a version that was never committed, and was not sent its part.
  if (answer.asked_with > settings_.version) return;
  std::ranges::move(fields_of(parts_.spec.types, answer.fields), std::back_inserter(incoming_fields_));
  if (answer.doubt && answer.doubt->epoch == epoch_)
    doubts_answered_ = std::max(doubts_answered_, answer.doubt->count);
  if (answer.version > (incoming_ ? incoming_->version : settings_.version)) {
    Incoming incoming{answer.version, answer.shared};
    if (!answer.packed.empty()) incoming.left = order::unpack_settings(parts_.spec, answer.packed);
    std::erase_if(incoming.left, [&](const auto& each) { return each.version <= settings_.version; });
    old_formats::name_modules(incoming.left, answer.version, answer.shared, parts_.state, settings_);
    for (const history::NewSettings& each : incoming.left) {
      if (each.in_use_since != 0) incoming.in_use.push_back(each.federate);
    }
    std::ranges::reverse(incoming.left);
    for (const CodeDigest& digest : incoming.shared.digests) {
      if (parts_.state.codes != nullptr) parts_.state.codes->expect(digest);
    }
    incoming_ = std::move(incoming);
  }
  ended_before_ = std::max(ended_before_, answer.ended_before);
}

Time SettingsKeeper::first_open_time(std::uint32_t federate) const {
  const order::Member& member = parts_.state.members[federate];
  if (const std::optional<Time> stuck = sinks_.stuck_at(federate)) return std::min(*stuck, member.floor.time);
  // The steps at one time have one binding, unless one of them has failed in it.
  const bool has_begun = member.floor.microstep > 0 && !member.quarantined && !member.awaits_code;
  return std::max(later_by(member.floor.time, has_begun ? 1ns : 0ns), parts_.tables.remake.until);
}

std::vector<history::Rebind> SettingsKeeper::rebinds_for(const history::NewSettings& settings) const {
  const std::uint32_t federate = settings.federate;
  const FederateSpec& spec = parts_.spec.federates[federate];
  history::Schedule schedule = parts_.state.schedules[federate];
  // An earlier leader may have got this far with a version. A trial given back twice would go to later code.
  const auto& own = parts_.state.own_settings[federate];
  std::vector<history::Rebind> rebinds;
  for (const history::Stretch& stretch : settings.stretches) {
    if (!stretch.binding && own && stretch.version <= own->version) continue;
    const Time from = std::max(stretch.from, first_open_time(federate));
    if (stretch.version <= settings_.version || from >= stretch.until) continue;
    history::Binding binding = stretch.binding.value_or(schedule.at(stretch.until));
    binding = history::Binding::of(binding.module, binding.params_or(spec.params), spec.params);
    schedule.apply(rebinds.emplace_back(history::Rebind{federate, from, stretch.until, std::move(binding)}));
  }
  // It needs no module for a trial that was given back before this shard heard of it.
  const std::vector<history::Span> spans = schedule.all();
  std::erase_if(rebinds, [&](const history::Rebind& rebind) {
    const auto has_it = [&](const history::Span& span) { return span.binding == rebind.binding; };
    return std::ranges::none_of(spans, has_it);
  });
  return rebinds;
}

bool SettingsKeeper::take(history::NewSettings& settings) {
  const std::vector<history::Rebind> rebinds = rebinds_for(settings);
  const std::vector<history::Span> spans = parts_.state.schedules[settings.federate].all();
  for (const history::Rebind& rebind : rebinds) {
    const CodeId module = rebind.binding.module;
    const auto names_it = [module](const history::Span& span) { return span.binding.module == module; };
    if (std::ranges::none_of(spans, names_it) && engine_.binder().find(rebind.federate, module).is_absent()) {
      awaited_module_ = module;
      awaited_since_ = std::min(awaited_since_, parts_.copy.monotonic());
      return false;
    }
  }
  settings.stretches.clear();
  engine_.adopt(settings);
  for (const history::Rebind& rebind : rebinds) engine_.binder().rebind(rebind);
  return true;
}

void SettingsKeeper::take_fields() {
  for (TypeFacts& news : std::exchange(incoming_fields_, {})) {
    for (const TypeFacts& known : tables_.claims) {
      if (known.type == news.type) news.facts = beyond(known.facts, news.facts);
    }
    if (news.facts.empty()) continue;
    const history::Claim claim{{std::move(news)}};
    parts_.note(claim);
    tables_.apply(claim);
    wake_();
  }
  ingress_.follow_claims();
  ingress_.settle(std::exchange(doubts_answered_, 0));
}

Duration SettingsKeeper::poll(Duration now) {
  if (decided_level_ > tables_.level) [[unlikely]]
    raise_level(decided_level_);
  if (!incoming_fields_.empty() || doubts_answered_ != 0) [[unlikely]]
    take_fields();
  const bool ends_hold = settings_.hold && settings_.hold->proposal < ended_before_;
  if (!incoming_ && !ends_hold) [[likely]]
    return forever;
  if (now < look_for_code_at_) return look_for_code_at_;
  awaited_module_.reset();
  if (incoming_) {
    std::vector<history::NewSettings>& left = incoming_->left;
    for (int count = 0; !left.empty(); ++count, left.pop_back()) {
      const bool pauses = count == settings_per_portion || !engine_.has_room();
      if (!pauses && take(left.back())) continue;
      if (count > 0 || pauses) wake_();
      return pauses ? now + 1ms : look_for_code_at_ = now + 20ms;
    }
    settings_.version = incoming_->version;
    settings_.shared = std::move(incoming_->shared);
    tables_.follow_subscribers(parts_.gate.open_index());
    engine_.seating().put_in_use(std::move(incoming_->in_use));
    incoming_.reset();
    awaited_since_ = forever;
  }
  if (ends_hold) {
    engine_.end_hold(*settings_.hold);
    settings_.hold.reset();
  }
  parts_.note(settings_);
  wake_();
  return forever;
}

std::optional<CodeId> SettingsKeeper::overdue_module() const {
  return parts_.copy.monotonic() >= later_by(awaited_since_, time_to_fetch) ? awaited_module_ : std::nullopt;
}

bool SettingsKeeper::is_changing() const {
  const history::Edition& decided = parts_.tables.edition;
  const bool is_on_trial = settings_.shared && engine_.now() < settings_.shared->trial_until;
  return settings_.hold || incoming_ || is_on_trial || decided.version > settings_.version ||
         engine_.now() < decided.last_common_tag + 1s;
}

void SettingsKeeper::describe(protocol::ShardStatus& status) const {
  status.settings = {settings_.version, parts_.tables.edition.version};
  status.settings.level = tables_.level;
  if (settings_.hold) status.settings.held_from = settings_.hold->from;
}

}  // namespace tw::shard
