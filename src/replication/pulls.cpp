#include "replication/pulls.hpp"

namespace tw::replication {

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

void Pulls::ask(bool wanted) {
  const std::optional<CopyId> source = wanted ? best_source() : std::nullopt;
  if (!source) {
    request_.reset();
    return;
  }
  // Two growing logs take turns at being best, so a stream is kept unless a later term shows up.
  const bool keep = request_ && recent(request_->heard_at) &&
                    sightings_[request_->source].end > end_of(local_.log()) &&
                    sightings_[request_->source].end.term >= sightings_[*source].end.term;
  if (keep) return;
  request_ = {*source, local_.new_nonce(), local_.now()};
  local_.send(*source, Pull{request_->nonce});
}

bool Pulls::accept(CopyId from, const Append& append) {
  if (!request_ || request_->source != from || request_->nonce != append.pull) return false;
  request_->heard_at = local_.now();
  return true;
}

void Pulls::on_pull(CopyId from, const Pull& pull) {
  stop_serving_a_cut_log();
  std::optional<Feeder>& feeder = feeders_[from];
  if (!feeder || feeder->pull() != pull.nonce) feeder.emplace(local_, from, pull.nonce);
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
    if (feeder) feeder->poll(true);
  }
}

void Pulls::stop_serving() {
  for (std::optional<Feeder>& feeder : feeders_) feeder.reset();
}

void Pulls::stop_serving_a_cut_log() {
  if (std::exchange(cuts_, local_.cuts()) != local_.cuts()) stop_serving();
}

}  // namespace tw::replication
