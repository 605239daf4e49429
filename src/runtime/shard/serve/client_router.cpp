#include "shard/serve/client_router.hpp"

#include "base/error.hpp"

namespace tw::shard {
namespace {

/// One that takes longer may lack its code, say, and its clients had better look round.
constexpr Duration longest_takeover = std::chrono::milliseconds{250};
constexpr std::size_t most_bytes_ahead = std::size_t{16} << 20U;

}  // namespace

void ClientRouter::on_frame(ClientId client, ByteView frame, const protocol::Permit& permit, Leader* leader) {
  const auto send = [this, client](const protocol::Reply& answer) { reply(copy_.network, client, answer); };
  if (const auto early = awaiting_service_.find(client); early != awaiting_service_.end()) [[unlikely]] {
    early->second.frames.push_back(copy_of(frame));
    bytes_ahead_ += sizeof(Bytes) + frame.size();
    if (bytes_ahead_ > most_bytes_ahead) end_takeover(nullptr);
    return;
  }
  std::optional<protocol::Items> readings;
  protocol::Request request;
  try {
    if (protocol::is_of_kind(frame, protocol::readings_kind)) {
      readings = protocol::Items::of_readings(frame);
    } else {
      request = protocol::decode_request(frame);
    }
  } catch (const DecodeError& error) {
    return send(protocol::Refused{.reason = fmt::format("the request is malformed: {}", error.what())});
  }
  if (readings) {
    if (!serving_) return copy_.network.send(client, redirection());
    served_.insert(client);
    return leader->on_readings(client, *readings, permit);
  }
  if (auto objection = permit.objection_to(request, copy_.spec))
    return send(protocol::Refused{.reason = std::move(*objection)});
  if (std::holds_alternative<protocol::Ping>(request)) return send(permit.leadership_in(status_(true)));
  if (const auto* asked = std::get_if<protocol::GetStatus>(&request)) {
    if (asked->stopping && leader != nullptr) leader->attend_stop(asked->gives_up_on_clients);
    return send(status_(asked->brief));
  }
  if (std::holds_alternative<protocol::AwaitTakeover>(request)) {
    if (serving_ || is_taking_over()) return copy_.network.send(client, public_status());
    awaiting_takeover_.insert(client);
    return;
  }
  if (std::holds_alternative<protocol::AwaitServing>(request)) {
    if (!is_taking_over()) return copy_.network.send(client, public_status());
    awaiting_service_.try_emplace(client, SentAhead{permit});
    return;
  }
  if (!serving_ && std::holds_alternative<protocol::PassOn>(request) && pass_on_(client, permit)) return;
  if (!serving_) return copy_.network.send(client, redirection());
  if (const auto* asked = std::get_if<protocol::Explain>(&request)) {
    std::optional<protocol::FederateStatus> found = leader->explain(*asked);
    if (!found) return send(protocol::Refused{.reason = "the shard has no such federate"});
    return send(protocol::Explanation{status_(true), std::move(*found)});
  }
  served_.insert(client);
  leader->on_request(client, request, permit,
                     [this, client] { reply(copy_.network, client, status_(false)); });
}

void ClientRouter::on_closed(ClientId client, Leader* leader) {
  awaiting_takeover_.erase(client);
  awaiting_service_.erase(client);
  if (served_.erase(client) > 0) leader->on_client_closed(client);
}

Duration ClientRouter::time_to_redial(bool is_crowded) const {
  constexpr Duration for_all = std::chrono::seconds{5};
  constexpr Duration for_each = std::chrono::milliseconds{50};
  return std::min(std::ssize(served_) * (is_crowded ? for_each : for_all), for_all);
}

Bytes ClientRouter::public_status() const {
  return to_bytes(protocol::Reply{protocol::Permit{}.leadership_in(status_(true))});
}

Bytes ClientRouter::redirection() const {
  return to_bytes(protocol::Reply{protocol::NotLeader{leader_node_()}});
}

void ClientRouter::follow_election(const replication::Consensus& consensus) {
  const bool stands = consensus.stands_unopposed();
  if (stands && std::exchange(announced_term_, consensus.term()) != consensus.term()) {
    gives_up_at_ = copy_.monotonic() + longest_takeover;
    announce_takeover();
  } else if (is_taking_over() && (!(stands || consensus.leading()) || copy_.monotonic() > gives_up_at_)) {
    end_takeover(nullptr);
  }
}

void ClientRouter::announce_takeover() {
  if (awaiting_takeover_.empty()) return;
  const Bytes news = public_status();
  for (const ClientId client : std::exchange(awaiting_takeover_, {})) copy_.network.send(client, news);
}

void ClientRouter::end_takeover(Leader* leader) {
  gives_up_at_.reset();
  bytes_ahead_ = 0;
  if (awaiting_service_.empty()) return;
  const Bytes news = leader != nullptr ? public_status() : redirection();
  for (const auto& [client, ahead] : std::exchange(awaiting_service_, {})) {
    copy_.network.send(client, news);
    if (leader == nullptr) continue;
    for (const Bytes& frame : ahead.frames) on_frame(client, frame, ahead.permit, leader);
  }
}

void ClientRouter::start_serving(Leader& leader) {
  copy_.observer.serving(copy_.spec, serving_ = true);
  announce_takeover();
  end_takeover(&leader);
}

void ClientRouter::stop_serving() {
  if (std::exchange(serving_, false)) copy_.observer.serving(copy_.spec, false);
  end_takeover(nullptr);
  for (const ClientId client : std::exchange(served_, {})) copy_.network.send(client, redirection());
}

}  // namespace tw::shard
