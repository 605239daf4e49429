#pragma once

// One step of `tagwarden why`: what a shard's leader knows about one of its federates.

#include <optional>
#include <string>
#include <vector>

#include "history/notes.hpp"
#include "model/timing.hpp"

namespace tw::protocol {

/// A reader cannot go on until an output is known up to `needed`, counting the connection's delay.
struct Debt {
  ShardId reader = 0;
  std::uint32_t channel = 0;  // Within one shard, the channel. Between two, its place in their link.
  Delay delay;
  Tag needed;
};

/// Asks about the sender of a debt, or without one about `federate`. The answer is an Explanation.
struct Explain {
  std::uint32_t federate = 0;
  std::optional<Debt> debt;
  Duration longer_than{};  // Without a debt, shorter waits are left out.
};

/// An input that its federate waits for, or has lately timed out.
struct Awaited {
  std::string source;  // "lidar[3].scan"
  ShardId shard = 0;   // The sender's.
  Debt debt;
  Tag heard;  // Nothing more comes on the connection before this.
  bool ever_heard = false;
  bool link_up = true;  // The sender's shard is in touch with this one.
  // Since this leader took over.
  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
  Time timed_out_at = Time::min();
  Time tardy_at = Time::min();
  Duration late_by{};  // From the last tardy message's tag to its arrival.
  history::Verdict verdict = history::Verdict::too_close_to_tell;
};

enum class Feed : std::uint8_t { federate, stamped_port, client_port };

struct FederateStatus {
  std::string name;
  Feed feed = Feed::federate;
  Duration progress_every{};  // Of a stamped port.
  bool ended = false;
  std::optional<history::Tenure> signed_off;
  std::string holder;  // Of its seat, unless that is vacant.
  std::optional<history::Quarantine> quarantine;
  history::Schedule schedule;
  std::optional<CodeId> lacking;  // It waits for this module.
  Duration maxwait{};
  Duration lag{};  // A rehearsed fault.
  Tag floor;       // The first tag that it could still start.
  Tag event;       // Its next; Tag::never() if it has none.
  bool holds_event =
      false;          // `awaited` keeps that event from running. Otherwise it keeps events from coming.
  bool paid = false;  // It has sent or promised all that the debt asks for.
  std::uint32_t awaited_count = 0;
  std::vector<Awaited> awaited;    // The few that are furthest behind.
  std::vector<Awaited> timed_out;  // The few that timed out last.
  Time overran_at = Time::min();
  history::Overrun overrun;  // Its last, if it has had one.
  // Of a sink.
  Time failing_since = forever;  // The tag of the message that it keeps failing on.
  Time command_due = forever;    // If it has a `command_period`.
};

}  // namespace tw::protocol
