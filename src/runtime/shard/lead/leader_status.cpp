// What a leader says about itself.

#include "shard/lead/leader.hpp"
#include "shard/serve/explain.hpp"
#include "shard/serve/owed_work.hpp"
#include "shard/serve/roll_call.hpp"

namespace tw::shard {
namespace {

protocol::Backlog with_debt(protocol::Backlog backlog, const LeaderParts& parts, history::ReaderId reader) {
  backlog.allowance = allowance_of(parts, reader);
  const std::vector<history::Debt>& debts = parts.tables.debts.all;
  if (const auto debt = std::ranges::find(debts, reader, &history::Debt::reader); debt != debts.end())
    backlog.bytes = bytes_of(*debt);
  if (const history::Cut* cut = parts.tables.cut_of(reader)) backlog.dropped = cut->lost.messages;
  return backlog;
}

std::vector<protocol::Backlog> longest_backlogs(const LeaderParts& parts, const Links& links,
                                                Index last_active) {
  std::vector<protocol::Backlog> all;
  const Duration now = parts.copy.monotonic();
  for (const link::Outbound& link : links.exports().links()) {
    if (link.backlog() > 0)
      all.push_back(
          {.receiver = link.spec().to, .entries = link.backlog(), .absent = link.is_abandoned(now)});
  }
  const Index released = parts.gate.released();
  for (const SubscriberOutputs& outputs : parts.tables.durables) {
    const std::uint32_t subscriber = outputs.front();
    const Index next = parts.tables.subscribers[subscriber].index;
    if (next <= released)
      all.push_back(
          with_debt({.subscriber = parts.tables.subscribed[subscriber].name, .entries = released + 1 - next},
                    parts, {history::ReaderId::Kind::subscriber, subscriber}));
  }
  for (const history::SinkPlace& place : parts.tables.sink_places.behind) {
    // Later entries only say how far it has got.
    if (place.cursor.index <= last_active)
      all.push_back(with_debt(
          {.sink = parts.spec.federates[place.sink].name, .entries = last_active + 1 - place.cursor.index},
          parts, {history::ReaderId::Kind::sink, place.sink}));
  }
  std::ranges::stable_sort(all, std::greater{}, &protocol::Backlog::entries);
  all.resize(std::min(all.size(), protocol::most_backlogs));
  return all;
}

}  // namespace

protocol::Hold Leader::hold() const {
  using protocol::Hold;
  if (engine_.is_paused()) return Hold::quota;
  if (gate_.is_full()) return Hold::uncommitted;
  if (!may_log()) return Hold::handover;
  return is_far_behind() ? Hold::catching_up : Hold::free;
}

void Leader::describe(protocol::ShardStatus& status, bool brief) const {
  status.serving = serving();
  status.now = copy_.clock.local();
  status.leads_since = began_;
  status.cause = context_.consensus.cause();
  status.earlier_leads = clock_log_.ages().earlier_leads();
  status.furthest = engine_.furthest();
  stops_.describe(status);
  settings_.describe(status);
  status.uncommitted_bytes = gate_.uncommitted_bytes();
  status.hold = hold();
  status.bound = tables_.lease.bound;
  status.backlogs = longest_backlogs(parts_, links_, sealer_.last_active());
  status.window_cut = context_.trimmer.window_cut();
  for (const InboundLinkSpec& link : copy_.spec.inbound) {
    if (!links_.hears(link.from)) status.unheard.push_back(link.from);
  }
  status.timeouts = engine_.mishaps().timeouts;
  status.tardy = engine_.mishaps().tardy;
  status.overruns = engine_.mishaps().overruns;
  if (status.serving) status.unreleased_for = status.now - std::min(status.now, gate_.waiting_since());
  const Time reached = std::max(status.furthest.time, state_.ceiling);
  // The origin may be still to come.
  if (status.serving && reached > std::max(status.now, Time{})) status.log_ahead = reached - status.now;
  if (brief) return;
  status.commit_p99 = recent_commits_.p99();
  status.hop = copy_.spec.hop;
  describe_code(status.code);
  describe_rest(status);
  status.fleet = RollCall{parts_, admission_.ingress(), subscriptions_}.summary();
  review_owed_work(parts_, sinks_, tables_.totals, status);
}

void Leader::describe_code(protocol::CodeStatus& code) const {
  std::map<CodeId, std::uint32_t> in_force;
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    if (!order::has_schedule(copy_.spec, copy_.spec.federates[federate])) continue;
    const history::Schedule& schedule = state_.schedules[federate];
    const bool is_sink = state_.members[federate].type->kind == abi::Kind::sink;
    ++in_force[(is_sink ? schedule.at(engine_.now()) : schedule.current).module];
    if (schedule.is_mended) code.mended.push_back(federate);
    if (const std::optional<CodeId> module = lacking_for(federate))
      code.waiting.push_back({federate, *module});
  }
  for (const auto& [module, federates] : in_force) code.in_force.push_back({module, federates});
  code.scheduled = order::scheduled_modules(state_);
  if (tables_.settings.shared) code.confirmed = tables_.settings.shared->modules;
}

std::optional<CodeId> Leader::lacking_for(std::uint32_t federate) const {
  const auto& waiting = engine_.binder().waiting();
  const auto wait = waiting.find(federate);
  const std::optional<Time> tag = wait != waiting.end() ? wait->second.tag : sinks_.stuck_at(federate);
  if (!tag || state_.codes == nullptr || !order::has_schedule(copy_.spec, copy_.spec.federates[federate]))
    return std::nullopt;
  const CodeId module = order::binding_at(state_, federate, *tag).module;
  return state_.codes->find(module).is_missing() ? std::optional{module} : std::nullopt;
}

void Leader::describe_rest(protocol::ShardStatus& status) const {
  const bool only_waits = take_census(parts_, status);
  const Index last = sealer_.last_active();
  const bool all_sent = snapshotter_.covers_everything() && tables_.sinks_done >= last &&
                        links_.exports().delivered(last) && subscriptions_.sent(last);
  status.drained = all_sent && sealer_.has_sealed_through_stop();
  status.at_rest = status.drained || (all_sent && only_waits && stops_.is_overdue() &&
                                      status.unheard.empty() && sealer_.has_sealed_all_work());
}

std::optional<protocol::FederateStatus> Leader::explain(const protocol::Explain& asked) {
  runner_.read_clock();
  std::optional<protocol::FederateStatus> status = shard::explain(parts_, links_, asked);
  if (status && !asked.debt) {
    status->failing_since = sinks_.stuck_at(asked.federate).value_or(forever);
    status->command_due = command_due(state_, asked.federate);
    status->schedule = state_.schedules[asked.federate];
    status->lacking = lacking_for(asked.federate);
  }
  return status;
}

}  // namespace tw::shard
