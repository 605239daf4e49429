#include "node/side_thread.hpp"

#include <boost/asio/post.hpp>

namespace tw::node {

SideThread::SideThread(containment::Containment& containment, std::string name,
                       std::function<void(Verdicts)> after_job)
    : after_job_(std::move(after_job)), thread_([this, &containment, name = std::move(name)] {
        ::pthread_setname_np(::pthread_self(), name.c_str());
        const containment::Containment::Guard guard{containment};
        jobs_.run();
      }) {}

void SideThread::post(std::function<void()> job) {
  boost::asio::post(jobs_, [this, job = std::move(job)]() mutable {
    std::exchange(job, nullptr)();
    after_job_(containment::Containment::Guard::take_verdicts());
  });
}

}  // namespace tw::node
