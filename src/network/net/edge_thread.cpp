#include "net/edge_thread.hpp"

#include <fmt/core.h>

#include "base/prefetch.hpp"
#include "base/random.hpp"
#include "courier/gathering.hpp"
#include "os/governed_priority.hpp"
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

constexpr std::uint8_t await_takeover_kind =
    boost::mp11::mp_find<protocol::Request, protocol::AwaitTakeover>::value;
constexpr std::uint8_t status_kind = boost::mp11::mp_find<protocol::Reply, protocol::ShardStatus>::value;
constexpr std::uint8_t receipt_kind = boost::mp11::mp_find<protocol::Reply, protocol::Saved>::value;

/// The first byte of a tunnel's id names its thread, and the next two its slot. The rest are random.
std::uint16_t slot_in(std::uint64_t id) { return id >> 8U; }

}  // namespace

EdgeThread::EdgeThread(const Station& station, std::size_t number, bool realtime, EdgeThread* next)
    : station_(station),
      number_(number),
      last_call_(tunnelled | number_ << 55U),
      turns_([this] { return turn(); }, next != nullptr ? &next->turns_ : nullptr),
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
  loop_.post([this, batch = std::move(batch)] { on_worker_words(batch); });
}

void EdgeThread::begin_to_finish() {
  loop_.post([this] { finish_by_ = std::min(finish_by_, monotonic() + longest_finish); });
}

void EdgeThread::join() {
  if (thread_.joinable()) thread_.join();
}

void EdgeThread::run(bool realtime) {
  ::pthread_setname_np(::pthread_self(), fmt::format("edge {}", number_).c_str());
  os::GovernedPriority priority;
  if (realtime) priority.raise();
  for (Duration woke = monotonic();;) {
    auto [expects_more, due] = turns_.take();
    const Duration now = monotonic();
    if (finish_by_ != forever) {
      if (now >= finish_by_ || has_delivered_all(now)) break;
      due = std::min(due, now + 10ms);
    }
    if (turns_.sleep_if_relieved()) {
      woke = monotonic();
      continue;
    }
    const bool stands_in = turns_.stands_in();
    if (!expects_more && !stands_in) {
      wait_for_work(due == forever ? forever : due - now);
    } else if (due > now) {
      // A plain sleep is the cheapest way to wait.
      const Duration gathering = stands_in ? longest_gathering : gathering_for(clients_.size());
      std::this_thread::sleep_for(woke + gathering - now);
    }
    const Duration worked = now - std::exchange(woke, monotonic());
    priority.account(worked, woke - now);
    turns_.account(worked, woke - now);
  }
  turns_.give_all_back();
  for (auto& [id, client] : clients_) client.connection->close();
}

void EdgeThread::wait_for_work(Duration most) {
  if (socket_.is_open() && !std::exchange(awaits_datagram_, true))
    socket_.async_wait(Udp::socket::wait_read, [this](ErrorCode /*error*/) { awaits_datagram_ = false; });
  loop_.sleep(most);
}

bool EdgeThread::has_delivered_all(Duration now) const {
  return std::ranges::all_of(clients_, [&](const auto& each) {
    const Courier& courier = each.second.tunnel.courier();
    return (courier.held() == 0 && each.second.receipts.empty()) ||
           courier.unanswered_since() < now - silence_at_finish;
  });
}

SharedTurns::Outcome EdgeThread::turn() {
  loop_.receive();
  const Duration now = monotonic();
  const bool more = read_datagrams(now);
  const Duration ping_due = ask_pings(now);
  for_workers_.hand_over();

  timetable_.ring_due(now, [this](Client& client) { stir(client); });
  const bool expects_more = !stirred_.empty() && gathering_for(clients_.size()) > Duration{};
  for (std::size_t next = 1; next <= stirred_.size(); ++next) {
    if (next < stirred_.size()) prefetch_all(stirred_[next]);
    pump(*stirred_[next - 1], now);
  }
  stirred_.clear();
  writer_.send(socket_.native_handle());
  loop_.flush();
  for_workers_.hand_over();
  return {expects_more, more ? now : std::min(ping_due, timetable_.earliest())};
}

void EdgeThread::admit(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share) {
  TunnelOffer offer{.secret = trust::PacketCipher::make_secret()};
  while (offer.id == 0) offer.id = random_number() << 24U | timetable_.next_slot() << 8U | number_;
  const trust::Peer* peer = stream.peer();
  const std::size_t limit = peer == nullptr || peer->operates() ? protocol::max_request_bytes
                                                                : protocol::max_untrusted_request_bytes;
  Client& client = clients_.try_emplace(offer.id, offer, limit, buffer_bytes_ / 4).first->second;
  timetable_.add(&client);
  if (peer != nullptr) {
    client.peer = stream.session->peer();
    client.holder = peer->label();
  }
  client.unhandled = share->unhandled;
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

EdgeThread::Client* EdgeThread::addressee_of(ByteView datagram) const {
  return timetable_.owner(slot_in(Tunnel::id_in(datagram)));
}

bool EdgeThread::read_datagrams(Duration now) {
  if (!socket_.is_open()) return false;
  const DatagramReader::OnDatagram take_in = [this, now, is_first = true](std::span<std::uint8_t> datagram,
                                                                          const Udp::endpoint& from) mutable {
    if (std::exchange(is_first, false)) {
      prefetch_all(addressee_of(datagram));
      prefetch_all(addressee_of(reader_.ahead(1)));
    }
    if (const Client* const later = addressee_of(reader_.ahead(2))) prefetch_all(later);
    if (const Client* const next = addressee_of(reader_.ahead(1))) next->elsewhere.fetch();
    on_datagram(datagram, from, now);
  };
  for (int reads = 0; reader_.read(socket_.native_handle(), take_in);) {
    if (++reads == most_reads_in_turn) return true;
  }
  return false;
}

void EdgeThread::on_datagram(std::span<std::uint8_t> datagram, const Udp::endpoint& from, Duration now) {
  Client* const found = addressee_of(datagram);
  if (found == nullptr || found->id != Tunnel::id_in(datagram)) return;
  Client& client = *found;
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
  if (client.is_ending || *client.unhandled > max_unhandled_bytes) return;
  if (client.has_lapsed()) return disconnect(client, Connection::lapsed);
  const WorkingSet::Visit visit{client.elsewhere};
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
  Call& call = found->second;
  if (head.word == CallWord::close) return close_call(client, head.call);
  if (head.word == CallWord::relax || head.word == CallWord::hurry) {
    call.is_relaxed = head.word == CallWord::relax;
    release_receipts(client);
  } else if (head.word == CallWord::deadline) {
    call.deadline = std::clamp(from_bytes<Duration>(body), Duration{}, longest_deadline);
  } else if (head.word != CallWord::frame) {
    call.shared->handed_over -= call.sent_in_pause.value_or(0);
    call.sent_in_pause = head.word == CallWord::pause ? std::optional<std::size_t>{0} : std::nullopt;
  } else if (call.shares_pings && !call.has_pinged && std::ranges::equal(body, SharedPing::request())) {
    on_ping(call);
  } else {
    if (std::ranges::equal(body, SharedPing::detour())) call.shares_pings = false;
    call.awaits_takeover = !body.empty() && body.front() == await_takeover_kind;
    if (call.is_relaxed) client.tunnel.note_beat(loop_.round_began());
    pass_on(call, body);
  }
}

void EdgeThread::open_call(Client& client, std::uint32_t number, ShardId shard) {
  if (client.calls.contains(number)) throw DecodeError("it has opened one call twice");
  const auto refuse = [&](const std::string& reason) {
    send(client, {number, CallWord::close}, to_bytes(reason));
  };
  const std::optional<Destination> found = client.destinations(shard);
  if (!found) return refuse(fmt::format("the node runs no copy of shard {}", shard));
  if (client.calls.size() >= max_calls_in_tunnel)
    return refuse(fmt::format("this client has {} calls to the node already", max_calls_in_tunnel));
  const auto& [desk, permit] = *found;
  const auto shared = std::make_shared<SharedCall>(this, shard, permit, client.holder, client.unhandled,
                                                   client.unacknowledged);
  const shard::ClientId id = ++last_call_;
  client.calls.emplace(number, Call{id, desk, shared});
  calls_[id] = {&client, number};
  *shared->unhandled += cost_of({});
  for_workers_.to(desk).add(id, CallWord::open, {}, 0, shared);
}

void EdgeThread::close_call(Client& client, std::uint32_t number) {
  const Call& call = client.calls.at(number);
  *client.unhandled += cost_of({});
  for_workers_.to(call.desk).add(call.id, CallWord::close, {}, cost_of({}));
  calls_.erase(call.id);
  client.calls.erase(number);
}

void EdgeThread::pass_on(Call& call, ByteView frame) {
  const std::size_t counted = call.passed_on.add(cost_of(frame));
  if (counted > 0) *call.shared->unhandled += counted;
  for_workers_.to(call.desk).add(call.id, CallWord::frame, frame, counted);
}

void EdgeThread::on_ping(Call& call) {
  const ShardId shard = call.shared->shard;
  const bool operates = call.shared->permit->operates;
  const auto [position, added] = pingers_.try_emplace({shard, operates});
  Pinger& pinger = position->second;
  if (added) {
    pinger = {++last_call_, call.desk};
    const auto permit = std::make_shared<protocol::Permit>(protocol::Permit{.operates = operates});
    for_workers_.to(call.desk).add(
        pinger.call, CallWord::open, {}, 0,
        std::make_shared<SharedCall>(this, shard, permit, "", own_bytes_, own_bytes_));
  }
  call.has_pinged = true;
  pinger.ping.add(call.id);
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

/// No client is removed before the turn's end.
void EdgeThread::on_worker_words(const CallBatch& batch) {
  constexpr std::size_t ahead = 3;
  addressees_.clear();
  batch.for_each([this](const CallBatch::Word& word, ByteView body) {
    const auto found = calls_.find(word.call);
    addressees_.emplace_back(found == calls_.end() ? nullptr : found->second.first,
                             !body.empty() && body.front() == receipt_kind);
  });
  addressees_.resize(addressees_.size() + ahead);
  const auto fetch = [this](std::size_t place) {
    const auto [client, is_receipt] = addressees_[place];
    if (client != nullptr) is_receipt ? client->fetch_head() : prefetch_all(client);
  };
  for (std::size_t place = 0; place < ahead; ++place) fetch(place);
  std::size_t place = 0;
  batch.for_each([&](const CallBatch::Word& word, ByteView body) {
    fetch(place + ahead);
    if (const auto [next, is_receipt] = addressees_[++place]; next != nullptr)
      is_receipt ? prefetch(next->receipts.data()) : next->elsewhere.fetch();
    on_worker_word(word, body);
  });
}

void EdgeThread::on_worker_word(const CallBatch::Word& word, ByteView body) {
  const auto found = calls_.find(word.call);
  if (found == calls_.end()) {
    if (word.word == CallWord::frame) on_ping_answered(word.call, body);
    return;
  }
  const auto [client, number] = found->second;
  Call& call = client->calls.at(number);
  if (word.word == CallWord::close) {
    send(*client, {number, CallWord::close}, body);
    return close_call(*client, number);
  }
  if (call.awaits_takeover) client->tunnel.double_next_datagrams();
  if (!clock_.is_set()) note_time(body);
  if (call.is_relaxed && body.front() == receipt_kind) {
    hold_receipt(*client, number, body);
  } else {
    send(*client, {number}, body, arrival_for(*client, call, body));
  }
  if (call.sent_in_pause) {
    *call.sent_in_pause += word.counted;
  } else if (word.counted > 0) {
    call.shared->handed_over -= word.counted;
  }
}

void EdgeThread::on_ping_answered(shard::ClientId pinger, ByteView body) {
  const auto asked = std::ranges::find(pingers_, pinger, [](const auto& each) { return each.second.call; });
  if (asked == pingers_.end()) return;
  note_time(body);
  for (const shard::ClientId asker : asked->second.ping.answered()) {
    const auto found = calls_.find(asker);
    if (found == calls_.end()) continue;
    const auto [client, number] = found->second;
    Call& call = client->calls.at(number);
    call.has_pinged = false;
    send(*client, {number}, body, arrival_for(*client, call, body));
  }
}

void EdgeThread::note_time(ByteView reply) {
  if (reply.front() != status_kind) return;
  const auto status = from_bytes<protocol::ShardStatus>(reply.subspan(1));
  if (status.serving) clock_.hear(status.now, monotonic());
}

/// Hurrying a message that is late already would only add to the load that made it so.
Duration EdgeThread::arrival_for(const Client& client, const Call& call, ByteView reply) const {
  if (!call.is_relaxed && !(call.deadline && clock_.is_set())) return as_soon_as_may_be;
  const Duration now = monotonic();
  if (call.deadline && clock_.is_set() && tw::take(reply, 1).front() == protocol::messages_kind) {
    // The client knows the time only to within a crossing, and takes the worst.
    const Duration doubt = client.tunnel.courier().answer_time() / 2;
    std::uint32_t count = 0;
    for (decode(reply, count); count > 0; --count) {
      const Duration age = clock_.at(now) + doubt - protocol::take_message(reply).tag.time;
      if (age < *call.deadline) return now + std::min(*call.deadline - age, unawaited_within);
    }
  }
  return now + unawaited_within;
}

void EdgeThread::hold_receipt(Client& client, std::uint32_t call, ByteView receipt) {
  if (client.receipts.empty()) {
    client.receipts_due = loop_.round_began() + longest_wait_of_receipt;
    timetable_.set(slot_in(client.id), std::min(client.due, client.receipts_due));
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

void EdgeThread::count_unacknowledged(Client& client) {
  const std::size_t rough = client.tunnel.courier().held() / Uncounted::most * Uncounted::most;
  if (std::exchange(client.counted_unacknowledged, rough) != rough)
    client.unacknowledged->store(rough, std::memory_order_relaxed);
}

void EdgeThread::send(Client& client, CallHead head, ByteView body, Duration arrive_by) {
  const Courier& courier = client.tunnel.courier();
  const bool is_on_tcp = courier.route().route() == Route::stream;
  if (courier.held() + (is_on_tcp ? client.connection->unsent() : 0) > max_unsent_bytes)
    return disconnect(client, "it does not read what it is sent");
  const WorkingSet::Visit visit{client.elsewhere};
  note_use(client.unhandled.get(), client.peer ? &client.peer->lapsed : nullptr);
  note_items(client.receipts);
  release_receipts(client);
  client.tunnel.send(head, body, arrive_by);
  count_unacknowledged(client);
  stir(client);
}

void EdgeThread::stir(Client& client) {
  if (!std::exchange(client.is_stirred, true)) stirred_.push_back(&client);
}

void EdgeThread::pump(Client& client, Duration now) {
  const Duration gone_at = !client.lost_connection ? forever
                           : client.has_moved      ? client.heard_at + silence_without_connection
                                                   : now;
  if (client.has_lapsed()) disconnect(client, Connection::lapsed);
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
      if (writer_.is_full()) writer_.send(socket_.native_handle());
      continue;
    }
    if (route == Route::stream && !client.lost_connection)
      client.connection->send(ByteView{out}.subspan(start));
    out.resize(start);
  }
  count_unacknowledged(client);
  client.due = std::min({client.tunnel.courier().due(), client.receipts_due, gone_at});
  timetable_.set(slot_in(client.id), client.due);
}

void EdgeThread::disconnect(Client& client, const std::string& reason) {
  if (std::exchange(client.is_ending, true)) return;
  station_.warn(
      fmt::format("disconnected {}: {}", client.holder.empty() ? "a client" : client.holder, reason));
  stir(client);
}

void EdgeThread::remove(Client& client) {
  while (!client.calls.empty()) close_call(client, client.calls.rbegin()->first);
  timetable_.remove(slot_in(client.id));
  client.connection->close();
  clients_.erase(std::uint64_t{client.id});
  --tunnels_;
}

}  // namespace tw::net
