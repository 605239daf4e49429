#include "client/stop.hpp"

#include <fmt/core.h>

#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "client/exit_calls.hpp"
#include "client/stop_tally.hpp"
#include "client/turnstile.hpp"
#include "model/stop_plan.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using protocol::Ending;

constexpr Duration holding_interval = 500ms;
// Once it waits no longer for the shards to drain:
constexpr Duration agreement_wait = 6s;  // That takes a few commits.
constexpr Duration leader_wait = 1s;     // For one that must agree, and may be between leaders.
constexpr Duration between_calls_per_shard = 1ms;
constexpr std::size_t most_requests = 64;

/// Polling slows with the number of shards, so that it stays under 5,000 requests a second.
Duration poll_interval(std::size_t shards) { return 10ms + 200us * shards; }

std::vector<bool> which_make_every_tick(const std::vector<protocol::ShardEntry>& shards) {
  std::vector<bool> marks(shards.size());
  std::transform(shards.begin(), shards.end(), marks.begin(),
                 std::mem_fn(&protocol::ShardEntry::makes_every_tick));
  return marks;
}

/// Carries a StopTally's requests to the shards' leaders. It lives on the hub's thread.
class Coordinator {
 public:
  Coordinator(Hub& hub, const StopOptions& options, std::promise<std::optional<StopResult>>& result)
      : hub_(hub),
        options_(options),
        result_(result),
        shards_(hub.topology().shards.size()),
        interval_(poll_interval(shards_.size())),
        patience_(200ms + 2 * interval_),
        calls_(hub.io(), most_handshakes, patience_, [this](std::size_t shard) { call(shard); }),
        requests_(hub.io(), most_requests, patience_, [this](std::size_t shard) { send(shard); }),
        alarm_(hub.io(), [this] { poll(); }) {
    for (ShardId shard = 0; shard < shards_.size(); ++shard) calls_.enqueue(shard);
    hub.listen_for_exit(this, [this](protocol::StopOutcome outcome) { finish(outcome); });
    alarm_.set(interval_);
  }

  ~Coordinator() { hub_.listen_for_exit(this, nullptr); }
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

 private:
  struct Shard {
    std::unique_ptr<LeaderLink> link;  // Once it has been called.
    bool has_greeted = false;
    bool owes_greeting = false;  // Its new leader has yet to give its status.
    bool queued = false;
    bool asked = false;
    std::string refusal;
    std::optional<protocol::ShardStatus> greeting;  // Kept until the stop begins.
    Instant greeted_at;

    [[nodiscard]] bool has_leader() const { return link && link->leader() != nullptr && !owes_greeting; }
    [[nodiscard]] bool is_out_of_reach() const { return !link || link->searching(); }
  };

  struct Hurry {
    Instant since;
    std::vector<std::string> obstacles;  // As they were then.
  };

  void call(ShardId shard) {
    ++called_;
    shards_[shard].link = std::make_unique<LeaderLink>(
        hub_.io(), hub_.topology(), shard,
        LeaderLink::Options{.patience = patience_,
                            .pings = false,
                            .between_calls = between_calls_per_shard * shards_.size(),
                            .limits = &limits_},
        LeaderLink::Handlers{
            .connected = [this, shard](const auto& /*leadership*/) { ask_for_greeting(shard); },
            .reply = [this, shard](const auto& reply) { on_reply(shard, reply); }});
  }

  void ask_for_greeting(ShardId shard) {
    shards_[shard].owes_greeting = true;
    shards_[shard].link->send(protocol::GetStatus{});
  }

  /// No tag is proposed until every leader has had its chance to answer. Otherwise the first would reach the
  /// tag and stand still, with others timing them out, while the last were still being called.
  void begin_if_all_called() {
    if (!tally_ && !finished_ && calls_.idle()) begin();
  }

  void begin() {
    const std::vector<bool> ticking = which_make_every_tick(hub_.topology().shards);
    if (options_.at_once) {
      tally_.emplace(ticking, decider_, StopTally::AtOnce{options_.at.value_or(Tag{}), options_.number});
    } else {
      // The calls show how fast this process is, and a request is much less work than a call. The
      // decider must commit the tag before the others hear of it.
      tally_.emplace(ticking, decider_, options_.at, 100ms + 4 * interval_ + (greeted_at_ - created_at_) / 4);
    }
    // A change may be refused for a client that is only just behind the stop.
    if (options_.for_change) tally_->await_clients();
    begun_at_ = moved_at_ = steady_now();
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      std::optional<protocol::ShardStatus> status = std::exchange(shards_[shard].greeting, std::nullopt);
      if (!status) continue;
      status->now += steady_now() - shards_[shard].greeted_at;
      on_connected(shard, *status);
    }
  }

  void on_connected(ShardId shard, const protocol::ShardStatus& status) {
    calls_.finish(shard);
    if (!std::exchange(shards_[shard].has_greeted, true)) moved_at_ = std::max(moved_at_, steady_now());
    if (!tally_) {
      shards_[shard].greeting = status;
      shards_[shard].greeted_at = greeted_at_ = steady_now();
      return begin_if_all_called();
    }
    shards_[shard].asked = false;
    if (finished_) return;
    tally_->connected(shard, status);
    ask(shard);
  }

  void on_reply(ShardId shard, const protocol::Reply& reply) {
    const auto* status = std::get_if<protocol::ShardStatus>(&reply);
    if (status != nullptr && !status->serving) return shards_[shard].link->reconnect({});
    if (status != nullptr && std::exchange(shards_[shard].owes_greeting, false))
      return on_connected(shard, *status);
    shards_[shard].asked = false;
    requests_.finish(shard);
    if (const auto* refused = std::get_if<protocol::Refused>(&reply))
      shards_[shard].refusal = refused->reason;
    if (status == nullptr || !tally_ || finished_) return;
    shards_[shard].refusal.clear();
    tally_->answered(shard, *status);
    if (finish_if_decided()) return;
    // Waiting for a tag that was chosen to be ahead is no delay. One that keeps being put off is, and so is
    // the wait for tag 0.
    if (status->now < Time{} && !options_.at) return;
    const Duration ahead = tally_->tag()->time - std::max(status->now, Time{});
    if (ahead > 0s && (!tally_->raised() || ahead > 3s)) {
      begun_at_ = std::max(begun_at_, instant_in(ahead));
      moved_at_ = std::max(moved_at_, begun_at_);
    }
  }

  void ask(ShardId shard) {
    Shard& target = shards_[shard];
    if (target.has_leader() && !target.asked && !std::exchange(target.queued, true)) requests_.enqueue(shard);
  }

  void send(ShardId shard) {
    Shard& target = shards_[shard];
    target.queued = false;
    if (!target.has_leader()) return requests_.finish(shard);
    target.asked = true;
    target.link->send(tally_->ask(shard));
  }

  /// Until the nodes have heard that they are to exit, the shards must not take the stop for abandoned.
  void hold_shards() {
    for (ShardId shard = 0; shard < shards_.size(); ++shard) ask(shard);
    alarm_.set(holding_interval);
  }

  void poll() {
    if (finished_) return hold_shards();
    begin_if_all_called();
    const Instant now = steady_now();
    // The time that this process was held up is not the shards' fault.
    const Duration held_up = now - std::exchange(polled_at_, now) - interval_ - patience_;
    if (held_up > 0s && moved_at_ < now) moved_at_ = std::min(now, moved_at_ + held_up);
    if (!tally_ && options_.give_up.stop_requested()) begin();
    if (tally_) {
      if (finish_if_decided()) return;
      if (std::exchange(headway_, tally_->headway()) != tally_->headway())
        moved_at_ = std::max(moved_at_, now);
      for (ShardId shard = 0; shard < shards_.size(); ++shard) {
        if (!shards_[shard].has_leader()) tally_->lost(shard);
      }
      if (const Duration waited = now - begun_at_;
          waited >= options_.limit_for_laggards &&
          (waited >= options_.limit_for_needed || !tally_->is_any_late(options_.needed_ports)))
        tally_->await_only_shards();
      if (!hurry_ && (now - moved_at_ >= options_.timeout || now - begun_at_ >= options_.limit ||
                      options_.give_up.stop_requested())) {
        hurry_ = {now, obstacles()};
        tally_->hurry();
      }
      if (hurry_ && now - hurry_->since >= (tally_->can_take_place() ? agreement_wait : leader_wait))
        return finish(
            {tally_->tag().value_or(Tag{}), options_.as_outage ? Ending::outage : Ending::called_off});
      for (ShardId shard = 0; shard < shards_.size(); ++shard) ask(shard);
    }
    if (options_.progress && now >= next_progress_) {
      next_progress_ = now + 1s;
      const std::vector<std::string> left = obstacles();
      if (!left.empty()) {
        options_.progress(left.size() == 1 ? left[0]
                                           : fmt::format("{}, and {} more", left[0], left.size() - 1));
      }
    }
    alarm_.set(interval_);
  }

  [[nodiscard]] std::string trouble(ShardId shard) const {
    const std::unique_ptr<LeaderLink>& link = shards_[shard].link;
    return link ? link->trouble() : fmt::format("shard {} has not been called yet", shard);
  }

  /// Unreachable shards come first, since they are the likely cause of the rest.
  [[nodiscard]] std::vector<std::string> obstacles() const {
    if (!tally_) return {fmt::format("{} of {} shards have been called", called_, shards_.size())};
    std::vector<std::string> lines;
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (shards_[shard].is_out_of_reach()) lines.push_back(trouble(shard));
    }
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (shards_[shard].is_out_of_reach()) continue;
      if (!shards_[shard].refusal.empty()) {
        lines.push_back(fmt::format("shard {} refuses: {}", shard, shards_[shard].refusal));
      }
      std::ranges::move(tally_->obstacles(shard), std::back_inserter(lines));
    }
    return lines;
  }

  /// Why the stop has not taken place. No shard is asked to agree while one that must is out of reach.
  [[nodiscard]] std::vector<std::string> missing_agreements() const {
    std::vector<std::string> unreachable;
    std::vector<std::string> slow;
    for (ShardId shard = 0; tally_ && shard < shards_.size(); ++shard) {
      const bool is_missing = tally_->has_yet_to_agree(shard);
      if (shards_[shard].is_out_of_reach() && (is_missing || shard == decider_))
        unreachable.push_back(trouble(shard));
      if (is_missing) slow.push_back(fmt::format("shard {} has not agreed to the stop tag", shard));
    }
    return unreachable.empty() ? slow : unreachable;
  }

  bool finish_if_decided() {
    if (const std::optional<protocol::StopOutcome> outcome = tally_->outcome()) finish(*outcome);
    if (tally_->is_moot() && !std::exchange(finished_, true)) result_.set_value(std::nullopt);
    return finished_;
  }

  void finish(protocol::StopOutcome outcome) {
    if (std::exchange(finished_, true)) return;
    tally_ ? alarm_.set(holding_interval) : alarm_.cancel();
    StopResult result{outcome.ending, outcome.tag};
    if (outcome.ending < Ending::suspended) {
      result.obstacles = missing_agreements();
    } else if (!result.complete()) {
      result.obstacles = hurry_ && !result.succeeded() ? hurry_->obstacles : obstacles();
    }
    if (!result.succeeded() && result.obstacles.empty())
      result.obstacles.emplace_back("the shards had not all confirmed the stop");
    result_.set_value(std::move(result));
  }

  Hub& hub_;
  const StopOptions& options_;
  std::promise<std::optional<StopResult>>& result_;  // None if the stop was over already.
  SearchLimits limits_;
  std::vector<Shard> shards_;
  ShardId decider_ = decider_among(hub_.topology().shards);
  Duration interval_;
  Duration patience_;
  ShardId called_ = 0;
  Turnstile calls_;
  Turnstile requests_;
  Instant created_at_ = steady_now();
  Instant greeted_at_ = created_at_;  // By the last leader.
  std::optional<StopTally> tally_;    // Once all have been called.
  std::optional<Hurry> hurry_;
  std::uint64_t headway_ = 0;
  Instant begun_at_;
  Instant moved_at_;
  Instant polled_at_ = created_at_;
  Instant next_progress_ = instant_in(1s);
  bool finished_ = false;
  Alarm alarm_;
};

bool has_shards(const Topology& topology, NodeId node) {
  return std::ranges::any_of(topology.shards, [node](const protocol::ShardEntry& shard) {
    return std::ranges::count(shard.copies, node) > 0;
  });
}

using Addresses = std::map<NodeId, Address>;

/// A node that has moved and reaches no other is still listed where it was.
std::set<Address> possible_addresses(const protocol::NodeEntry& node, const StopOptions& options) {
  std::set<Address> all{{node.host, node.port}};
  if (const auto filed = options.cluster_file.find(node.name); filed != options.cluster_file.end())
    all.insert(Address::parse(filed->second));
  return all;
}

/// Where each node answers, if it does.
Addresses find_nodes(Hub& hub, const StopOptions& options) {
  const std::vector<protocol::NodeEntry> nodes = hub.run([&] { return hub.topology().nodes; });
  const protocol::Question any = protocol::GetNodeChanges{};
  std::vector<Errand> errands;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    for (const Address& address : possible_addresses(nodes[node], options))
      errands.emplace_back(make_errand(node, protocol::DirectoryPurpose{}, any)).address = address;
  }
  canvass(hub, errands, exit_wait);
  Addresses found;
  for (const Errand& errand : errands) {
    if (errand.answer && errand.address) found[errand.node] = *errand.address;
  }
  for (const NodeId node : look_at_seeds(hub, errands, exit_wait))
    found[node] = hub.run([&] { return hub.topology().address_of(node); });
  return found;
}

/// A node has ended only if nothing runs at any address that it may have.
void tell_nodes_to_exit(Hub& hub, const Addresses& found, const StopOptions& options, StopResult& result) {
  const Topology topology = hub.run([&] { return hub.topology(); });
  const std::vector<protocol::NodeEntry>& nodes = topology.nodes;
  const std::vector<Address> unlisted = hub.run([&] { return hub.directory().unlisted_seeds(); });
  std::set<NodeId> remaining;
  std::set<std::pair<NodeId, Address>> suspects{found.begin(), found.end()};
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (found.contains(node) || nodes[node].retired) continue;
    for (const Address& address : possible_addresses(nodes[node], options)) suspects.emplace(node, address);
    if (has_shards(topology, node)) continue;
    // No shard would show that it is out of touch, so it may be anywhere.
    for (const Address& seed : unlisted) suspects.emplace(node, seed);
    if (options.cluster_file.contains(nodes[node].name) || !options.await_exit) continue;
    remaining.insert(node);
    result.untraceable.push_back(nodes[node].name);
  }
  std::vector<Errand> calls;
  for (const auto& [node, address] : suspects) {
    Errand& call = calls.emplace_back(
        make_errand(node, protocol::DirectoryPurpose{},
                    protocol::Question{protocol::Exit{{result.tag, result.ending}, options.for_change}}));
    call.address = address;
    call.is_for_any = true;
  }
  std::set<NodeId> running;
  for (const auto& [node, address] : found) running.insert(node);
  remaining.merge(call_to_exit(hub, std::move(calls), running, options.await_exit));
  for (const NodeId node : remaining) result.remaining.push_back(nodes[node].name);
}

StopResult coordinate(Hub& hub, const StopOptions& options) {
  std::promise<std::optional<StopResult>> promise;
  std::future<std::optional<StopResult>> future = promise.get_future();
  const auto on_hub_thread = [&hub](Coordinator* ended) { hub.run([&] { delete ended; }); };
  const std::unique_ptr<Coordinator, decltype(on_hub_thread)> coordinator{
      hub.run([&] {
        return new Coordinator{hub, options, promise};
      }),
      on_hub_thread};
  // To look for a frozen node takes seconds, and one that misses the exit for a change follows the others.
  std::future<Addresses> found = std::async(
      std::launch::async, [&] { return options.for_change ? Addresses{} : find_nodes(hub, options); });
  std::optional<StopResult> result = future.get();
  if (!result || result->ending == Ending::called_off || !options.exit_nodes)
    return result.value_or(StopResult{});
  tell_nodes_to_exit(hub, found.get(), options, *result);
  return *result;
}

}  // namespace

std::string_view StopResult::word() const {
  if (succeeded()) return "stopped";
  if (ending == Ending::suspended) return "suspended";
  return ending == Ending::outage ? "outage" : "called_off";
}

StopResult stop_federation(const std::vector<std::string>& addresses, const StopOptions& options) {
  if (options.at && (options.at->time < Time{} || options.at->time == forever)) {
    throw Error("{} is not a possible stop tag", to_text(*options.at));
  }
  raise_open_file_limit();
  try {
    Hub hub(addresses,
            {.timeout = options.timeout, .on_trouble = options.progress, .identity = options.identity},
            Hub::Awaits::any_node, options.give_up);
    hub.require_operator();
    return coordinate(hub, options);
  } catch (const Unavailable&) {
    throw;
  } catch (const ClientError& error) {
    throw Error("{}", error.what());
  }
}

}  // namespace tw::client
