#include "net/edge.hpp"

#include <fmt/core.h>
#include <linux/filter.h>

#include "net/datagram_socket.hpp"
#include "net/listener.hpp"

namespace tw::net {
namespace {

/// A thread's turn costs as much as several packets, so the next thread is used only once one has this many.
constexpr std::size_t tunnels_to_fill_thread = 64;

}  // namespace

Edge::Edge(const Station& station, std::size_t threads, bool realtime) {
  for (std::size_t number = threads; number-- > 0;)
    threads_.emplace_front(station, number, realtime, threads_.empty() ? nullptr : &threads_.front());
}

void Edge::claim(const Tcp::endpoint& address) {
  if (claimed_) return;
  std::vector<Udp::socket> sockets;
  try {
    while (sockets.size() < threads_.size()) {
      open_shared(sockets.emplace_back(io_), address.address());
      sockets.back().bind({address.address(), address.port()});
    }
  } catch (const boost::system::system_error&) {
    return;
  }
  // The kernel gives each datagram to the socket that its first byte names, in the order of their binding.
  std::array<sock_filter, 3> steps{{{BPF_LD | BPF_B | BPF_ABS, 0, 0, 0},
                                    {BPF_ALU | BPF_MOD | BPF_K, 0, 0, static_cast<__u32>(sockets.size())},
                                    {BPF_RET | BPF_A, 0, 0, 0}}};
  const sock_fprog program{steps.size(), steps.data()};
  ::setsockopt(sockets.front().native_handle(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
               sizeof program);
  auto socket = sockets.begin();
  for (EdgeThread& thread : threads_) thread.listen_on(std::move(*socket++));
  claimed_ = true;
}

void Edge::answer(Stream stream, Destinations destinations) {
  const std::scoped_lock lock(mutex_);
  const trust::Peer* peer = stream.peer();
  const bool trusted = peer == nullptr || peer->operates();
  std::size_t all = 0;
  for (const EdgeThread& thread : threads_) all += thread.tunnels();
  if (all >= max_tunnels + (trusted ? max_tunnels / 8 : 0))
    return reject(std::move(stream), fmt::format("the node has {} clients already", all));

  auto share = std::make_shared<HolderShare>();
  if (peer != nullptr) {
    std::weak_ptr<HolderShare>& known = holders_[peer->label()];
    if (!trusted && known.use_count() >= max_tunnels_of_one_client) {
      const std::string reason =
          fmt::format("{} has {} clients on this node already", peer->label(), max_tunnels_of_one_client);
      return reject(std::move(stream), reason);
    }
    if (std::shared_ptr<HolderShare> held = known.lock()) share = std::move(held);
    known = share;
  }
  auto thread = std::ranges::find_if(
      threads_, [](const EdgeThread& it) { return it.tunnels() < tunnels_to_fill_thread; });
  if (thread == threads_.end()) thread = std::ranges::min_element(threads_, {}, &EdgeThread::tunnels);
  thread->answer(std::move(stream), std::move(destinations), std::move(share));
}

void Edge::finish() {
  for (EdgeThread& thread : threads_) thread.begin_to_finish();
  for (EdgeThread& thread : threads_) thread.join();
}

}  // namespace tw::net
