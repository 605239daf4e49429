#include "web/poller.hpp"

namespace tw::web {
namespace {

constexpr std::size_t least_ticks_per_round = 20;
constexpr std::size_t nodes_per_tick = 10;
constexpr std::size_t patience_in_ticks = 40;

}  // namespace

Poller::Poller(boost::asio::io_context& io, client::Topology topology, Listener& listener)
    : io_(io),
      topology_(std::move(topology)),
      listener_(listener),
      lines_(topology_.nodes.size()),
      ticks_per_round_(
          std::max(least_ticks_per_round, (lines_.size() + nodes_per_tick - 1) / nodes_per_tick)) {
  alarm_.set({});
}

client::Instant Poller::awake_since() const {
  const client::Instant now = client::steady_now();
  return now - ticked_at_ > patience_in_ticks * tick ? now : awake_since_;
}

void Poller::on_tick() {
  awake_since_ = awake_since();
  ticked_at_ = client::steady_now();
  const std::size_t phase = ticks_++ % ticks_per_round_;
  for (NodeId node = 0; node < lines_.size(); ++node) {
    const std::optional<std::size_t> asked_at = lines_[node].asked_at;
    if (asked_at && ticks_ - *asked_at > patience_in_ticks) fail(node, "it does not answer");
    if (node / nodes_per_tick == phase) ask(node);
  }
  if (!with_more_.empty()) {
    ask(with_more_.front());
    with_more_.erase(with_more_.begin());
  }
  if (phase + 1 == ticks_per_round_) listener_.on_round();
  alarm_.set(tick);
}

void Poller::ask(NodeId node) {
  Line& line = lines_[node];
  if (line.asked_at) return;
  if (listener_.is_gone(node)) return fail(node, "it is retired");
  if (!line.connection) {
    line.connection = std::make_unique<client::Connection>(
        io_, topology_.address_of(node), protocol::DirectoryPurpose{}, topology_.credentials, &topology_,
        client::Connection::Handlers{[this, node](ByteView frame) { on_frame(node, frame); },
                                     [this, node](const std::string& cause) { fail(node, cause); }});
  }
  line.connection->send(protocol::Question{listener_.question_for(node)});
  line.asked_at = ticks_;
}

void Poller::on_frame(NodeId node, ByteView frame) {
  if (lines_[node].connection->welcome().node != node) return fail(node, "another node has its address");
  auto answer = from_bytes<protocol::Answer>(frame);
  auto* reading = std::get_if<protocol::Reading>(&answer);
  if (reading == nullptr) {
    const auto* unknown = std::get_if<protocol::Unknown>(&answer);
    return fail(node, unknown != nullptr ? unknown->reason : "it is exiting");
  }
  lines_[node].asked_at.reset();
  if (listener_.on_reading(node, std::move(*reading)) && std::ranges::count(with_more_, node) == 0)
    with_more_.push_back(node);
}

void Poller::fail(NodeId node, const std::string& cause) {
  listener_.on_failure(node, cause);
  lines_[node] = {};
}

}  // namespace tw::web
