#pragma once

// What a module and the runtime say to each other. Users write against federate.hpp instead.

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <stop_token>
#include <string>
#include <vector>

#include "tagwarden/bytes.hpp"
#include "tagwarden/message_gap.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw {
class Publisher;
struct RawPort;
}  // namespace tw

namespace tw::abi {

inline constexpr std::uint32_t version = 3;

/// One bit for each of a type's inputs, outputs, timers or actions; so a type has at most 64 of each.
using Mask = std::uint64_t;
constexpr Mask bit(std::size_t position) { return Mask{1} << position; }

struct Triggers {
  Mask inputs = 0;
  Mask timers = 0;
  Mask actions = 0;
};

struct PortInfo {
  std::string name;
  Schema schema;
  bool wide = false;   // An input that takes many connections, or an output with one slot for each receiver.
  bool reply = false;  // An input that is read in the second phase of a tag.
};

struct TimerInfo {
  std::string name;
  Duration offset{};
  Duration period{};  // Zero: it ticks once.
};

/// What one reaction may do. The runtime derives every frontier from these.
struct ReactionInfo {
  Triggers triggers;          // It runs at a tag only if one of these is present.
  Mask tardy_inputs = 0;      // Set instead of `triggers` for a tardy handler, which writes actions only.
  bool second_phase = false;  // It runs after the replies. No output is written in both phases.
  Mask outputs = 0;
  Mask actions = 0;
};

enum class Kind : std::uint8_t {
  federate,  // Deterministic; runs before the commit.
  sink,      // Inputs only; acts on the world after the commit.
  ingress,   // One output, fed by clients or by a driver.
};

struct TypeInfo {
  std::string name;
  Kind kind = Kind::federate;
  std::uint32_t state_version = 1;
  Schema params;         // A record; no nodes if the type takes none.
  Bytes default_params;  // Encoded.
  std::vector<PortInfo> inputs;
  std::vector<PortInfo> outputs;
  std::vector<PortInfo> actions;
  std::vector<TimerInfo> timers;
  std::vector<ReactionInfo> reactions;
  bool has_fail_safe = false;  // Of a sink.
  bool python = false;         // Its calls take the interpreter's lock.
};

/// An input that is present or timed out at a tag. One that is not listed is known absent.
struct InputEvent {
  std::uint16_t port = 0;
  bool timed_out = false;
  std::uint32_t slot = 0;  // Among the port's connections, in source order.
  ByteView payload;
};

struct ActionEvent {
  std::uint16_t action = 0;
  ByteView payload;
};

/// One phase of one tag. Views last until the call returns.
struct Turn {
  Tag tag;
  bool second_phase = false;  // Only for types with reply inputs, where it follows every first phase.
  Triggers fired;             // In the second phase, the first phase's triggers as well.
  Duration maxwait = forever;
  std::span<const InputEvent> inputs;    // This phase's, in source order.
  std::span<const ActionEvent> actions;  // In the order they were scheduled; first phase only.
};

/// What a turn did. The runtime checks it and applies all of it, or none if the turn throws.
struct Effects {
  struct Write {
    bool action = false;
    std::uint16_t port = 0;  // The output or the action.
    std::uint32_t slot = 0;
    std::uint32_t offset = 0;  // The payload's place in `payloads`.
    std::uint32_t size = 0;
    Duration delay{};  // Of an action; zero means the next microstep. Ignored for a tardy handler.
  };

  std::vector<Write> writes;
  Bytes payloads;
  std::optional<Duration> maxwait;
  bool end_stream = false;  // The federate's timers stop and its outputs stay silent after this tag.
  bool request_stop = false;

  [[nodiscard]] ByteView payload(const Write& write) const {
    return ByteView{payloads}.subspan(write.offset, write.size);
  }

  void clear() {
    writes.clear();
    payloads.clear();
    maxwait.reset();
    end_stream = request_stop = false;
  }
};

struct TardyEvent {
  std::uint16_t port = 0;
  std::uint32_t slot = 0;
  Tag intended;
  Tag delivered;  // The last tag at which the receiver had closed the input.
  ByteView payload;
};

/// A committed message on its way to a sink. The sink's name, port, slot and tag are its stable id:
/// after a crash it may come again under the same id.
struct Delivery {
  std::uint16_t port = 0;
  std::uint32_t slot = 0;
  Tag tag;
  Duration lag{};      // Local time less the tag's, or more if the message is really older.
  bool stale = false;  // The sink has a deadline, and `lag` is past it.
  bool tardy = false;  // It came after the sink had closed its tag.
  ByteView payload;
  Duration deadline = forever;  // For a sink that has to wait before it can act.
  MessageGap gap{};
};

struct DriverContext {
  Publisher* publisher = nullptr;
  const RawPort* port = nullptr;
  std::chrono::system_clock::time_point origin;
  std::stop_token stop;
  std::function<Time()> now;
};

/// One federate, sink or driver. Any call may throw. Each kind gets only its own calls.
class Instance {
 public:
  virtual ~Instance() = default;

  // A federate's.
  virtual void react(const Turn& /*turn*/, Effects& /*effects*/) {}
  virtual void on_tardy(const TardyEvent& /*event*/, Effects& /*effects*/) const {}
  /// Appends the state to `out`.
  virtual void save(Bytes& /*out*/) const {}
  virtual void load(ByteView /*state*/, std::uint32_t /*state_version*/) {}

  // A sink's. The second may come from another thread, during the first.
  virtual void deliver(const Delivery& /*delivery*/) {}
  virtual void fail_safe() {}

  // A driver's. It has a thread to itself.
  virtual void drive(const DriverContext& /*context*/) {}
};

/// What an instance is told about itself. Views last until `create` returns.
struct Identity {
  std::string_view name;    // Such as "guard[7]".
  std::uint32_t index = 0;  // In its bank.
  ByteView params;
  std::span<const std::uint32_t> input_widths;   // Connections on each input.
  std::span<const std::uint32_t> output_widths;  // Slots on each output.
};

/// A federate's instance may have this too. Those of modules from before 0.5.0 do not.
class WidthFollower {
 public:
  virtual ~WidthFollower() = default;
  /// Fits a state that was saved at other widths to those of `identity`. Returns false if it has no such
  /// hook.
  virtual bool follow_widths(const Identity& identity) = 0;
};

class Type {
 public:
  virtual ~Type() = default;
  [[nodiscard]] virtual const TypeInfo& info() const = 0;
  /// May be called from several threads at once.
  [[nodiscard]] virtual std::unique_ptr<Instance> create(const Identity& identity) const = 0;
};

/// What a call throws when it has been interrupted.
struct Overdue : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// How a node ends a call into Python.
class Interpreter {
 public:
  virtual ~Interpreter() = default;

  /// Has the thread throw Overdue soon, if it can and if `current` is then still `call`. It neither waits nor
  /// allocates.
  virtual void interrupt(pthread_t thread, const std::atomic<std::uint64_t>& current, std::uint64_t call) = 0;
  /// The calling thread is in a signal handler, about to jump out of a call that may be one into Python.
  /// Returns `why` with any traceback, as text that lasts.
  virtual const char* abandon(const char* why) = 0;
};

/// The types of a federation's modules.
struct Catalog {
  std::vector<std::shared_ptr<const Type>> types;
  Interpreter* interpreter = nullptr;  // If any are in Python. It lasts as long as the process.

  [[nodiscard]] const Type* find(std::string_view name) const {
    for (const auto& type : types) {
      if (type->info().name == name) return type.get();
    }
    return nullptr;
  }
};

}  // namespace tw::abi
