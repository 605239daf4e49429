#pragma once

// Where a C compiler puts each part of a message.

#include <span>

#include "tagwarden/schema.hpp"

namespace tw::c {

/// A string or a list, as C has it.
struct Items {
  const void* data = nullptr;
  std::size_t count = 0;
};

struct Shape {
  /// Bytes that are the same in the struct and in its encoding.
  struct Run {
    std::size_t offset = 0;
    std::size_t size = 0;
    bool is_boolean = false;
  };

  Schema::Kind kind = Schema::Kind::record;
  std::uint32_t count = 0;
  std::string field;
  std::vector<Shape> parts;

  std::size_t offset = 0;  // In its struct, or in its optional.
  std::size_t size = 0;
  std::size_t alignment = 1;
  std::size_t least_encoded = 0;
  /// If there are any, they are the whole of its encoding.
  std::vector<Run> runs;

  [[nodiscard]] bool is_flat() const {
    return runs.size() == 1 && runs[0].size == size && !runs[0].is_boolean;
  }
};

/// Throws BadArgument unless the nodes are one tree, whose smallest value fits in a message.
Shape shape_of(const Schema& schema);

}  // namespace tw::c
