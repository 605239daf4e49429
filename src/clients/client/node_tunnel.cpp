#include "client/node_tunnel.hpp"

#include "protocol/seat_frames.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;
using net::CallWord;
using net::Route;
using Work = IoThread::Work;

constexpr int client_buffer_bytes = 2 << 20;
/// More than the socket holds.
constexpr int most_reads = 4096;
constexpr Duration between_reopenings = 20ms;

/// A node that is slow to shake hands or to answer is most likely busy, and a new call would make it busier.
/// Datagrams find their way again by themselves.
constexpr Duration silence_of_busy_node = 4s;
/// A call that is begun again goes to the back of the queue. But the host that answers may be a stuck proxy.
constexpr Duration longest_queue = 20s;
constexpr Duration time_to_reach_host = 50ms;
constexpr Duration time_in_queue = 1s;
constexpr Duration time_to_end_handshake = 2s;

}  // namespace

class NodeTunnel::TunnelledCall final : public Call, public Dense {
 public:
  TunnelledCall(std::shared_ptr<NodeTunnel> tunnel, ShardId shard, Handlers handlers, Carrier carrier,
                Rank rank)
      : tunnel_(std::move(tunnel)),
        state_(std::allocate_shared<CallState>(DenseAllocator<CallState>{}, std::move(handlers))),
        number_(++tunnel_->last_call_) {
    state_->rank = rank;
    tunnel_->calls_[number_] = state_;
    if (carrier == Carrier::line) state_->line.emplace(trust::Session::Side::caller, max_reply_bytes);
    tunnel_->send({number_, state_->line ? CallWord::open_line : CallWord::open}, to_bytes(shard));
  }

  ~TunnelledCall() override {
    state_->is_open = false;
    if (tunnel_->calls_.erase(number_) > 0) tunnel_->send({number_, CallWord::close});
  }

  Bytes& outgoing() override { return outgoing_; }

  void flush() override {
    for (ByteView rest = outgoing_; !rest.empty();)
      send_by(protocol::take_sized(rest), net::as_soon_as_may_be);
    outgoing_.clear();
  }

  void send_by(ByteView frame, Duration arrive_by) override {
    if (!state_->line) return tunnel_->send({number_}, frame);
    state_->line->send(frame, arrive_by);
    tunnel_->ticks_at_ = Duration{};
    tunnel_->thread_.stir(*tunnel_, Work::writing);
  }

  [[nodiscard]] bool fetch_ahead(unsigned depth) const override {
    if (depth == 0) {
      prefetch<2>(tunnel_.get());
      prefetch_all(state_.get());
    } else if (state_->line) {
      state_->line->fetch_ahead();
    }
    return depth == 0;
  }

  void double_next_datagrams() override {
    if (tunnel_->tunnel_) tunnel_->tunnel_->double_next_datagrams();
    if (state_->line) state_->line->double_next_ticks();
  }

  void pause(bool paused) override {
    if (std::exchange(paused_, paused) == paused) return;
    state_->heard_at = steady_now();
    tunnel_->send({number_, paused ? CallWord::pause : CallWord::resume});
  }

  void set_deadline(Duration deadline) override {
    tunnel_->send({number_, CallWord::deadline}, to_bytes(deadline));
  }

  [[nodiscard]] Duration silence() const override {
    return paused_ ? Duration{} : steady_now() - std::max(state_->heard_at, tunnel_->progress_at_);
  }
  [[nodiscard]] Duration dead_air() const override { return std::min(silence(), tunnel_->dead_air()); }
  [[nodiscard]] bool reached() const override {
    return tunnel_->connection_ && tunnel_->connection_->reached();
  }

 private:
  std::shared_ptr<NodeTunnel> tunnel_;
  std::shared_ptr<CallState> state_;
  std::uint32_t number_;
  bool paused_ = false;
  Bytes outgoing_;
};

NodeTunnel::NodeTunnel(IoThread& thread, const Topology& topology, Address address, const BadRadio& radio)
    : thread_(thread),
      leaving_(radio_, thread.air),
      arriving_(radio_, thread.air),
      radio_(radio),
      topology_(topology),
      address_(std::move(address)),
      longest_silence_(jittered(silence_of_busy_node)) {}

NodeTunnel::~NodeTunnel() {
  close_socket();
  const auto no_fork = hold_off_forks();
  tunnel_.reset();
}

std::unique_ptr<Call> NodeTunnel::call(ShardId shard, Call::Handlers handlers, Carrier carrier, Rank rank) {
  auto call = std::make_unique<TunnelledCall>(shared_from_this(), shard, std::move(handlers), carrier, rank);
  if (said_it_can_wait_ && !rank.first && !connection_->has_spoken()) dial();  // Into the quicker queue.
  return call;
}

NodeTunnel::Rank NodeTunnel::rank() const {
  Rank least{true, none};
  for (const auto& [number, call] : calls_) least = std::min(least, call->rank);
  return least;
}

Duration NodeTunnel::unanswered_since() const {
  Duration since = tunnel_->courier().unanswered_since();
  for (const auto& [number, call] : calls_) {
    if (call->line) since = std::min(since, call->line->unanswered_since());
  }
  return since;
}

Duration NodeTunnel::dead_air() const {
  return connection_ ? std::min<Duration>(steady_now() - heard_at_, connection_->dead_air()) : Duration{};
}

bool NodeTunnel::is_shaking_hands() const {
  if (!connection_ || has_had_frame_) return false;
  if (tunnel_) return !rank().first && connection_->silence() < head_start;
  if (!connection_->reached()) return connection_->silence() < time_to_reach_host;
  return connection_->silence() < (connection_->has_spoken() ? time_to_end_handshake : time_in_queue);
}

bool NodeTunnel::is_stuck() const {
  if (!connection_) return false;
  if (!connection_->reached()) return dead_air() >= redial;
  if (!tunnel_ && connection_->silence() >= longest_queue) return true;
  const Duration limit = tunnel_ && !has_had_datagram_ ? dead_line : longest_silence_;
  // While nothing was owed, quiet proved nothing.
  return dead_air() >= limit && (!tunnel_ || unanswered_since() <= steady_time() - limit);
}

void NodeTunnel::send(net::CallHead head, ByteView body) {
  if (!tunnel_) {
    early_.emplace_back(head, copy_of(body));
    return;
  }
  tunnel_->send(head, body);
  pump_soon();
}

void NodeTunnel::dial() {
  said_it_can_wait_ = rank().first && topology_.credentials;
  connection_.emplace(
      thread_.io, address_, protocol::TunnelPurpose{}, topology_.credentials, &topology_,
      Call::Handlers{[this](ByteView frame) { shared_from_this()->on_connection_frame(frame); },
                     [this](const std::string& cause) { shared_from_this()->on_connection_closed(cause); }});
  if (said_it_can_wait_) connection_->let_others_go_first();
}

void NodeTunnel::on_connection_frame(ByteView frame) {
  if (!tunnel_) return set_up(from_bytes<net::TunnelOffer>(frame));
  Bytes packet = copy_of(frame);
  on_packet(packet, Route::stream);
}

void NodeTunnel::set_up(const net::TunnelOffer& offer) {
  // To where the connection went, which may be a forwarded port.
  boost::system::error_code ignored;
  const auto remote = connection_->socket().remote_endpoint(ignored);
  node_address_ = {remote.address(), remote.port()};
  node_ = connection_->peer();
  open_socket();
  {
    const auto no_fork = hold_off_forks();
    tunnel_.emplace(offer, trust::Session::Side::caller, max_reply_bytes, buffer_bytes_);
  }
  tunnel_->try_datagrams(net::largest_datagram_beside(connection_->socket()), steady_time());
  heard_at_ = progress_at_ = steady_now();
  is_set_up_ = true;
  ticks_at_ = Duration{};
  for (const auto& [head, body] : std::exchange(early_, {})) tunnel_->send(head, body);
  pump_soon();
}

/// Without one, all goes over TCP.
void NodeTunnel::open_socket() {
  reopen_after_ = instant_in(between_reopenings);
  close_socket();
  boost::system::error_code error;
  net::Udp::socket socket{thread_.io};
  socket.connect(node_address_, error);
  // The kernel looks into each datagram before it says that a blocking socket is ready.
  if (!error) socket.non_blocking(true, error);
  buffer_bytes_ = net::widen_buffers(socket, client_buffer_bytes);
  if (!error && thread_.watch(socket.native_handle(), *this)) socket_ = socket.release();
}

void NodeTunnel::close_socket() {
  if (socket_ < 0) return;
  thread_.forget(socket_);
  ::close(std::exchange(socket_, -1));
}

bool NodeTunnel::read_datagrams() {
  return thread_.reader.read(socket_, [this](std::span<std::uint8_t> datagram, const auto& /*from*/) {
    thread_.count_datagram();
    on_packet(datagram, Route::datagram);
  });
}

void NodeTunnel::on_packet(std::span<std::uint8_t> packet, Route route) {
  if (!arriving_.takes(packet, route, steady_time())) receive(packet, route);
  thread_.stir(*this, Work::writing);
}

void NodeTunnel::receive(std::span<std::uint8_t> packet, Route route) {
  if (ended_) return;
  if (has_lapsed()) return end(lapsed_node);
  const Instant now = steady_now();
  if (route == Route::datagram && net::Tunnel::is_tick(packet)) [[likely]] {
    const std::optional<net::Tunnel::Tick> tick = (hold_off_forks(), tunnel_->open_tick(packet));
    if (!tick) return;
    heard_at_ = now;
    has_had_datagram_ = true;
    return on_tick(tick->call, tick->body, now.time_since_epoch());
  }
  // Handlers run the user's code, which may fork, so they wait until the cipher is done with.
  Bytes& arrived = thread_.arrived;
  arrived.clear();
  const auto keep = [&arrived](net::CallHead head, ByteView body) {
    encode(arrived, head);
    encode(arrived, static_cast<std::uint32_t>(body.size()));
    append(arrived, body);
  };
  try {
    const auto no_fork = hold_off_forks();
    if (route == Route::stream) {
      tunnel_->on_stream_packet(packet, now.time_since_epoch(), keep);
    } else if (tunnel_->on_datagram(packet, now.time_since_epoch(), keep) == net::Tunnel::Arrival::refused) {
      return;
    }
  } catch (const DecodeError& error) {
    return end(std::string(foreign_protocol) + error.what());
  }
  heard_at_ = now;
  has_had_datagram_ = has_had_datagram_ || route == Route::datagram;
  if (tunnel_->courier().is_in_mid_frame()) progress_at_ = now;
  has_news_ = true;
  for (ByteView rest = arrived; !rest.empty();) {
    net::CallHead head;
    decode(rest, head);
    on_word(head, protocol::take_sized(rest));
  }
}

void NodeTunnel::on_tick(std::uint32_t number, ByteView tick, Duration now) {
  const auto found = calls_.find(number);
  if (found == calls_.end() || !found->second->line) return;
  const std::shared_ptr<CallState> call = found->second;
  net::Line& line = *call->line;
  const auto pass_on_receipt = [&] {
    if (std::exchange(call->receipt, line.receipt()) != line.receipt())
      pass_on(number, *call, protocol::receipt_frame(line.receipt()));
  };
  try {
    line.receive(tick, now, [&](ByteView frame) {
      pass_on_receipt();
      pass_on(number, *call, frame);
    });
  } catch (const DecodeError& error) {
    return end(std::string(foreign_protocol) + error.what());
  }
  pass_on_receipt();
  ticks_at_ = Duration{};
  if (line.is_in_mid_frame()) progress_at_ = heard_at_;
}

void NodeTunnel::pass_on(std::uint32_t number, CallState& call, ByteView frame) {
  if (!call.is_open) return;
  call.heard_at = heard_at_;
  has_had_frame_ = true;
  try {
    call.handlers.frame(frame);
  } catch (const DecodeError& error) {
    send({number, CallWord::close});
    close_call(number, std::string(foreign_protocol) + error.what());
  }
}

void NodeTunnel::on_word(net::CallHead head, ByteView body) {
  if (head.word == CallWord::tick) return on_tick(head.call, body, heard_at_.time_since_epoch());
  const auto found = calls_.find(head.call);
  if (found == calls_.end()) return;
  if (head.word != CallWord::close) return pass_on(head.call, *std::shared_ptr{found->second}, body);
  std::string cause;
  try {
    cause = from_bytes<std::string>(body);
  } catch (const DecodeError& error) {
    cause = std::string(foreign_protocol) + error.what();
  }
  close_call(head.call, cause);
}

void NodeTunnel::close_call(std::uint32_t number, const std::string& cause) {
  const auto found = calls_.find(number);
  if (found == calls_.end()) return;
  const std::shared_ptr<CallState> call = found->second;
  calls_.erase(found);
  call->is_open = false;
  call->handlers.closed(cause);
}

void NodeTunnel::pump_soon() {
  has_news_ = true;
  thread_.stir(*this, Work::writing);
}

bool NodeTunnel::fetch_ahead(unsigned depth, Duration now) const {
  if (depth == 0) {
    prefetch_between(reinterpret_cast<const char*>(this) - 1,
                     &heard_at_);  // Its count of owners comes before it.
    return true;
  }
  const bool receives = arriving_.due() <= now || (has_datagrams() && !arriving_.delays());
  const bool writes = ticks_at_ <= now;
  if (depth == 1) {
    leaving_.fetch_ahead(0, now);
    arriving_.fetch_ahead(0, now);
    if (!receives && !writes) return leaving_.due() <= now;
    prefetch_between(&heard_at_, reinterpret_cast<const char*>(&tunnel_) + net::Tunnel::tick_bytes);
    return true;
  }
  if (depth == 2) {
    leaving_.fetch_ahead(1, now);
    arriving_.fetch_ahead(1, now);
    if (!receives && !writes) return false;
    if (node_) prefetch(&node_->lapsed);
  }
  bool has_more = false;
  for (const auto& [number, call] : calls_) {
    if (depth == 2) {
      prefetch(reinterpret_cast<const char*>(call.get()) - 1);
      prefetch_all(call.get());
      has_more = true;
    } else if (call->line) {
      if (depth == 3) call->line->fetch_ahead();
      if (!receives || !call->handlers.fetch_ahead) continue;
      has_more |= call->handlers.fetch_ahead(depth - 3);
    }
  }
  return has_more;
}

void NodeTunnel::take_turn(bool has_datagrams) {
  // A handler may drop the last call. Counting an owner waits for all stores, so it is spared if none can
  // run.
  std::shared_ptr<NodeTunnel> self;
  if (has_datagrams && !arriving_.delays()) self = shared_from_this();
  for (int reads = 0; has_datagrams && reads < most_reads && read_datagrams();) ++reads;
  const Duration now = steady_time();
  if (arriving_.due() <= now) self = shared_from_this();
  arriving_.release(now, std::bind_front(&NodeTunnel::receive, this));
  unlink();
  if (ended_) return;
  const bool writes = std::exchange(has_news_, false) || now >= writes_at_;
  if (!is_set_up_) ticks_at_ = forever;
  const bool ticks = now >= ticks_at_;
  if ((writes || ticks) && has_lapsed()) return shared_from_this()->end(lapsed_node);
  leaving_.release(now, std::bind_front(&NodeTunnel::transmit, this));
  if (writes) write_packets(steady_time());
  if (ticks) write_ticks(steady_time());
  if (std::exchange(has_stream_packets_, false)) connection_->flush();
  if (!thread_.writer.bytes().empty()) note_send_error(thread_.writer.send(socket_));
  const Duration due = std::min({writes_at_, ticks_at_, leaving_.due(), arriving_.due()});
  next_work_ = due == leaving_.due() ? Work::sending : due == arriving_.due() ? Work::opening : Work::writing;
  alarm_.set_for(Instant{due});
}

/// A socket keeps the address that this host had when it was opened.
void NodeTunnel::note_send_error(int error) {
  if ((error == ENETUNREACH || error == EINVAL || error == EBADF) && steady_now() >= reopen_after_)
    open_socket();
}

void NodeTunnel::write_packets(Duration now) {
  Bytes& out = thread_.writer.bytes();
  tunnel_->expire(now);
  for (auto no_fork = hold_off_forks();;) {
    const std::size_t start = out.size();
    const std::optional<Route> route = tunnel_->write(out, now);
    if (!route) break;
    launch(start, *route, now);
  }
  writes_at_ = tunnel_->courier().due();
}

void NodeTunnel::write_ticks(Duration now) {
  Bytes& out = thread_.writer.bytes();
  ticks_at_ = forever;
  for (const auto& [number, call] : calls_) {
    if (!call->line) continue;
    while (call->line->due() <= now) {
      const std::size_t start = out.size();
      if (!(hold_off_forks(), tunnel_->write_tick(out, number, *call->line, now))) break;
      launch(start, Route::datagram, now);
    }
    ticks_at_ = std::min(ticks_at_, call->line->due());
  }
  if (tunnel_->take_news()) write_packets(now);
}

/// The packet is at the end of the writer's bytes.
void NodeTunnel::launch(std::size_t start, Route route, Duration now) {
  Bytes& out = thread_.writer.bytes();
  const ByteView packet = ByteView{out}.subspan(start);
  if (route == Route::datagram) thread_.count_datagram();
  if (leaving_.takes(packet, route, now)) return out.resize(start);
  if (route == Route::stream) {
    transmit(packet, route);
    return out.resize(start);
  }
  thread_.writer.address_to_peer();
  if (thread_.writer.is_full()) thread_.writer.send(socket_);
}

void NodeTunnel::transmit(ByteView packet, Route route) {
  if (route == Route::datagram) {
    if (::send(socket_, packet.data(), packet.size(), MSG_DONTWAIT) < 0) note_send_error(errno);
    return;
  }
  has_stream_packets_ = true;
  encode(connection_->outgoing(), static_cast<std::uint32_t>(packet.size()));
  append(connection_->outgoing(), packet);
}

/// The node's last words may still lie in the socket.
void NodeTunnel::on_connection_closed(const std::string& cause) {
  for (int reads = 0; tunnel_ && reads < most_reads && read_datagrams();) ++reads;
  arriving_.release(forever, std::bind_front(&NodeTunnel::receive, this));
  end(cause);
}

void NodeTunnel::end(const std::string& cause) {
  if (std::exchange(ended_, true)) return;
  alarm_.cancel();
  connection_.reset();
  close_socket();
  while (!calls_.empty()) close_call(calls_.begin()->first, cause);
}

}  // namespace tw::client
