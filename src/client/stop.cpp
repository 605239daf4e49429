#include "client/stop.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "base/text.hpp"
#include "client/canvass.hpp"
#include "client/stop_tally.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration exit_wait = 2s;

/// Polling slows with the number of shards, so that it stays under 20,000 requests a second.
Duration poll_interval(std::size_t shards) { return 10ms + 50us * shards; }

/// Carries a StopTally's requests to the shards' leaders. It lives on the hub's thread.
class Coordinator {
 public:
  Coordinator(Hub& hub, const StopOptions& options, std::promise<StopResult>& result)
      : hub_(hub),
        options_(options),
        result_(result),
        shards_(hub.topology().shards.size()),
        interval_(poll_interval(shards_.size())),
        tally_(shards_.size(), options.at, 50ms + 4 * interval_),
        deadline_(instant_in(options.timeout)),
        alarm_(hub.io(), [this] { poll(); }) {
    const LeaderLink::Options link_options{.patience = 200ms + 2 * interval_, .pings = false};
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      shards_[shard].link = std::make_unique<LeaderLink>(
          hub.io(), hub.topology(), shard, link_options,
          LeaderLink::Handlers{
              .connected = [this, shard](const auto& status) { on_connected(shard, status); },
              .reply = [this, shard](const auto& reply) { on_reply(shard, reply); }});
    }
    hub.listen_for_exit(this, [this](protocol::StopOutcome outcome) { finish(outcome); });
    alarm_.set(interval_);
  }

  ~Coordinator() { hub_.listen_for_exit(this, nullptr); }
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

 private:
  struct Shard {
    std::unique_ptr<LeaderLink> link;
    bool asked = false;
    std::string refusal;
  };

  void on_connected(ShardId shard, const protocol::ShardStatus& status) {
    tally_.connected(shard, status);
    shards_[shard].asked = false;
    ask(shard);
  }

  void on_reply(ShardId shard, const protocol::Reply& reply) {
    shards_[shard].asked = false;
    if (const auto* refused = std::get_if<protocol::Refused>(&reply))
      shards_[shard].refusal = refused->reason;
    const auto* status = std::get_if<protocol::ShardStatus>(&reply);
    if (status == nullptr) return;
    shards_[shard].refusal.clear();
    tally_.answered(shard, *status);
    if (tally_.complete()) return finish({*tally_.tag(), true});
    // Waiting for a tag that the user chose is no delay. The tally's own are never far ahead.
    const Duration ahead = tally_.tag()->time - std::max(status->now, Time{});
    if (ahead > 0s && (tally_.tag() == options_.at || ahead > 3s)) {
      deadline_ = std::max(deadline_, instant_in(later_by(ahead, options_.timeout)));
    }
  }

  void ask(ShardId shard) {
    Shard& target = shards_[shard];
    if (finished_ || target.link->leader() == nullptr || std::exchange(target.asked, true)) return;
    target.link->send(tally_.ask(shard));
  }

  void poll() {
    const Instant now = steady_now();
    if (tally_.complete() || now >= deadline_ || options_.give_up.stop_requested()) {
      return finish({tally_.tag().value_or(Tag{}), tally_.complete()});
    }
    for (ShardId shard = 0; shard < shards_.size(); ++shard) ask(shard);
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

  /// Unreachable shards come first, since they are the likely cause of the rest.
  [[nodiscard]] std::vector<std::string> obstacles() const {
    std::vector<std::string> lines;
    for (const Shard& shard : shards_) {
      if (shard.link->searching()) lines.push_back(shard.link->trouble());
    }
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (shards_[shard].link->searching()) continue;
      if (!shards_[shard].refusal.empty()) {
        lines.push_back(fmt::format("shard {} refuses: {}", shard, shards_[shard].refusal));
      }
      std::ranges::move(tally_.obstacles(shard), std::back_inserter(lines));
    }
    return lines;
  }

  void finish(protocol::StopOutcome outcome) {
    if (std::exchange(finished_, true)) return;
    alarm_.cancel();
    StopResult result{.complete = outcome.complete, .tag = outcome.tag};
    if (!outcome.complete) {
      result.obstacles = obstacles();
      if (result.obstacles.empty())
        result.obstacles.emplace_back("the shards had not all confirmed the stop");
    }
    result_.set_value(std::move(result));
  }

  Hub& hub_;
  const StopOptions& options_;
  std::promise<StopResult>& result_;
  std::vector<Shard> shards_;
  Duration interval_;
  StopTally tally_;
  Instant deadline_;
  Instant next_progress_ = instant_in(1s);
  bool finished_ = false;
  Alarm alarm_;
};

StopResult coordinate(Hub& hub, const StopOptions& options) {
  std::promise<StopResult> promise;
  std::future<StopResult> future = promise.get_future();
  std::optional<Coordinator> coordinator;
  hub.run([&] { coordinator.emplace(hub, options, promise); });
  StopResult result = future.get();
  hub.run([&] { coordinator.reset(); });
  return result;
}

void tell_nodes_to_exit(Hub& hub, const StopResult& result) {
  const protocol::Question exit = protocol::Exit{{result.tag, result.complete}};
  const std::size_t nodes = hub.run([&] { return hub.topology().nodes.size(); });
  std::vector<Errand> errands;
  errands.reserve(nodes);
  for (NodeId node = 0; node < nodes; ++node)
    errands.push_back(make_errand(node, protocol::DirectoryPurpose{}, exit));
  canvass(hub, errands, exit_wait + poll_interval(nodes));
}

}  // namespace

StopResult stop_federation(const std::vector<std::string>& addresses, const StopOptions& options) {
  if (options.at && (options.at->time < Time{} || options.at->time == forever)) {
    throw Error("{} is not a possible stop tag", to_text(*options.at));
  }
  raise_open_file_limit();
  try {
    Hub hub(addresses,
            {.timeout = options.timeout, .on_trouble = options.progress, .identity = options.identity},
            options.give_up);
    hub.require_operator();
    StopResult result = coordinate(hub, options);
    if (options.exit_nodes) tell_nodes_to_exit(hub, result);
    return result;
  } catch (const ClientError& error) {
    throw Error("{}", error.what());
  }
}

}  // namespace tw::client
