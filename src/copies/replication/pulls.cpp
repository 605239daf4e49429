#include "replication/pulls.hpp"

namespace tw::replication {
namespace {

constexpr Duration longest_patience = std::chrono::seconds{10};

}  // namespace

bool Pulls::recent(Duration at) const { return local_.now() - at < local_.settings().election_timeout; }

std::optional<CopyId> Pulls::best_source() const {
  std::optional<CopyId> source;
  Position best = end_of(local_.log());
  for (const CopyId peer : local_.peers()) {
    if (recent(sightings_[peer].at) && sightings_[peer].end > best) {
      source = peer;
      best = sightings_[peer].end;
    }
  }
  return source;
}

// A large entry holds up all that its sender says, so only a later sighting proves that a stream is dead.
bool Pulls::is_worth_keeping(const Request& request, std::optional<CopyId> best) const {
  const Sighting& seen = sightings_[request.source];
  const Duration timeout = local_.settings().election_timeout;
  if (seen.at - request.heard_at >= timeout ||
      local_.now() - request.heard_at >= std::max(timeout, patience_))
    return false;
  // Two growing logs take turns at being best, so a stream is kept unless a later term shows up.
  return seen.end > end_of(local_.log()) && (!best || seen.end.term >= sightings_[*best].end.term);
}

void Pulls::ask(bool wanted) {
  if (!wanted) {
    request_.reset();
    given_up_ = {};
    patience_ = {};
    return;
  }
  const std::optional<CopyId> source = best_source();
  if (request_ && is_worth_keeping(*request_, source)) return;
  if (request_) given_up_[request_->source] = *request_;
  request_.reset();
  if (!source) return;
  request_ = {*source, local_.new_nonce(), local_.now()};
  local_.send(*source, Pull{request_->nonce, end_of(local_.log())});
}

void Pulls::on_append(CopyId from, const Append& append) {
  if (Request& earlier = given_up_[from]; append.entry && earlier.nonce == append.pull) {
    // That stream was only slow, and the next would be given up in the same place.
    patience_ = std::clamp(2 * (local_.now() - earlier.heard_at), patience_, longest_patience);
    earlier = {};
  }
  // A new stream queues behind what is left of an old one.
  if (request_ && request_->source == from) request_->heard_at = local_.now();
}

bool Pulls::is_asked_for(CopyId from, const Append& append) const {
  return request_ && request_->source == from && request_->nonce == append.pull;
}

void Pulls::on_pull(CopyId from, const Pull& pull) {
  stop_serving_a_cut_log();
  std::optional<Feeder>& feeder = feeders_[from];
  if (feeder && feeder->pull() == pull.nonce) return;
  feeder.emplace(local_, from, pull.nonce).begin_after(pull.end);
}

void Pulls::on_ack(CopyId from, const Ack& ack) {
  stop_serving_a_cut_log();
  std::optional<Feeder>& feeder = feeders_[from];
  if (feeder && feeder->pull() == ack.pull) feeder->on_ack(ack);
}

void Pulls::serve() {
  stop_serving_a_cut_log();
  for (std::optional<Feeder>& feeder : feeders_) {
    if (feeder && !feeder->responsive()) feeder.reset();
    if (feeder) feeder->poll(Feeder::Pacing::never);
  }
}

void Pulls::stop_serving() {
  for (std::optional<Feeder>& feeder : feeders_) feeder.reset();
}

void Pulls::stop_serving_a_cut_log() {
  if (std::exchange(cuts_, local_.cuts()) != local_.cuts()) stop_serving();
}

}  // namespace tw::replication
