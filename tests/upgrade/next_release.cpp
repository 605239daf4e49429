// Linked with the ordinary program, this stands in for the next release. At its level it differs in both
// ways:
//
//   stored  Its files, its Level and its checkpoints are in a format that today's program refuses.
//   sent    Each frame between workers has a mark after its envelope, which today's program cannot parse.
//
// The first follows from `own_build`. For the second, the linker passes two of a worker's calls through here.

#include <atomic>
#include <cstdio>
#include <list>
#include <mutex>

#include "base/format_version.hpp"
#include "protocol/handshake.hpp"
#include "shard/settings/settings_desk.hpp"
#include "shard/worker/envelope.hpp"
#include "shard/worker/worker.hpp"

namespace tw {

const Build& own_build() {
  static const auto* const build = new Build{"next", {format_version, format_version + 1}};
  return *build;
}

protocol::Versions protocol::offered_versions() { return {versions.newest + 1, versions.oldest}; }

namespace shard {
namespace {

constexpr std::array<std::uint8_t, 8> mark{0xFF, 'l', 'e', 'v', 'e', 'l', '+', '1'};

std::atomic<bool> is_in_force = false;

class MarkingNetwork final : public Network {
 public:
  explicit MarkingNetwork(Network& network) : network_(network) {}

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override {
    ByteView message = head;
    const Envelope::Kind kind = Envelope::unpack(message).kind;
    // Every leader tells the decider its level once a second.
    if (kind == Envelope::Kind::settings_question &&
        from_bytes<SettingsQuestion>(message).level > format_version)
      is_in_force = true;
    if (!is_in_force || message.empty()) return network_.send(to, head, body);
    Bytes marked = copy_of(head.first(head.size() - message.size()));
    append(marked, mark);
    append(marked, message);
    network_.send(to, marked, body);
  }
  void send(ClientId to, ByteView frame) override { network_.send(to, frame); }
  [[nodiscard]] std::size_t unsent(ClientId to) const override { return network_.unsent(to); }
  void send_signs(const std::vector<Sign>& signs) override { network_.send_signs(signs); }
  void repeat_signs(const std::vector<Sign>& signs) override { network_.repeat_signs(signs); }
  void stop_repeating() override { network_.stop_repeating(); }

 private:
  Network& network_;
};

}  // namespace

using Construct = void(Worker*, WorkerAddress, const abi::Catalog&, Shelf&, Clock&, skew::NodeClock&,
                       Network&, Observer&, Lodging*);
using Receive = void(Worker*, WorkerAddress, ByteView);
Construct construct_today asm("__real_" WORKER_CONSTRUCTOR);
Construct construct_next asm("__wrap_" WORKER_CONSTRUCTOR);
Receive receive_today asm("__real_" WORKER_RECEIVER);
Receive receive_next asm("__wrap_" WORKER_RECEIVER);

void construct_next(Worker* worker, WorkerAddress self, const abi::Catalog& catalog, Shelf& shelf,
                    Clock& clock, skew::NodeClock& node_clock, Network& network, Observer& observer,
                    Lodging* lodging) {
  static std::mutex mutex;
  static auto* const networks = new std::list<MarkingNetwork>;
  const std::scoped_lock lock{mutex};
  construct_today(worker, self, catalog, shelf, clock, node_clock, networks->emplace_back(network), observer,
                  lodging);
}

void receive_next(Worker* worker, WorkerAddress from, ByteView frame) {
  ByteView message = frame;
  Envelope::unpack(message);
  if (message.size() < mark.size() || !std::ranges::equal(message.first(mark.size()), mark))
    return receive_today(worker, from, frame);
  static std::atomic<bool> has_told = false;
  if (!has_told.exchange(true)) std::fputs("it has got a frame of the next level\n", stderr);
  is_in_force = true;
  Bytes plain = copy_of(frame.first(frame.size() - message.size()));
  append(plain, message.subspan(mark.size()));
  receive_today(worker, from, plain);
}

}  // namespace shard
}  // namespace tw
