#include "cli/publish_spooled.hpp"

#include "base/ends.hpp"
#include "base/error.hpp"
#include "base/growth.hpp"
#include "base/text.hpp"
#include "cli/output.hpp"
#include "client/piecemeal.hpp"
#include "module/conform.hpp"
#include "module/json.hpp"
#include "module/shape.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::cli {
namespace {

void print_now(const nlohmann::ordered_json& line) {
  fmt::print("{}\n", json_line(line));
  std::fflush(stdout);
}

/// Whether the value gives all its enums by their names.
bool names_its_enums(const Schema& schema, std::size_t position, const std::string& path,
                     const nlohmann::json& value, Enumerators& names) {
  using enum Schema::Kind;
  const Schema::Node& node = schema.nodes.at(position++);
  if (node.kind == optional)
    return value.is_null() || names_its_enums(schema, position, path + "[]", value, names);
  if (node.kind == list || node.kind == array) {
    return value.is_array() && std::ranges::all_of(value, [&](const nlohmann::json& item) {
             return names_its_enums(schema, position, path + "[]", item, names);
           });
  }
  if (node.kind != record) return value.is_string() || names.names_in(path).empty();
  for (std::size_t left = node.count; left > 0; --left, position = module::end_of(schema, position)) {
    const std::string& field = schema.nodes.at(position).field;
    if (value.contains(field) &&
        !names_its_enums(schema, position, fmt::format("{}.{}", path, field), value[field], names))
      return false;
  }
  return value.is_object();
}

/// Encodes by the enumerators that the spool's file has, and so needs no connection for them.
class JsonSpool {
 public:
  JsonSpool(RawSpool& spool, Schema schema, std::string port, Connect connect)
      : spool_(spool), schema_(std::move(schema)), port_(std::move(port)), connect_(std::move(connect)) {}

  std::uint64_t send(const nlohmann::json& value) {
    Facts facts = spool_.facts();
    if (!can_encode(value, facts)) facts = ask_for_facts();
    if (is_longer(longest_version(schema_, facts), schema_)) schema_ = latest_schema();
    Enumerators names{facts, [] { return Facts{}; }};
    const Bytes payload = module::from_json(schema_, value, &names);
    // A bare number does not say what it counts.
    std::erase_if(facts, [](const Fact& fact) { return Subject{fact.subject}.topic == "unit"; });
    return spool_.send({&payload, 1}, names_its_enums(schema_, 0, "", value, names) ? facts : Facts{});
  }

 private:
  [[nodiscard]] bool can_encode(const nlohmann::json& value, const Facts& facts) const {
    Enumerators names{facts, [] { return Facts{}; }};
    try {
      module::from_json(schema_, value, &names);
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  [[nodiscard]] Facts ask_for_facts() const {
    try {
      Client client = connect_();
      return client::Piecemeal::facts_of(client, port_);
    } catch (const ClientError&) {
      return spool_.facts();
    }
  }

  /// The file takes a new field when the spool connects.
  [[nodiscard]] Schema latest_schema() const {
    try {
      if (!is_longer(spool_.schema(Duration{}), schema_)) spool_.flush(std::chrono::seconds{5});
    } catch (const ClientError& error) {
      remark(error.what());
    }
    return spool_.schema(Duration{});
  }

  RawSpool& spool_;
  Schema schema_;
  std::string port_;
  Connect connect_;
};

/// Stops at the first line that it cannot take, and says why.
std::optional<std::string> spool_all(JsonSpool spool, JsonLines& lines) {
  try {
    while (const std::optional<nlohmann::json> value = lines.next()) {
      const std::uint64_t number = spool.send(*value);
      print_now({{"line", lines.line()}, {"spooled", number}});
    }
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return std::nullopt;
}

}  // namespace

void publish_spooled(const PublishOptions& options, WatchfulInput& input) {
  const Duration timeout = options.connect.timeout();
  const Connect connect = [timeout, addresses = options.connect.addresses(),
                           identity = options.connect.identity()] {
    return Client{addresses, {.timeout = timeout, .identity = identity}};
  };
  RawSpool spool{{.file = options.spool,
                  .port = options.port,
                  .pool = options.pool,
                  .holder = options.holder,
                  .keep = parse_duration(options.keep),
                  .on_trouble = remark},
                 connect};
  print_now({{"taken", spool.taken()}, {"unsaved", spool.unsaved()}});
  const Schema schema = spool.schema(timeout);
  if (options.discard != 0) {
    const Bytes dropped = spool.discard(options.discard);
    nlohmann::ordered_json line{{"discarded", options.discard}};
    if (module::conforms(schema, dropped)) line["value"] = module::to_json(schema, dropped);
    print_now(line);
  }
  std::istream in{&input};
  JsonLines lines(in);
  const std::optional<std::string> bad_line = spool_all({spool, schema, options.port, connect}, lines);
  if (!bad_line && !options.then.empty()) spool.sign_off(options.then == "left" ? Sign::left : Sign::parked);
  try {
    spool.flush(timeout);
  } catch (const ClientError& error) {
    if (!bad_line) throw;
    remark(error.what());
  }
  if (bad_line) throw Error("line {}: {}", lines.line(), *bad_line);
}

}  // namespace tw::cli
