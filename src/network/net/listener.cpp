#include "net/listener.hpp"

#include <fmt/format.h>
#include <poll.h>

#include "base/error.hpp"
#include "trust/authority.hpp"
#include "trust/local_user.hpp"
#include "trust/loopback.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration time_to_say_hello = 5s;
/// An address whose calls fail more often is hung up on for the rest of the second, with no work done.
constexpr std::size_t failures_per_second = 200;
constexpr std::size_t reports_per_second = 10;
/// Without a limit, callers that redial at once would keep a round from ever ending.
constexpr std::size_t calls_per_round = 64;
constexpr std::size_t clients_per_round = 4;
/// So that the slower queue never stands still.
constexpr std::size_t turns_for_each_later = 8;

Tcp::resolver::results_type resolve(const std::string& host, std::uint16_t port) {
  asio::io_context io;
  ErrorCode error;
  auto endpoints =
      Tcp::resolver{io}.resolve(host, std::to_string(port), Tcp::resolver::numeric_service, error);
  if (error) throw Error("cannot find the host {}: {}", host, error.message());
  return endpoints;
}

bool has_hung_up(Tcp::socket& call) {
  pollfd end{.fd = call.native_handle(), .events = POLLRDHUP};
  return ::poll(&end, 1, 0) == 1;
}

}  // namespace

bool is_loopback(const std::string& host) { return trust::all_loopback(resolve(host, 0)); }

void reject(Stream stream, const std::string& reason) {
  Bytes frame;
  framing::append_frame(frame, protocol::HelloReply{protocol::Rejection{reason}});
  ErrorCode ignored;  // A caller that has gone needs no reason.
  if (stream.peer() != nullptr) {
    stream.session->seal(frame);
    frame = std::move(stream.session->outgoing);
  }
  stream.socket.write_some(asio::buffer(frame.data(), frame.size()), ignored);
}

struct Listener::NextRound final : EventLoop::Member {
  explicit NextRound(Listener& owner) : listener(&owner) {}
  void flush() override {}
  void resume() override {
    if (listener != nullptr) listener->begin_round();
  }

  Listener* listener;
};

Listener::Listener(EventLoop& loop, const Station& station, const std::string& host, std::uint16_t port,
                   Route route, CallerLimits limits)
    : loop_(loop),
      station_(station),
      route_(std::move(route)),
      max_calls_(limits.handshakes),
      seats_(limits.seats),
      acceptor_(loop.io()),
      retry_(loop.io()),
      sweep_(loop.io()),
      next_round_(std::make_shared<NextRound>(*this)) {
  try {
    acceptor_ = Tcp::acceptor{loop.io(), resolve(host, port).begin()->endpoint()};
  } catch (const boost::system::system_error& error) {
    throw Error("cannot listen on {}:{}: {}", host, port, error.code().message());
  }
  if (!station.credentials && !trust::kernel_names_user_of(acceptor_)) {
    throw Error(
        "this kernel does not say which user calls, so a node needs keys here. Make them with `tagwarden "
        "certify`");
  }
  accept();
  each_second();
}

Listener::~Listener() {
  next_round_->listener = nullptr;
  for (const Call& call : calls_) {
    if (call.connection) call.connection->close();
  }
}

void Listener::accept() {
  acceptor_.async_accept([this](ErrorCode error, Tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) {
      station_.warn(fmt::format("cannot take a connection: {}", error.message()));
      retry_.expires_after(100ms);
      return retry_.async_wait([this](ErrorCode cancelled) {
        if (!cancelled) accept();
      });
    }
    const std::string from = socket.remote_endpoint(error).address().to_string();
    const auto failed = failures_.find(from);
    // After a pause, the queue is full of calls that honest clients have given up. They cost and count
    // nothing.
    if (!error && (failed == failures_.end() || failed->second < failures_per_second) && !has_hung_up(socket))
      take_call(std::move(socket), from);
    is_accepting_ = ++accepted_ % calls_per_round != 0;
    is_accepting_ ? accept() : ask_for_round();
  });
}

void Listener::ask_for_round() {
  if (!std::exchange(has_asked_for_round_, true)) loop_.resume_next_round(next_round_);
}

void Listener::begin_round() {
  has_asked_for_round_ = false;
  // A node's call may be among those that have yet to be accepted.
  const auto has_queued = [this] { return !soon_.empty() || !later_.empty(); };
  for (std::size_t left = is_accepting_ ? clients_per_round : 1; left > 0 && has_queued();) {
    const bool is_later = soon_.empty() || (!later_.empty() && ++turns_ % turns_for_each_later == 0);
    Queue& queue = is_later ? later_ : soon_;
    const auto [socket, call] = queue.front();
    queue.pop_front();
    if (socket.expired()) continue;
    if (has_hung_up(*call->unanswered)) {
      forget(call);
    } else {
      answer(call);
      --left;
    }
  }
  if (has_queued()) ask_for_round();
  if (!std::exchange(is_accepting_, true)) accept();
}

void Listener::take_call(Tcp::socket socket, const std::string& from) {
  if (calls_.size() >= max_calls_) make_room();
  const auto call = calls_.insert(
      calls_.end(), {.from = from, .due = std::chrono::steady_clock::now() + time_to_say_hello});
  ++calls_from_[from];
  call->unanswered = std::make_shared<Tcp::socket>(std::move(socket));
  if (!station_.credentials) return answer(call);
  call->unanswered->async_wait(Tcp::socket::wait_read,
                               [this, call, still = std::weak_ptr{call->unanswered}](ErrorCode /*error*/) {
                                 if (!still.expired()) sort(call);
                               });
}

void Listener::sort(Calls::iterator call) {
  std::array<std::uint8_t, 1024> first{};
  const ssize_t size =
      ::recv(call->unanswered->native_handle(), first.data(), first.size(), MSG_PEEK | MSG_DONTWAIT);
  using Turn = trust::Session::Turn;
  const Turn turn = trust::Session::turn_of(ByteView{first}.first(std::max<ssize_t>(size, 0)));
  if (turn == Turn::at_once) return answer(call);
  call->due = std::chrono::steady_clock::time_point::max();
  (turn == Turn::soon ? soon_ : later_).emplace_back(call->unanswered, call);
  ask_for_round();
}

void Listener::answer(Calls::iterator call) {
  call->due = std::chrono::steady_clock::now() + time_to_say_hello;
  Stream stream{std::move(*std::exchange(call->unanswered, nullptr)),
                framing::FrameReader{protocol::max_handshake_bytes}};
  if (station_.credentials)
    stream.session = std::make_unique<trust::Session>(station_.credentials, trust::Session::Side::node);
  const auto on_closed = [this, call](const std::string& reason, bool fault) {
    if (fault)
      return turn_away(call, station_.credentials ? reason : "it does not speak Tagwarden's protocol");
    if (call->connection->is_shaking_hands()) ++failures_[call->from];
    forget(call);
  };
  const auto on_unencrypted = [this, call] {
    const std::string reason = "the node takes only callers with a certificate";
    reject(call->connection->release(), reason);
    turn_away(call, reason);
  };
  call->connection = Connection::open(loop_, std::move(stream),
                                      {.frame = [this, call](ByteView frame) { on_hello(call, frame); },
                                       .closed = on_closed,
                                       .unencrypted = on_unencrypted});
}

/// Ends a call of the address that has the most, so that one host cannot crowd out the others. If it can, it
/// takes the last in a queue, which has cost nothing and has waited least.
void Listener::make_room() {
  const auto most = std::ranges::max_element(calls_from_, {}, [](const auto& entry) { return entry.second; });
  auto ended = std::ranges::find(calls_, most->first, &Call::from);
  for (const Queue* queue : {&soon_, &later_}) {
    const auto last = std::find_if(queue->rbegin(), queue->rend(), [&](const Queue::value_type& queued) {
      return !queued.first.expired() && queued.second->from == most->first;
    });
    if (last != queue->rend()) ended = last->second;
  }
  // A silent call has cost no work, and counting it would shut out the others at its address.
  if (ended->connection && ended->connection->is_shaking_hands()) ++failures_[ended->from];
  report(ended, "too many calls are under way");
  forget(ended);
}

void Listener::on_hello(Calls::iterator call, ByteView frame) {
  Stream stream = call->connection->release();  // The frame's bytes move with it.
  const auto greeting = protocol::read_hello(frame, station_.versions, allowed_levels());
  const auto* hello = std::get_if<protocol::Hello>(&greeting);
  std::optional<std::string> objection =
      hello != nullptr ? objection_to(*hello, stream.peer()) : std::get<protocol::Rejection>(greeting).reason;
  if (!objection && !station_.credentials) {
    if (const trust::LocalUser user = trust::user_behind(trust::Ends{stream.socket}); !user.is_trusted()) {
      if (!user.id) return forget(call);
      objection = "a node without keys answers only its own user. Make them with `tagwarden certify`";
    }
  }
  if (!objection) {
    stream.version = station_.versions.shared_with(hello->versions).value();
    stream.seat = seat_for(*hello, stream.peer());
    if (!stream.seat) {
      const std::string reason = "the node's limit of open files leaves no room for another such connection";
      reject(std::move(stream), reason);
      report(call, reason);
      return forget(call);
    }
    objection = route_(*hello, stream);
  }
  if (!objection) return forget(call);
  reject(std::move(stream), *objection);
  turn_away(call, *objection);
}

/// One holder's calls to shards do not use up its calls to the node itself, such as those of `status`. A
/// peer's call has its seat only while it waits for its worker, which may be stuck.
Seat Listener::seat_for(const protocol::Hello& hello, const trust::Peer* caller) {
  if (const auto* peer = std::get_if<protocol::PeerPurpose>(&hello.purpose))
    return seats_.take(fmt::format("peers of {}", peer->to.worker), true);
  return seats_.take(fmt::format("{} {}", caller != nullptr ? caller->label() : "", hello.purpose.index()),
                     caller == nullptr || caller->operates());
}

void Listener::report(Calls::iterator call, const std::string& reason) {
  if (++reports_ <= reports_per_second) station_.warn(fmt::format("turned away {}: {}", call->from, reason));
}

void Listener::turn_away(Calls::iterator call, const std::string& reason) {
  report(call, reason);
  ++failures_[call->from];
  forget(call);
}

void Listener::forget(Calls::iterator call) {
  if (call->connection) call->connection->close();
  if (--calls_from_[call->from] == 0) calls_from_.erase(call->from);
  calls_.erase(call);
}

std::optional<std::string> Listener::objection_to(const protocol::Hello& hello,
                                                  const trust::Peer* caller) const {
  const auto* peer = std::get_if<protocol::PeerPurpose>(&hello.purpose);
  if ((peer || hello.federation) && hello.federation != station_.federation) {
    return fmt::format(
        "the node belongs to another federation ({:016x}; the caller's is {:016x}). One that was restored "
        "from a backup is another, and lacks what was saved after that",
        station_.federation, hello.federation.value_or(0));
  }
  if (!peer) return std::nullopt;
  if (peer->plan != station_.plan)
    return "the two nodes were created from different plans, or one has missed a change";
  if (peer->to.node != station_.node) {
    return fmt::format("the address is node {}'s, but the caller's cluster file gives it to another",
                       station_.spec_of(station_.node).name);
  }
  const std::shared_ptr<const NodeMap> map = station_.nodes.get();
  const auto& nodes = map->cluster().nodes;
  if (peer->from.node == station_.node || !map->has(peer->from)) {
    station_.met_unknown_node();
    return "the caller is none of the cluster's other workers";
  }
  const std::string& claimed = nodes[peer->from.node].name;
  if (station_.credentials && (caller->role != trust::Role::node || caller->name != claimed))
    return fmt::format("the caller claims to be node {}, but its certificate is {}'s", claimed,
                       caller->label());
  const std::vector<std::string> differences = station_.arithmetic.differences_from(peer->arithmetic);
  if (differences.empty() || !station_.computing_alike.contains(peer->from.node)) return std::nullopt;
  return fmt::format(
      "{} and {} would compute other bytes for a shard that they share. These differ: {}. The first has {}, "
      "and "
      "the second {}",
      claimed, nodes[station_.node].name, fmt::join(differences, ", "), peer->arithmetic.host,
      station_.arithmetic.host);
}

void Listener::each_second() {
  const auto now = std::chrono::steady_clock::now();
  for (auto next = calls_.begin(); next != calls_.end();) {
    if (const auto call = next++; call->due < now) forget(call);
  }
  for (const auto& [from, failures] : std::exchange(failures_, {})) {
    if (failures >= failures_per_second)
      station_.warn(
          fmt::format("stopped taking calls from {} for up to a second, after {} were refused or broken off",
                      from, failures));
  }
  reports_ = 0;
  if (station_.credentials) refresh_credentials();
  sweep_.expires_after(1s);
  sweep_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) each_second();
  });
}

void Listener::refresh_credentials() {
  try {
    if (station_.credentials->refresh()) station_.warn("has taken up new certificates");
  } catch (const Error& error) {
    station_.warn(fmt::format("keeps its earlier certificates: {}", error.what()));
  }
  const auto now = std::chrono::steady_clock::now();
  const Duration left = station_.credentials->time_left();
  if (left > trust::renewal_margin || now < next_reminder_) return;
  next_reminder_ = now + 1h;
  station_.warn(fmt::format("its certificate has {} hours left; run `tagwarden certify --renew`",
                            std::max<std::int64_t>(0, left / 1h)));
}

}  // namespace tw::net
