#include "client/io_thread.hpp"

#include <sys/epoll.h>

#include <boost/container/static_vector.hpp>
#include <boost/range/algorithm_ext/erase.hpp>

#include "courier/gathering.hpp"
#include "trust/thread_state.hpp"

namespace tw::client {
namespace {

/// Handshakes must not hold up the clients that are at work.
constexpr Duration longest_run_of_handlers = std::chrono::milliseconds{1};
/// To begin and end a wait for the sockets, the kernel walks them all. So the more there are, the longer the
/// thread goes on looking by itself.
constexpr std::size_t clients_for_idle_turn = 8;
constexpr std::size_t most_sockets_in_turn = 512;
/// What they use must fit in the second-level cache.
constexpr std::size_t members_in_batch = 32;

}  // namespace

IoThread::IoThread() : sockets_(::epoll_create1(EPOLL_CLOEXEC)) {
  if (sockets_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a client's thread");
  alarms_.leave_to_thread();
  thread_ = std::thread{&IoThread::take_turns, this};
}

IoThread::~IoThread() {
  io.stop();
  thread_.join();
  if (!awaited_sockets_.is_open()) ::close(sockets_);
}

bool IoThread::watch(int socket, Member& member) const {
  epoll_event wanted{.events = EPOLLIN | EPOLLET, .data = {.ptr = &member}};
  return ::epoll_ctl(sockets_, EPOLL_CTL_ADD, socket, &wanted) == 0;
}

// Closing is not enough, since a child of `fork` may hold the socket open.
void IoThread::forget(int socket) const { ::epoll_ctl(sockets_, EPOLL_CTL_DEL, socket, nullptr); }

void IoThread::take_turns() {
  id_ = std::this_thread::get_id();
  ::pthread_setname_np(::pthread_self(), "tw-client");
  for (unsigned idle_turns = 0; !io.stopped();) {
    const Instant began = steady_now();
    idle_turns = turn() ? 0 : idle_turns + 1;
    const Instant ended = steady_now();
    if (!is_behind_) rest(began, idle_turns);
    priority.account(ended - began, steady_now() - ended);
  }
  const auto no_fork = hold_off_forks();
  trust::release_thread();
}

void IoThread::rest(Instant turn_began, unsigned idle_turns) {
  // A reading and its command each pass here, so it takes more clients than at a node to be worth the wait.
  const Duration gathering = std::max(net::gathering_for(clients) / 2, net::gathering_for(clients / 2));
  if (idle_turns > clients / clients_for_idle_turn || gathering == Duration{}) return wait_for_work();
  if (awaited_sockets_.is_open()) awaited_sockets_.release();
  std::this_thread::sleep_until(
      turn_began + net::stretched(gathering, queueing_.usual_wait(turn_began.time_since_epoch())));
}

bool IoThread::turn() {
  is_behind_ = false;
  for (const Instant end = instant_in(longest_run_of_handlers); !is_behind_ && io.poll_one() > 0;)
    is_behind_ = steady_now() > end;
  std::array<epoll_event, most_sockets_in_turn> events;  // NOLINT(*-member-init): the kernel fills it.
  const int count = std::max(0, ::epoll_wait(sockets_, events.data(), events.size(), 0));
  for (const epoll_event& event : std::span{events}.first(count)) prefetch(event.data.ptr);
  for (const epoll_event& event : std::span{events}.first(count)) {
    auto& member = *static_cast<Member*>(event.data.ptr);
    member.has_datagrams_ = true;
    stir(member, Work::reading);
  }
  // Alarms come second, or a thread that was held up would take that for the nodes' silence.
  const bool served = serve_stirred();
  alarms_.ring_due(steady_now());
  return serve_stirred() || served;
}

bool IoThread::serve_stirred() {
  bool served = false;
  for (; !std::ranges::all_of(stirred_, &Members::empty); served = true) {
    for (Members& members : stirred_) {
      if (!members.empty()) serve_batch(members);
    }
  }
  return served;
}

void IoThread::serve_batch(Members& members) {
  const Duration now = steady_time();
  boost::container::static_vector<const Member*, members_in_batch> batch;
  for (auto next = members.begin(); next != members.end() && batch.size() < members_in_batch; ++next)
    batch.push_back(&*next);
  std::size_t left = batch.size();
  for (unsigned depth = 0; !batch.empty(); ++depth)
    boost::remove_erase_if(batch, [&](const Member* member) { return !member->fetch_ahead(depth, now); });
  for (; left > 0 && !members.empty(); --left) {
    Member& member = members.front();
    members.pop_front();
    member.take_turn(std::exchange(member.has_datagrams_, false));
  }
}

void IoThread::wait_for_work() {
  if (!awaited_sockets_.is_open()) awaited_sockets_.assign(sockets_);
  if (!std::exchange(awaits_sockets_, true)) {
    awaited_sockets_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                [this](boost::system::error_code /*error*/) { awaits_sockets_ = false; });
  }
  alarms_.wake_in_time();
  io.run_one();
}

}  // namespace tw::client
