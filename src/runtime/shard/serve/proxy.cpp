#include "shard/serve/proxy.hpp"

#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using ProxyWord = ProxyHead::Word;

/// In the leader's ids for such clients. No network counts that far.
constexpr ClientId proxied = ClientId{1} << 62U;
constexpr ClientId kinds_of_client = ClientId{3} << 62U;
constexpr std::size_t most_proxied_calls = 16'384;
constexpr std::uint64_t most_untaken_bytes = std::uint64_t{32} << 20U;
constexpr std::uint64_t bytes_per_receipt = std::uint64_t{128} << 10U;
constexpr int most_silent_reviews = 8;
/// The leader's own rations do not cover these clients. Together they get this much between reviews.
constexpr Duration ration_of_proxied_calls = std::chrono::milliseconds{60};

bool is_proxied(ClientId client) { return (client & kinds_of_client) == proxied; }

}  // namespace

bool Proxy::open(ClientId client, WorkerAddress leader, const protocol::Permit& permit) {
  if (is_proxied(client)) return false;
  ends_[client] = {leader, {.to_leader = true, .process = process_, .client = client}};
  tell(ends_[client], ProxyWord::open, to_bytes(permit));
  return true;
}

bool Proxy::pass_on(ClientId client, ByteView frame) {
  const auto found = ends_.find(client);
  if (found == ends_.end()) return false;
  if (found->second.sent_bytes - found->second.taken_by_peer > most_untaken_bytes) {
    end_call(client);
  } else {
    tell(found->second, ProxyWord::frame, frame);
  }
  return true;
}

void Proxy::close(ClientId client) {
  auto found = ends_.extract(client);
  if (!found) return;
  End& end = found.mapped();
  tell(end, ProxyWord::close);
  if (is_proxied(client)) accepted_.erase({end.peer, end.next.process, end.next.client});
}

void Proxy::end_call(ClientId client) {
  close(client);
  if (is_proxied(client)) return handlers_.closed(client);
  network_.send(client, to_bytes(protocol::Reply{protocol::NotLeader{}}));
}

std::uint64_t Proxy::taken_at(const End& end) const {
  const std::uint64_t held = end.next.to_leader ? network_.unsent(end.next.client) : 0;
  return end.received_bytes - std::min(held, end.received_bytes);
}

void Proxy::tell(End& end, ProxyWord word, ByteView body) {
  end.next.word = word;
  ++end.next.serial;
  end.next.taken = taken_at(end);
  end.sent_bytes += body.size();
  network_.send(end.peer, to_other_copy(Envelope::Kind::proxy, shard_, end.next),
                std::make_shared<const Bytes>(copy_of(body)));
}

std::optional<ClientId> Proxy::find_or_accept(WorkerAddress from, const ProxyHead& head, ByteView body) {
  if (!head.to_leader) {
    const auto own = ends_.find(head.client);
    const bool fits = own != ends_.end() && own->second.peer == from && head.process == process_;
    return fits ? std::optional{head.client} : std::nullopt;
  }
  const Origin origin{from, head.process, head.client};
  if (const auto known = accepted_.find(origin); known != accepted_.end()) return known->second;
  if (head.word != ProxyWord::open || accepted_.size() >= most_proxied_calls) return std::nullopt;
  End end{.peer = from,
          .next = {.process = head.process, .client = head.client},
          .permit = from_bytes<protocol::Permit>(body)};
  const ClientId client = proxied | ++last_accepted_;
  ends_[client] = std::move(end);
  return accepted_[origin] = client;
}

void Proxy::on_peer_frame(WorkerAddress from, ByteView message) {
  ProxyHead head;
  decode(message, head);
  const std::optional<ClientId> client = find_or_accept(from, head, message);
  if (!client) return;
  End& end = ends_.at(*client);
  if (head.serial <= end.heard) return;
  if (head.serial != ++end.heard || head.word == ProxyWord::close || head.taken > end.sent_bytes)
    return end_call(*client);
  end.silent_reviews = 0;
  end.taken_by_peer = head.taken;
  end.received_bytes += message.size();
  if (taken_at(end) >= end.next.taken + bytes_per_receipt) tell(end, ProxyWord::receipt);
  if (head.word != ProxyWord::frame) return;
  if (head.to_leader) return serve(*client, end, message);
  network_.send(*client, message);
}

void Proxy::serve(ClientId client, const End& end, ByteView frame) {
  if (spent_ > ration_of_proxied_calls || unsent(client) > most_untaken_bytes) return end_call(client);
  const Duration began = clock_.monotonic();
  handlers_.frame(client, frame, end.permit);
  spent_ += clock_.monotonic() - began;
}

void Proxy::follow(std::optional<WorkerAddress> leader) {
  if (ends_.empty()) return;
  for (auto next = ends_.begin(); next != ends_.end();) {
    const auto& [client, end] = *next++;
    if (!is_proxied(client) && end.peer != leader) end_call(client);
  }
}

void Proxy::review() {
  spent_ = {};
  for (auto next = ends_.begin(); next != ends_.end();) {
    auto& [client, end] = *next++;
    if (++end.silent_reviews > most_silent_reviews) {
      end_call(client);
    } else {
      tell(end, ProxyWord::receipt);
    }
  }
}

void Proxy::send(ClientId to, ByteView frame) {
  if (!is_proxied(to)) return network_.send(to, frame);
  if (const auto found = ends_.find(to); found != ends_.end()) tell(found->second, ProxyWord::frame, frame);
}

std::size_t Proxy::unsent(ClientId to) const {
  if (!is_proxied(to)) return network_.unsent(to);
  const auto found = ends_.find(to);
  return found == ends_.end() ? 0 : found->second.sent_bytes - found->second.taken_by_peer;
}

}  // namespace tw::shard
