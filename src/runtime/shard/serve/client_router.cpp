#include "shard/serve/client_router.hpp"

#include "base/error.hpp"

namespace tw::shard {

void ClientRouter::on_frame(ClientId client, ByteView frame, const protocol::Permit& permit, Leader* leader) {
  const auto send = [this, client](const protocol::Reply& answer) { reply(copy_.network, client, answer); };
  protocol::Request request;
  try {
    request = protocol::decode_request(frame);
  } catch (const DecodeError& error) {
    return send(protocol::Refused{.reason = fmt::format("the request is malformed: {}", error.what())});
  }
  if (auto objection = permit.objection_to(request, copy_.spec))
    return send(protocol::Refused{.reason = std::move(*objection)});
  if (const auto* asked = std::get_if<protocol::GetStatus>(&request)) {
    if (asked->stopping && permit.operates && leader != nullptr) leader->attend_stop();
    return send(permit.censor(status_(asked->brief || !permit.operates)));
  }
  if (std::holds_alternative<protocol::AwaitServing>(request)) {
    if (serving_) return send(permit.censor(status_(true)));
    awaiting_.insert(client);
    return;
  }
  if (!serving_ && std::holds_alternative<protocol::PassOn>(request) && pass_on_(client, permit)) return;
  if (!serving_) return send(protocol::NotLeader{status_(true).leader});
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
  awaiting_.erase(client);
  if (served_.erase(client) > 0) leader->on_client_closed(client);
}

void ClientRouter::start_serving() {
  copy_.observer.serving(copy_.spec, serving_ = true);
  if (awaiting_.empty()) return;
  const Bytes news = to_bytes(protocol::Reply{protocol::Permit{}.censor(status_(true))});
  for (const ClientId client : std::exchange(awaiting_, {})) copy_.network.send(client, news);
}

void ClientRouter::stop_serving() {
  if (std::exchange(serving_, false)) copy_.observer.serving(copy_.spec, false);
  for (const ClientId client : std::exchange(served_, {}))
    reply(copy_.network, client, protocol::NotLeader{status_(true).leader});
}

}  // namespace tw::shard
