#pragma once

#include <future>
#include <set>
#include <stop_token>

#include "client/hub.hpp"

namespace tw::client {

/// Asks every shard with a pool for the seats that a holder has lost track of, on a thread of its own.
class SeatSearch {
 public:
  SeatSearch(std::shared_ptr<Hub> hub, std::string holder, std::stop_token closing)
      : hub_(std::move(hub)), holder_(std::move(holder)), closing_(std::move(closing)) {}

  void ask() { is_wanted_ = was_wanted_ = true; }
  void ask_once() {
    if (!was_wanted_) ask();
  }
  [[nodiscard]] bool is_pending() const { return is_wanted_ || round_.valid(); }
  /// The caller sees to its seat in that pool, so an answer that is on its way may be out of date.
  void pass_over(const std::string& pool) {
    if (round_.valid()) passed_over_.insert(pool);
  }
  /// Returns the pools that were found since the last call. It does not wait. Throws ClientError.
  /// Only seats with a port of `bank` are found, since the holder's other programs see to the rest.
  std::vector<std::string> poll(const std::string& bank);

 private:
  struct Found {
    std::vector<std::string> pools;
    bool is_all = true;
  };

  [[nodiscard]] Found ask_each_shard(const std::string& bank) const;

  std::shared_ptr<Hub> hub_;
  std::string holder_;
  std::stop_token closing_;
  bool is_wanted_ = false;
  bool was_wanted_ = false;
  Duration try_at_{};
  std::set<std::string> passed_over_;
  std::future<Found> round_;
};

}  // namespace tw::client
