#include "shard/serve/client_router.hpp"

#include <fmt/core.h>

namespace tw::shard {

void ClientRouter::on_frame(ClientId client, ByteView frame, const protocol::Permit& permit, Leader* leader) {
  const auto answer = [&](const protocol::Reply& with) { reply(copy_.network, client, with); };
  const auto refuse = [&](std::string reason) { answer(protocol::Refused{.reason = std::move(reason)}); };
  protocol::Request request;
  try {
    request = protocol::decode_request(frame);
  } catch (const DecodeError& error) {
    return refuse(fmt::format("the request is malformed: {}", error.what()));
  }
  if (auto objection = permit.objection_to(request, copy_.spec)) return refuse(std::move(*objection));
  if (detours_.has_one(client)) return detours_.pass_on(client, frame);
  if (std::holds_alternative<protocol::FindLeader>(request)) return find_leader(client);
  if (std::holds_alternative<protocol::TakeDetour>(request)) return open_detour(client, permit);
  if (const auto* asked = std::get_if<protocol::GetStatus>(&request)) {
    if (asked->watching) watching_.insert(client);
    if (asked->stopping && permit.operates && leader != nullptr) leader->attend_stop();
    return answer(permit.censor(status_(asked->brief || !permit.operates)));
  }
  if (const auto* asked = std::get_if<protocol::DoWithout>(&request)) {
    if (!consensus_.do_without(Roster::planned(copy_.spec.copies).copy_on(asked->lost)))
      return refuse(
          "it is not waiting for that node, or its own disk is empty, or it has no other to hear from");
    copy_.observer.warn(copy_.spec, "an operator vouches for this copy's disk");
    return answer(status_(true));
  }
  if (leader == nullptr || !leader->serving()) return answer(protocol::NotLeader{status_(true).leader});
  if (const auto* asked = std::get_if<protocol::Explain>(&request)) {
    std::optional<protocol::FederateStatus> found = leader->explain(*asked);
    if (!found) return refuse("the shard has no such federate");
    return answer(protocol::Explanation{status_(true), std::move(*found)});
  }
  if (const auto* asked = std::get_if<protocol::MoveCopy>(&request)) {
    std::optional<std::string> objection = mover_.on_request(*asked);
    return objection ? refuse(std::move(*objection)) : answer(status_(true));
  }
  served_.insert(client);
  leader->on_request(client, request, permit,
                     [this, client] { reply(copy_.network, client, status_(false)); });
}

std::optional<WorkerAddress> ClientRouter::leader_elsewhere() const {
  const std::optional<replication::CopyId> leader = consensus_.leader();
  if (!leader || consensus_.leading()) return std::nullopt;
  return copy_.spec.copies[*leader];
}

void ClientRouter::find_leader(ClientId client) {
  if (serving_) return reply(copy_.network, client, protocol::Leading{consensus_.term()});
  const std::optional<WorkerAddress> leader = leader_elsewhere();
  if (!leader) return;
  const Duration now = copy_.monotonic();
  const bool first = seeking_.empty();
  seeking_.insert(client);
  if (!first && now < next_probe_) return;
  next_probe_ = now + flush_time(copy_.spec);  // One probe answers all the clients that ask until then.
  copy_.send(*leader, Envelope::Kind::probe, Probe{});
}

void ClientRouter::on_probe(WorkerAddress from, Probe probe) {
  if (probe.answer) {
    for (const ClientId client : std::exchange(seeking_, {}))
      reply(copy_.network, client, protocol::Leading{*probe.answer, true});
  } else if (serving_) {
    copy_.send(from, Envelope::Kind::probe, Probe{consensus_.term()});
  }
}

void ClientRouter::open_detour(ClientId client, const protocol::Permit& permit) {
  const std::optional<WorkerAddress> leader = leader_elsewhere();
  if (!leader || Detours::came_by_one(client)) return reply(copy_.network, client, protocol::NotLeader{});
  detours_.open(client, permit, *leader, copy_.monotonic());
}

void ClientRouter::on_detour_frame(WorkerAddress from, const DetourFrame& frame, Leader* leader) {
  if (const auto caller = detours_.on_frame(from, frame, copy_.monotonic()))
    on_frame(caller->client, frame.body, *caller->permit, leader);
}

Duration ClientRouter::poll(Duration now, Leader* leader) {
  const Duration wake = detours_.poll(now);
  for (const Detours::Caller& caller : detours_.take_gone()) on_closed(caller.client, leader);
  return wake;
}

void ClientRouter::on_serving() {
  serving_ = true;
  seeking_.clear();
  for (const ClientId client : watching_) reply(copy_.network, client, protocol::Leading{consensus_.term()});
}

void ClientRouter::on_closed(ClientId client, Leader* leader) {
  detours_.on_client_closed(client);
  watching_.erase(client);
  seeking_.erase(client);
  if (served_.erase(client) > 0) leader->on_client_closed(client);
}

void ClientRouter::on_step_down() {
  serving_ = false;
  for (const ClientId client : std::exchange(served_, {}))
    reply(copy_.network, client, protocol::NotLeader{status_(true).leader});
}

}  // namespace tw::shard
