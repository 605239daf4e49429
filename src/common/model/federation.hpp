#pragma once

// A federation as its file describes it, with banks expanded and names resolved.

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "model/timing.hpp"
#include "tagwarden/abi.hpp"

namespace tw {

using FederateId = std::uint32_t;  // Position in the file, which is also source order.

struct Location {
  std::uint32_t file = 0;  // In Federation::files.
  std::uint32_t line = 0;
};

/// Something wrong with the user's files, or worth a second look.
struct Problem {
  std::string file;
  std::uint32_t line = 0;
  std::string text;
  bool warning = false;
};

/// Hashes that show whether a row of a data table was edited. Zero: there is none.
struct RowMarks {
  std::uint64_t key = 0;    // Of its key's cell. Before format 4 it was of any cell that read like a name.
  std::uint64_t whole = 0;  // One more than the sum of those of all its cells.
  std::uint64_t key_column = 0;  // Of that column's name.

  static constexpr std::size_t format_3_fields = 2;
};

/// What a sink's or a durable subscriber's unread messages may take in a shard, and what happens past that.
struct Allowance {
  std::uint64_t bytes = 0;  // Zero: all the room that is left.
  bool gaps = false;        // Its oldest messages are dropped. Otherwise the shard pauses.

  friend bool operator==(const Allowance&, const Allowance&) = default;
};

struct FederateDecl {
  std::string name;         // "ledger", "guard[7]" or "guard[AGV-101]".
  std::uint32_t bank = 0;   // Shared by the federates of one declaration.
  std::uint32_t index = 0;  // In the bank. A member with a key keeps it, wherever its row moves.
  std::uint32_t type = 0;   // In Federation::types. Each ingress declaration adds a type of its own.
  Bytes params;
  Maxwait maxwait;
  bool auto_maxwait = false;  // The planner derives it from the budgets.
  bool complete = false;
  std::vector<TimerSpec> timers;             // One for each of the type's.
  std::vector<std::uint32_t> output_widths;  // One for each of the type's; 1 unless it is wide.
  IngressSpec ingress;
  std::uint32_t rate = 100;     // Of an ingress port, for the planner: about how many messages a second.
  Duration deadline = forever;  // Of a sink: later deliveries are marked stale.
  Duration command_period{};    // Of a pinned sink with a fail-safe: it is owed one command in each.
  Duration cost{};              // What one reaction takes, if the file says.
  Duration delivery{};          // Of an ingress port: from a tag until its message is here, with repeats.
  Duration time_limit{};        // For one call of its code. Zero: the default.
  NodeId pin = none;
  std::uint32_t copies = 0;  // Zero: the cluster's default.
  Location location;
  // These three are as in FederateSpec.
  std::uint32_t indices_used = 0;
  RowMarks row;
  std::vector<std::uint32_t> input_widths;
  abi::Mask slots_from_file = 0;  // The wide outputs whose width, or any of whose slots, the file gives.
  std::optional<SeatSpec> seat;
  Allowance allowance{};        // Of a sink.
  std::uint32_t peak_rate = 0;  // Of an ingress port: its `rate` in a surge. Zero: the same.

  [[nodiscard]] bool keyed() const { return indices_used > 0; }
  [[nodiscard]] Duration time_limit_or_default() const {
    constexpr int costs = 100;
    if (time_limit != Duration{}) return time_limit;
    return std::max<Duration>(std::chrono::seconds{5}, std::min(cost, forever / costs) * costs);
  }
};

struct Connection {
  FederateId from = 0;
  std::uint16_t output = 0;
  std::uint32_t output_slot = 0;
  FederateId to = 0;
  std::uint16_t input = 0;
  Delay delay;
  Duration absent_after = forever;
  Location location;
  std::uint32_t input_slot = none;  // `none`: its place among the input's connections.
};

/// Each of these federates is to have its work for a tag committed and released within `within` of the tag.
struct Budget {
  std::string name;
  Duration within{};
  std::vector<FederateId> federates;
  Location location;
  Duration delivery{};  // The part of `within` that is kept for the way to a subscriber.

  static constexpr std::size_t format_3_fields = 4;
};

struct Grouping {
  std::vector<FederateId> federates;
  Location location;
};

/// A durable subscriber: the output's messages are kept until it has acknowledged them.
struct Subscriber {
  std::string name;
  FederateId from = 0;
  std::uint16_t output = 0;
  std::uint32_t output_slot = 0;
  Location location;
  Allowance allowance{};
  bool states_when_full = false;
};

struct BlackBoxSpec {
  std::vector<std::string> federates;  // Patterns. With none, nothing is recorded.
  std::string folder = "black-box";    // A relative one lies beside the node's data folder.
  std::uint64_t size_bytes = 0;        // On each node.
  Duration keep_for = forever;
  Duration around = std::chrono::seconds{30};  // What is this near an incident or a mark is kept for longer.

  friend bool operator==(const BlackBoxSpec&, const BlackBoxSpec&) = default;
};

struct Retention {
  Duration replay_window = std::chrono::seconds{60};
  std::uint64_t quota_bytes = std::uint64_t{16} << 30U;  // For each copy of each shard.
  Duration incidents = std::chrono::days{7};             // For timeout and tardy records.
  std::uint64_t incident_quota_bytes = std::uint64_t{256} << 20U;
  /// What is older than this stays in the replay window only while the log is small.
  Duration least_window = forever;
  BlackBoxSpec black_box{};

  static constexpr std::size_t format_3_fields = 4;
};

struct Federation {
  std::string name;
  std::vector<std::string> files;  // The federation file, then the files that it reads.
  std::vector<abi::TypeInfo> types;
  std::vector<FederateDecl> federates;
  std::vector<Connection> connections;  // In file order.
  std::vector<Budget> budgets;
  std::vector<Grouping> together;  // On one node.
  std::vector<Grouping> apart;     // On different nodes, as far as there are nodes.
  std::vector<Subscriber> subscribers;
  Retention retention;
  std::map<std::string, Facts> facts;  // By type.
};

}  // namespace tw
