#pragma once

#include "change/change.hpp"
#include "cli/command.hpp"

namespace tw::cli {

inline void add_drop_options(CLI::App& command, change::Drops& drops) {
  const auto add_names = [&](const char* name, std::vector<std::string>& names, const char* help) {
    command.add_option(name, names, help)->type_name("PATTERN")->allow_extra_args(false);
  };
  add_names("--drop-state", drops.state,
            "Let these federates lose a state that has no place; may be repeated");
  add_names(
      "--drop-messages", drops.messages,
      "Let these federates, or this durable subscriber, lose messages that have no place; may be repeated");
  add_names("--shift-slots", drops.slots,
            "Let these federates keep their states, which hold nothing by slot, although their slots shift; "
            "may be repeated");
  add_names("--shift-names", drops.names,
            "Let keys give these members' names to others. No client may still use the old names");
  add_names("--same-rows", drops.same_rows,
            "These members have no key, and their rows were edited but not moved; may be repeated");
}

inline void add_backlog_option(CLI::App& command, change::Drops& drops) {
  command
      .add_option(
          "--apply-to-backlog", drops.backlog,
          "Let these federates do work from before the stop with their new params or code; may be repeated")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
}

/// These reshape the stored cluster, in place of a `cluster` file.
inline void add_shape_options(CLI::App& command, change::Options& options, CLI::Option* cluster) {
  command.add_option("--nodes", options.nodes, "How many nodes, as for up [as before]")
      ->check(CLI::Range(1, 256))
      ->excludes(cluster);
  command.add_option("--copies", options.copies, "Copies of each shard [as before]")
      ->check(CLI::IsMember({1, 2, 3, 5}))
      ->excludes(cluster);
  command
      .add_option("--threads", options.threads,
                  "Threads of each node for shards with deadlines, or auto [as before]")
      ->transform(CLI::Transformer({{"auto", std::to_string(auto_threads)}}).description(""))
      ->check(CLI::Range(auto_threads, 16U))
      ->excludes(cluster);
}

}  // namespace tw::cli
