#include "client/takeover_watch.hpp"

#include "client/tunnels.hpp"

namespace tw::client {
namespace {

constexpr Duration between_watch_reviews = std::chrono::seconds{4};
constexpr Duration first_review_of_bulk = std::chrono::seconds{8};

}  // namespace

void TakeoverWatch::follow(NodeId leader, const std::vector<NodeId>& watched,
                           const std::vector<NodeId>& holders) {
  if (leader == leader_ && watched == watched_ && holders == holders_) return;
  if (watched_.empty()) {
    alarm_.set(is_realtime_ ? tunnels_.wait_before_followers() : jittered(first_review_of_bulk));
  } else if (watched != watched_) {
    alarm_.set(jittered(between_watch_reviews / 4));
  }
  leader_ = leader;
  watched_ = watched;
  holders_ = holders;
  std::erase_if(questions_, [&](const auto& asked) {
    return asked.first == leader || std::ranges::count(watched, asked.first) == 0;
  });
  for (const NodeId node : watched_) {
    if (tunnels_.is_ready(node)) ask(node);
  }
}

bool TakeoverWatch::covers(NodeId node) const { return questions_.contains(node) && tunnels_.is_ready(node); }

void TakeoverWatch::review() {
  for (const NodeId node : watched_) ask(node);
  alarm_.set(jittered(between_watch_reviews));
}

void TakeoverWatch::ask(NodeId node) {
  if (node == leader_ || questions_.contains(node)) return;
  const auto answered = [this, node, asked_at = boot_time()](ByteView frame) {
    const auto question = questions_.extract(node);
    const auto reply = from_bytes<protocol::Reply>(frame);
    const auto* status = std::get_if<protocol::Leadership>(&reply);
    if (status == nullptr) return;
    for (const auto& [owner, listener] : listeners_) listener(node, *status, asked_at);
  };
  const auto closed = [this, node](const std::string& /*cause*/) { questions_.erase(node); };
  questions_[node] = tunnels_.call(node, shard_, {answered, closed}, Carrier::courier, true);
  questions_[node]->send(protocol::Request{protocol::AwaitTakeover{}});
}

}  // namespace tw::client
