#include "cli/publish_spooled.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/output.hpp"
#include "client/piecemeal.hpp"
#include "module/conform.hpp"
#include "module/json.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::cli {
namespace {

void print_now(const nlohmann::ordered_json& line) {
  fmt::print("{}\n", json_line(line));
  std::fflush(stdout);
}

/// Knows the enumerators that the spool's file has, and so needs no connection for them.
class SpooledType {
 public:
  SpooledType(Schema schema, const Facts& facts, std::string port, Connect connect)
      : schema_(std::move(schema)),
        port_(std::move(port)),
        connect_(std::move(connect)),
        names_(std::make_shared<Enumerators>(facts, [] { return Facts{}; })) {}

  Bytes encode(const nlohmann::json& value) {
    try {
      return module::from_json(schema_, value, names_.get());
    } catch (const std::runtime_error&) {
      if (!ask_for_names()) throw;
    }
    return module::from_json(schema_, value, names_.get());
  }

 private:
  bool ask_for_names() {
    try {
      Client client = connect_();
      names_ = client::Piecemeal::find_ports(client, port_).at(0).enumerators;
      return true;
    } catch (const ClientError&) {
      return false;
    }
  }

  Schema schema_;
  std::string port_;
  Connect connect_;
  std::shared_ptr<Enumerators> names_;
};

/// Stops at the first line that it cannot take, and says why.
std::optional<std::string> spool_all(RawSpool& spool, SpooledType type, JsonLines& lines) {
  try {
    while (const std::optional<nlohmann::json> value = lines.next()) {
      const Bytes payload = type.encode(*value);
      const std::uint64_t number = spool.send({&payload, 1});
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
  const std::optional<std::string> bad_line =
      spool_all(spool, {schema, spool.facts(), options.port, connect}, lines);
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
