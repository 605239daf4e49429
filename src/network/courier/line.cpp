#include "courier/line.hpp"

#include <numeric>

#include "base/varint.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// The window. A socket with Linux's default buffer holds that many full ticks.
constexpr std::size_t most_pieces = 64;
constexpr unsigned ticks_for_prompt_ack = most_pieces / 4;
/// Long enough to meet the next tick back, even if one is left out.
constexpr Duration ack_wait = 25ms;
/// Commands leave unevenly. It is under the silence at which a client begins to worry.
constexpr Duration longest_gap_in_ticks = 20ms;
constexpr Duration hurried_ack_wait = 1ms;
constexpr Duration longest_probe_wait = 200ms;
/// One tick may take that much longer than another, since both ends let packets gather.
constexpr Duration unevenness = 2500us;
constexpr Duration jitter_of_beat = 1ms;
constexpr Duration turn_margin = 3ms;
/// With 1% of loss, that many leave one in a million.
constexpr unsigned enough_tries = 3;
/// Less room than this is not worth a piece.
constexpr std::size_t least_piece_bytes = 64;

}  // namespace

void Line::send(ByteView frame, Duration arrive_by) {
  push(frame, Duration::min());
  if (arrive_by == as_soon_as_may_be) {
    hurried_end_ = outbound_.under_way().end + outbound_.unsent();
  } else {
    arrive_by_ = std::min(arrive_by_, arrive_by);
  }
}

void Line::send_with_tick(ByteView frame) { push(frame, fresh_sent_at_ + longest_gap_in_ticks); }

void Line::push(ByteView frame, Duration send_by) {
  send_receipt();
  outbound_.push(frame, nullptr);
  send_by_ = std::min(send_by_, send_by);
  due_ = std::min(due_, fresh_due());
}

void Line::set_receipt(std::uint64_t through, Duration send_by) {
  if (through <= own_receipt_) return;
  own_receipt_ = through;
  receipt_is_new_ = true;
  receipt_due_ = std::min(receipt_due_, send_by);
  due_ = std::min(due_, send_by);
}

/// It is a frame of its own, which an empty one announces.
void Line::send_receipt() {
  if (!std::exchange(receipt_is_new_, false)) return;
  receipt_due_ = forever;
  std::array<std::uint8_t, max_varint_bytes> number{};
  outbound_.push({}, nullptr);
  outbound_.push({number.data(), put_varint(number.data(), own_receipt_)}, nullptr);
}

bool Line::take_receipt(ByteView frame) {
  if (!std::exchange(receipt_is_next_, frame.empty())) return frame.empty();
  receipt_ = std::max(receipt_, take_varint(frame));
  return true;
}

void Line::take_head(const TickHead& head, Duration now) {
  if (head.heard > stamp_ ||
      (head.early.empty() ? head.received : head.early.back().end) > outbound_.under_way().end)
    throw DecodeError("a tick acknowledges one that was never sent");
  if (head.stamp > heard_) {
    heard_ = head.stamp;
    heard_at_ = now;
    if (head.heard > Duration{}) round_trip_.add(std::max(Duration{}, now - head.heard - head.since_heard));
  }
  settle(head, now);
  find_losses(head, now);
  due_ = next_due();
}

void Line::settle(const TickHead& head, Duration now) {
  if (pieces_.empty()) return;
  if (head.received > outbound_.under_way().begin) answered_at_ = now;
  outbound_.acknowledge({0, head.received});
  const auto has_come = [&head](const Piece& piece) {
    return piece.bytes.end <= head.received || std::ranges::any_of(head.early, [&](const Range& range) {
             return range.begin <= piece.bytes.begin && piece.bytes.end <= range.end;
           });
  };
  const auto end = std::remove_if(pieces_.begin(), pieces_.end(), has_come);
  if (end != pieces_.end()) probes_ = 0;
  pieces_.erase(end, pieces_.end());
  // A faulty end may acknowledge part of a piece, and those bytes are gone.
  if (!pieces_.empty()) pieces_.front().bytes.begin = std::max(pieces_.front().bytes.begin, head.received);
}

/// The head tells what the other end had at a time of this end's own clock. So a tick that this end reads
/// late, or one that the other writes late, proves no loss that there has not been.
void Line::find_losses(const TickHead& head, Duration now) {
  if (head.heard == Duration{}) return;
  const Duration had_all_by = head.heard + head.since_heard - (head.asks ? Duration{} : unevenness);
  const std::uint64_t told_end = head.early.size() == max_early_ranges ? head.early.back().end : UINT64_MAX;
  unsigned paid_for = 0;  // Ticks, which the pieces share.
  for (Piece& piece : pieces_) {
    if (piece.bytes.begin >= told_end || piece.owed > 0) continue;
    if (piece.first_stamp >= std::max(head.heard, had_all_by)) break;
    const bool is_overtaken = piece.stamp < head.heard;
    const unsigned free = is_overtaken && now - piece.stamp > answer_time() ? 1 : 0;
    // One try has failed, so it gets the rest of its tries at once.
    const unsigned wanted = std::max(static_cast<int>(enough_tries) - piece.tries,
                                     is_overtaken || piece.stamp < had_all_by ? 1 : 0);
    while (free + paid_for < wanted && repairs_.take()) ++paid_for;
    piece.owed = std::max(free, std::min(wanted, free + paid_for));
  }
}

void Line::plan_answer(const TickHead& head, bool has_news, Duration now) {
  const bool has_gap = inbound_.has_gap();
  if (has_news || has_gap) earn();
  ticks_unanswered_ = std::min<unsigned>(ticks_unanswered_ + 1, ticks_for_prompt_ack);
  const bool at_once =
      ticks_unanswered_ == ticks_for_prompt_ack || (has_gap && ack_due_ > now && repairs_.take());
  ack_due_ = std::min(ack_due_, at_once ? now : now + (head.wants_ack ? hurried_ack_wait : ack_wait));
  // Commands leave when they are ready, so only readings keep a beat.
  if (is_at_node_ && head.is_fresh && head.stamp == heard_)
    ask_at_ = later_by(now + unevenness + jitter_of_beat, beat_.hear(head.stamp));
  due_ = next_due();
}

void Line::earn() {
  repairs_.earn();
  guesses_.earn();
}

bool Line::has_fresh() const {
  return outbound_.unsent() > 0 && pieces_.size() < most_pieces && outbound_.outstanding() < lane_span / 2;
}

Duration Line::probe_at() const {
  if (pieces_.empty()) return forever;
  const Duration first = answer_time() + (is_hurried() || probes_ > 0 ? hurried_ack_wait : ack_wait);
  return pieces_sent_at_ + std::max(first, std::min(first * (1U << probes_), longest_probe_wait));
}

Duration Line::next_due() const {
  if (asks_owed_ > 0) return Duration::min();
  Duration due = std::min({fresh_due(), ack_due_, ask_at_, receipt_due_, probe_at()});
  for (const Piece& piece : pieces_)
    due = std::min(due, piece.owed > 0 ? Duration::min() : piece.last_chance);
  return due;
}

void Line::expire(Duration now) {
  if (now >= receipt_due_ || (now >= probe_at() && has_fresh())) {
    send_receipt();
    send_by_ = Duration::min();
  }
  if (now >= ask_at_) {
    ask_at_ = forever;
    if (repairs_.take()) asks_owed_ = repairs_.is_ample() && repairs_.take() ? 2 : 1;
  }
  if (now >= probe_at() && !has_fresh()) {
    pieces_.front().owed = probes_ == 0 && is_hurried() && repairs_.take() ? 2 : 1;
    probes_ = std::min(probes_ + 1, 8);
  }
  take_last_chance(now);
}

/// The fewer tries a piece has had, the more of the allowance it may use.
void Line::take_last_chance(Duration now) {
  Piece* neediest = nullptr;
  for (Piece& piece : pieces_) {
    if (piece.last_chance > now) continue;
    piece.last_chance = forever;
    if (neediest == nullptr || piece.tries < neediest->tries) neediest = &piece;
  }
  if (neediest == nullptr) return;
  const auto tries_to_come = [&] { return std::max<unsigned>(neediest->owed, now >= fresh_due() ? 1 : 0); };
  for (unsigned tries = 0; (tries = neediest->tries + tries_to_come()) < enough_tries;) {
    if ((tries > 1 && !guesses_.is_ample()) || !guesses_.take()) return;
    neediest->owed = tries_to_come() + 1;
  }
}

bool Line::write(Bytes& out, Duration now) {
  if (now < due_) return false;
  expire(now);
  if (asks_owed_ == 0 && now < ack_due_ && now < fresh_due() &&
      std::ranges::none_of(pieces_, [](const Piece& piece) { return piece.owed > 0; })) {
    due_ = next_due();
    return false;
  }
  send_receipt();
  if (outbound_.unsent() > 0) send_by_ = Duration::min();  // What does not fit follows at once.
  stamp_ = std::max<Duration>(stamp_ + 1us, std::chrono::floor<std::chrono::microseconds>(now));
  TickHead head{.wants_ack = is_hurried() || probes_ > 0,
                .asks = asks_owed_ > 0,
                .is_fresh = has_fresh(),
                .stamp = stamp_,
                .heard = heard_,
                .since_heard = heard_ == Duration{} ? Duration{} : std::max(Duration{}, now - heard_at_),
                .received = inbound_.received()};
  inbound_.list_early(head.early);
  if (asks_owed_ > 0) --asks_owed_;
  ack_due_ = forever;
  ticks_unanswered_ = 0;
  const std::size_t start = out.size();
  pack(out, head);
  write_pieces(out, max_tick_bytes - (out.size() - start), now);
  due_ = next_due();
  return true;
}

/// What is owed has the first claim on the room, then what is fresh, and then the other repeats.
void Line::write_pieces(Bytes& out, std::size_t room, Duration now) {
  const auto choose = [&room](Piece& piece) {
    const std::size_t size = packed_size(piece.bytes);
    if (piece.is_chosen || size > room) return;
    piece.is_chosen = true;
    room -= size;
  };
  halve_owed_pieces_over(room);
  for (Piece& piece : pieces_) {
    if (piece.owed > 0) choose(piece);
  }
  if (has_fresh() && room >= least_piece_bytes) {
    cut_fresh_piece(room, now);
    choose(pieces_.back());
  }
  for (Piece& piece : pieces_) {
    if (piece.tries <= enough_tries) choose(piece);
    if (!std::exchange(piece.is_chosen, false)) continue;
    pack_piece_head(out, piece.bytes);
    outbound_.append_to(out, piece.bytes);
    piece.stamp = stamp_;
    piece.tries = std::min<unsigned>(piece.tries, enough_tries) + 1;
    if (piece.tries >= enough_tries) piece.last_chance = forever;
    if (piece.owed > 0) --piece.owed;
    pieces_sent_at_ = now;
  }
}

void Line::halve_owed_pieces_over(std::size_t room) {
  for (auto piece = pieces_.begin(); piece != pieces_.end(); ++piece) {
    if (piece->owed == 0 || packed_size(piece->bytes) <= room) continue;
    Piece first = *piece;
    piece->bytes.begin = first.bytes.end = std::midpoint(first.bytes.begin, first.bytes.end);
    piece = pieces_.insert(piece, first);
  }
}

void Line::cut_fresh_piece(std::size_t room, Duration now) {
  if (pieces_.empty()) answered_at_ = now;
  Piece& piece = pieces_.emplace_back(
      Piece{.bytes = outbound_.take_fresh(std::min(room - max_chunk_head_bytes, max_piece_bytes)),
            .first_stamp = stamp_});
  // A vehicle need not guess, since the node asks for a tick that is overdue.
  if (const Duration crossing = answer_time() / 2;
      is_at_node_ && arrive_by_ != forever && arrive_by_ > now + crossing)
    piece.last_chance = std::max(arrive_by_ - crossing - turn_margin, now);
  fresh_sent_at_ = now;
  if (outbound_.unsent() == 0) send_by_ = arrive_by_ = forever;
  if (left_to_double_ > 0) {
    --left_to_double_;
    piece.owed = 2;
  }
  earn();
}

}  // namespace tw::net
