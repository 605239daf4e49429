#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/intrusive/list.hpp>
#include <filesystem>
#include <future>
#include <map>
#include <thread>

#include "base/random.hpp"
#include "client/alarm.hpp"
#include "client/delay_line.hpp"
#include "client/fetch_ahead.hpp"
#include "client/fork_guard.hpp"
#include "courier/datagram_batches.hpp"
#include "courier/tunnel.hpp"
#include "os/governed_priority.hpp"
#include "os/queueing.hpp"
#include "tagwarden/client_process.hpp"

namespace tw::detail {
class Crew;
}

namespace tw::client {

class SharedReleases;

/// The thread that does the I/O of one client, or of many. In each turn it runs what was posted, reads the
/// sockets that have datagrams, rings the alarms that are due, and serves each task and tunnel that any of
/// those touched.
class IoThread {
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  /// What a member is stirred for. Members with the same work are served one after another, so that its code
  /// stays in the nearest cache, and the kernel's too.
  enum class Work : std::uint8_t { reading, sending, opening, answering, stepping, writing };

  /// A tunnel or a task.
  class Member : public Hook {
   public:
    virtual ~Member() = default;
    /// As fetch_ahead.hpp says, for what its next turn will use. The first lines of it have come already.
    [[nodiscard]] virtual bool fetch_ahead(unsigned depth, Duration now) const = 0;
    /// `has_datagrams` says that its socket may have some, all of which it must read.
    virtual void take_turn(bool has_datagrams) = 0;

   protected:
    [[nodiscard]] bool has_datagrams() const { return has_datagrams_; }

   private:
    friend class IoThread;

    bool has_datagrams_ = false;
  };

  /// A child of `fork` leaves it as it is.
  static std::shared_ptr<IoThread> start() {
    return {new IoThread, [](const IoThread* thread) {
              if (thread->home.is_this_one()) delete thread;
            }};
  }

  ~IoThread();
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;

  /// Returns false if the system will not have it. Call `forget` before closing the socket.
  bool watch(int socket, Member& member) const;
  void forget(int socket) const;
  /// It gets one turn for all that it is stirred for until then, so that one packet takes it all.
  void stir(Member& member, Work work) {
    if (!member.is_linked()) stirred_.at(static_cast<std::size_t>(work)).push_back(member);
  }

  /// Only this thread counts, so it need not lock the bus.
  void count_datagram() {
    datagrams.store(datagrams.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  [[nodiscard]] bool is_this_one() const { return id_ == std::this_thread::get_id(); }

  /// Runs `work` on the thread, and waits for its result.
  template <class Job>
  auto run(Job work) {
    if (is_this_one()) return work();
    std::packaged_task<decltype(work())()> task(std::move(work));
    auto result = task.get_future();
    boost::asio::post(io, [task = std::move(task)]() mutable { task(); });
    return result.get();
  }

  /// It has yet to handle some of what has come, so silence proves nothing.
  [[nodiscard]] bool is_behind() const { return is_behind_; }

  const detail::HomeProcess home;
  boost::asio::io_context io{1};
  net::DatagramReader reader{8, net::Tunnel::max_datagram_bytes};
  net::DatagramWriter writer;
  Bytes arrived;  // Room for the frames of one packet.
  Bytes scratch;  // And for one that is about to be sent.
  std::size_t clients = 0;
  /// What the last `ClientTask::wake` on this thread has read, for its caller to fetch ahead next time.
  std::array<const void*, 2> last_woken{};
  std::atomic<std::uint64_t> datagrams = 0;
  os::GovernedPriority priority;
  std::array<std::weak_ptr<detail::Crew>, 2> crews;  // For its roamers' fail-safes: ordinary, and real-time.
  std::map<std::filesystem::path, std::weak_ptr<SharedReleases>> releases;
  DelayLine::Air air{std::mt19937_64{random_number()}};

 private:
  using Members = boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>>;

  IoThread();

  void take_turns();
  /// These return whether there was any work.
  bool turn();
  bool serve_stirred();
  static void serve_batch(Members& members);
  void rest(Instant turn_began, unsigned idle_turns);
  void wait_for_work();

  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> keep_running_{io.get_executor()};
  Alarms& alarms_ = boost::asio::use_service<Alarms>(io);
  // Asio would make a system call for each wait on a socket, so the members' are in an epoll set of their
  // own.
  int sockets_;
  boost::asio::posix::stream_descriptor awaited_sockets_{io};  // The same, until the thread is busy.
  os::Queueing queueing_;
  bool awaits_sockets_ = false;
  bool is_behind_ = false;
  std::atomic<std::thread::id> id_;
  std::array<Members, static_cast<std::size_t>(Work::writing) + 1> stirred_;
  std::thread thread_;
};

}  // namespace tw::client
