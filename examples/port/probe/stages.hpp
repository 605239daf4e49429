#pragma once

// The reference port's shape. A stage runs a tick once its inputs have, or when its `maxwait` is over. Other
// nodes hear of that, and it counts as released, once its entry is committed.

#include <deque>
#include <map>
#include <set>

#include "copies.hpp"

namespace probe {

class Stages {
 public:
  Stages(const Shape& shape, const Run& run, std::size_t node, LogFile file)
      : shape_(shape),
        run_(run),
        socket_(address_of(shape.nodes[node], leaders_port)),
        log_(shape, node, std::move(file)),
        known_(shape.stages.size()),
        listeners_(shape.stages.size()) {
    for (std::size_t stage = 0; stage < shape.stages.size(); ++stage) {
      const std::size_t home = shape.stages[stage].node;
      known_[stage].stage = stage;
      if (home == node) own_.push_back(stage);
      for (const Input& input : shape.stages[stage].inputs) {
        if (home == node || shape.stages.at(input.stage).node != node) continue;
        listeners_[input.stage].insert(home);
        peers_[home].address = address_of(shape.nodes[home], leaders_port);
      }
    }
  }

  /// Returns the counts of each budget.
  nlohmann::json lead() {
    ask_for_priority();
    Micros sealed_at = 0;
    run_.take_turns([&](Micros now) {
      socket_.drain<Parcel, 8>([&](const Parcel& parcel, const sockaddr_in&, std::size_t size) {
        for (const Progress& news : std::span{parcel}.first(size / sizeof(Progress))) {
          if (Progress& known = known_.at(news.stage); news.ticks > known.ticks) known = news;
        }
      });
      if (now - sealed_at >= cycle - turn / 4) {
        std::size_t bytes = 0;
        for (const std::size_t stage : own_) {
          while (step(stage, now)) bytes += shape_.stages[stage].logged;
        }
        if (bytes > 0) log_.append(bytes), sealed_at = now;
      }
      for (const auto committed = log_.committed(); !steps_.empty() && steps_[0].entry <= committed;) {
        release(steps_.front().progress);
        steps_.pop_front();
      }
      for (auto& [node, peer] : peers_) {
        if (peer.waiting > 0) send(peer);
      }
    });
    for (const std::size_t number : own_) {
      const Stage& stage = shape_.stages[number];
      counts_[stage.budget + "owed"] += stage.decisions * (run_.end - warm_up) / stage.period;
    }
    return counts_;
  }

 private:
  /// It tells of the earlier ticks too, so a later one makes up for its loss.
  struct Progress {
    std::size_t stage = 0;
    std::int64_t ticks = 0;      // That have run.
    std::uint64_t informed = 0;  // A bit for each of them, from the last backwards.
  };
  using Parcel = std::array<Progress, 50>;
  struct Peer {
    sockaddr_in address{};
    Parcel parcel;
    std::size_t waiting = 0;
  };
  struct Step {
    std::int64_t entry;
    Progress progress;
  };

  bool step(std::size_t number, Micros now) {
    const Stage& stage = shape_.stages[number];
    Progress& own = known_[number];
    const Micros tag = own.ticks * stage.period;
    if (now < tag) return false;
    bool is_informed = true;
    for (const Input& input : stage.inputs) {
      const Micros period = shape_.stages[input.stage].period;
      if (tag < input.after || (tag - input.after) % period != 0) continue;
      const Progress& sender = known_[input.stage];
      const std::int64_t age = sender.ticks - 1 - (tag - input.after) / period;
      if (age < 0 && now < tag + stage.maxwait) return false;
      is_informed = is_informed && age >= 0 && age < 64 && (sender.informed >> age) % 2 == 1;
    }
    own = {number, own.ticks + 1, 2 * own.informed + (is_informed ? 1 : 0)};
    steps_.push_back({log_.next(), own});
    return true;
  }

  void release(const Progress& progress) {
    for (const std::size_t node : listeners_[progress.stage]) {
      Peer& peer = peers_[node];
      peer.parcel[peer.waiting] = progress;
      if (++peer.waiting == peer.parcel.size()) send(peer);
    }
    const Stage& stage = shape_.stages[progress.stage];
    const Micros tag = (progress.ticks - 1) * stage.period;
    if (stage.decisions == 0 || !run_.measures(tag / tick)) return;
    if (run_.now() - tag <= stage.within) counts_[stage.budget + "on_time"] += stage.decisions;
    if (progress.informed % 2 == 1) counts_[stage.budget + "informed"] += stage.decisions;
  }

  void send(Peer& peer) {
    socket_.send(peer.parcel, peer.address, std::exchange(peer.waiting, 0) * sizeof(Progress));
  }

  const Shape& shape_;
  const Run& run_;
  Socket socket_;
  LeadersLog log_;
  std::vector<std::size_t> own_;  // Senders come before their receivers.
  std::vector<Progress> known_;
  std::vector<std::set<std::size_t>> listeners_;  // The other nodes that wait for each stage.
  std::map<std::size_t, Peer> peers_;
  std::deque<Step> steps_;
  std::map<std::string, std::int64_t> counts_;
};

}  // namespace probe
