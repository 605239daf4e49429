// Encodes each federate's params. A record is its fields end to end, so each field is encoded alone: once if
// it is the same for the whole bank.

#include <set>

#include "config/draft.hpp"
#include "config/limits.hpp"
#include "config/suggest.hpp"
#include "module/json.hpp"
#include "module/shape.hpp"

namespace tw::config {
namespace {

using Kind = Schema::Kind;

/// Turns text into a number wherever the type at `position` takes one.
void read_numbers(const Schema& schema, std::size_t position, Value& value) {
  const Schema::Node& node = schema.nodes[position];
  if (node.kind == Kind::optional) return read_numbers(schema, position + 1, value);
  if (node.kind >= Kind::i8 && node.kind <= Kind::f64) {
    if (node.kind <= Kind::u64) check_whole_is_plain(value);
    value = spelt_by(value);
  } else if (node.kind == Kind::record) {
    std::size_t child = position + 1;
    for (std::uint32_t left = node.count; left > 0; --left, child = module::end_of(schema, child)) {
      const auto field = value.find(schema.nodes[child].field);
      if (field != value.end()) read_numbers(schema, child, *field);
    }
  } else if (node.kind >= Kind::list && value.is_array()) {
    for (Value& item : value) read_numbers(schema, position + 1, item);
  }
}

struct Field {
  std::string name;
  Schema schema;
  Bytes default_value;
  Kind kind = Kind::record;            // Of the value, if it is optional.
  std::vector<std::string> own_names;  // Of its own fields, if it is a record.

  [[nodiscard]] Bytes encode(const Value& value) const {
    Value given = kind >= Kind::list ? spelt_by(value) : value;
    if (kind == Kind::boolean) given = as_bool(value);
    read_numbers(schema, 0, given);
    return module::from_json(schema, given, default_value);
  }
};

/// The fields of the record at `position`, with their schemas only.
std::vector<Field> fields_at(const Schema& schema, std::size_t position) {
  std::vector<Field> fields(schema.nodes[position].count);
  std::size_t start = position + 1;
  for (Field& field : fields) {
    const std::size_t end = module::end_of(schema, start);
    field.name = schema.nodes[start].field;
    for (; start < end; ++start) field.schema.nodes.push_back(schema.nodes[start]);
  }
  return fields;
}

std::vector<Field> params_of(const abi::TypeInfo& type) {
  if (type.params.nodes.empty()) return {};
  const Value defaults = module::to_json(type.params, type.default_params);
  std::vector<Field> fields = fields_at(type.params, 0);
  for (Field& field : fields) {
    field.default_value = module::from_json(field.schema, defaults.at(field.name));
    const std::size_t inner = field.schema.nodes[0].kind == Kind::optional ? 1 : 0;
    field.kind = field.schema.nodes[inner].kind;
    if (field.kind == Kind::record) field.own_names = names_of(fields_at(field.schema, inner));
  }
  return fields;
}

class ParamReader {
 public:
  ParamReader(Draft& draft, Section shared) : draft_(draft), shared_(std::move(shared)) {}

  void read(const Bank& bank, const std::vector<Field>& fields) {
    const Section own = bank.section.child("params");
    own.allow(names_of(fields), "param");
    std::vector<Each<Bytes>> given;
    given.reserve(fields.size());
    for (const Field& field : fields) given.push_back(read_field(bank, own, field));
    bank.section.attempt("params", [&] {
      for (std::uint32_t member = 0; member < bank.rows.count; ++member) {
        join(draft_.federation.federates[bank.first + member], member, fields, given);
      }
    });
  }

 private:
  Each<Bytes> read_field(const Bank& bank, const Section& own, const Field& field) {
    const auto encode = [&](const Value& value) { return field.encode(value); };
    const Cells cells = field.kind < Kind::string ? Cells::numbers : Cells::text;
    if (own.has(field.name)) return read_each(own, field.name, bank.rows, encode, field.own_names, cells);
    if (!shared_.has(field.name) || refused_.contains(field.name)) return {};
    Each<Bytes> each = read_each(shared_, field.name, bank.rows, encode, field.own_names, cells);
    if (each.values.empty() && bank.rows.count > 0) refused_.insert(field.name);
    return each;
  }

  void join(FederateDecl& federate, std::uint32_t member, const std::vector<Field>& fields,
            const std::vector<Each<Bytes>>& given) {
    if (total_ > limits::params_bytes) throw AlreadyReported{};
    for (std::size_t i = 0; i < fields.size(); ++i) {
      const Bytes* value = given[i].find(member);
      append(federate.params, value != nullptr ? *value : fields[i].default_value);
    }
    if (federate.params.size() > max_payload_bytes) {
      throw Error("those of {} take {} bytes; the limit is {}", federate.name, federate.params.size(),
                  max_payload_bytes);
    }
    total_ += federate.params.size();
    if (total_ > limits::params_bytes) {
      throw Error("all federates' params pass the limit of {} MiB here", limits::params_bytes >> 20U);
    }
  }

  Draft& draft_;
  Section shared_;
  std::set<std::string> refused_;  // Shared params that have had their message.
  std::uint64_t total_ = 0;
};

}  // namespace

void read_params(Draft& draft, const Section& root) {
  std::set<std::string> known;
  for (const auto& type : draft.catalog.types) {
    for (const Field& field : params_of(type->info())) known.insert(field.name);
  }
  const Section shared = root.child("params");
  shared.allow({known.begin(), known.end()}, "type with a param");

  std::vector<std::vector<Field>> fields;
  fields.reserve(draft.federation.types.size());
  for (const abi::TypeInfo& type : draft.federation.types) fields.push_back(params_of(type));
  ParamReader reader{draft, shared};
  for (const Bank& bank : draft.banks) {
    if (bank.type != none) reader.read(bank, fields[bank.type]);
  }
}

}  // namespace tw::config
