#pragma once

#include <thread>

#include "apply/leaders.hpp"
#include "client/operator.hpp"
#include "os/system_clock.hpp"

namespace tw::cli {

class RunningLeaders final : public apply::Leaders {
 public:
  explicit RunningLeaders(client::Operator& federation) : federation_(federation) {}

  Replies ask(const Requests& requests, Duration patience) override {
    return federation_.ask_leaders(requests, patience);
  }
  Replies ask_next(ShardId shard, const protocol::Request& request, Duration patience) override {
    Replies replies;
    if (auto reply = federation_.ask_leader(shard, request, patience))
      replies.emplace(shard, std::move(*reply));
    return replies;
  }
  void sleep(Duration span) override { std::this_thread::sleep_for(span); }
  Duration monotonic() override { return os::read_clock(CLOCK_MONOTONIC); }

 private:
  client::Operator& federation_;
};

}  // namespace tw::cli
