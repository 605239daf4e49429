#include "net/conduit.hpp"

#include "net/flow.hpp"
#include "shard/worker/environment.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// Far more than the peer may send unacknowledged, so only forged datagrams can use them up.
constexpr int reads_per_round = 512;
constexpr std::size_t ethernet_datagram_bytes = 1472;
constexpr std::size_t max_packet_bytes = 65'535;
constexpr std::size_t tag_bytes = trust::PacketCipher::tag_bytes;
constexpr Duration wait_for_room = 200us;
constexpr Duration between_reviews = 1s;
/// A peer that takes nothing keeps its connection while less than this waits for it. It may only be paused.
constexpr std::uint64_t patient_bytes = std::uint64_t{8} << 20U;

}  // namespace

Conduit::Conduit(EventLoop& loop, Exchange& exchange, Stream stream, Duration silence, Handlers handlers)
    : loop_(loop),
      exchange_(exchange),
      silence_(silence),
      handlers_(std::move(handlers)),
      ends_(stream.socket),
      socket_(loop, stream.socket),
      courier_(shard::max_peer_frame_bytes, socket_.capacity()) {
  if (stream.session) cipher_.emplace(*stream.session);
  give_up_after(stream.socket, silence);
  const auto on_closed = [this](const std::string& reason, bool fault) {
    const auto self = shared_from_this();
    if (started_ && !fault) read();  // The peer's last words.
    end(reason, fault);
  };
  connection_ = Connection::open(loop, std::move(stream),
                                 {[this](ByteView frame) { on_stream_frame(frame); }, on_closed});
}

void Conduit::start(ByteView secret, trust::Session::Side side) {
  if (!cipher_) cipher_.emplace(copy_of(secret), side);
  started_ = true;
  connection_->set_limit(max_packet_bytes);
  exchange_.conduits.push_back(this);
  review_limit();
  strict_until_ = monotonic() + 2 * silence_;
  if (socket_.is_open()) loop_.resume_next_round(shared_from_this());
}

void Conduit::review_limit() {
  std::size_t limit = socket_.largest();
  if (exchange_.impairment.loss > 0) limit = std::min(limit, ethernet_datagram_bytes);
  limit = limit < small_packet_bytes + tag_bytes ? 0 : limit - tag_bytes;
  best_limit_ = std::max(best_limit_, limit);
  if (std::exchange(limit_, limit) != limit) courier_.set_datagram_limit(limit, monotonic());
  due_ = Duration::min();
}

void Conduit::review_settings(Duration now) {
  // The kernel applies that limit to keepalives too, and would end the link for one that was lost.
  if (strict_until_ && now >= *strict_until_) {
    strict_until_.reset();
    connection_->give_up_after({});
  }
  if (now < review_at_) return;
  review_at_ = now + between_reviews;
  if (!socket_.is_open() || (limit_ > 0 && limit_ == best_limit_)) return;
  socket_.refresh_route();
  review_limit();
}

void Conduit::close() {
  closed_ = true;
  std::erase(exchange_.conduits, this);
  connection_->close();
  socket_.close();
}

void Conduit::end(const std::string& reason, bool fault) {
  if (closed_) return;
  close();
  handlers_.closed(reason, fault);
}

void Conduit::send(Flow flow, ByteView head, const SharedBytes& body) {
  // One entry can be over the limit by itself.
  if (courier_.held() > max_unsent_bytes && !is_sign_of_life(flow)) return;
  courier_.send(flow, head, body);
  due_ = Duration::min();
}

void Conduit::on_stream_frame(ByteView frame) {
  const auto self = shared_from_this();
  if (started_) return receive(frame, Route::stream, monotonic(), {});
  handlers_.greeting(frame);
}

void Conduit::resume() {
  if (closed_) return;
  if (read()) return loop_.resume_next_round(shared_from_this());
  if (closed_) return;
  socket_.when_readable([self = shared_from_this()](ErrorCode cancelled) {
    if (!cancelled) self->resume();
  });
}

/// Returns whether there is more.
bool Conduit::read() {
  if (connection_->has_lapsed()) {
    end(Connection::lapsed, true);
    return false;
  }
  Duration now{};
  const auto take_in = [this, &now](std::span<std::uint8_t> datagram, Duration unread) {
    on_datagram(datagram, now, unread);
  };
  if (std::exchange(round_, loop_.round()) != loop_.round()) reads_in_round_ = 0;
  while (++reads_in_round_ <= reads_per_round) {
    now = monotonic();
    if (!socket_.receive(exchange_.arriving, take_in)) return false;
  }
  return true;
}

/// A replayed datagram costs a look-up, and a forged one its decryption. Neither gets an answer.
void Conduit::on_datagram(std::span<std::uint8_t> datagram, Duration now, Duration unread) {
  if (closed_ || datagram.size() < sizeof(PacketNumber)) return;
  if (!courier_.is_fresh(from_bytes<PacketNumber>(datagram.first(sizeof(PacketNumber))))) return;
  const std::optional<ByteView> packet = cipher_->open(datagram);
  if (packet) receive(*packet, Route::datagram, now, unread);
}

void Conduit::receive(ByteView packet, Route route, Duration now, Duration unread) {
  due_ = Duration::min();
  try {
    courier_.receive(packet, route, now, handlers_.frame, unread);
  } catch (const DecodeError& error) {
    end(error.what(), true);
  }
}

void Conduit::flush() {
  pump(monotonic());
  connection_->flush();
}

void Conduit::send_at_once(Flow flow, ByteView frame) {
  if (closed_ || connection_->has_lapsed()) return;
  send(flow, frame, nullptr);
  const Duration now = monotonic();
  release_held(now);
  write_packets(now);
  connection_->flush();
}

Duration Conduit::pump(Duration now) {
  if (now < due_) return due_;
  if (closed_) return due_ = forever;
  if (connection_->has_lapsed()) {
    connection_->fail(Connection::lapsed);
    return due_ = forever;
  }
  const Duration heard = loop_.round_began();
  const Duration give_up_at =
      courier_.held() > patient_bytes ? later_by(courier_.unanswered_since(), silence_) : forever;
  if (heard >= give_up_at) {
    connection_->fail("it takes nothing that is sent to it");
    return due_ = forever;
  }
  if ((limit_ == 0 || courier_.route().is_obstructed()) && handlers_.obstructed)
    std::exchange(handlers_.obstructed, nullptr)(limit_ > 0);

  review_settings(now);
  release_held(now);
  if (!socket_full_) {
    courier_.expire(heard);
    write_packets(now);
  }
  if (socket_full_) return due_ = now + wait_for_room;
  return due_ = std::min({courier_.due(), give_up_at, strict_until_.value_or(forever),
                          held_.empty() ? forever : held_.front().due});
}

/// Datagrams of one size go to the kernel together, with a shorter one at their end.
void Conduit::write_packets(Duration now) {
  Bytes& burst = exchange_.leaving;
  burst.clear();
  std::size_t each = 0;
  const auto dispatch_first = [&](std::size_t bytes) {
    if (bytes > 0) dispatch(Route::datagram, ByteView{burst}.first(bytes), each, now);
    burst.erase(burst.begin(), burst.begin() + static_cast<std::ptrdiff_t>(bytes));
  };
  std::bernoulli_distribution is_lost{exchange_.impairment.loss};
  while (!socket_full_) {
    const std::size_t start = burst.size();
    const std::optional<Route> route = courier_.write(burst, now);
    if (!route) break;
    const bool lost = is_lost.p() > 0 && is_lost(exchange_.random);
    if (lost || route == Route::stream) {
      if (!lost) dispatch(Route::stream, ByteView{burst}.subspan(start), 0, now);
      burst.resize(start);
      continue;
    }
    grow(burst, tag_bytes);
    cipher_->seal(std::span{burst}.subspan(start));
    const std::size_t size = burst.size() - start;
    if (size > each) dispatch_first(start);
    if (burst.size() == size) each = size;
    if (size < each || burst.size() + each > DatagramSocket::max_burst_bytes ||
        burst.size() == each * DatagramSocket::max_burst_datagrams)
      dispatch_first(burst.size());
  }
  dispatch_first(burst.size());
}

void Conduit::dispatch(Route route, ByteView burst, std::size_t each, Duration now) {
  const Duration delay = exchange_.impairment.delay;
  if (delay == Duration{} && held_.empty() && transmit(route, burst, each)) return;
  held_.push_back({later_by(now, delay), route, copy_of(burst), each});
}

void Conduit::release_held(Duration now) {
  socket_full_ = false;
  while (!held_.empty() && held_.front().due <= now &&
         transmit(held_.front().route, held_.front().burst, held_.front().each))
    held_.pop_front();
}

/// False if it has to be tried again.
bool Conduit::transmit(Route route, ByteView burst, std::size_t each) {
  if (route == Route::stream) {
    if (!std::exchange(strict_until_, monotonic() + 2 * silence_)) connection_->give_up_after(silence_);
    connection_->send(burst);
    return true;
  }
  const DatagramSocket::Outcome outcome = socket_.send(burst, each);
  if (outcome == DatagramSocket::Outcome::too_large) review_limit();
  socket_full_ = outcome == DatagramSocket::Outcome::no_room;
  return !socket_full_;
}

}  // namespace tw::net
