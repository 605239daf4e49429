#include "client/io_thread.hpp"
#include "tagwarden/client_task.hpp"

namespace tw {

/// For the thread alone.
class ClientTask::Running final : public client::IoThread::Member {
 public:
  Running(client::IoThread& thread, std::function<Duration()> step)
      : thread_(thread), step_(std::move(step)) {}

  void start() {
    if (step_) alarm_.emplace(thread_.io, [this] { thread_.stir(*this); }).set({});
  }

  void wake() {
    if (alarm_) thread_.stir(*this);
  }

  void stop() {
    alarm_.reset();
    step_ = nullptr;
    unlink();
  }

 private:
  void fetch_ahead(Duration /*now*/) const override {}
  void take_turn(bool /*has_datagrams*/) override { alarm_->set(step_()); }

  client::IoThread& thread_;
  std::function<Duration()> step_;
  std::optional<client::Alarm> alarm_;
};

ClientTask::ClientTask(const ClientThread& thread, std::function<Duration()> step)
    : thread_(thread.thread_),
      // A child of `fork` leaves it as it is.
      running_(new Running(*thread_, std::move(step)), [home = thread_->home](const Running* running) {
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
  if (thread_->is_this_one()) return running_->wake();
  boost::asio::post(thread_->io, [running = running_] { running->wake(); });
}

}  // namespace tw
