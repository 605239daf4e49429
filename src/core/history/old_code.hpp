#pragma once

// How formats 1 to 5 said which code and params a federate has. Nothing writes these. See old_formats/.

#include "history/settings.hpp"

namespace tw::history::old {

/// This code makes a federate's steps from the end of the span before it.
struct CodeSpan {
  CodeId code = unknown_code;
  Time until = forever;
  bool is_withdrawn = false;  // It ends because `apply` went back.

  static constexpr std::size_t format_4_fields = 2;
};

/// Which code the federate's tags belong to. It replaces the record before it, and a Release edits it.
struct CodeSpans {
  std::uint32_t federate = 0;
  std::vector<CodeSpan> spans;  // The last has no end. None: all belong to the code that it has.
};

/// As a Switch that leaves the params alone.
struct NewCode {
  std::uint32_t federate = 0;
  CodeId code = unknown_code;
  bool afresh = false;
  Facts state_facts;

  static constexpr std::size_t format_3_fields = 3;
};

/// It also gave the federate these params for its tags from `from` on. No note said when it took them up.
struct NewSettings {
  std::uint32_t federate = 0;
  std::uint64_t version = 0;
  Maxwait maxwait;
  Bytes params;
  Time from = at_once;
  Duration latest_start{};
  std::uint64_t in_use_since = 0;
};

struct NextParams {
  Time from{};
  Bytes params;
};

struct OwnSettings {
  Maxwait maxwait;
  Bytes params;
  std::vector<NextParams> next;  // Earliest first.
  Duration latest_start{};
};

struct SettingsHold {
  Proposal proposal;
  Time from{};
  std::vector<std::uint32_t> federates;
  bool withdraws = false;

  static constexpr std::size_t format_4_fields = 3;
};

struct TriedParams {
  FederateId federate = 0;
  Bytes params;
  Bytes earlier;  // For when the trial is over.
};

/// The code that `apply` had brought, in place of the modules that nodes were started with.
struct AppliedCode {
  std::vector<TypeCode> types;
  std::vector<CodeId> replaced;
  Time from = at_once;
  std::vector<FederateId> for_backlog;
  std::vector<TypeCode> tried;       // In place of `types`, in the federates of `tried_on`.
  std::vector<FederateId> tried_on;  // Sorted.
  Duration trial_lasts{};
  std::vector<TriedParams> tried_params;

  static constexpr std::size_t format_4_fields = 7;
};

struct SharedSettings {
  Duration replay_window{};
  std::uint64_t quota_bytes = 0;
  std::vector<Duration> budgets;
  std::vector<Duration> planned_waits;
  Duration least_window = forever;
  AppliedCode code;
  Duration incidents{};
  BlackBoxSpec black_box{};
};

struct ShardSettings {
  std::uint64_t version = 0;
  std::optional<SettingsHold> hold;
  std::optional<SharedSettings> shared;
};

struct EditionPart {
  ShardId shard = 0;
  Bytes packed;
};

}  // namespace tw::history::old
