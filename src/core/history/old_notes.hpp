#pragma once

// What each struct that format 6 has reshaped is read as. These see one record at a time, so a reader that
// follows steps needs old_formats::Translator too.

#include "history/notes.hpp"

namespace tw::history::old {

struct Snapshot {
  std::uint32_t federate = 0;
  Tag floor;
  Duration maxwait{};
  bool ended = false;
  std::optional<OpenTag> open_tag;
  std::vector<Time> next_ticks;
  std::vector<ScheduledAction> actions;
  std::vector<InputSnapshot> inputs;
  std::uint32_t state_version = 0;
  Bytes state;
  std::uint32_t spun = 0;
  CodeId code = unknown_code;  // It makes the steps that follow.
  std::optional<Beat> beat;
  std::optional<Tenure> tenure;
  std::optional<OwnSettings> settings;
  std::vector<CodeSpan> code_spans;
  std::optional<Missed> missed;

  static constexpr std::size_t format_1_fields = 10;
  static constexpr std::size_t format_2_fields = 12;
  static constexpr std::size_t format_3_fields = 13;
  static constexpr std::size_t format_4_fields = 16;
};

/// What a federate has now, and the code and the params that its later tags belong to.
Schedule schedule_of(const Binding& current, std::span<const CodeSpan> spans,
                     std::span<const NextParams> next_params);

history::Snapshot upgraded(Snapshot snapshot);
/// Its params are left out.
history::NewSettings upgraded(const NewSettings& settings);
history::SettingsHold upgraded(SettingsHold hold);
history::SharedSettings upgraded(SharedSettings shared);
/// Each federate's params become a Stretch that names no module. Throws DecodeError.
history::EditionPart upgraded(const EditionPart& part);

}  // namespace tw::history::old
