#include "client/canvass.hpp"

#include <sys/resource.h>

namespace tw::client {

void canvass(Hub& hub, std::vector<Errand>& errands, Duration timeout) {
  if (errands.empty()) return;
  raise_open_file_limit();
  std::vector<std::unique_ptr<Connection>> connections(errands.size());
  std::size_t unfinished = errands.size();
  std::promise<void> finished;
  const std::future<void> all_finished = finished.get_future();
  const auto finish = [&](std::size_t errand) {
    connections[errand].reset();
    if (--unfinished == 0) finished.set_value();
  };

  hub.run([&] {
    for (std::size_t i = 0; i < errands.size(); ++i) {
      const auto on_frame = [&, i](ByteView frame) {
        errands[i].answer = copy_of(frame);
        finish(i);
      };
      const auto on_closed = [&, i](const std::string& cause) {
        errands[i].failure = cause;
        finish(i);
      };
      connections[i] = std::make_unique<Connection>(
          hub.io(), hub.topology().address_of(errands[i].node), errands[i].purpose,
          hub.topology().credentials, &hub.topology(), Connection::Handlers{on_frame, on_closed});
      append(connections[i]->outgoing(), errands[i].frames);
    }
  });
  all_finished.wait_until(instant_in(timeout));
  hub.run([&] { connections.clear(); });
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tw::client
