#pragma once

#include "change/carry.hpp"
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
  add_names("--same-rows", drops.same_rows,
            "These members have no key, and their rows were edited but not moved; may be repeated");
}

}  // namespace tw::cli
