#pragma once

#include "tagwarden/abi.hpp"

namespace tw::module {

/// For C++ that was built before 0.5.0, which throws unless a message has just its own fields. Each message
/// is cut or filled up to that version before the type gets it.
std::shared_ptr<const abi::Type> fed_with_its_own_version(std::shared_ptr<const abi::Type> type);

}  // namespace tw::module
