#pragma once

// The structs of some ports' messages, as a header for tagwarden/c.h.

#include <span>

#include "tagwarden/schema.hpp"

namespace tw::c_header {

struct Port {
  std::string name;
  Schema schema;
  Facts facts;  // As the directory gives them, so perhaps of several readers.
};

/// Ports of one type share a struct.
std::string header_for(std::span<const Port> ports);

}  // namespace tw::c_header
