#include "net/edge_thread.hpp"

#include <fmt/core.h>

#include "base/prefetch.hpp"
#include "base/random.hpp"
#include "courier/gathering.hpp"
#include "os/governed_priority.hpp"
#include "os/queueing.hpp"
#include "protocol/seat_frames.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr int edge_buffer_bytes = 8 << 20;
/// So a flood of datagrams cannot keep the thread from writing.
constexpr int most_reads_in_turn = 32;
constexpr unsigned turns_of_busy_thread = 16;
/// Past this, a holder's packets are dropped unread, and its clients send them again.
constexpr std::size_t max_unhandled_bytes = std::size_t{32} << 20U;

constexpr const char* does_not_read = "it does not read what it is sent";

constexpr Duration longest_deadline = 1min;
constexpr Duration unawaited_within = 50ms;
constexpr int pings_gather_longer = 4;

/// A client that has moved has no TCP connection to show that it is gone.
constexpr Duration silence_without_connection = 10s;
constexpr Duration longest_finish = 2s;
constexpr Duration silence_at_finish = 300ms;

constexpr std::uint8_t await_takeover_kind =
    boost::mp11::mp_find<protocol::Request, protocol::AwaitTakeover>::value;
constexpr std::uint8_t leadership_kind = boost::mp11::mp_find<protocol::Reply, protocol::Leadership>::value;

/// Each of a courier's lanes may hold part of one request, and a client's lines together get as much.
constexpr std::size_t most_unread_requests = 8;

constexpr unsigned call_slot_bits = 26;
constexpr unsigned call_serial_bits = 34;
constexpr std::uint32_t no_call_slot = (1U << call_slot_bits) - 1;

std::uint32_t slot_of_call(shard::ClientId id) { return id & no_call_slot; }

/// The first byte of a tunnel's id names its thread, and the next two its slot. The rest are random.
std::uint16_t slot_in(std::uint64_t id) { return id >> 8U; }

}  // namespace

void EdgeThread::Client::fetch_for_tick() const {
  constexpr std::size_t before_tunnel = 128;
  prefetch<(before_tunnel + Tunnel::tick_bytes) / cache_line_bytes + 2>(this);
}

EdgeThread::Call* EdgeThread::Client::call(std::uint32_t number) const {
  if (last_ticked != nullptr && last_ticked->number == number) return last_ticked;
  const auto found = calls.find(number);
  return found == calls.end() ? nullptr : found->second.get();
}

EdgeThread::EdgeThread(const Station& station, std::size_t number, bool realtime, EdgeThread* next)
    : station_(station),
      number_(number),
      turns_([this] { return turn(); }, next != nullptr ? &next->turns_ : nullptr),
      thread_([this, realtime] { run(realtime); }) {}

EdgeThread::~EdgeThread() {
  begin_to_finish();
  join();
  if (socket_ >= 0 && !awaited_socket_.is_open()) ::close(socket_);
}

void EdgeThread::listen_on(Udp::socket socket) {
  const std::size_t buffer_bytes = widen_buffers(socket, edge_buffer_bytes);
  loop_.post([this, buffer_bytes, descriptor = socket.release()] {
    socket_ = descriptor;
    buffer_bytes_ = buffer_bytes;
  });
}

void EdgeThread::answer(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share) {
  ++tunnels_;
  loop_.post([this, stream = std::move(stream), destinations = std::move(destinations),
              share = std::move(share)]() mutable {
    admit(std::move(stream), std::move(destinations), std::move(share));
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
  os::GovernedPriority priority;
  os::Queueing queueing;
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
      std::this_thread::sleep_for(woke + stretched(gathering, queueing.usual_wait(now)) - now);
    }
    const Duration worked = now - woke;
    priority.account(worked, monotonic() - now);
    woke = monotonic();
    turns_.account(worked, woke - now);
  }
  turns_.give_all_back();
  for (auto& [id, client] : clients_) client.connection->close();
}

void EdgeThread::wait_for_work(Duration most) {
  if (socket_ >= 0 && !std::exchange(awaits_datagram_, true)) {
    if (!awaited_socket_.is_open()) awaited_socket_.assign(socket_);
    awaited_socket_.async_wait(asio::posix::descriptor_base::wait_read,
                               [this](ErrorCode /*error*/) { awaits_datagram_ = false; });
  }
  unwaited_turns_ = 0;
  if (mailbox_.may_sleep(Mailbox::WakesFor::anything)) loop_.sleep(most);
}

bool EdgeThread::has_delivered_all(Duration now) const {
  const auto is_done = [&](const auto& carrier) {
    return carrier.held() == 0 || carrier.unanswered_since() < now - silence_at_finish;
  };
  return std::ranges::all_of(clients_, [&](const auto& client) {
    return is_done(client.second.tunnel.courier()) &&
           std::ranges::all_of(client.second.calls, [&](const auto& call) {
             return !call.second->line || is_done(*call.second->line);
           });
  });
}

SharedTurns::Outcome EdgeThread::turn() {
  if (++unwaited_turns_ == turns_of_busy_thread && awaited_socket_.is_open()) awaited_socket_.release();
  loop_.receive();
  const Duration now = monotonic();
  const bool more = read_datagrams(now);
  const Duration ping_due = ask_pings(now);
  bool was_busy = for_workers_.hand_over();

  mailbox_.empty([&](const CallBatch& batch) { on_worker_words(batch, now); });
  timetable_.ring_due(now, [this](Client& client) { stir(client); });
  calls_.ring_due(now, [this](Call& call) { stir(call); });
  was_busy = was_busy || !stirred_.empty() || !stirred_lines_.empty();
  pump_lines(now);
  pump_clients(now);
  writer_.send(socket_);
  loop_.flush();
  for_workers_.hand_over();
  return {was_busy && gathering_for(clients_.size()) > Duration{},
          more ? now : std::min({ping_due, timetable_.earliest(), calls_.earliest()})};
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
    client.lapsed = &client.peer->lapsed;
    client.holder = peer->label();
  }
  client.unhandled = share->unhandled.get();
  client.destinations = std::move(destinations);
  client.share = std::move(share);
  client.largest_datagram = largest_datagram_beside(stream.socket);
  stream.reader.set_limit(Tunnel::max_stream_packet_bytes);
  const std::uint32_t version = stream.version;
  const auto on_packet = [this, &client](ByteView packet) {
    receive(client, [&] {
      client.tunnel.on_stream_packet(packet, monotonic(), [this, &client](CallHead head, ByteView body) {
        on_client_word(client, head, body);
      });
      stir(client);
    });
  };
  client.connection = Connection::open(
      loop_, std::move(stream),
      {on_packet, std::bind_front(&EdgeThread::on_connection_closed, this, std::ref(client))});
  client.connection->send(to_bytes(protocol::HelloReply{station_.welcome(version)}));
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
  if (socket_ < 0) return false;
  // Hundreds of other clients have been served since each one's last packet, so nothing of it is in the
  // cache.
  const DatagramReader::OnDatagram take_in = [this, now](std::span<std::uint8_t> datagram,
                                                         const Udp::endpoint& from) {
    if (const Client* const far = addressee_of(reader_.ahead(3))) far->fetch_for_tick();
    if (const Client* const near = addressee_of(reader_.ahead(2))) {
      prefetch_all(near->last_ticked);
      prefetch(near->lapsed);
      prefetch(near->unhandled);
    }
    if (const Client* const next = addressee_of(reader_.ahead(1));
        next != nullptr && next->last_ticked != nullptr)
      next->last_ticked->line->fetch_ahead();
    on_datagram(datagram, from, now);
  };
  for (int reads = 0; reader_.read(socket_, take_in);) {
    if (++reads == most_reads_in_turn) return true;
  }
  return false;
}

void EdgeThread::on_datagram(std::span<std::uint8_t> datagram, const Udp::endpoint& from, Duration now) {
  Client* const found = addressee_of(datagram);
  if (found == nullptr || found->id != Tunnel::id_in(datagram)) return;
  Client& client = *found;
  receive(client, [&] {
    if (Tunnel::is_tick(datagram)) {
      const std::optional<Tunnel::Tick> tick = client.tunnel.open_tick(datagram);
      if (!tick) return;
      if (tick->is_newest) follow(client, from, now);
      client.heard_at = now;
      return on_tick(client, tick->call, tick->body, now);
    }
    const Tunnel::Arrival arrival = client.tunnel.on_datagram(
        datagram, now, [this, &client](CallHead head, ByteView body) { on_client_word(client, head, body); });
    if (arrival == Tunnel::Arrival::refused) return;
    if (arrival == Tunnel::Arrival::newest) follow(client, from, now);
    client.heard_at = now;
    stir(client);
  });
}

template <class Open>
void EdgeThread::receive(Client& client, Open open) {
  if (client.is_ending || *client.unhandled > max_unhandled_bytes) return;
  if (client.has_lapsed()) return disconnect(client, Connection::lapsed);
  try {
    open();
  } catch (const DecodeError& error) {
    disconnect(client, error.what());
  }
}

void EdgeThread::follow(Client& client, const Udp::endpoint& address, Duration now) {
  if (client.address == address) return;
  client.has_moved = client.address.has_value();
  if (!client.address) client.tunnel.try_datagrams(client.largest_datagram, now);
  client.address = address;
  stir(client);
}

void EdgeThread::on_client_word(Client& client, CallHead head, ByteView body) {
  if (head.word == CallWord::open || head.word == CallWord::open_line)
    return open_call(client, head, from_bytes<ShardId>(body));
  if (head.word == CallWord::tick) return on_tick(client, head.call, body, monotonic());
  Call* const call = client.call(head.call);
  if (call == nullptr) return;  // This end has closed it.
  if (head.word == CallWord::frame) return on_client_frame(*call, body);
  if (head.word == CallWord::close) return close_call(*call);
  if (head.word == CallWord::deadline) {
    call->deadline = std::clamp(from_bytes<Duration>(body), Duration{}, longest_deadline);
  } else if (head.word == CallWord::pause || head.word == CallWord::resume) {
    call->shared->handed_over -= call->sent_in_pause.value_or(0);
    call->sent_in_pause = head.word == CallWord::pause ? std::optional<std::size_t>{0} : std::nullopt;
  }
}

/// One that has overtaken the opening of its call is sent again.
void EdgeThread::on_tick(Client& client, std::uint32_t number, ByteView tick, Duration now) {
  Call* const call = client.call(number);
  if (call == nullptr || !call->line) return;
  client.last_ticked = call;
  Line& line = *call->line;
  line.receive(tick, now, [this, call](ByteView frame) { on_client_frame(*call, frame); });
  count_held(client, call->counted_held, line.held());
  client.unread += line.unread() - std::exchange(call->counted_unread, line.unread());
  if (client.unread > most_unread_requests * client.max_request_bytes)
    throw DecodeError("it has begun too many large requests at once");
  line.due() <= now ? stir(*call) : calls_.set(slot_of_call(call->id), line.due());
}

void EdgeThread::on_client_frame(Call& call, ByteView frame) {
  if (call.shares_pings && !call.has_pinged && std::ranges::equal(frame, SharedPing::request()))
    return on_ping(call);
  if (std::ranges::equal(frame, SharedPing::detour())) call.shares_pings = false;
  call.awaits_takeover = protocol::is_of_kind(frame, await_takeover_kind);
  const std::size_t counted = call.passed_on.add(cost_of(frame));
  if (counted > 0) *call.client->unhandled += counted;
  for_workers_.to(call.desk).add(call.id, CallWord::frame, frame, counted);
}

void EdgeThread::open_call(Client& client, CallHead head, ShardId shard) {
  if (client.calls.contains(head.call)) throw DecodeError("it has opened one call twice");
  const auto refuse = [&](const std::string& reason) {
    send(client, {head.call, CallWord::close}, to_bytes(reason));
  };
  const std::optional<Destination> found = client.destinations(shard);
  if (!found) return refuse(fmt::format("the node runs no copy of shard {}", shard));
  if (client.calls.size() >= max_calls_in_tunnel || calls_.next_slot() >= no_call_slot)
    return refuse(fmt::format("this client has {} calls to the node already", client.calls.size()));
  const auto& [desk, permit] = *found;
  Call& call = *(client.calls[head.call] = std::make_unique<Call>());
  call.id = id_for(calls_.add(&call));
  call.client = &client;
  call.desk = desk;
  call.number = head.call;
  call.shared = std::make_shared<SharedCall>(&mailbox_, shard, permit, client.holder, client.share->unhandled,
                                             client.unacknowledged);
  if (head.word == CallWord::open_line)
    call.line.emplace(trust::Session::Side::node, client.max_request_bytes);
  *client.unhandled += cost_of({});
  for_workers_.to(desk).add(call.id, CallWord::open, {}, 0, call.shared);
}

void EdgeThread::close_call(Call& call) {
  Client& client = *call.client;
  *client.unhandled += cost_of({});
  for_workers_.to(call.desk).add(call.id, CallWord::close, {}, cost_of({}));
  count_held(client, call.counted_held, 0);
  client.unread -= call.counted_unread;
  if (client.last_ticked == &call) client.last_ticked = nullptr;
  calls_.remove(slot_of_call(call.id));
  client.calls.erase(std::uint32_t{call.number});
}

shard::ClientId EdgeThread::id_for(std::uint32_t slot) {
  const std::uint64_t serial = ++calls_opened_ % (std::uint64_t{1} << call_serial_bits);
  return tunnelled | (number_ << call_serial_bits | serial) << call_slot_bits | slot;
}

EdgeThread::Call* EdgeThread::call_with(shard::ClientId id) const {
  Call* const call = calls_.owner(slot_of_call(id));
  return call != nullptr && call->id == id ? call : nullptr;
}

void EdgeThread::on_ping(Call& call) {
  const ShardId shard = call.shared->shard;
  const bool operates = call.shared->permit->operates;
  const auto [position, added] = pingers_.try_emplace({shard, operates});
  Pinger& pinger = position->second;
  if (added) {
    pinger = {id_for(no_call_slot), call.desk};
    const auto permit = std::make_shared<protocol::Permit>(protocol::Permit{.operates = operates});
    for_workers_.to(call.desk).add(
        pinger.call, CallWord::open, {}, 0,
        std::make_shared<SharedCall>(&mailbox_, shard, permit, "", own_bytes_, own_bytes_));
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

void EdgeThread::on_worker_words(const CallBatch& batch, Duration now) {
  const std::span words = batch.words();
  std::size_t place = 0;
  const auto call_after = [&](std::size_t ahead) {
    return place + ahead < words.size() ? calls_.owner(slot_of_call(words[place + ahead].call)) : nullptr;
  };
  batch.for_each([&](const CallBatch::Word& word, ByteView body) {
    prefetch_all(call_after(4));
    if (const Call* const near = call_after(2); near != nullptr && near->line) {
      near->line->fetch_ahead();
      near->client->fetch_for_tick();
    }
    on_worker_word(word, body, now);
    ++place;
  });
}

void EdgeThread::on_worker_word(const CallBatch::Word& word, ByteView body, Duration now) {
  Call* const call = call_with(word.call);
  if (call == nullptr) {
    if (word.word == CallWord::frame && slot_of_call(word.call) == no_call_slot)
      on_ping_answered(word.call, body);
    return;
  }
  // A worker closes only a call that it has refused, so no frame is overtaken.
  if (word.word == CallWord::close) {
    send(*call->client, {call->number, CallWord::close}, body);
    return close_call(*call);
  }
  if (call->awaits_takeover) {
    call->client->tunnel.double_next_datagrams();
    if (call->line) call->line->double_next_ticks();
  }
  if (!clock_.is_set()) note_time(body);
  if (call->line && protocol::is_of_kind(body, protocol::receipt_kind)) {
    call->line->set_receipt(protocol::saved_in(body), now + unawaited_within);
    if (!call->is_stirred) calls_.set(slot_of_call(call->id), call->line->due());
  } else {
    send(*call, body, arrival_for(*call, body, now));
  }
  if (call->sent_in_pause) {
    *call->sent_in_pause += word.counted;
  } else if (word.counted > 0) {
    call->shared->handed_over -= word.counted;
  }
}

void EdgeThread::on_ping_answered(shard::ClientId pinger, ByteView body) {
  const auto asked = std::ranges::find(pingers_, pinger, [](const auto& each) { return each.second.call; });
  if (asked == pingers_.end()) return;
  note_time(body);
  for (const shard::ClientId asker : asked->second.ping.answered()) {
    Call* const call = call_with(asker);
    if (call == nullptr) continue;
    call->has_pinged = false;
    send(*call, body, call->deadline ? std::nullopt : std::optional{as_soon_as_may_be});
  }
}

void EdgeThread::note_time(ByteView reply) {
  if (reply.front() != leadership_kind) return;
  const auto status = from_bytes<protocol::Leadership>(reply.subspan(1));
  if (status.serving) clock_.hear(status.now, monotonic());
}

/// Hurrying a message that is late already would only add to the load that made it so.
Duration EdgeThread::arrival_for(const Call& call, ByteView frame, Duration now) const {
  if (!call.line || !call.deadline || !clock_.is_set()) return as_soon_as_may_be;
  // The client knows the time only to within a crossing, and takes the worst.
  const Time its_time = clock_.at(now) + call.line->answer_time() / 2;
  Duration arrive_by = forever;
  const auto consider = [&](Tag tag) {
    if (tag.time > its_time - *call.deadline)
      arrive_by = std::min(arrive_by, now + std::min(tag.time - its_time, unawaited_within) + *call.deadline);
  };
  if (protocol::is_of_kind(frame, protocol::commands_kind)) {
    protocol::read_commands(frame,
                            [&](std::uint32_t /*channel*/, Tag tag, ByteView /*payload*/) { consider(tag); });
  } else if (protocol::is_of_kind(frame, protocol::messages_kind)) {
    protocol::view_messages(frame, [&](const protocol::MessageView& message) { consider(message.tag); });
  } else {
    return as_soon_as_may_be;
  }
  return arrive_by == forever ? forever : std::min(arrive_by, now + unawaited_within);
}

void EdgeThread::count_held(Client& client, std::size_t& part, std::size_t bytes) {
  const std::size_t before = client.held;
  client.held += bytes - std::exchange(part, bytes);
  if (client.held / Uncounted::most == before / Uncounted::most) return;
  client.unacknowledged->store(client.held / Uncounted::most * Uncounted::most, std::memory_order_relaxed);
}

void EdgeThread::send(Client& client, CallHead head, ByteView body) {
  const bool is_on_tcp = client.tunnel.courier().route().route() == Route::stream;
  if (client.held + (is_on_tcp ? client.connection->unsent() : 0) > max_unsent_bytes)
    return disconnect(client, does_not_read);
  client.tunnel.send(head, body);
  count_held(client, client.counted_held, client.tunnel.courier().held());
  stir(client);
}

void EdgeThread::send(Call& call, ByteView frame, std::optional<Duration> arrive_by) {
  if (!call.line) return send(*call.client, {call.number}, frame);
  if (call.client->held > max_unsent_bytes) return disconnect(*call.client, does_not_read);
  prefetch(call.client->lapsed);
  arrive_by ? call.line->send(frame, *arrive_by) : call.line->send_with_tick(frame);
  count_held(*call.client, call.counted_held, call.line->held());
  stir(call);
}

void EdgeThread::stir(Client& client) {
  if (!std::exchange(client.is_stirred, true)) stirred_.push_back(&client);
}

void EdgeThread::stir(Call& call) {
  if (!std::exchange(call.is_stirred, true)) stirred_lines_.push_back(call.id);
}

void EdgeThread::pump_clients(Duration now) {
  for (std::size_t next = 1; next <= stirred_.size(); ++next) {
    if (next < stirred_.size()) prefetch_all(stirred_[next]);
    pump(*stirred_[next - 1], now);
  }
  stirred_.clear();
}

void EdgeThread::pump(Client& client, Duration now) {
  const Duration gone_at = !client.lost_connection ? forever
                           : client.has_moved      ? client.heard_at + silence_without_connection
                                                   : now;
  if (client.has_lapsed()) disconnect(client, Connection::lapsed);
  if (client.is_ending || now >= gone_at) return remove(client);
  client.is_stirred = false;
  client.tunnel.expire(now);
  for (Bytes& out = writer_.bytes();;) {
    const std::size_t start = out.size();
    const std::optional<Route> route = client.tunnel.write(out, now);
    if (!route) break;
    if (route == Route::datagram) {
      address_datagram(client, start);
      continue;
    }
    if (!client.lost_connection) client.connection->send(ByteView{out}.subspan(start));
    out.resize(start);
  }
  count_held(client, client.counted_held, client.tunnel.courier().held());
  timetable_.set(slot_in(client.id), std::min(client.tunnel.courier().due(), gone_at));
}

void EdgeThread::pump_lines(Duration now) {
  for (const shard::ClientId id : stirred_lines_) {
    if (Call* const call = call_with(id)) pump(*call, now);
  }
  stirred_lines_.clear();
}

void EdgeThread::pump(Call& call, Duration now) {
  Client& client = *call.client;
  call.is_stirred = false;
  if (client.has_lapsed()) disconnect(client, Connection::lapsed);
  if (client.is_ending) return;
  for (Bytes& out = writer_.bytes();;) {
    const std::size_t start = out.size();
    if (!client.tunnel.write_tick(out, call.number, *call.line, now)) break;
    address_datagram(client, start);
  }
  if (client.tunnel.take_news()) {
    stir(client);
    if (client.connection->unsent() > max_unsent_bytes) disconnect(client, does_not_read);
  }
  calls_.set(slot_of_call(call.id), call.line->due());
}

/// It begins at `start` in the writer's bytes.
void EdgeThread::address_datagram(const Client& client, std::size_t start) {
  if (!client.address) return writer_.bytes().resize(start);
  writer_.address(*client.address);
  if (writer_.is_full()) writer_.send(socket_);
}

void EdgeThread::disconnect(Client& client, const std::string& reason) {
  if (std::exchange(client.is_ending, true)) return;
  station_.warn(
      fmt::format("disconnected {}: {}", client.holder.empty() ? "a client" : client.holder, reason));
  stir(client);
}

void EdgeThread::remove(Client& client) {
  while (!client.calls.empty()) close_call(*client.calls.rbegin()->second);
  timetable_.remove(slot_in(client.id));
  client.connection->close();
  clients_.erase(std::uint64_t{client.id});
  --tunnels_;
}

}  // namespace tw::net
