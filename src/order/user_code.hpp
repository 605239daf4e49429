#pragma once

// Every call into a user's module goes through here.

#include <exception>
#include <memory>
#include <optional>
#include <string>

#include "model/shard_spec.hpp"

namespace tw::order {

/// Runs `call`, and returns why it failed if it did.
template <class Call>
std::optional<std::string> attempt(Call&& call) {
  try {
    call();
    return std::nullopt;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "it threw something that is not a std::exception";
  }
}

std::unique_ptr<abi::Instance> instantiate(const ShardSpec& shard, std::uint32_t federate,
                                           const abi::Type& type);

}  // namespace tw::order
