#include "replication/intake.hpp"

namespace tw::replication {
namespace {

constexpr std::size_t max_early_bytes = 8 * mebibyte;

}  // namespace

void Intake::on_append(const Append& append, ByteView body) {
  heard_since_ack_ = true;
  // A heartbeat is answered at once, but for the extra ones that an heir gets.
  const bool is_extra = append.heir == Heir::receiver && append.next_within < local_.settings().heartbeat;
  if (!append.entry && !is_extra) acked_at_ = long_ago;
  const Index through = append.previous.index + (append.entry ? 1 : 0);
  const bool had_gap = received_ < sent_through_;
  if (append.pass > pass_ || !had_gap) progress_at_ = local_.now();
  pass_ = std::max(pass_, append.pass);
  sent_through_ = std::max(sent_through_, through);

  SharedBytes payload = append.entry ? std::make_shared<const Bytes>(copy_of(body)) : nullptr;
  if (attach(append, payload)) {
    attach_early_ones();
    return;
  }
  agrees_before_ = std::min(agrees_before_, first_difference(local_.log(), append.previous));
  if (append.entry) keep_for_later(append, std::move(payload));
}

bool Intake::holds(Position position) const {
  const storage::Log& log = local_.log();
  if (position.index + 1 < log.first()) return true;  // Trimmed, so committed.
  return position.index <= log.last() && log.term_at(position.index) == position.term;
}

bool Intake::attach(const Append& append, const SharedBytes& payload) {
  if (!reach(append)) return false;
  const bool stored = append.entry && store(append, payload);
  const Index through = append.previous.index + (stored ? 1 : 0);
  if (received_ < through) {
    received_ = through;
    progress_at_ = local_.now();
  }
  local_.commit(std::min(append.committed, through));
  return stored || !append.entry;
}

bool Intake::reach(const Append& append) {
  if (holds(append.previous)) return true;
  note_difference_at(append.previous.index);
  if (!may_drop_from(append.previous.index, append) || !append.skip) return false;
  // One restart at a time, or a stuck disk would queue a window of entries behind each.
  if (!local_.log().settled() || !local_.settings().may_drop_log()) return false;
  // On a full disk, this is what makes room.
  if (!local_.has_room() && !local_.log().disk_full()) return false;
  local_.restart_after(append.previous);
  return true;
}

bool Intake::store(const Append& append, const SharedBytes& payload) {
  const Index index = append.previous.index + 1;
  if (holds({append.entry->term, index})) return true;
  note_difference_at(index);
  if (!may_drop_from(index, append) || !local_.has_room()) return false;
  if (index <= local_.log().last()) local_.truncate_after(index - 1);
  local_.append({.index = index,
                 .term = append.entry->term,
                 .needed_from = append.entry->needed_from,
                 .thin = append.entry->thin,
                 .payload = payload});
  return true;
}

void Intake::note_difference_at(Index index) {
  if (index <= local_.committed() && pull_ == from_leader) contradicted_ = true;
}

bool Intake::may_drop_from(Index index, const Append& append) const {
  if (index <= local_.committed()) return false;
  // A copy that does not lead has no authority but its log, which must be the better one to overrule ours.
  return pull_ == from_leader || append.end > end_of(local_.log());
}

void Intake::keep_for_later(const Append& append, SharedBytes payload) {
  if (early_bytes_ >= max_early_bytes) return;
  const std::size_t cost = cost_of(payload);
  if (early_.try_emplace(append.previous.index, Early{append, std::move(payload)}).second)
    early_bytes_ += cost;
}

void Intake::attach_early_ones() {
  while (!early_.empty()) {
    const auto& [previous, early] = *early_.begin();
    if (previous >= received_ && !attach(early.append, early.payload)) return;
    early_bytes_ -= cost_of(early.payload);
    early_.erase(early_.begin());
  }
}

// Until a restart of the log is durable, the disk may be stuck with what came before it.
bool Intake::wants_more() const {
  return local_.has_room() && local_.log().synced() + 1 >= local_.log().first();
}

Duration Intake::ask_again_at() const {
  if (received_ >= sent_through_ || !wants_more()) return forever;
  // A gap in a running stream may be only a reordering, so it gets a moment to close.
  return received_ ? progress_at_ + local_.settings().heartbeat / 4 : long_ago;
}

std::optional<Position> Intake::resend_after() const {
  if (!local_.has_come(ask_again_at())) return std::nullopt;
  const storage::Log& log = local_.log();
  const Index before = received_ ? *received_ + 1 : agrees_before_;
  return position_at(log, std::clamp(before, log.first(), log.last() + 1) - 1);
}

bool Intake::poll(Standing standing) {
  const storage::Log& log = local_.log();
  const Index received = received_.value_or(0);
  local_.wake_at(ask_again_at());
  const Ack ack{.term = local_.term(),
                .pull = pull_,
                .pass = pass_,
                .received = received,
                .synced = local_.may_acknowledge() ? std::min(received, log.synced()) : last_ack_.synced,
                .resend_after = resend_after(),
                .counts = standing.counts,
                .has_room = wants_more(),
                .may_lead = standing.may_lead,
                .can_lead = standing.can_lead,
                .ready = standing.ready,
                .cold = standing.cold,
                .hurried = standing.hurried,
                .has_guest = standing.has_guest,
                .free_bytes = log.free_bytes(),
                .stamp = standing.stamp,
                .lapses = standing.lapses};
  const bool new_request = ack.resend_after && (!last_ack_.resend_after || ack.pass > last_ack_.pass);
  const bool news = ack.synced > last_ack_.synced || ack.counts != last_ack_.counts ||
                    ack.has_room != last_ack_.has_room || new_request;
  const Duration repeat_at = heard_since_ack_ ? acked_at_ + local_.settings().heartbeat : forever;
  if (!news && !local_.has_come(repeat_at)) {
    local_.wake_at(repeat_at);
    return false;
  }
  local_.send(from_, ack);
  last_ack_ = ack;
  acked_at_ = local_.now();
  heard_since_ack_ = false;
  return true;
}

}  // namespace tw::replication
