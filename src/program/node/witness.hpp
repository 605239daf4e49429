#pragma once

#include "metrics/recorder.hpp"
#include "node/surroundings.hpp"
#include "os/system_clock.hpp"
#include "report/release_scribe.hpp"

namespace tw::node {

/// Turns what happens in one worker's shards into figures, release times, lines of the node's log and calls
/// to the overseer.
class Witness final : public shard::Observer {
 public:
  using OnHalted = std::function<void(const ShardSpec&, const std::string& reason)>;

  Witness(const Surroundings& around, os::SystemClock& clock, OnHalted on_halted)
      : around_(around), clock_(clock), on_halted_(std::move(on_halted)) {}

  /// Begins to record release times, if the options ask for them.
  void start();
  void end_turn() {
    if (releases_) releases_->hand_over();
  }
  metrics::Recorder& recorder() { return recorder_; }
  [[nodiscard]] const metrics::Recorder& recorder() const { return recorder_; }

  [[nodiscard]] Time release_time() override;
  void released(const ShardSpec& shard, std::uint32_t federate, Tag tag, Time at,
                shard::Totals& totals) override;
  void timed_out(const ShardSpec& shard, const history::Timeout& timeout, shard::Totals& totals) override {
    recorder_.count(shard, timeout, totals);
  }
  void tardy(const ShardSpec& shard, const history::Tardy& tardy, shard::Totals& totals) override {
    recorder_.count(shard, tardy, totals);
  }
  void overran(const ShardSpec& shard, const history::Overrun& overrun, shard::Totals& totals) override {
    recorder_.count(shard, overrun, totals);
  }
  void reviewed(const ShardSpec& shard, Time now, std::span<const protocol::Owing> behind,
                shard::Totals& totals) override {
    recorder_.reviewed(shard, now, behind, totals);
  }
  void decided(const ShardSpec& shard, Time now, std::span<const protocol::Decisions> so_far) override {
    recorder_.decided(shard, now, so_far);
  }
  void counted(const ShardSpec& shard, std::span<const history::Total> totals) override {
    recorder_.commit(shard, totals);
  }
  void settings_changed(const ShardSpec& shard, const history::SharedSettings& settings) override {
    recorder_.take(shard, settings);
    if (!settings.subscribers.empty()) around_.overseer.subscribers_edited(settings.subscribers);
  }
  void black_box_set(std::uint64_t version, const BlackBoxSpec& box) override {
    around_.black_box.set(version, box);
  }
  void names_decided(const std::vector<TypeFacts>& claims) override {
    around_.overseer.names_decided(claims);
  }
  void serving(const ShardSpec& shard, bool serving) override;
  void stop_requested(const ShardSpec& shard, std::uint32_t federate) override;
  void stop_unattended(const ShardSpec& shard, Tag stop, std::uint64_t number) override;
  void quarantined(const ShardSpec& shard, const history::Quarantine& quarantine) override;
  void bar_dated(const ShardSpec& shard, std::uint32_t federate, order::BarDate date) override;
  void unbarred(const ShardSpec& shard, std::uint32_t federate) override;
  void warn(const ShardSpec& shard, const std::string& text) override;
  void moved(const ShardSpec& shard, const history::Move& move) override;
  void nodes_decided(const NodeList& list) override { around_.overseer.nodes_decided(list); }
  void clock_alarm(const skew::Alarm& alarm) override;
  void clock_far_off(bool far_off) override;
  void halted(const ShardSpec& shard, const std::string& reason) override { on_halted_(shard, reason); }
  void superseded(const ShardSpec& /*shard*/, bool by_earlier) override {
    around_.overseer.superseded(by_earlier);
  }

 private:
  void record_release(const history::ReleaseSample& sample);

  const Surroundings& around_;
  os::SystemClock& clock_;
  OnHalted on_halted_;
  std::optional<report::ReleaseScribe> releases_;
  metrics::Recorder recorder_{around_.legend, around_.station.node, net::monotonic()};
};

}  // namespace tw::node
