#include "client/clock_poll.hpp"

#include <algorithm>

namespace tw::client {
namespace {

constexpr std::size_t most_calls = 4;

/// A node reads its clock as it greets the caller.
Duration ahead_of_boot(const ClockSample& sample) { return sample.told - sample.asked; }

}  // namespace

ClockPoll::ClockPoll(boost::asio::io_context& io, const Topology& topology, NodeId first,
                     const ClockSample& sample, Duration patience,
                     std::function<void(const ClockSample&)> done)
    : origin_(topology.origin), done_(std::move(done)), samples_{sample}, alarm_(io, [this] { finish(); }) {
  for (std::size_t call = 0; call < std::min(most_calls, topology.nodes.size() - 1); ++call) {
    const auto answered = [this, call, asked = boot_time()](ByteView /*overview*/) {
      samples_.push_back({asked, boot_time(), calls_[call]->welcome().now});
      hang_up(call);
    };
    calls_.push_back(std::make_unique<Connection>(
        io, topology.address_of(static_cast<NodeId>((first + 1 + call) % topology.nodes.size())),
        protocol::DirectoryPurpose{}, topology.credentials, &topology,
        Connection::Handlers{answered, [this, call](const std::string& /*cause*/) { hang_up(call); }}));
    calls_.back()->send(protocol::Question{protocol::Describe{}});
  }
  alarm_.set(patience);
}

void ClockPoll::hang_up(std::size_t call) {
  calls_[call].reset();
  if (std::ranges::count(calls_, nullptr, &std::unique_ptr<Connection>::get) == std::ssize(calls_))
    alarm_.set({});
}

void ClockPoll::finish() {
  calls_.clear();
  std::ranges::sort(samples_, {}, ahead_of_boot);
  const Duration host = os::wall_time() - origin_ - boot_time();
  done_(std::ranges::min(samples_[(samples_.size() - 1) / 2], samples_[samples_.size() / 2], {},
                         [host](const ClockSample& sample) { return abs(ahead_of_boot(sample) - host); }));
}

}  // namespace tw::client
