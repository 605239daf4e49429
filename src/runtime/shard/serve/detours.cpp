#include "shard/serve/detours.hpp"

#include "shard/envelope.hpp"
#include "shard/scheduler.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;
using Kind = DetourFrame::Kind;

constexpr std::uint64_t bytes_per_receipt = std::uint64_t{64} << 10U;
/// Clients ping far more often. It ends a detour whose last frame was lost.
constexpr Duration longest_silence = 10s;

}  // namespace

// Ids must differ from the other copy's, and from those of this one's earlier processes.
Detours::Detours(Network& network, const ShardSpec& spec, std::uint64_t seed)
    : network_(network), spec_(spec), last_id_(seed * 0x9e37'79b9'7f4a'7c15) {}

void Detours::send(ClientId to, ByteView frame) {
  if (!came_by_one(to)) return network_.send(to, frame);
  if (const auto end = ends_.find(to); end != ends_.end()) tell(*end, Kind::data, frame);
}

std::size_t Detours::unsent(ClientId to) const {
  if (!came_by_one(to)) return network_.unsent(to);
  const auto end = ends_.find(to);
  return end == ends_.end() ? 0 : end->second.bytes_sent - end->second.taken_there;
}

void Detours::open(ClientId client, const protocol::Permit& permit, WorkerAddress leader, Duration now) {
  const ClientId id = ids_[client] = ++last_id_ | first_id;
  tell(*ends_.insert_or_assign(id, End{leader, {client}, now}).first, Kind::open, to_bytes(permit));
}

void Detours::pass_on(ClientId client, ByteView frame) {
  const auto end = ends_.find(ids_.at(client));
  if (end == ends_.end()) return;
  // The link also carries the log, so a client may not fill it.
  if (unsent(end->first) <= publisher_window) return tell(*end, Kind::data, frame);
  close(end);
}

void Detours::on_client_closed(ClientId client) {
  const auto id = ids_.extract(client);
  if (const auto end = id ? ends_.find(id.mapped()) : ends_.end(); end != ends_.end()) close(end);
}

std::optional<Detours::Caller> Detours::on_frame(WorkerAddress from, const DetourFrame& frame, Duration now) {
  if (!came_by_one(frame.detour) || frame.kind > Kind::close) throw DecodeError("that is no detour");
  auto found = ends_.find(frame.detour);
  if (found == ends_.end() && frame.kind == Kind::open) {
    const auto permit = std::make_shared<const protocol::Permit>(from_bytes<protocol::Permit>(frame.body));
    found = ends_.emplace(frame.detour, End{from, {frame.detour, permit}}).first;
  }
  if (found == ends_.end() || found->second.peer != from) {
    Ends::value_type unknown{frame.detour, {from}};
    if (frame.kind != Kind::close) tell(unknown, Kind::close);
    return std::nullopt;
  }
  End& end = found->second;
  if (frame.kind == Kind::close || frame.number > end.frames_got) {
    close(found);
    return std::nullopt;
  }
  if (frame.number < end.frames_got) return std::nullopt;
  ++end.frames_got;
  end.heard_at = now;
  end.taken_there = std::min(frame.taken, end.bytes_sent);
  if (frame.kind != Kind::data) return std::nullopt;
  end.bytes_got += frame.body.size();
  if (end.caller.permit) return end.caller;
  network_.send(end.caller.client, frame.body);
  return std::nullopt;
}

void Detours::on_peer_lost(WorkerAddress peer) {
  for (auto end = ends_.begin(); end != ends_.end();)
    end = end->second.peer == peer ? close(end) : std::next(end);
}

Duration Detours::poll(Duration now) {
  Duration wake = forever;
  for (auto next = ends_.begin(); next != ends_.end();) {
    const End& end = next->second;
    if (now >= end.heard_at + longest_silence) {
      next = close(next);
      continue;
    }
    if (taken(end) >= end.taken_here + bytes_per_receipt) tell(*next, Kind::receipt);
    const bool owes_receipt = end.bytes_got >= end.taken_here + bytes_per_receipt;
    wake = std::min(wake, owes_receipt ? now + flush_time(spec_) : end.heard_at + longest_silence);
    ++next;
  }
  return wake;
}

std::uint64_t Detours::taken(const End& end) const {
  const std::uint64_t waiting = end.caller.permit ? 0 : network_.unsent(end.caller.client);
  return std::max(end.taken_here, end.bytes_got - std::min(waiting, end.bytes_got));
}

void Detours::tell(Ends::value_type& end, Kind kind, ByteView body) {
  auto& [id, own] = end;
  if (kind != Kind::close) own.taken_here = taken(own);
  if (kind == Kind::data) own.bytes_sent += body.size();
  const DetourFrame frame{kind, id, own.frames_sent++, own.taken_here, copy_of(body)};
  network_.send(own.peer, to_other_copy(Envelope::Kind::detour, spec_.id, frame), nullptr);
}

/// The client's later frames are dropped until it hangs up, since some before them may have been.
Detours::Ends::iterator Detours::close(Ends::iterator end) {
  tell(*end, Kind::close);
  const Caller& caller = end->second.caller;
  if (caller.permit) {
    gone_.push_back(caller);
  } else if (has_one(caller.client)) {
    network_.send(caller.client, to_bytes(protocol::Reply{protocol::NotLeader{}}));
  }
  return ends_.erase(end);
}

}  // namespace tw::shard
