#include "shard/move/mover.hpp"

#include <fmt/core.h>

#include <set>

#include "model/ring.hpp"

namespace tw::shard {
namespace {

using replication::CopyId;

/// Invitations go out at so many inspections before the offers are compared. The first may only set off a
/// call.
constexpr std::uint32_t rounds_of_invitations = 3;
/// A request that is not repeated is forgotten after this.
constexpr Duration request_lasts = 4 * rounds_of_invitations * inspection_period;

// In multiples of `repair_after`.
/// For a copy to limp before it moves, and for a node to be punctual before it gets a copy back.
constexpr int short_trial = 2;
/// The same for a node that has limped; and how long a drained one, which is expected to be away, may be
/// silent.
constexpr int long_trial = 20;

/// A node that is late at one inspection in this many never proves itself.
constexpr int cost_of_lateness = 8;

}  // namespace

Duration Mover::patience(int times) const {
  return cluster().repair_after >= forever / times ? forever : times * cluster().repair_after;
}

bool Mover::may_hold(CopyId copy, NodeId node) const {
  for (CopyId other = 0; other < roster().holders.size(); ++other) {
    if (other == copy ? node == node_of(copy) : !cluster().may_share_a_shard(node, node_of(other)))
      return false;
  }
  return true;
}

std::vector<NodeId> Mover::candidates(const Wish& wish) const {
  if (wish.to != none) return may_hold(wish.copy, wish.to) ? std::vector{wish.to} : std::vector<NodeId>{};
  // Only if none of the nearest makes an offer are the next ones asked, and so on round the cluster.
  const std::size_t nodes = cluster().nodes.size();
  const std::size_t passed = wish.rounds / rounds_of_invitations * nearby_nodes;
  std::vector<NodeId> found;
  for (std::size_t step = passed; step < passed + nodes && found.size() < nearby_nodes; ++step) {
    const NodeId node = nth_nearest(planned_.front().node, step, nodes);
    if (may_hold(wish.copy, node)) found.push_back(node);
  }
  return found;
}

void Mover::on(WorkerAddress from, const Offer& offer) {
  const Duration there_and_back =
      copy_.spec.realtime ? 2 * copy_.spec.hop + history::hold_tolerance : inspection_period;
  const bool is_late = offer.invited < copy_.monotonic() - there_and_back;
  for (CopyId copy = 0; copy < planned_.size(); ++copy)
    records_.at(copy).home_answered |= planned_[copy] == from && !is_late;
  if (!wish_ || (wish_->to != none && wish_->to != from.node) || !may_hold(wish_->copy, from.node)) return;
  // Nothing is gained by a move from one slow node to another.
  if (is_late && wish_->cause == MoveCause::limping) return;
  auto& known = wish_->offers.try_emplace(from, true, 0).first->second;
  known = {known.first && is_late, offer.burden};
}

void Mover::on(WorkerAddress from, const Departure& departure) {
  const CopyId copy = membership_.peer_at(from);
  const bool has_cause = departure.cause == MoveCause::asked || departure.cause == MoveCause::returned;
  if (copy != none && has_cause && planned_.size() == copies_to_move_one &&
      (departure.to == none || departure.to < cluster().nodes.size()))
    wish(copy, departure.cause, departure.to);
}

void Mover::on(WorkerAddress from, const Drained& news) {
  if (const CopyId copy = membership_.peer_at(from); copy != none)
    drained_at_.at(copy) = news.drained ? std::optional{copy_.monotonic()} : std::nullopt;
}

std::optional<std::string> Mover::on_request(const protocol::MoveCopy& request) {
  const CopyId copy = roster().copy_on(request.from);
  if (copy == none) return std::nullopt;  // It has moved.
  if (planned_.size() != copies_to_move_one) return "only a shard with three copies can move one";
  if (copy_.spec.pinned && copy == 0) return "the shard is pinned to that node";
  if (request.to != none && request.to >= cluster().nodes.size()) return "the cluster has no such node";
  if (candidates({.copy = copy, .to = request.to}).empty()) {
    return fmt::format("{} holds a copy of the shard already, or shares a rack or a site with one",
                       request.to == none ? "every node" : cluster().nodes[request.to].name);
  }
  wish(copy, MoveCause::asked, request.to);
  return std::nullopt;
}

void Mover::wish(CopyId copy, MoveCause cause, NodeId to) {
  if (wish_ && wish_->copy != copy) return;
  if (!wish_ || wish_->to != to) wish_ = {.copy = copy, .to = to, .since = roster().holders[copy].since};
  wish_->cause = cause;
  // Whoever decided on those may not be the one that sees them through.
  const bool is_passed_on = cause == MoveCause::asked || cause == MoveCause::returned;
  wish_->until = is_passed_on ? copy_.monotonic() + request_lasts : forever;
}

void Mover::tell_peers(const PlacementMessage& message) {
  for (const WorkerAddress peer : copy_.spec.copies) {
    if (peer != copy_.self) send_placement(copy_.network, peer, copy_.spec.id, message);
  }
}

void Mover::inspect(Leader* leader, bool drained) {
  description_.clear();
  if (planned_.size() != copies_to_move_one || !copy_.atlas.has_spare_nodes()) return;
  for (CopyId copy = 0; copy < planned_.size(); ++copy) {
    if (std::exchange(tenures_.at(copy), roster().holders[copy].since) == roster().holders[copy].since)
      continue;
    records_.at(copy) = {};
    drained_at_.at(copy).reset();
  }
  std::optional<Duration>& own = drained_at_.at(membership_.self());
  if (drained || own) tell_peers(Drained{drained});
  own = drained ? std::optional{copy_.monotonic()} : std::nullopt;

  const replication::Status status = consensus_.status();
  leader == nullptr ? records_.fill({}) : keep_records(status);
  review_wish();
  if (steps_aside()) tell_peers(Departure{wish_->cause, wish_->to});
  if (leader != nullptr && leader->roster().version > roster().version)
    description_ = "a move has been decided, and waits until the copies that stay are current";
  if (leader == nullptr || !leader->may_log_move(roster())) return;
  if (const CopyId filling = roster().filling; filling != none) {
    if (std::ranges::count(status.behind, filling) == 0)
      return leader->log_move({roster().after_filling(), MoveCause::filled, none, node_of(filling)});
    description_ = fmt::format("the new copy on {} is being filled", cluster().nodes[node_of(filling)].name);
  }
  if (wish_ && !steps_aside()) go_on_searching(*leader, status);
}

void Mover::keep_records(const replication::Status& status) {
  const auto add = [](Duration& total, int inspections, Duration most) {
    total = std::clamp(total + inspections * inspection_period, Duration{}, most);
  };
  for (CopyId copy = 0; copy < planned_.size(); ++copy) {
    Record& record = records_.at(copy);
    add(record.silent, copy == membership_.self() ? 0 : 1, forever);
    // If both followers seem to limp, it is more likely the leader that does.
    add(record.limping, status.limping == std::vector{copy} ? 1 : -1,
        later_by(patience(short_trial), request_lasts));
    add(record.home_punctual, std::exchange(record.home_answered, false) ? 1 : -cost_of_lateness,
        later_by(patience(long_trial), request_lasts));
    const bool may_return =
        roster().holders[copy].cause != MoveCause::asked && may_hold(copy, planned_[copy].node);
    if (!may_return) record.home_punctual = {};
    if (may_return && cluster().repair_after != forever) invite(planned_[copy]);
  }
}

std::optional<MoveCause> Mover::reason_to_move(CopyId copy) const {
  if (copy_.spec.pinned && copy == 0) return std::nullopt;
  const Record& record = records_.at(copy);
  const auto is_expected_away = [this](const std::optional<Duration>& drained_at) {
    return drained_at && copy_.monotonic() < later_by(*drained_at, patience(long_trial));
  };
  // The copies of a lost node are mostly in different places of their shards. So they move one after another,
  // and each offer counts the ones before.
  const Duration turn = copy * (rounds_of_invitations + 1) * inspection_period;
  if (record.silent > later_by(patience(1), turn) && !is_expected_away(drained_at_.at(copy)))
    return MoveCause::silent;
  // The rest leave a sound shard with two copies for a moment, which must not be when one of those restarts.
  if (roster().filling != none || std::ranges::any_of(drained_at_, is_expected_away)) return std::nullopt;
  if (record.limping > patience(short_trial)) return MoveCause::limping;
  const bool had_limped = roster().holders[copy].cause == MoveCause::limping;
  if (record.home_punctual > patience(had_limped ? long_trial : short_trial)) return MoveCause::returned;
  return std::nullopt;
}

void Mover::review_wish() {
  if (wish_) {
    const bool is_over = wish_->until == forever ? reason_to_move(wish_->copy) != wish_->cause
                                                 : copy_.monotonic() > wish_->until;
    const bool is_untimely =
        wish_->cause == MoveCause::returned && std::ranges::any_of(drained_at_, [this](auto at) {
          return at && copy_.monotonic() < *at + request_lasts;
        });
    if (is_over || is_untimely || roster().holders[wish_->copy].since != wish_->since) wish_.reset();
  }
  for (CopyId copy = 0; copy < planned_.size(); ++copy) {
    const std::optional<MoveCause> cause = reason_to_move(copy);
    // A repair comes first, since no other copy can move until it is done.
    if (cause == MoveCause::silent && wish_ && wish_->copy != copy) wish_.reset();
    const NodeId to = cause == MoveCause::returned ? planned_[copy].node : none;
    if (cause && !wish_ && !candidates({.copy = copy, .to = to}).empty()) wish(copy, *cause, to);
  }
}

void Mover::go_on_searching(Leader& leader, const replication::Status& status) {
  Wish& wish = *wish_;
  const NodeId from = node_of(wish.copy);
  const bool can_spare_it = membership_.can_replace(wish.copy, status);
  // Another leader may have moved another copy to that node, or to its rack, since the offer was made.
  std::erase_if(wish.offers, [&](const auto& offer) { return !may_hold(wish.copy, offer.first.node); });
  const bool has_all_offers = wish.rounds > 0 && wish.rounds % rounds_of_invitations == 0;
  if (has_all_offers && can_spare_it && !wish.offers.empty()) {
    const WorkerAddress home = planned_[wish.copy];
    const auto rank = [&](const auto& offer) {
      return std::tuple{wish.to == home.node && offer.first != home, offer.second,
                        ring_distance(offer.first.node, from, cluster().nodes.size())};
    };
    const WorkerAddress to = std::ranges::min_element(wish.offers, {}, rank)->first;
    leader.log_move({roster().after_move(wish.copy, to, wish.cause), wish.cause, from, to.node});
    return wish_.reset();
  }
  if (has_all_offers) wish.offers.clear();
  description_ =
      fmt::format("the copy on {} is to move ({})", cluster().nodes[from].name, to_text(wish.cause));
  if (!can_spare_it) {
    description_ += ", once the other copies are current";
  } else if (wish.rounds >= rounds_of_invitations) {
    description_ += ", but no node offers to take it. One must be up, not drained, and have the shard's code";
  }
  for (const NodeId node : candidates(wish)) {
    const NodeSpec& spec = cluster().nodes[node];
    const std::uint32_t first = copy_.spec.runs_python() ? spec.python_worker() : copy_.spec.realtime ? 1 : 0;
    const std::uint32_t last = copy_.spec.realtime ? std::max(first, spec.threads) : first;
    for (std::uint32_t worker = first; worker <= last; ++worker) invite({node, worker});
  }
  ++wish.rounds;
}

void Mover::invite(WorkerAddress worker) {
  send_placement(copy_.network, worker, copy_.spec.id,
                 Invitation{copy_.spec.types, copy_.atlas.arithmetic, copy_.monotonic()});
}

void Mover::announce(const Roster& before) {
  const ShardSpec& spec = copy_.spec;
  std::set<WorkerAddress> concerned;
  const auto add = [&](const std::vector<WorkerAddress>& more) {
    concerned.insert(more.begin(), more.end());
  };
  add(before.addresses());
  add(roster().addresses());
  const auto introduce = [&](ShardId linked, const std::vector<WorkerAddress>& copies) {
    add(copies);
    const Roster theirs = copy_.atlas.find(linked);
    if (theirs.version > 0 && before.filling != none)
      send_placement(copy_.network, roster().holders[before.filling].address, linked, theirs);
  };
  for (const OutboundLinkSpec& link : spec.outbound) introduce(link.to, link.copies);
  for (const InboundLinkSpec& link : spec.inbound) introduce(link.from, link.copies);
  for (const WorkerAddress worker : concerned) {
    if (worker.node != copy_.self.node) send_placement(copy_.network, worker, spec.id, roster());
  }
}

}  // namespace tw::shard
