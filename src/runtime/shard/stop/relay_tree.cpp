#include "shard/stop/relay_tree.hpp"

#include <algorithm>

#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Neighbours in the cluster file are likely to share a rack.
constexpr NodeId between_parents = 5;
constexpr std::size_t longest_way = 16;
/// A little less than the slowest asker waits before it asks again.
constexpr Duration wait_for_receipt = 200ms;
constexpr Duration between_probes = 1s;

struct RelayLabel {
  /// A frame follows a question or an answer. A receipt is the reply to a probe, or to a question that is to
  /// be passed on.
  enum class Leg : std::uint8_t { question, answer, probe, receipt };

  Leg leg = Leg::question;
  std::vector<WorkerAddress> way{};      // What a question has behind it, or an answer before it.
  std::vector<WorkerAddress> holders{};  // Whom a question is for. None if that is the receiver.
  WorkerAddress answerer{};
};

void send_relayed(Network& network, WorkerAddress to, const RelayLabel& label, ByteView frame = {}) {
  Bytes whole = to_shard(Envelope::Kind::relayed, 0, 0, label);
  append(whole, frame);
  network.send(to, whole, nullptr);
}

}  // namespace

RelayTree::RelayTree(WorkerAddress self, Network& network) : self_(self), network_(network) {
  if (self.node < roots) return;
  const NodeId first = (self.node - roots) / children_per_node;
  for (NodeId place = 0; place < parents_per_node; ++place)
    parents_.push_back({first - first % roots + (first + place * between_parents) % roots, relaying_worker});
}

void RelayTree::ask(std::span<const WorkerAddress> holders, ByteView frame, Duration now) {
  if (!holders.empty()) pass_up({}, holders, frame, now);
}

void RelayTree::pass_up(Way way, std::span<const WorkerAddress> holders, ByteView frame, Duration now) {
  const bool is_beside_holder = std::ranges::count(holders, self_.node, &WorkerAddress::node) > 0;
  const std::optional<WorkerAddress> parent = is_beside_holder ? std::nullopt : choose_parent(now);
  way.push_back(self_);
  if (parent)
    return send_relayed(network_, *parent, {.way = way, .holders = {holders.begin(), holders.end()}}, frame);
  for (const WorkerAddress holder : holders) {
    if (way.size() == 1) {
      network_.send(holder, frame, nullptr);
    } else {
      send_relayed(network_, holder, {.way = way}, frame);
    }
  }
}

// A parent is judged by its own receipts. If the decider's silence counted, all nodes would call it at once.
std::optional<WorkerAddress> RelayTree::choose_parent(Duration now) {
  if (awaits_receipt_since_ && now - *awaits_receipt_since_ > wait_for_receipt) use_parent(in_use_ + 1);
  if (now >= probe_at_) {
    probe_at_ = now + between_probes;
    for (const WorkerAddress better : std::span{parents_}.first(in_use_))
      send_relayed(network_, better, {RelayLabel::Leg::probe});
  }
  if (in_use_ == parents_.size()) return std::nullopt;
  awaits_receipt_since_ = awaits_receipt_since_.value_or(now);
  return parents_[in_use_];
}

void RelayTree::use_parent(std::size_t place) {
  in_use_ = place;
  awaits_receipt_since_.reset();
}

void RelayTree::on_receipt(WorkerAddress from) {
  const std::size_t place = std::ranges::find(parents_, from) - parents_.begin();
  if (place < parents_.size() && place <= in_use_) use_parent(place);
}

void RelayTree::on_lost(WorkerAddress peer) {
  if (in_use_ < parents_.size() && parents_[in_use_] == peer) use_parent(in_use_ + 1);
}

void RelayTree::on_retired(std::span<const NodeId> nodes) {
  const auto is_retired = [&](WorkerAddress parent) { return std::ranges::count(nodes, parent.node) > 0; };
  if (std::erase_if(parents_, is_retired) > 0) use_parent(0);
}

void RelayTree::answer(WorkerAddress asker, ByteView frame) {
  const auto way = ways_back_.find(asker);
  if (way == ways_back_.end()) return network_.send(asker, frame, nullptr);
  pass_down(way->second, self_, frame);
}

void RelayTree::pass_down(Way way, WorkerAddress answerer, ByteView frame) {
  const WorkerAddress next = way.back();
  way.pop_back();
  send_relayed(network_, next, {.leg = RelayLabel::Leg::answer, .way = std::move(way), .answerer = answerer},
               frame);
}

std::optional<RelayTree::Delivery> RelayTree::receive(WorkerAddress from, ByteView message, Duration now) {
  RelayLabel label;
  decode(message, label);
  if (label.way.size() > longest_way) throw DecodeError("a frame has too many relays");
  switch (label.leg) {
    case RelayLabel::Leg::question:
      if (label.way.empty() || label.way.back() != from) throw DecodeError("a question has no way back");
      if (label.holders.empty()) {
        ways_back_[label.way.front()] = label.way;
        return Delivery{label.way.front(), message};
      }
      pass_up(std::move(label.way), label.holders, message, now);
      [[fallthrough]];
    case RelayLabel::Leg::probe:
      send_relayed(network_, from, {RelayLabel::Leg::receipt});
      return std::nullopt;
    case RelayLabel::Leg::answer:
      if (label.way.empty()) return Delivery{label.answerer, message};
      pass_down(std::move(label.way), label.answerer, message);
      return std::nullopt;
    case RelayLabel::Leg::receipt:
      on_receipt(from);
      return std::nullopt;
  }
  throw DecodeError("unknown kind of relayed frame");
}

}  // namespace tw::shard
