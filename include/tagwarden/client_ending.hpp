#pragma once

// Puts off the end of a program by a signal until its devices are stopped.

#include <semaphore.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "tagwarden/client_age.hpp"
#include "tagwarden/client_line.hpp"

namespace tw::detail {

/// While one exists, a SIGTERM, SIGINT or SIGHUP that would end the program at once first has `is_done`
/// called until it returns true. A signal that the program handles, ignores or blocks stays its own affair.
class DutyAtSignal {
 public:
  /// `is_done` must not block. It is called on another thread.
  explicit DutyAtSignal(std::function<bool()> is_done) : list_(own_list()) {
    const std::scoped_lock lock(list_.mutex);
    if (!list_.has_thread) start_thread(list_);
    place_ = list_.duties.insert(list_.duties.end(), std::move(is_done));
    list_.has_duties = true;
    replace_handlers(SIG_DFL, on_signal);
  }

  DutyAtSignal(const DutyAtSignal&) = delete;
  DutyAtSignal& operator=(const DutyAtSignal&) = delete;

  ~DutyAtSignal() {
    await_end_if_signalled();
    const std::scoped_lock lock(list_.mutex);
    list_.duties.erase(place_);
    list_.has_duties = !list_.duties.empty();
    if (list_.has_duties) return;
    replace_handlers(on_signal, SIG_DFL);
    list_.passed_on = 0;
    ::sem_post(&list_.woken);
  }

  /// For a runtime that puts back the default action, because it has not seen the handlers being set.
  static void renew_handlers() {
    const List* const list = latest_list();
    if (is_own(list) && list->has_duties && list->signal == 0) replace_handlers(SIG_DFL, on_signal);
  }

 private:
  using Handler = void (*)(int);
  using Duties = std::list<std::function<bool()>>;

  static constexpr Duration patience = std::chrono::seconds{5};

  /// One for each process. It is never destroyed, since a signal may come at any time.
  struct List {
    List() {
      ::sem_init(&woken, 0, 0);
      std::atexit(await_end_if_signalled);
    }

    const pid_t process = ::getpid();
    sem_t woken{};
    std::atomic<int> signal = 0;
    std::atomic<int> passed_on = 0;  // By a handler of the program's own.
    std::atomic<bool> has_duties = false;
    std::mutex mutex;
    Duties duties;
    bool has_thread = false;
  };

  /// It may be the parent's, after a fork.
  static std::atomic<List*>& latest_list() {
    static std::atomic<List*> list = nullptr;
    return list;
  }

  static bool is_own(const List* list) { return list != nullptr && list->process == ::getpid(); }

  static List& own_list() {
    List* known = latest_list();
    if (is_own(known)) return *known;
    auto list = std::make_unique<List>();
    return latest_list().compare_exchange_strong(known, list.get()) ? *list.release() : *known;
  }

  static Handler handler_of(int signal) {
    struct sigaction action {};
    ::sigaction(signal, nullptr, &action);
    return action.sa_handler;
  }

  static void replace_handlers(Handler from, Handler to) {
    for (const int signal : {SIGHUP, SIGINT, SIGTERM}) {
      if (handler_of(signal) == from) std::signal(signal, to);
    }
  }

  /// It returns at once, since its thread may hold a lock that a fail-safe needs.
  static void on_signal(int signal) {
    List* const list = latest_list();
    if (handler_of(signal) == on_signal) {
      if (is_own(list)) list->signal = signal;
      if (!is_own(list) || !list->has_duties) end_by(signal);
    } else {
      // A later handler passes it on either to die of it, or before an orderly end, which gets some time. To
      // many programs a SIGHUP means no end at all.
      if (signal == SIGHUP || !is_own(list) || !list->has_duties) return;
      list->passed_on = signal;
    }
    ::sem_post(&list->woken);
  }

  /// The signal may have cut a wait short, so that the program is now on its way out.
  static void await_end_if_signalled() {
    const List* const list = latest_list();
    while (is_own(list) && list->signal != 0) ::pause();
  }

  static void start_thread(List& list) {
    sigset_t all;
    ::sigfillset(&all);
    sigset_t before;
    ::pthread_sigmask(SIG_SETMASK, &all, &before);
    const auto restore = [](const sigset_t* mask) { ::pthread_sigmask(SIG_SETMASK, mask, nullptr); };
    const std::unique_ptr<sigset_t, decltype(restore)> guard(&before, restore);
    std::thread{serve, std::ref(list)}.detach();
    list.has_thread = true;
  }

  /// It ends with the last duty, or it would keep alive a process whose other threads have ended.
  static void serve(List& list) {
    std::unique_lock lock(list.mutex);
    for (Duration give_up = forever; !list.duties.empty() || list.signal != 0; lock.lock()) {
      const int signal = list.signal != 0 ? list.signal : list.passed_on;
      give_up = signal == 0 ? forever : std::min(give_up, boot_time() + patience);
      if (signal == 0) {
        lock.unlock();
        ::sem_wait(&list.woken);
        continue;
      }
      bool all_done = true;
      for (const auto& is_done : list.duties) all_done = is_done() && all_done;
      if ((all_done && list.signal != 0) || boot_time() > give_up) {
        await_lines();
        end_by(signal);
      }
      lock.unlock();
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
    }
    list.has_thread = false;
  }

  [[noreturn]] static void end_by(int signal) {
    std::signal(signal, SIG_DFL);
    sigset_t only;
    ::sigemptyset(&only);
    ::sigaddset(&only, signal);
    ::pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
    std::raise(signal);
    constexpr int signalled = 128;  // A container's first process does not die of its own signal.
    std::_Exit(signalled + signal);
  }

  List& list_;
  Duties::iterator place_;
};

}  // namespace tw::detail
