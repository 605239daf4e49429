#include "client/clock_poll.hpp"

#include <algorithm>

namespace tw::client {
namespace {

constexpr std::size_t most_calls = 4;
constexpr Duration first_rest = std::chrono::milliseconds{50};
constexpr Duration longest_rest = std::chrono::seconds{1};

/// A node reads its clock as it greets the caller.
Duration ahead_of_boot(const ClockSample& sample) { return sample.told - sample.asked; }

}  // namespace

bool agrees_with_host(const ClockSample& sample, Duration origin) {
  FederationClock trial{{.wall = [origin] { return os::wall_time() - origin; }}};
  trial.take(sample);
  return !trial.check().wrong;
}

ClockPoll::ClockPoll(boost::asio::io_context& io, const Topology& topology, NodeId first,
                     const std::optional<ClockSample>& confirmed, Duration patience, Handlers handlers)
    : io_(io),
      topology_(topology),
      patience_(patience),
      handlers_(std::move(handlers)),
      last_called_(first),
      round_begins_(io, [this] { begin_round(); }),
      round_ends_(io, [this] { end_round(); }) {
  if (confirmed) confirmed_.push_back(*confirmed);
  begin_round();
}

void ClockPoll::begin_round() {
  const std::size_t nodes = topology_.nodes.size();
  for (std::size_t left = nodes - confirmed_.size(); left > 0 && calls_.size() < most_calls; --left) {
    last_called_ = static_cast<NodeId>((last_called_ + 1) % nodes);
    if (topology_.nodes[last_called_].retired) continue;
    const std::size_t call = calls_.size();
    calls_.push_back(std::make_unique<Connection>(
        io_, topology_.address_of(last_called_), protocol::DirectoryPurpose{}, topology_.credentials,
        &topology_,
        Connection::Handlers{[this, call, asked = boot_time()](ByteView /*overview*/) { hear(call, asked); },
                             [this, call](const std::string& /*cause*/) { hang_up(call); }}));
    calls_.back()->send(protocol::Question{protocol::Describe{}});
  }
  round_ends_.set(calls_.empty() ? Duration{} : patience_);
}

void ClockPoll::hear(std::size_t call, Duration asked) {
  const protocol::Welcome welcome = calls_[call]->welcome();
  hang_up(call);
  if (welcome.is_unconfirmed) return;
  const ClockSample sample{asked, boot_time(), welcome.now};
  // One that came before has disagreed with the host, so the middle one decides.
  if (confirmed_.empty() && agrees_with_host(sample, topology_.origin)) {
    for (std::unique_ptr<Connection>& other : calls_) other.reset();
    round_ends_.set({});
  }
  confirmed_.push_back(sample);
}

void ClockPoll::hang_up(std::size_t call) {
  calls_[call].reset();
  if (std::ranges::count(calls_, nullptr, &std::unique_ptr<Connection>::get) == std::ssize(calls_))
    round_ends_.set({});
}

void ClockPoll::end_round() {
  calls_.clear();
  if (confirmed_.empty()) {
    rest_ = std::clamp(2 * rest_, first_rest, longest_rest);
    round_begins_.set(jittered(rest_));
    return handlers_.in_vain();
  }
  std::ranges::sort(confirmed_, {}, ahead_of_boot);
  const Duration host = os::wall_time() - topology_.origin - boot_time();
  handlers_.done(
      std::ranges::min(confirmed_[(confirmed_.size() - 1) / 2], confirmed_[confirmed_.size() / 2], {},
                       [host](const ClockSample& sample) { return abs(ahead_of_boot(sample) - host); }));
}

}  // namespace tw::client
