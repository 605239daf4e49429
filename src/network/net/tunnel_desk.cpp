#include "net/tunnel_desk.hpp"

#include <fmt/core.h>

#include "base/prefetch.hpp"

namespace tw::net {
namespace {

constexpr std::size_t max_tunnelled_calls = 16'384;

}  // namespace

void TunnelDesk::receive() {
  mailbox_.empty([this](const CallBatch& batch) {
    for (const CallBatch::Word& word : batch.words()) {
      const auto found = calls_.find(word.call);
      if (found == calls_.end()) continue;
      prefetch_all(found->second.shared.get());
      prefetch_all(found->second.ration.get());
    }
    Duration now = monotonic();
    batch.for_each([&](const CallBatch::Word& word, ByteView body) { on_word(word, body, now); });
  });
}

void TunnelDesk::on_word(const CallBatch::Word& word, ByteView body, Duration& now) {
  if (word.opened) return open(word.call, word.opened);
  Call& call = calls_.at(word.call);
  if (call.waiting.empty() && !(call.ration && call.ration->requests.is_spent(now)))
    return handle(word.call, call, word.word, word.counted, body, now);
  if (call.waiting.empty()) put_off(word.call, call);
  call.waiting.push_back({word.word, word.counted, copy_of(body)});
}

/// One that is refused has no ration, and stays until its edge thread has closed it.
void TunnelDesk::open(shard::ClientId client, const std::shared_ptr<SharedCall>& shared) {
  *shared->unhandled -= cost_of({});
  const bool trusted = shared->holder.empty() || shared->permit->operates;
  std::shared_ptr<Ration> ration = rations_.of(shared->holder, trusted);
  const std::optional<std::string> objection =
      objection_to_client(calls_.size(), max_tunnelled_calls, shared->holder, trusted, ration);
  if (objection) leaving_.to(shared->edge).add(client, CallWord::close, to_bytes(*objection));
  calls_[client] = {shared, shared->edge, objection ? nullptr : std::move(ration)};
}

void TunnelDesk::handle(shard::ClientId client, Call& call, CallWord word, std::size_t counted, ByteView body,
                        Duration& now) {
  const SharedCall& shared = *call.shared;
  if (counted > 0) *shared.unhandled -= counted;
  if (call.ration) {
    if (word == CallWord::close) {
      receiver_.on_client_closed(client, shared.shard);
    } else {
      receiver_.on_client_frame(client, shared.shard, body, *shared.permit);
    }
    const Duration began = std::exchange(now, monotonic());
    call.ration->charge_request(began, now);
  }
  if (word == CallWord::close) calls_.erase(client);
}

void TunnelDesk::put_off(shard::ClientId client, const Call& call) {
  put_off_.push_back(client);
  if (call.ration->requests.renewed_at() >= retry_at_) return;
  retry_at_ = call.ration->requests.renewed_at();
  retry_.expires_at(std::chrono::steady_clock::time_point{retry_at_});
  retry_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) retry();
  });
}

void TunnelDesk::retry() {
  retry_at_ = forever;
  Duration now = monotonic();
  std::vector<shard::ClientId> served;  // These go behind the others, who may share their ration.
  for (const shard::ClientId client : std::exchange(put_off_, {})) {
    Call& call = calls_.at(client);
    bool more = true;
    if (call.ration->requests.is_spent(now)) {
      put_off(client, call);
      continue;
    }
    while (more && !call.ration->requests.is_spent(now)) {
      const Waiting next = std::move(call.waiting.front());
      call.waiting.pop_front();
      more = !call.waiting.empty();
      handle(client, call, next.word, next.counted, next.body, now);
    }
    if (more) served.push_back(client);
  }
  for (const shard::ClientId client : served) put_off(client, calls_.at(client));
}

void TunnelDesk::send(shard::ClientId client, ByteView frame) {
  const auto found = calls_.find(client);
  if (found == calls_.end()) return;
  Call& call = found->second;
  const std::size_t counted = call.sent.add(frame.size());
  if (counted > 0) {
    call.keeps_up = false;
    call.shared->handed_over += counted;
    call.ration->charge_gathering(counted);
  }
  leaving_.to(call.edge).add(client, CallWord::frame, frame, counted);
}

std::size_t TunnelDesk::unsent(shard::ClientId client) const {
  const auto found = calls_.find(client);
  if (found == calls_.end()) return 0;
  const Call& call = found->second;
  if (call.keeps_up) return 0;
  if (call.ration->is_throttled()) return max_unsent_bytes;
  const std::size_t bytes = call.shared->handed_over + *call.shared->unacknowledged;
  call.keeps_up = bytes == 0;
  return bytes;
}

}  // namespace tw::net
