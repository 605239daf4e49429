// Whatever the clocks are set to, a command's lag is its true lateness, but for measuring error and the slew.

#include <fmt/ranges.h>

#include <random>

#include "base/text.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

std::function<void(const Delivery<std::int64_t>&)> judge_delivery;

struct Witness : Sink {
  Input<std::int64_t> command{this, "command"};

  void declare(Deliveries& deliver) const {
    deliver.on(command, [](const Delivery<std::int64_t>& got) { judge_delivery(got); });
  }
};

/// A port stamps commands that hold the true time of their sending, while clocks are set at random, nodes
/// restart, and host 0 boots.
class TrueLateness : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr Duration error = 25ms;
  static constexpr Duration time_to_hear = 100ms;

  TrueLateness() { judge_delivery = std::bind_front(&TrueLateness::judge, this); }

  [[nodiscard]] std::string file() const {
    const bool pinned = GetParam() % 4 < 2;
    return fmt::format(R"(
ingress.port = {{ tags = "node" {0} }}
federate.near = {{ type = "Witness", deadline = "1h" {0} }}
federate.far = {{ type = "Witness", deadline = "1h", pin = 2 }}
connect = [{{ from = "port", to = "near", after = "{1}ms" }}, {{ from = "port", to = "far", after = "{1}ms" }}]
)",
                       pinned ? ", pin = 0" : "", after_ / 1ms);
  }

  void send_for(Duration length) {
    const Placement port = relay_.find("port");
    for (const Time end = relay_.now() + length; relay_.now() < end; relay_.run_for(150ms)) {
      const std::optional<NodeId> leader = relay_.leader_of(port.shard);
      if (!leader) continue;
      const shard::ClientId client = relay_.connect(port.shard, *leader, [](const auto& /*reply*/) {});
      relay_.request(client, protocol::OpenSession{.name = to_text(relay_.now()), .holder = 1});
      relay_.run_for(20ms);
      const Time now = relay_.now();
      leaders_time_[now] = now + relay_.host(*leader).time_offset();
      relay_.request(client, protocol::publish_of(1, {{port.federate, to_bytes(now.count()), {}}}));
      relay_.run_for(20ms);
      relay_.disconnect(client);
    }
  }

  void disturb() {
    const bool all = dice_() % 2 == 0;
    const std::vector<NodeId> nodes =
        all ? std::vector<NodeId>{0, 1, 2} : std::vector<NodeId>(1, dice_() % 3);
    const bool restarts = dice_() % 3 > 0;
    const Duration offset = static_cast<int>(dice_() % 5) * 1s;
    story_ += fmt::format("\nat {}, {} is set {} ahead{}", to_text(relay_.now()), fmt::join(nodes, "+"),
                          to_text(offset), restarts ? " and killed" : "");
    for (const NodeId node : nodes) {
      if (restarts) {
        killed_at_.push_back(relay_.now() + relay_.host(node).time_offset());
        relay_.kill(node);
        if (node == 0 && boots_) relay_.host(node).boot();
      }
      relay_.host(node).clock_offset = offset;
    }
    if (restarts) send_for(static_cast<int>(dice_() % 5000) * 1ms);
    story_ += ", and all run at " + to_text(relay_.now());
    if (restarts) restarted_at_ = relay_.now();
    relay_.start_all();
    send_for(static_cast<int>(dice_() % 4000) * 1ms);
  }

  void judge(const Delivery<std::int64_t>& got) {
    const Time sent{got.value};
    SCOPED_TRACE(fmt::format("{}, sent at {}, given at {} with the tag {}{}", got.sink, to_text(sent),
                             to_text(relay_.now()), to_text(got.tag), story_));
    // With this deadline, only a command whose age is not known is stale.
    const bool may_have_no_witness = boots_ || relay_.now() < restarted_at_ + time_to_hear;
    EXPECT_TRUE(may_have_no_witness || !got.stale);
    if (got.stale) return;
    ++measured_;
    const Duration lateness = relay_.now() - sent - after_;
    EXPECT_GE(got.lag / 1ms, (lateness - skew::slew_in(got.tag.time - leaders_time_.at(sent)) - error) / 1ms);
    // A stamp that goes on from an earlier leader's counts from when that leader would have given it.
    if (got.tag.time - after_ > leaders_time_.at(sent) + 1ms || is_ceiling(got.tag.time - after_)) return;
    EXPECT_LE(got.lag / 1ms, (std::max(lateness, latest_time() - got.tag.time) + error) / 1ms);
  }

  Time latest_time() {
    Time latest = Time::min();
    for (NodeId node = 0; node < 3; ++node)
      latest = std::max(latest, relay_.now() + relay_.host(node).time_offset());
    return latest;
  }

  [[nodiscard]] bool is_ceiling(Time stamp) const {
    return std::ranges::any_of(killed_at_, [stamp](Time end) { return end < stamp && stamp < end + 52ms; });
  }

  const Duration after_ = std::array{1ms, 2000ms, 12'000ms}.at(GetParam() % 3);
  const bool boots_ = GetParam() % 5 == 0;
  std::mt19937 dice_{GetParam()};
  std::map<Time, Time> leaders_time_;  // By the true time of each sending.
  std::vector<Time> killed_at_;        // By the time of each node that was.
  Time restarted_at_{};
  std::string story_;
  int measured_ = 0;
  Relay relay_{file(), catalog_of<Witness>(), GetParam() % 2 == 0 ? 1U : 3U};
};
INSTANTIATE_TEST_SUITE_P(Seeds, TrueLateness, testing::Range(0U, 24U));

TEST_P(TrueLateness, IsTheLag) {
  send_for(2s);
  for (int round = 0; round < 6 && !HasFailure(); ++round) disturb();
  send_for(after_ + 5s);
  EXPECT_GT(measured_, 20);
}

}  // namespace
}  // namespace tw::recovery
