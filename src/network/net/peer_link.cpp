#include "net/peer_link.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "base/units.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_backoff = 4ms;
constexpr Duration pause_after_refusal = 1s;
constexpr Duration between_renewal_checks = 500ms;
/// Shorter trouble is what a peer that starts a moment later looks like, and is not reported.
constexpr Duration quiet_failures = 1500ms;
/// Beyond the declared skew. A clock that has merely stepped costs time; one that is off by more is wrong.
constexpr Duration most_clock_error = 5s;
/// TCP is what a link falls back on when a path drops large packets in silence, so it sends none.
constexpr int segment_bytes = 1200;
/// A whole frame. No envelope or detour begins like it.
constexpr std::array<std::uint8_t, 1> offer_to_close{0xFE};

}  // namespace

PeerLink::PeerLink(EventLoop& loop, Exchange& exchange, const Station& station, Receiver& receiver,
                   WorkerAddress self, WorkerAddress peer)
    : loop_(loop),
      exchange_(exchange),
      station_(station),
      receiver_(receiver),
      self_(self),
      peer_(peer),
      timer_(loop.io()) {}

PeerLink::~PeerLink() {
  if (attempt_) attempt_->close();
  if (connection_) connection_->close();
  if (replaced_) replaced_->close();
  const std::scoped_lock lock{lifeline_->mutex};
  lifeline_->cut = true;
}

void PeerLink::send(Flow flow, ByteView head, const SharedBytes& body) {
  used_ = true;
  if (connection_) {
    connection_->send(flow, head, body);
    return;
  }
  wanted_ = true;
  if (phase_ == Phase::idle) call();
  // Once a call has failed, frames would only grow stale here. Their senders hear when the peer is back.
  if (failing_since_ || waiting_bytes_ > max_unsent_bytes) return;
  waiting_.push_back({flow, copy_of(head), body});
  waiting_bytes_ += sizeof(Waiting) + head.size() + (body ? body->size() : 0);
}

std::vector<PeerLink::Waiting> PeerLink::take_waiting() {
  waiting_bytes_ = 0;
  return std::exchange(waiting_, {});
}

void PeerLink::keep_connected() {
  kept_ = true;
  if (!connection_ && phase_ == Phase::idle) call();
}

void PeerLink::review_use() {
  offered_to_close_ = is_idle();
  used_ = false;
  if (offered_to_close_) connection_->send(Flow{}, offer_to_close, nullptr);
}

void PeerLink::on_frame(ByteView frame) {
  if (!std::ranges::equal(frame, offer_to_close)) {
    used_ = true;
    return deliver(station_, receiver_, peer_, frame);
  }
  if (!is_idle()) return;
  connection_->close();
  lose("it was idle", false);
}

/// How long a round trip may take before it is better to start afresh than to wait for TCP's retry.
Duration PeerLink::patience() const {
  return std::max<Duration>(200ms, 4 * station_.nodes.get()->cluster().hop);
}

void PeerLink::call() {
  phase_ = Phase::connecting;
  wanted_ = false;
  called_at_ = std::chrono::steady_clock::now();
  const NodeSpec node = station_.spec_of(peer_.node);
  const auto connected = [this](Tcp::socket socket) {
    phase_ = Phase::greeting;
    if (station_.dialer) return secure(std::move(socket));
    greet({std::move(socket), framing::FrameReader{protocol::max_handshake_bytes}});
  };
  const auto failed = [this](framing::Dial::Failure failure, const std::string& reason) {
    fail_attempt(reason, failure != framing::Dial::Failure::unreached);
  };
  const auto looked_up = [this] {
    after(patience(), [this] { fail_attempt("its host does not answer", false); });
  };
  dial_.emplace(loop_.io(), framing::Dial::Target{node.host, node.port, !station_.credentials, segment_bytes},
                framing::Dial::Handlers{connected, failed, looked_up});
}

void PeerLink::secure(Tcp::socket socket) {
  const std::uint64_t number = ++attempt_number_;
  await_answer();
  give_up_after(socket, 4 * patience());
  station_.dialer->secure(std::move(socket), 10 * patience(),
                          [this, number, lifeline = lifeline_](Dialer::Outcome outcome) {
                            const std::scoped_lock lock{lifeline->mutex};
                            if (lifeline->cut) return;
                            loop_.post([this, number, outcome = std::move(outcome)]() mutable {
                              if (number == attempt_number_) on_secured(std::move(outcome));
                            });
                          });
}

void PeerLink::on_secured(Dialer::Outcome outcome) {
  if (!outcome.stream) return fail_attempt(outcome.failure, outcome.refusal);
  const std::string& name = outcome.stream->peer()->name;
  if (name != station_.spec_of(peer_.node).name)
    return fail_attempt(fmt::format("the certificate at that address is node {}'s", name), true);
  greet(std::move(*outcome.stream));
}

void PeerLink::greet(Stream stream) {
  begin_attempt(std::move(stream));
  // The port that TCP chose may be another program's for UDP. The next call gets another.
  if (!attempt_->has_socket() && !std::exchange(lacked_socket_, true)) {
    end_attempt();
    return call();
  }
  lacked_socket_ = false;
  greeted_at_ = station_.now();
  attempt_->greet(to_bytes(
      protocol::Hello{.versions = station_.versions,
                      .levels = allowed_levels(),
                      .federation = station_.federation,
                      .purpose = protocol::PeerPurpose{station_.plan, self_, peer_, station_.arithmetic}}));
}

void PeerLink::answer(Stream stream) {
  // When two calls cross, the lower address's wins; but not twice, since it may be going to a wrong place.
  if (phase_ == Phase::greeting && self_ < peer_ && !std::exchange(turned_away_, true)) return;
  end_attempt();
  phase_ = Phase::answering;
  const std::uint32_t version = stream.version;
  begin_attempt(std::move(stream));
  attempt_->greet(to_bytes(protocol::HelloReply{station_.welcome(version)}));
}

void PeerLink::begin_attempt(Stream stream) {
  const std::uint64_t number = ++attempt_number_;
  const auto on_closed = [this, number](const std::string& reason, bool fault) {
    if (connection_ && number == connection_number_) return lose(reason, fault);
    if (number != attempt_number_) return;
    const bool alien = fault && !station_.credentials;
    fail_attempt(alien ? "the program at that address is not a Tagwarden node" : reason, fault);
  };
  const auto on_obstructed = [this](bool tried) {
    station_.warn(fmt::format(
        "datagrams do not get to {} and back, so it is reached over TCP, where a lost packet can cost 200 "
        "ms; {}",
        station_.describe(peer_.node),
        tried ? "check that the nodes' ports are open for UDP too, and that no other program has them"
              : "this node cannot open the link's UDP socket, or the path's MTU is too small"));
  };
  Conduit::Handlers handlers{.greeting = [this](ByteView frame) { on_greeting(frame); },
                             .frame = [this](ByteView frame) { on_frame(frame); },
                             .closed = on_closed,
                             .obstructed = on_obstructed};
  attempt_ =
      std::make_shared<Conduit>(loop_, exchange_, std::move(stream), 4 * patience(), std::move(handlers));
  await_answer();
}

void PeerLink::await_answer() {
  after(10 * patience(), [this] {
    fail_attempt("it takes the connection but says nothing: it is frozen, or not a Tagwarden node", false);
  });
}

void PeerLink::on_greeting(ByteView frame) {
  if (phase_ != Phase::greeting) return establish(frame);
  if (const auto objection = objection_to(frame)) return fail_attempt(*objection, true);
  if (!station_.credentials) {
    const trust::LocalUser user = attempt_->far_user();
    if (!user.is_trusted()) return fail_attempt(user.objection_as_listener(), user.id.has_value());
  }
  const Bytes secret = trust::PacketCipher::make_secret();
  attempt_->greet(secret);
  establish(secret);
}

std::optional<std::string> PeerLink::objection_to(ByteView reply) const {
  protocol::HelloReply answer;
  try {
    answer = from_bytes<protocol::HelloReply>(reply);
  } catch (const DecodeError&) {
    return "the program at that address is not a Tagwarden node";
  }
  if (const auto* rejection = std::get_if<protocol::Rejection>(&answer)) {
    return fmt::format("it refuses this node: {}", rejection->reason);
  }
  const auto& welcome = std::get<protocol::Welcome>(answer);
  if (welcome.federation != station_.federation || welcome.node != peer_.node) {
    return "another node answers at that address";
  }
  // It read its clock between our two readings, however long the exchange took.
  const Duration limit = most_clock_error + station_.nodes.get()->cluster().max_skew;
  const Time now = station_.now();
  const Duration correction = std::clamp(welcome.correction, -forever / 4, forever / 4);
  const Time wall = std::clamp(welcome.now, -forever / 2, forever / 2) - correction;
  if (wall > now + limit || wall < greeted_at_ - limit) {
    const double apart = in_seconds(wall) - in_seconds(now);
    const Duration bound = std::chrono::abs(now - greeted_at_) / 2;
    station_.met_far_clock(peer_.node, wall + bound, bound, correction);
    return fmt::format("its clock is {:.0f} s {} this host's, and {} is the most allowed; set both clocks",
                       std::abs(apart), apart > 0 ? "ahead of" : "behind", to_text(limit));
  }
  return std::nullopt;
}

void PeerLink::establish(ByteView secret) {
  const auto side = phase_ == Phase::greeting ? trust::Session::Side::caller : trust::Session::Side::node;
  if (replaced_) std::exchange(replaced_, nullptr)->close();
  if (connection_) connection_->flush();
  // The peer has yet to hear that we are content. It would take the end of the old connection for our death.
  if (phase_ == Phase::greeting) replaced_ = std::move(connection_);
  if (connection_) connection_->close();
  connection_ = std::exchange(attempt_, nullptr);
  connection_number_ = attempt_number_;
  end_attempt();
  connection_->start(secret, side);
  for (const Waiting& frame : take_waiting()) connection_->send(frame.flow, frame.head, frame.body);
  used_ = true;
  offered_to_close_ = false;
  backoff_ = {};
  failing_since_.reset();
  if (!std::exchange(last_failure_, {}).empty()) {
    station_.warn(fmt::format("reached {}", station_.describe(peer_.node)));
  }
  watch_certificates();
  receiver_.on_peer_connected(peer_);
}

void PeerLink::watch_certificates() {
  if (!station_.credentials) return;
  after(jittered(between_renewal_checks), [this] {
    if (connection_ && phase_ == Phase::idle) connection_->needs_renewal() ? call() : watch_certificates();
  });
}

void PeerLink::lose(const std::string& reason, bool fault) {
  const bool lapsed = std::exchange(connection_, nullptr)->needs_renewal();
  if (offered_to_close_ && used_) wanted_ = true;  // Frames that followed the offer may be lost.
  if (fault) station_.warn(fmt::format("hung up on {}: {}", station_.describe(peer_.node), reason));
  if (phase_ == Phase::idle) rest(fault && !lapsed ? pause_after_refusal : first_backoff);
  receiver_.on_peer_lost(peer_);
}

void PeerLink::end_attempt() {
  ++attempt_number_;
  phase_ = Phase::idle;
  turned_away_ = false;
  if (attempt_) std::exchange(attempt_, nullptr)->close();
  dial_.reset();
  timer_.cancel();
}

void PeerLink::fail_attempt(const std::string& reason, bool refusal) {
  const bool ours = phase_ != Phase::answering;
  end_attempt();
  if (connection_) return watch_certificates();
  if (!take_waiting().empty()) wanted_ = true;
  if (ours) {
    refused_ = refusal;
    failing_since_ = failing_since_.value_or(called_at_);
    const bool lasting = std::chrono::steady_clock::now() - *failing_since_ > quiet_failures &&
                         std::ranges::count(station_.nodes.get()->list().retired, peer_.node) == 0;
    if ((refusal || lasting) && std::exchange(last_failure_, reason) != reason) {
      station_.warn(fmt::format("cannot reach {}: {}", station_.describe(peer_.node), reason));
    }
  }
  backoff_ = std::clamp(2 * backoff_, first_backoff, patience() / 2);
  rest(refusal ? pause_after_refusal : backoff_);
}

void PeerLink::rest(Duration pause) {
  phase_ = Phase::resting;
  after(jittered(pause), [this] {
    phase_ = Phase::idle;
    if (wanted_ || kept_) call();
  });
}

Duration PeerLink::jittered(Duration most) {
  return Duration{std::uniform_int_distribution{most.count() / 2, most.count()}(jitter_)};
}

void PeerLink::after(Duration wait, std::function<void()> action) {
  timer_.expires_after(wait);
  timer_.async_wait([this, number = attempt_number_, action = std::move(action)](ErrorCode error) {
    if (!error && number == attempt_number_) action();
  });
}

}  // namespace tw::net
