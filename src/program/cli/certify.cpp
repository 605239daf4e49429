#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <set>

#include "cli/run_options.hpp"
#include "config/load.hpp"
#include "trust/authority.hpp"
#include "trust/certificate.hpp"

namespace tw::cli {
namespace {

struct CertifyOptions {
  std::filesystem::path cluster;
  std::filesystem::path keys;
  std::string client;
  std::filesystem::path clients;
  std::string operator_name;
  trust::Grants grants;
  std::string withdraw;
  bool new_authority = false;
  bool renew = false;
  bool withdraw_replaced = false;
  Duration valid_for = trust::default_validity;
};

/// `{}` in a pattern stands for the client's name.
trust::Holder client_named(const std::string& name, trust::Grants grants) {
  for (auto* patterns :
       {&grants.publish, &grants.subscribe, &grants.sessions, &grants.durables, &grants.pools}) {
    for (std::string& pattern : *patterns) boost::replace_all(pattern, "{}", name);
  }
  return {trust::Role::client, name, std::move(grants)};
}

/// One bad line refuses them all.
std::vector<trust::Holder> read_clients(const std::filesystem::path& file, const trust::Grants& grants) {
  std::ifstream in{file};
  if (!in) throw Error("cannot read {}", file.string());
  std::vector<trust::Holder> clients;
  std::set<std::string> names;
  std::size_t line = 0;
  for (std::string name; std::getline(in, name);) {
    if (++line == 1 && name.starts_with("\xEF\xBB\xBF")) name.erase(0, 3);
    boost::trim(name);
    if (name.empty() || name.starts_with('#')) continue;
    try {
      if (!names.insert(name).second) throw Error("{} is listed twice", name);
      trust::check_name(name);
      clients.push_back(client_named(name, grants));
    } catch (const Error& error) {
      throw Error("{}:{}: {}", file.string(), line, error.what());
    }
  }
  if (clients.empty()) throw Error("{} names no client", file.string());
  return clients;
}

void certify(const CertifyOptions& options) {
  std::vector<std::string> nodes;
  for (const NodeSpec& node : config::read_cluster(options.cluster).nodes) nodes.push_back(node.name);
  const bool for_one = !options.client.empty() || !options.clients.empty() || !options.operator_name.empty();
  if (!for_one && options.grants != trust::Grants{})
    throw Error("say whom the patterns are for, with --client NAME or --operator NAME");
  if (options.valid_for < std::chrono::seconds{1}) throw Error("--valid-for must be a second or more");

  const std::filesystem::path keys =
      options.keys.empty() ? trust::keys_beside(options.cluster) : options.keys;
  const bool is_new = !std::filesystem::exists(trust::trusted_file(keys));
  const bool changes =
      options.new_authority || options.renew || options.withdraw_replaced || !options.withdraw.empty();
  if (is_new && changes) throw Error("there is no authority in {} yet", keys.string());
  const std::vector<trust::Holder> fleet =
      options.clients.empty() ? std::vector<trust::Holder>{} : read_clients(options.clients, options.grants);
  trust::Authority authority{keys, options.valid_for};
  if (is_new || (!for_one && !changes)) authority.provide_for(nodes);
  if (!options.client.empty()) authority.issue(client_named(options.client, options.grants));
  if (!fleet.empty()) authority.provide_all(fleet);
  if (!options.operator_name.empty())
    authority.issue({trust::Role::operator_, options.operator_name, options.grants});
  if (!options.withdraw.empty()) authority.withdraw(options.withdraw);
  if (options.new_authority) authority.add_authority();
  if (options.renew) authority.renew_all();
  if (options.withdraw_replaced) authority.withdraw_replaced();
  for (const std::filesystem::path& file : authority.written()) fmt::print("{}\n", file.string());
}

}  // namespace

void add_certify(CLI::App& app) {
  const auto options = std::make_shared<CertifyOptions>();
  CLI::App& command = *app.add_subcommand("certify", "Make, renew or withdraw a federation's certificates");
  command.add_option("--cluster", options->cluster, "The cluster file")->required()->type_name("FILE");
  command.add_option("--keys", options->keys, "The folder of keys [keys, beside the cluster file]")
      ->type_name("DIR");
  add_duration_option(command, "--valid-for", options->valid_for, "How long new certificates last [365d]");

  CLI::App& action =
      *command.add_option_group("Actions", "With none, certifies the nodes and operator-admin");
  action.require_option(0, 1);
  action.add_option("--client", options->client, "Certify a client")->type_name("NAME");
  action
      .add_option("--clients", options->clients,
                  "Certify each client in this list, one name to a line, unless it has such a certificate. "
                  "{} in a pattern stands for its name")
      ->type_name("FILE");
  action.add_option("--operator", options->operator_name, "Certify an operator")->type_name("NAME");
  action
      .add_option("--withdraw", options->withdraw, "Withdraw all of one holder's, such as client-gatehouse")
      ->type_name("ROLE-NAME");
  action.add_flag("--new-authority", options->new_authority, "Trust a new authority beside the present one");
  action.add_flag("--renew", options->renew, "Give every holder a new key, under the newest authority");
  action.add_flag("--withdraw-replaced", options->withdraw_replaced,
                  "Withdraw the certificates and authorities that newer ones have replaced");

  const auto add_grant = [&](const char* name, std::vector<std::string>& patterns, const char* help) {
    // One at a time, or CLI11 would take a pattern in brackets for a list.
    command
        .add_option_function<std::string>(
            name, [&patterns](const std::string& pattern) { patterns.push_back(pattern); }, help)
        ->trigger_on_parse()
        ->type_name("PATTERN")
        ->group("What a client or an operator may use; each may be repeated");
  };
  add_grant("--publish", options->grants.publish, "Ingress ports, such as 'lidar[0..9]'");
  add_grant("--subscribe", options->grants.subscribe, "Outputs, such as guard.brake");
  add_grant("--session", options->grants.sessions, "Names of sessions, such as 'gate-*'");
  add_grant("--durable", options->grants.durables, "Durable subscribers");
  add_grant("--pool", options->grants.pools, "Pools in which it may hold a seat, such as near or 'near[3]'");
  command.footer(
      "It prints the files that it wrote. Running nodes and clients take them up within a second.\n\n"
      "Example: tagwarden certify --cluster cluster.toml --client gatehouse --publish gate\n\n"
      "Exit codes: 0 done; 1 an error.");
  command.callback([options] { certify(*options); });
}

}  // namespace tw::cli
