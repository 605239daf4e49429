#include "net/edge_thread.hpp"

#include <fmt/core.h>

#include "base/random.hpp"
#include "courier/gathering.hpp"
#include "os/priority.hpp"
#include "protocol/client_frames.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr int edge_buffer_bytes = 8 << 20;
/// So a flood of datagrams cannot keep the thread from writing.
constexpr int most_reads_in_turn = 32;
/// Past this, a holder's packets are dropped unread, and its clients send them again.
constexpr std::size_t max_unhandled_bytes = std::size_t{32} << 20U;

constexpr Duration longest_deadline = 1min;
constexpr Duration unawaited_within = 50ms;
constexpr int pings_gather_longer = 4;

/// A client that has moved has no TCP connection to show that it is gone.
constexpr Duration silence_without_connection = 10s;
constexpr Duration longest_finish = 2s;
constexpr Duration silence_at_finish = 300ms;

constexpr std::uint8_t receipt_kind = boost::mp11::mp_find<protocol::Reply, protocol::Saved>::value;

}  // namespace

EdgeThread::EdgeThread(const Station& station, std::size_t number, bool realtime)
    : station_(station),
      number_(number),
      last_call_(tunnelled | number_ << 55U),
      thread_([this, realtime] { run(realtime); }) {}

EdgeThread::~EdgeThread() {
  begin_to_finish();
  join();
}

void EdgeThread::listen_on(Udp::socket socket) {
  const Udp protocol = socket.local_endpoint().protocol();
  loop_.post([this, protocol, descriptor = socket.release()] {
    socket_.assign(protocol, descriptor);
    buffer_bytes_ = widen_buffers(socket_, edge_buffer_bytes);
  });
}

void EdgeThread::answer(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share) {
  ++tunnels_;
  loop_.post([this, stream = std::move(stream), destinations = std::move(destinations),
              share = std::move(share)]() mutable {
    admit(std::move(stream), std::move(destinations), std::move(share));
  });
}

void EdgeThread::take(CallBatch batch) {
  loop_.post([this, batch = std::move(batch)] {
    batch.for_each(
        [this](const CallBatch::Word& word, ByteView body) { on_worker_word(word.call, word.word, body); });
  });
}

void EdgeThread::begin_to_finish() {
  loop_.post([this] { finish_by_ = std::min(finish_by_, monotonic() + longest_finish); });
}

void EdgeThread::join() {
  if (thread_.joinable()) thread_.join();
}

void EdgeThread::run(bool realtime) {
  ::pthread_setname_np(::pthread_self(), fmt::format("edge {}", number_).c_str());
  realtime = realtime && os::set_priority(os::Priority::worker);
  os::PriorityGovernor governor;
  bool raised = realtime;
  for (Duration woke = monotonic();;) {
    Duration due = turn();
    const Duration now = monotonic();
    if (finish_by_ != forever) {
      if (now >= finish_by_ || has_delivered_all(now)) break;
      due = std::min(due, now + 10ms);
    }
    // After a turn with work another is likely, and a plain sleep is the cheapest way to wait for it.
    const Duration gathering = gathering_for(clients_.size());
    if (!had_work_ || gathering == Duration{}) {
      loop_.sleep(due == forever ? forever : due - now);
    } else if (due > now) {
      std::this_thread::sleep_for(woke + gathering - now);
    }
    const Duration worked = now - std::exchange(woke, monotonic());
    if (realtime && governor.account(worked, woke - now) != raised) {
      raised = !raised;
      os::set_priority(raised ? os::Priority::worker : os::Priority::normal);
    }
  }
  for (auto& [id, client] : clients_) client.connection->close();
}

bool EdgeThread::has_delivered_all(Duration now) const {
  return std::ranges::all_of(clients_, [&](const auto& each) {
    const Courier& courier = each.second.tunnel.courier();
    return (courier.held() == 0 && each.second.receipts.empty()) ||
           courier.unanswered_since() < now - silence_at_finish;
  });
}

Duration EdgeThread::turn() {
  loop_.receive();
  const Duration now = monotonic();
  const bool more = read_datagrams(now);
  const Duration ping_due = ask_pings(now);
  for_workers_.hand_over();

  for (; !alarms_.empty() && alarms_.top().first <= now; alarms_.pop()) {
    const auto found = clients_.find(alarms_.top().second);
    if (found == clients_.end() || found->second.alarm_at != alarms_.top().first) continue;
    found->second.alarm_at = forever;
    stir(found->second);
  }
  had_work_ = !stirred_.empty();
  for (Client* const client : stirred_) pump(*client, now);
  stirred_.clear();
  writer_.send(socket_);
  loop_.flush();
  for_workers_.hand_over();
  return more ? now : std::min(ping_due, alarms_.empty() ? forever : alarms_.top().first);
}

void EdgeThread::admit(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share) {
  // Its first byte names this thread, and it is never zero.
  TunnelOffer offer{.secret = trust::PacketCipher::make_secret()};
  while (offer.id == 0 || clients_.contains(offer.id)) offer.id = random_number() << 8U | number_;
  const trust::Peer* peer = stream.peer();
  const std::size_t limit = peer == nullptr || peer->operates() ? protocol::max_request_bytes
                                                                : protocol::max_untrusted_request_bytes;
  Client& client = clients_.try_emplace(offer.id, offer, limit, buffer_bytes_ / 4).first->second;
  if (peer != nullptr) client.holder = peer->label();
  client.destinations = std::move(destinations);
  client.share = std::move(share);
  client.largest_datagram = largest_datagram_beside(stream.socket);
  stream.reader.set_limit(Tunnel::max_stream_packet_bytes);
  const auto on_packet = [this, &client](ByteView packet) {
    receive(client, [&](const Tunnel::Deliver& deliver) {
      client.tunnel.on_stream_packet(packet, monotonic(), deliver);
      stir(client);
    });
  };
  client.connection = Connection::open(
      loop_, std::move(stream),
      {on_packet, std::bind_front(&EdgeThread::on_connection_closed, this, std::ref(client))});
  client.connection->send(to_bytes(protocol::HelloReply{station_.welcome()}));
  client.connection->send(to_bytes(offer));
}

/// It ends only after the datagrams have been read, which hold its last words.
void EdgeThread::on_connection_closed(Client& client, const std::string& reason, bool fault) {
  if (fault) return disconnect(client, reason);
  client.lost_connection = true;
  stir(client);
}

bool EdgeThread::read_datagrams(Duration now) {
  if (!socket_.is_open()) return false;
  const DatagramReader::OnDatagram take_in = [this, now](std::span<std::uint8_t> datagram,
                                                         const Udp::endpoint& from) {
    on_datagram(datagram, from, now);
  };
  for (int reads = 0; reader_.read(socket_, take_in);) {
    if (++reads == most_reads_in_turn) return true;
  }
  if (!std::exchange(awaits_datagram_, true))
    socket_.async_wait(Udp::socket::wait_read, [this](ErrorCode /*error*/) { awaits_datagram_ = false; });
  return false;
}

void EdgeThread::on_datagram(std::span<std::uint8_t> datagram, const Udp::endpoint& from, Duration now) {
  const auto found = clients_.find(Tunnel::id_in(datagram));
  if (found == clients_.end()) return;
  Client& client = found->second;
  receive(client, [&](const Tunnel::Deliver& deliver) {
    const Tunnel::Arrival arrival = client.tunnel.on_datagram(datagram, now, deliver);
    if (arrival == Tunnel::Arrival::refused) return;
    client.heard_at = now;
    stir(client);
    if (arrival != Tunnel::Arrival::newest || client.address == from) return;
    client.has_moved = client.address.has_value();
    if (!client.address) client.tunnel.try_datagrams(client.largest_datagram, now);
    client.address = from;
  });
}

template <class Open>
void EdgeThread::receive(Client& client, Open open) {
  if (client.is_ending || *client.share->unhandled > max_unhandled_bytes) return;
  if (client.connection->has_lapsed()) return disconnect(client, Connection::lapsed);
  try {
    open([this, &client](CallHead head, ByteView body) { on_client_word(client, head, body); });
  } catch (const DecodeError& error) {
    disconnect(client, error.what());
  }
}

void EdgeThread::on_client_word(Client& client, CallHead head, ByteView body) {
  if (head.word == CallWord::open) return open_call(client, head.call, from_bytes<ShardId>(body));
  const auto found = client.calls.find(head.call);
  if (found == client.calls.end()) return;  // This end has closed it.
  const shard::ClientId id = found->second;
  Call& call = calls_.at(id);
  if (head.word == CallWord::close) return close_call(id);
  if (head.word == CallWord::relax || head.word == CallWord::hurry) {
    call.is_relaxed = head.word == CallWord::relax;
    release_receipts(client);
  } else if (head.word == CallWord::deadline) {
    call.deadline = std::clamp(from_bytes<Duration>(body), Duration{}, longest_deadline);
  } else if (head.word != CallWord::frame) {
    call.shared->handed_over -= call.sent_in_pause.value_or(0);
    call.sent_in_pause = head.word == CallWord::pause ? std::optional<std::size_t>{0} : std::nullopt;
  } else if (!call.has_pinged && std::ranges::equal(body, SharedPing::request())) {
    on_ping(id, call);
  } else {
    pass_on(id, call, CallWord::frame, body);
  }
}

void EdgeThread::open_call(Client& client, std::uint32_t number, ShardId shard) {
  if (client.calls.contains(number)) throw DecodeError("it has opened one call twice");
  const auto refuse = [&](const std::string& reason) {
    send(client, {number, CallWord::close}, to_bytes(reason));
  };
  const auto found = client.destinations.find(shard);
  if (found == client.destinations.end())
    return refuse(fmt::format("the node runs no copy of shard {}", shard));
  if (client.calls.size() >= max_calls_in_tunnel)
    return refuse(fmt::format("this client has {} calls to the node already", max_calls_in_tunnel));
  const auto& [desk, permit] = found->second;
  const auto shared = std::make_shared<SharedCall>(this, shard, permit, client.holder,
                                                   client.share->unhandled, client.unacknowledged);
  const shard::ClientId id = client.calls[number] = ++last_call_;
  calls_[id] = {&client, number, desk, shared};
  *shared->unhandled += cost_of({});
  for_workers_.to(desk).add(id, CallWord::open, {}, shared);
}

void EdgeThread::close_call(shard::ClientId id) {
  const Call call = std::move(calls_.extract(id).mapped());
  call.client->calls.erase(call.number);
  pass_on(id, call, CallWord::close, {});
}

void EdgeThread::pass_on(shard::ClientId id, const Call& call, CallWord word, ByteView body) {
  *call.shared->unhandled += cost_of(body);
  for_workers_.to(call.desk).add(id, word, body);
}

void EdgeThread::on_ping(shard::ClientId id, Call& call) {
  const ShardId shard = call.shared->shard;
  const bool operates = call.shared->permit->operates;
  const auto [position, added] = pingers_.try_emplace({shard, operates});
  Pinger& pinger = position->second;
  if (added) {
    pinger = {++last_call_, call.desk};
    const auto permit = std::make_shared<protocol::Permit>(protocol::Permit{.operates = operates});
    for_workers_.to(call.desk).add(
        pinger.call, CallWord::open, {},
        std::make_shared<SharedCall>(this, shard, permit, "", own_bytes_, own_bytes_));
  }
  call.has_pinged = true;
  pinger.ping.add(id);
}

Duration EdgeThread::ask_pings(Duration now) {
  const Duration spacing = pings_gather_longer * gathering_for(clients_.size());
  Duration due = forever;
  for (auto& [key, pinger] : pingers_) {
    if (pinger.ping.due(spacing) <= now) {
      pinger.ping.asked(now);
      for_workers_.to(pinger.desk).add(pinger.call, CallWord::frame, SharedPing::request());
    }
    due = std::min(due, pinger.ping.due(spacing));
  }
  return due;
}

void EdgeThread::on_worker_word(shard::ClientId id, CallWord word, ByteView body) {
  if (const auto found = calls_.find(id); found != calls_.end()) {
    Call& call = found->second;
    if (call.is_relaxed && word == CallWord::frame && body.front() == receipt_kind) {
      hold_receipt(*call.client, call.number, body);
    } else {
      send(*call.client, {call.number, word}, body,
           word == CallWord::frame ? arrival_for(call, body) : as_soon_as_may_be);
    }
    if (call.sent_in_pause) {
      *call.sent_in_pause += body.size();
    } else {
      call.shared->handed_over -= body.size();
    }
    if (word == CallWord::close) close_call(id);
    return;
  }
  const auto pinger = std::ranges::find(pingers_, id, [](const auto& each) { return each.second.call; });
  if (pinger == pingers_.end()) return;
  note_time(body);
  for (const shard::ClientId asker : pinger->second.ping.answered()) {
    const auto found = calls_.find(asker);
    if (found == calls_.end()) continue;
    found->second.has_pinged = false;
    send(*found->second.client, {found->second.number}, body, arrival_for(found->second, body));
  }
}

void EdgeThread::note_time(ByteView reply) {
  const auto answer = from_bytes<protocol::Reply>(reply);
  const auto* status = std::get_if<protocol::ShardStatus>(&answer);
  if (status != nullptr && status->serving) origin_ = loop_.round_began() - status->now;
}

/// Hurrying a message that is late already would only add to the load that made it so.
Duration EdgeThread::arrival_for(const Call& call, ByteView reply) const {
  if (!call.is_relaxed && !(call.deadline && origin_)) return as_soon_as_may_be;
  const Duration now = monotonic();
  if (call.deadline && origin_ && tw::take(reply, 1).front() == protocol::messages_kind) {
    std::uint32_t count = 0;
    for (decode(reply, count); count > 0; --count) {
      const Duration age = now - *origin_ - protocol::take_message(reply).tag.time;
      if (age < *call.deadline) return now + std::min(*call.deadline - age, unawaited_within);
    }
  }
  return now + unawaited_within;
}

void EdgeThread::hold_receipt(Client& client, std::uint32_t call, ByteView receipt) {
  if (client.receipts.empty()) {
    client.receipts_due = loop_.round_began() + longest_wait_of_receipt;
    set_alarm(client, client.receipts_due);
  }
  encode(client.receipts, call);
  encode(client.receipts, static_cast<std::uint32_t>(receipt.size()));
  append(client.receipts, receipt);
}

void EdgeThread::release_receipts(Client& client) {
  for (ByteView rest = client.receipts; !rest.empty();) {
    CallHead head;
    decode(rest, head.call);
    client.tunnel.send(head, protocol::take_sized(rest), client.receipts_due + unawaited_within);
  }
  client.receipts.clear();
  client.receipts_due = forever;
}

void EdgeThread::set_alarm(Client& client, Duration due) {
  if (due < client.alarm_at) alarms_.emplace(client.alarm_at = due, client.id);
}

void EdgeThread::send(Client& client, CallHead head, ByteView body, Duration arrive_by) {
  if (client.tunnel.courier().held() + client.connection->unsent() > max_unsent_bytes)
    return disconnect(client, "it does not read what it is sent");
  release_receipts(client);
  client.tunnel.send(head, body, arrive_by);
  client.unacknowledged->store(client.tunnel.courier().held(), std::memory_order_relaxed);
  stir(client);
}

void EdgeThread::stir(Client& client) {
  if (!std::exchange(client.is_stirred, true)) stirred_.push_back(&client);
}

void EdgeThread::pump(Client& client, Duration now) {
  const Duration gone_at = !client.lost_connection ? forever
                           : client.has_moved      ? client.heard_at + silence_without_connection
                                                   : now;
  if (client.connection->has_lapsed()) disconnect(client, Connection::lapsed);
  if (client.is_ending || now >= gone_at) return remove(client);
  client.is_stirred = false;
  if (now >= std::min(client.receipts_due, client.tunnel.courier().due())) release_receipts(client);
  client.tunnel.expire(now);
  for (Bytes& out = writer_.bytes();;) {
    const std::size_t start = out.size();
    const std::optional<Route> route = client.tunnel.write(out, now);
    if (!route) break;
    if (route == Route::datagram && client.address) {
      writer_.address(*client.address);
      if (writer_.is_full()) writer_.send(socket_);
      continue;
    }
    if (route == Route::stream && !client.lost_connection)
      client.connection->send(ByteView{out}.subspan(start));
    out.resize(start);
  }
  client.unacknowledged->store(client.tunnel.courier().held(), std::memory_order_relaxed);
  set_alarm(client, std::min({client.tunnel.courier().due(), client.receipts_due, gone_at}));
}

void EdgeThread::disconnect(Client& client, const std::string& reason) {
  if (std::exchange(client.is_ending, true)) return;
  station_.warn(
      fmt::format("disconnected {}: {}", client.holder.empty() ? "a client" : client.holder, reason));
  stir(client);
}

void EdgeThread::remove(Client& client) {
  while (!client.calls.empty()) close_call(client.calls.rbegin()->second);
  client.connection->close();
  clients_.erase(std::uint64_t{client.id});
  --tunnels_;
}

}  // namespace tw::net
