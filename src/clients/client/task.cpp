#include "client/io_thread.hpp"
#include "tagwarden/client_task.hpp"

namespace tw {

/// For the thread alone.
class ClientTask::Running final : public client::IoThread::Member, public Dense {
 public:
  Running(client::IoThread& thread, std::function<Duration()> step, FetchAhead fetch_ahead)
      : thread_(thread), step_(std::move(step)), fetch_ahead_(std::move(fetch_ahead)) {}

  void start() {
    if (step_) alarm_.emplace(thread_.io, [this] { thread_.stir(*this, Work::stepping); }).set({});
  }

  void wake() {
    if (alarm_) thread_.stir(*this, Work::answering);
  }

  void stop() {
    alarm_.reset();
    step_ = nullptr;
    fetch_ahead_ = nullptr;
    unlink();
  }

 private:
  using Work = client::IoThread::Work;

  [[nodiscard]] bool fetch_ahead(unsigned depth, Duration /*now*/) const override {
    if (depth > 0) return fetch_ahead_ && fetch_ahead_(depth - 1);
    prefetch_all(this);
    return true;
  }
  void take_turn(bool /*has_datagrams*/) override { alarm_->set(step_()); }

  client::IoThread& thread_;
  std::function<Duration()> step_;
  FetchAhead fetch_ahead_;
  std::optional<client::Alarm> alarm_;
};

ClientTask::ClientTask(const ClientThread& thread, std::function<Duration()> step, FetchAhead fetch_ahead)
    : thread_(thread.thread_),
      // A child of `fork` leaves it as it is.
      running_(new Running(*thread_, std::move(step), std::move(fetch_ahead)),
               [home = thread_->home](const Running* running) {
                 if (home.is_this_one()) delete running;
               }) {
  thread_->home.require("client thread");
  boost::asio::post(thread_->io, [running = running_] { running->start(); });
}

ClientTask::~ClientTask() {
  if (thread_->home.is_this_one()) thread_->run([this] { running_->stop(); });
}

void ClientTask::wake() {
  thread_->home.require("client thread");
  if (!thread_->is_this_one()) {
    boost::asio::post(thread_->io, [running = running_] { running->wake(); });
    return;
  }
  thread_->last_woken = {this, running_.get()};
  running_->wake();
}

}  // namespace tw
