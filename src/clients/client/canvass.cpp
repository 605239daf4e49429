#include "client/canvass.hpp"

#include <sys/resource.h>

#include <atomic>
#include <set>

#include "client/turnstile.hpp"

namespace tw::client {
namespace {

constexpr Duration wait_for_absent = std::chrono::milliseconds{400};

bool is_to_stay(const Errand& errand) { return errand.kept != nullptr && errand.answer; }

}  // namespace

void canvass(Hub& hub, std::vector<Errand>& errands, Duration timeout, Duration linger,
             const std::function<bool(const std::vector<NodeId>&)>& are_absent) {
  if (errands.empty()) return;
  raise_open_file_limit();
  std::vector<std::unique_ptr<Connection>> connections(errands.size());
  std::size_t unfinished = errands.size();
  std::promise<void> finished;
  const std::future<void> all_finished = finished.get_future();
  std::atomic<Instant> moved_at = steady_now();
  std::atomic<std::size_t> lingering = 0;
  timeout = std::min<Duration>(timeout, std::chrono::hours{24});
  std::optional<Turnstile> turnstile;
  const auto finish = [&](std::size_t errand) {
    turnstile->finish(errand);
    if (!is_to_stay(errands[errand])) connections[errand].reset();
    if (--unfinished == 0) finished.set_value();
  };

  const auto start = [&](std::size_t i) {
    const auto on_frame = [&, i](ByteView frame) {
      if (errands[i].answer) return;
      errands[i].met = connections[i]->welcome().node;
      if (errands[i].met != errands[i].node && !errands[i].is_for_any) {
        errands[i].failure = "another node has its address";
        return finish(i);
      }
      errands[i].answer = copy_of(frame);
      moved_at = steady_now();
      if (linger == Duration{}) return finish(i);
      ++lingering;
      turnstile->finish(i);
    };
    const auto on_closed = [&, i](const std::string& cause) {
      if (is_to_stay(errands[i])) return;
      errands[i].failure = cause;
      errands[i].closed = true;
      if (errands[i].answer) --lingering;
      finish(i);
    };
    std::optional<Address>& address = errands[i].address;
    if (!address) address = hub.topology().address_of(errands[i].node);
    if (errands[i].kept != nullptr) connections[i] = std::move(*errands[i].kept);
    if (connections[i] && !connections[i]->has_closed()) {
      connections[i]->set_handlers({on_frame, on_closed});
    } else {
      connections[i] =
          std::make_unique<Connection>(hub.io(), *address, errands[i].purpose, hub.topology().credentials,
                                       &hub.topology(), Connection::Handlers{on_frame, on_closed});
    }
    append(connections[i]->outgoing(), errands[i].frames);
    connections[i]->flush();
    moved_at = steady_now();
  };

  hub.run([&] {
    turnstile.emplace(hub.io(), most_handshakes,
                      std::min<Duration>(timeout / 4, std::chrono::milliseconds{500}), start);
    for (std::size_t i = 0; i < errands.size(); ++i) turnstile->enqueue(i);
  });
  const auto rest_are_absent = [&] {
    std::vector<NodeId> silent;
    for (std::size_t i = 0; i < errands.size(); ++i) {
      if (connections[i] && !connections[i]->has_spoken()) silent.push_back(errands[i].node);
    }
    return silent.size() == unfinished && are_absent(silent);
  };
  // A thousand handshakes take this thread a while, and that is not the nodes' fault.
  while (all_finished.wait_until(std::min(moved_at.load() + timeout, instant_in(wait_for_absent / 4))) !=
         std::future_status::ready) {
    const Duration quiet = steady_now() - moved_at.load();
    if (quiet >= timeout || (are_absent && quiet >= wait_for_absent && hub.run(rest_are_absent))) break;
  }
  while (lingering > 0 && steady_now() < moved_at.load() + linger)
    all_finished.wait_for(std::chrono::milliseconds{10});
  hub.run([&] {
    turnstile.reset();
    for (std::size_t i = 0; i < errands.size(); ++i) {
      if (!is_to_stay(errands[i])) continue;
      connections[i]->set_handlers({[](ByteView /*frame*/) {}, [](const std::string& /*cause*/) {}});
      *errands[i].kept = std::move(connections[i]);
    }
    connections.clear();
  });
}

std::vector<NodeId> look_at_seeds(Hub& hub, const std::vector<Errand>& errands, Duration timeout) {
  std::set<NodeId> missing;
  for (const Errand& errand : errands) {
    if (!errand.answer) missing.insert(errand.node);
  }
  if (missing.empty()) return {};
  std::vector<Errand> calls;
  for (const Address& seed : hub.run([&] { return hub.directory().unlisted_seeds(); })) {
    Errand& call = calls.emplace_back(
        make_errand(none, protocol::DirectoryPurpose{}, protocol::Question{protocol::GetNodeChanges{}}));
    call.address = seed;
    call.is_for_any = true;
  }
  canvass(hub, calls, timeout);
  std::vector<NodeId> found;
  for (const Errand& call : calls) {
    const NodeId node = call.met.value_or(none);
    if (missing.erase(node) == 0) continue;
    hub.run([&] { hub.directory().correct(node, call.address.value()); });
    found.push_back(node);
  }
  return found;
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tw::client
