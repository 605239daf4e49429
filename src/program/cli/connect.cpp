#include "cli/connect.hpp"

#include "base/error.hpp"
#include "base/printable.hpp"
#include "base/text.hpp"
#include "client/address.hpp"
#include "config/load.hpp"
#include "tagwarden/client_error.hpp"
#include "trust/keys_folder.hpp"

namespace tw::cli {

void ConnectOptions::add_to(CLI::App& command, const std::string& default_timeout,
                            const std::string& timeout_help) {
  CLI::Option* cluster =
      command.add_option("--cluster", cluster_, "The cluster file; `up --data DIR` writes DIR/cluster.toml")
          ->type_name("FILE");
  command.add_option("--connect", connect_, "Any one node, instead of --cluster. May be repeated")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false)
      ->excludes(cluster);
  command
      .add_option("--identity", identity_,
                  "Whose key to use [keys/operator-admin.pem, beside the cluster file]")
      ->envname("TAGWARDEN_IDENTITY")
      ->type_name("FILE");
  timeout_ = default_timeout;
  command.add_option("--timeout", timeout_, timeout_help)->type_name("DURATION")->capture_default_str();
}

std::vector<std::string> ConnectOptions::addresses() const {
  if (!connect_.empty()) return connect_;
  if (cluster_.empty())
    throw Error("say where the federation is, with --cluster FILE or --connect HOST:PORT");
  std::vector<std::string> addresses;
  for (const NodeSpec& node : config::read_cluster(cluster_).nodes) {
    addresses.push_back(client::Address{node.host, node.port}.text());
  }
  return addresses;
}

std::map<std::string, std::string> ConnectOptions::named_addresses() const {
  if (cluster_.empty()) return {};
  std::map<std::string, std::string> addresses;
  for (const NodeSpec& node : config::read_cluster(cluster_).nodes)
    addresses[node.name] = client::Address{node.host, node.port}.text();
  return addresses;
}

Duration ConnectOptions::timeout() const {
  const Duration timeout = parse_duration(timeout_);
  if (timeout <= Duration{}) throw Error("--timeout must be above zero");
  return timeout;
}

std::filesystem::path ConnectOptions::identity() const {
  if (!identity_.empty() || cluster_.empty()) return identity_;
  std::filesystem::path usual = trust::usual_identity(cluster_);
  if (!usual.empty() && !std::filesystem::exists(usual))
    throw Error("there is no {}; say whose key to use, with --identity FILE", usual.string());
  return usual;
}

void set_client_callback(CLI::App& command, std::function<void()> work) {
  command.callback([work = std::move(work)] {
    try {
      work();
    } catch (const Unavailable& error) {
      remark(error.what());
      throw CLI::RuntimeError(exit_unavailable);
    }
  });
}

void add_duration(CLI::App& command, const std::string& name, Duration& value, const std::string& help) {
  const auto read = [name, &value](const std::string& text) {
    try {
      value = parse_duration(text);
    } catch (const Error& error) {
      throw Error("{}: {}", name, error.what());
    }
    if (value < Duration{} || value > std::chrono::hours{24}) throw Error("{} must be from 0s to 24h", name);
  };
  command.add_option_function<std::string>(name, read, help)
      ->type_name("DURATION")
      ->default_str(to_text(value));
}

void print_reasons(const std::vector<std::string>& reasons) {
  constexpr std::size_t most = 20;
  for (std::size_t i = 0; i < std::min(most, reasons.size()); ++i)
    fmt::print("  {}\n", printable_lines(reasons[i]));
  if (reasons.size() > most) fmt::print("  and {} more, which --json lists\n", reasons.size() - most);
}

/// A log that cannot be written must not end the work.
void remark(const std::string& text) {
  std::ignore = std::fprintf(stderr, "tagwarden: %s\n", printable_lines(text).c_str());
}

}  // namespace tw::cli
