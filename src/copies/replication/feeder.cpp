#include "replication/feeder.hpp"

namespace tw::replication {
namespace {

/// Skipping costs the peer its history, which is not worth it to save sending fewer entries than this.
constexpr Index least_skip = 256;

}  // namespace

Feeder::Feeder(Local& local, CopyId to, Nonce pull)
    : local_(local), to_(to), pull_(pull), next_(local.log().last() + 1), heard_at_(local.now()) {}

bool Feeder::on_ack(const Ack& ack) {
  if (ack.pass < first_valid_pass_ || ack.pass > pass_ || ack.received > local_.log().last()) return false;
  heard_at_ = local_.now();
  peer_doubt_ = ack.doubt;
  trips_.hear(ack.stamps, local_.now());
  if (ack.pass == pass_) window_.on_received(ack.received, local_.now());
  window_.on_synced(ack.synced, ack.credit, local_.now());
  if (ack.pass < pass_) return true;
  if (ack.resend_after) {
    resend_after(*ack.resend_after);
  } else {
    next_ = std::max(next_, ack.received + 1);
  }
  return true;
}

void Feeder::start_over() {
  window_.drop_after(0);
  go_to(local_.log().last() + 1);
  first_valid_pass_ = pass_;
  trips_ = {};
  suspect();
}

void Feeder::go_to(Index next) {
  next_ = next;
  window_.drop_after(next - 1);
  behind_ = true;
  skipped_to_.reset();
  ++pass_;
  sent_at_ = long_ago;
}

bool Feeder::responsive() const { return local_.now() - heard_at_ < local_.settings().election_timeout; }

void Feeder::skip_if_far_behind() {
  const Index start = local_.catch_up_from();
  const bool worth_it = next_ + least_skip < start && responsive() && window_.has_credit();
  if (next_ >= local_.log().first() && !worth_it) return;
  window_.drop_after(0);
  next_ = start;
  skipped_to_ = start;
}

std::size_t Feeder::send_next() {
  behind_ = next_ <= local_.log().last();
  if (!behind_ || !responsive() || !window_.is_open()) return 0;
  const std::optional<storage::Entry> entry = local_.read(next_);
  if (!entry) return 0;
  Append append = next_head();
  append.entry = {entry->term, entry->needed_from, entry->thin};
  send(append, entry->payload);
  const std::size_t cost = cost_of(entry->payload);
  window_.add(next_++, cost, local_.appended_bytes(), local_.now());
  behind_ = next_ <= local_.log().last();
  return cost;
}

bool Feeder::catch_up(const Quantum& quantum) {
  if (!behind_) return false;
  skip_if_far_behind();
  bool sent = false;
  while (window_.is_open_to_old_entries(local_.appended_bytes()) && send_next() > 0) {
    sent = true;
    if (quantum.is_over()) break;
  }
  return sent;
}

void Feeder::poll(bool needed) {
  skip_if_far_behind();
  if (needed || !behind_ || next_ > local_.committed()) {
    for (std::size_t sent = 0; const std::size_t cost = send_next();) {
      sent += cost;
      if (sent < Window::step_bytes) continue;
      local_.step_again();
      break;
    }
  }
  if (local_.due(next_word_at())) send_heartbeat(false);
}

void Feeder::send_heartbeat(bool take_over) {
  skip_if_far_behind();
  Append append = next_head();
  append.take_over = take_over;
  send(append, {});
}

Append Feeder::next_head() const {
  return {.term = local_.term(),
          .pull = pull_,
          .pass = pass_,
          .previous = position_at(local_.log(), next_ - 1),
          .end = end_of(local_.log()),
          .committed = local_.committed(),
          .skip = skipped_to_ == next_,
          .awaiting = local_.awaiting(),
          .doubt = peer_doubt_,
          .heir = heir_};
}

void Feeder::send(Append append, const SharedBytes& body) {
  const Settings& settings = local_.settings();
  sent_at_ = local_.now();
  if (append.entry) entry_sent_at_ = sent_at_;
  // Only a shard that is at work has a deadline open, and only its heir must soon know that it has stopped.
  const bool watched = heir_ == to_ && settings.has_heir() && sent_at_ - entry_sent_at_ < settings.heartbeat;
  next_within_ = watched ? std::min(settings.allowance / 2, settings.heartbeat)
                         : local_.beat_by(sent_at_ + settings.heartbeat * 3 / 2) - sent_at_;
  local_.due(next_word_at());
  append.next_within = next_within_;
  append.stamps = trips_.stamp(sent_at_, local_.take_overslept(to_));
  local_.send(to_, append, body);
}

}  // namespace tw::replication
