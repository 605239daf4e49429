#include "native/codec.hpp"

#include <span>

namespace tw::python {
namespace {

using Kind = Schema::Kind;

py::object intern(const std::string& name) { return owned(PyUnicode_InternFromString(name.c_str())); }

Shape declared(py::handle given, std::vector<Schema::Node>& nodes) {
  const auto field = given.attr("field").cast<std::string>();
  Shape shape{.kind = given.attr("kind").cast<Kind>(),
              .count = given.attr("count").cast<std::uint32_t>(),
              .form = given.attr("form").cast<Form>(),
              .field = intern(field),
              .type = given.attr("python_type")};
  nodes.push_back({shape.kind, shape.count, field});
  for (const py::handle child : given.attr("children")) shape.children.push_back(declared(child, nodes));
  return shape;
}

Shape undeclared(const Schema& schema, std::size_t& position) {
  const Schema::Node& node = schema.nodes.at(position++);
  Shape shape{.kind = node.kind, .count = node.count, .field = intern(node.field)};
  const std::size_t children = node.kind == Kind::record ? node.count : node.kind >= Kind::list ? 1 : 0;
  for (std::size_t i = 0; i < children; ++i) shape.children.push_back(undeclared(schema, position));
  if ((node.kind == Kind::list || node.kind == Kind::array) && shape.children[0].kind == Kind::u8)
    shape.form = Form::bytes;
  return shape;
}

}  // namespace

Codec::Codec(std::string name, py::handle root)
    : schema_{.name = std::move(name)}, root_(declared(root, schema_.nodes)) {}

Codec::Codec(Schema schema) : schema_(std::move(schema)) {
  std::size_t position = 0;
  if (!schema_.nodes.empty()) root_ = undeclared(schema_, position);
}

}  // namespace tw::python
