#include "c/shape.hpp"

#include "c/calls.hpp"

namespace tw::c {
namespace {

using Kind = Schema::Kind;

constexpr int deepest = 64;
constexpr std::size_t largest_struct = std::size_t{1} << 30U;

std::size_t rounded_up(std::size_t size, std::size_t alignment) {
  return (size + alignment - 1) / alignment * alignment;
}

std::size_t width_of(Kind kind) {
  using enum Schema::Kind;
  if (kind == boolean || kind == i8 || kind == u8) return 1;
  if (kind == i16 || kind == u16) return 2;
  return kind == i32 || kind == u32 || kind == f32 ? 4 : 8;
}

void add_part(Shape& whole, Shape& part) {
  part.offset = rounded_up(whole.size, part.alignment);
  whole.size = part.offset + part.size;
  whole.alignment = std::max(whole.alignment, part.alignment);
}

void add_runs(std::vector<Shape::Run>& runs, const Shape& part) {
  for (Shape::Run run : part.runs) {
    run.offset += part.offset;
    const bool joins = !runs.empty() && runs.back().offset + runs.back().size == run.offset &&
                       runs.back().is_boolean == run.is_boolean;
    joins ? void(runs.back().size += run.size) : runs.push_back(run);
  }
}

void lay_out_record(Shape& shape) {
  for (Shape& part : shape.parts) {
    add_part(shape, part);
    shape.least_encoded += part.least_encoded;
    add_runs(shape.runs, part);
  }
  if (std::ranges::any_of(shape.parts, [](const Shape& part) { return part.runs.empty(); })) shape.runs = {};
}

void lay_out_array(Shape& shape) {
  const Shape& item = shape.parts[0];
  // C has no empty array, so that has one item which is not sent.
  shape.size = item.size * std::max(shape.count, 1U);
  shape.alignment = item.alignment;
  shape.least_encoded = item.least_encoded * shape.count;
  if (item.is_flat() && shape.count > 0) shape.runs = {{0, shape.size}};
}

Shape take_shape(std::span<const Schema::Node>& nodes, int depth) {  // NOLINT(misc-no-recursion)
  if (nodes.empty()) throw BadArgument("the type's fields end too soon");
  if (depth > deepest) throw BadArgument("the type is nested over {} deep", deepest);
  Shape shape{nodes[0].kind, nodes[0].count, nodes[0].field};
  nodes = nodes.subspan(1);
  const bool has_item = shape.kind == Kind::list || shape.kind == Kind::optional || shape.kind == Kind::array;
  const std::uint32_t parts = shape.kind == Kind::record ? shape.count : has_item ? 1 : 0;
  while (shape.parts.size() < parts) shape.parts.push_back(take_shape(nodes, depth + 1));

  if (shape.kind == Kind::record) {
    lay_out_record(shape);
  } else if (shape.kind == Kind::array) {
    lay_out_array(shape);
  } else if (shape.kind == Kind::optional) {
    shape.size = shape.least_encoded = 1;
    add_part(shape, shape.parts[0]);
  } else if (shape.kind == Kind::list || shape.kind == Kind::string) {
    if (has_item && shape.parts[0].least_encoded == 0) throw BadArgument("the type has a list of nothing");
    shape.size = sizeof(Items);
    shape.alignment = alignof(Items);
    shape.least_encoded = sizeof(std::uint32_t);
  } else {
    shape.size = shape.alignment = shape.least_encoded = width_of(shape.kind);
    shape.runs = {{0, shape.size, shape.kind == Kind::boolean}};
  }
  // Nor has it an empty struct.
  shape.size = std::max<std::size_t>(rounded_up(shape.size, shape.alignment), 1);
  if (shape.size > largest_struct || shape.least_encoded > largest_struct)
    throw BadArgument("the type is too large");
  return shape;
}

}  // namespace

Shape shape_of(const Schema& schema) {
  std::span nodes = schema.nodes;
  Shape shape = take_shape(nodes, 0);
  if (!nodes.empty()) throw BadArgument("the type has fields after its end");
  if (shape.least_encoded > max_payload_bytes) throw BadArgument("the type is too large for a message");
  return shape;
}

}  // namespace tw::c
