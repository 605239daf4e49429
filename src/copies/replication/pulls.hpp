#pragma once

#include <array>

#include "replication/feeder.hpp"

namespace tw::replication {

/// Moves the best log between copies while there is no leader: asks for it, and serves those who ask.
class Pulls {
 public:
  explicit Pulls(Local& local) : local_(local) {}

  void saw(CopyId peer, Position end) { sightings_[peer] = {end, local_.now()}; }
  /// Keeps a stream coming from the best log in sight that is better than ours, for as long as it is wanted.
  void ask(bool wanted);
  [[nodiscard]] bool asking() const { return request_.has_value(); }
  /// Call for each append that answers any pull.
  void on_append(CopyId from, const Append& append);
  [[nodiscard]] bool is_asked_for(CopyId from, const Append& append) const;

  void on_pull(CopyId from, const Pull& pull);
  void on_ack(CopyId from, const Ack& ack);
  void serve();
  void stop_serving();

 private:
  struct Sighting {
    Position end;
    Duration at = long_ago;
  };
  struct Request {
    CopyId source = 0;
    Nonce nonce = 0;
    Duration heard_at{};
  };

  [[nodiscard]] bool recent(Duration at) const;
  [[nodiscard]] std::optional<CopyId> best_source() const;
  [[nodiscard]] bool is_worth_keeping(const Request& request, std::optional<CopyId> best) const;
  void stop_serving_a_cut_log();

  Local& local_;
  std::array<Sighting, max_copies> sightings_;
  std::optional<Request> request_;
  std::array<Request, max_copies> given_up_;  // The last from each source.
  Duration patience_{};                       // With a silent source, once one has turned out to be slow.
  std::array<std::optional<Feeder>, max_copies> feeders_;
  std::uint64_t cuts_ = 0;
};

}  // namespace tw::replication
