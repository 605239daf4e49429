#include "client/exit_calls.hpp"

#include <thread>

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration exit_wait_per_node = 2ms;
/// A node leaves a stuck worker or driver behind before this.
constexpr Duration longest_exit = 20s;
constexpr int most_exit_calls = 4;
constexpr Duration between_exit_calls = 250ms;
/// Nothing listens at a node's address between two of its processes.
constexpr Duration longest_restart = 3s;
constexpr Duration between_looks = 50ms;

Duration wait_for(const std::vector<Errand>& calls) { return exit_wait + exit_wait_per_node * calls.size(); }

/// No other failure of a call says anything of the process.
bool is_refused(const Errand& errand) {
  const boost::system::error_code refused = boost::asio::error::connection_refused;
  return errand.closed && !errand.answer && errand.failure == refused.message();
}

bool is_exiting(const Bytes& answer) try {
  return std::holds_alternative<protocol::Exiting>(from_bytes<protocol::Answer>(answer));
} catch (const DecodeError&) {
  return false;
}

/// It only looks, since a node that has started again is in no stop.
void add_those_that_return(Hub& hub, std::vector<Errand> gone, std::set<NodeId>& remaining) {
  for (Errand& call : gone) {
    call.frames.clear();
    framing::append_frame(call.frames, protocol::Question{protocol::GetNodeChanges{}});
  }
  for (const Instant end = instant_in(longest_restart); !gone.empty() && steady_now() < end;) {
    std::this_thread::sleep_for(between_looks);
    std::vector<Errand> errands = gone;
    canvass(hub, errands, wait_for(gone));
    for (const Errand& errand : errands) {
      if (!is_refused(errand)) remaining.insert(errand.node);
    }
    std::erase_if(gone, [&](const Errand& call) { return remaining.contains(call.node); });
  }
}

}  // namespace

std::set<NodeId> call_to_exit(Hub& hub, std::vector<Errand> calls, const std::set<NodeId>& running,
                              bool awaits) {
  const Duration wait = wait_for(calls);
  if (!awaits) {
    canvass(hub, calls, wait);
    return {};
  }
  std::set<NodeId> remaining;
  std::vector<Errand> gone;  // Without a word.
  // One that another coordinator has told may hang up without a word, and is then called again.
  for (int calls_left = most_exit_calls; calls_left-- > 0 && !calls.empty();) {
    std::vector<Errand> errands = calls;
    canvass(hub, errands, wait, longest_exit);
    std::vector<Errand> again;
    for (std::size_t i = 0; i < errands.size(); ++i) {
      const Errand& errand = errands[i];
      if (is_refused(errand)) {
        gone.push_back(std::move(calls[i]));
      } else if (errand.closed && !errand.answer && calls_left > 0) {
        again.push_back(std::move(calls[i]));
      } else if (!errand.closed || !errand.answer || !is_exiting(*errand.answer)) {
        remaining.insert(errand.node);
      }
    }
    calls = std::move(again);
    if (!calls.empty()) std::this_thread::sleep_for(between_exit_calls);
  }
  // An `apply` may have told them first, and they then start again.
  const auto was_running = [&](const Errand& call) { return running.contains(call.node); };
  if (running.empty() || std::ranges::any_of(gone, was_running))
    add_those_that_return(hub, std::move(gone), remaining);
  return remaining;
}

}  // namespace tw::client
