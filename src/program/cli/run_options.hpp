#pragma once

// Options that `init`, `node` and `up` share.

#include <filesystem>
#include <optional>

#include "base/code_store.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"

namespace tw::cli {

/// Returns the file's option.
inline CLI::Option* add_federation_options(CLI::App& command, std::filesystem::path& file,
                                           std::filesystem::path& data) {
  data = "tagwarden-data";
  command.add_option("--data", data, "The folder that holds a folder for each node [tagwarden-data]")
      ->type_name("DIR");
  return command.add_option("file", file, "The federation file")->required()->type_name("FILE");
}

/// The command takes either the federation file or `other`.
inline void allow_in_place_of(CLI::App& command, CLI::Option* file, CLI::Option* other) {
  file->required(false)->excludes(other);
  command.parse_complete_callback([file, other] {
    if (file->empty() && other->empty())
      throw CLI::RequiredError("a federation file or " + other->get_name());
  });
}

inline void add_no_realtime_flag(CLI::App& command, bool& realtime) {
  command.add_flag_callback(
      "--no-realtime", [&realtime] { realtime = false; }, "Do not ask for real-time priority");
}

inline void add_stand_in_option(CLI::App& command, std::vector<CodeId>& codes) {
  const auto read = [&codes](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (code_name(codes.emplace_back(std::strtoull(name.c_str(), nullptr, 16))) != name)
        throw Error(
            "--stand-in-for {}: code is named by 16 hexadecimal digits, as `tagwarden status` prints them",
            name);
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--stand-in-for", read,
          "Let the given module make again the logged steps of code that is lost or fails; may be repeated")
      ->allow_extra_args(false)
      ->type_name("CODE");
}

/// `target` is a Duration or an optional one.
template <class Target>
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Target& target,
                                 const std::string& help) {
  const auto read = [name, &target](const std::string& text) {
    try {
      const Duration duration = parse_duration(text);
      if (duration < Duration{} || duration == forever) throw Error("it must be zero or more, and finite");
      target = duration;
    } catch (const Error& error) {
      throw Error("{}: {}", name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, read, help)->type_name("TIME");
}

}  // namespace tw::cli
