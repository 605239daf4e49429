#include <arpa/inet.h>

#include <map>
#include <set>
#include <sstream>

#include "base/text.hpp"
#include "config/limits.hpp"
#include "config/load.hpp"
#include "config/read_file.hpp"
#include "config/section.hpp"
#include "model/node_map.hpp"

namespace tw::config {
namespace {

std::string as_node_name(const Value& value) {
  std::string name = as_text(value);
  check_name(name);
  return name;
}

std::string as_host(const Value& value) {
  std::string host = as_text(value);
  if (host.empty() || host.find_first_of(" /") != std::string::npos || std::ranges::count(host, ':') == 1) {
    throw Error("expected a host name or an address, with no port, not {}", quoted(value));
  }
  if (host.find_first_of("[]") != std::string::npos)
    throw Error("write the address {} without brackets", quoted(value));
  // A resolver takes 010 for octal, and 10.1 for 10.0.0.1.
  if (in_addr read{}; ::inet_aton(host.c_str(), &read) != 0 && ::inet_pton(AF_INET, host.c_str(), &read) != 1)
    throw Error("write the address {} as four decimal numbers with no leading zeros", quoted(value));
  return host;
}

std::uint16_t as_port(const Value& value) { return static_cast<std::uint16_t>(as_whole(value, 1, 65'535)); }

std::vector<NodeSpec> read_nodes(const std::vector<Section>& sections) {
  std::vector<NodeSpec> nodes;
  std::map<std::string, std::uint32_t> lines;  // Where each name and each address was first used.
  for (const Section& section : sections) {
    section.allow({"name", "host", "port", "threads", "web_port", "rack", "leads"});
    const auto name = section.require("name", as_node_name);
    const auto host = section.require("host", as_host);
    const auto port = section.require("port", as_port);
    const auto web_port = section.get("web_port", as_port);
    const auto rack = section.get("rack", as_node_name);
    const auto leads = section.get("leads", as_bool);
    const auto threads =
        section.get("threads", [](const Value& n) { return as_whole(n, 1, limits::threads); });
    if (!name || !host || !port) continue;
    std::vector claims{"the name " + *name, fmt::format("the address {}:{}", *host, *port)};
    if (web_port) claims.push_back(fmt::format("the address {}:{}", *host, *web_port));
    for (const std::string& own : claims) {
      const auto [first, is_new] = lines.emplace(own, section.location().line);
      if (!is_new) section.error({}, fmt::format("the node at line {} already has {}", first->second, own));
    }
    nodes.push_back({.name = *name,
                     .host = *host,
                     .port = *port,
                     .threads = threads.value_or(auto_threads),
                     .web_port = web_port.value_or(0),
                     .rack = rack.value_or(""),
                     .leads = leads.value_or(true)});
  }
  return nodes;
}

/// A node that names none has one to itself.
std::size_t count_racks(std::span<const NodeSpec> nodes) {
  std::set<std::string> named;
  for (const NodeSpec& node : nodes) named.insert(node.rack);
  named.erase("");
  return named.size() + std::ranges::count(nodes, "", &NodeSpec::rack);
}

void check_racks(std::vector<NodeSpec> nodes, const Section& root) {
  const std::size_t count = nodes.size();
  if (const std::size_t racks = count_racks(nodes); racks < std::min<std::size_t>(3, count))
    return root.error(
        "node",
        fmt::format("a shard's copies never share a rack, so name at least 3 or none, not {}", racks));
  std::erase_if(nodes, [](const NodeSpec& node) { return !node.leads; });
  if (count_racks(nodes) < std::min<std::size_t>(2, count))
    root.error("node",
               "each shard needs a leader and a copy that can take over, so at least two nodes, in different "
               "racks, must be without leads = false");
}

}  // namespace

LoadedCluster parse_cluster(std::string_view text, const std::filesystem::path& file) {
  Problems problems;
  problems.add_file(file.string());
  const auto document = parse_toml(text, problems);
  if (!document) return {.problems = problems.list()};

  const Section root{*document, problems};
  root.allow({"copies", "hop", "reserve", "max_skew", "node"});
  Cluster cluster;
  root.read("copies", cluster.copies, as_copies);
  root.read("hop", cluster.hop, as_duration);
  root.read("reserve", cluster.reserve, as_duration);
  root.read("max_skew", cluster.max_skew, as_duration);
  const std::vector<Section> nodes = root.listed("node");
  if (nodes.size() > limits::nodes) {
    root.error("node", fmt::format("there are {} nodes; the limit is {}", nodes.size(), limits::nodes));
  } else if (nodes.empty() && !problems.any()) {
    root.error({}, "there are no nodes; declare each under the heading [[node]]");
  } else {
    cluster.nodes = read_nodes(nodes);
    check_racks(cluster.nodes, root);
    if (cluster.copies == 5 && cluster.nodes.size() >= 5 && !has_room_for_five(cluster))
      root.error("copies", "a rack holds at most two of five copies, and these racks have room for fewer");
  }
  if (problems.any()) return {.problems = problems.list()};
  return {.cluster = std::move(cluster)};
}

LoadedCluster load_cluster(const std::filesystem::path& file) {
  try {
    return parse_cluster(read_file(file, limits::toml_bytes), file);
  } catch (const Error& error) {
    return {.problems = {{file.string(), 0, error.what()}}};
  }
}

std::string cluster_file_text(const Cluster& cluster) {
  toml::array nodes;
  for (const NodeSpec& node : cluster.nodes) {
    nodes.push_back(toml::table{{"name", node.name}, {"host", node.host}, {"port", node.port}});
    if (node.threads != auto_threads) nodes.back().as_table()->insert("threads", node.threads);
    if (node.web_port != 0) nodes.back().as_table()->insert("web_port", node.web_port);
    if (!node.rack.empty()) nodes.back().as_table()->insert("rack", node.rack);
    if (!node.leads) nodes.back().as_table()->insert("leads", false);
  }
  const toml::table root{{"copies", cluster.copies},
                         {"hop", to_text(cluster.hop)},
                         {"reserve", to_text(cluster.reserve)},
                         {"max_skew", to_text(cluster.max_skew)},
                         {"node", std::move(nodes)}};
  std::ostringstream text;
  text << toml::toml_formatter{root, toml::format_flags::none} << '\n';
  return text.str();
}

Cluster local_cluster(std::uint32_t nodes) {
  if (nodes < 1 || nodes > limits::nodes) {
    throw Error("a cluster has from 1 to {} nodes, not {}", limits::nodes, nodes);
  }
  Cluster cluster;
  for (std::uint32_t id = 0; id < nodes; ++id)
    cluster.nodes.push_back(
        {.name = fmt::format("node{}", id), .host = "127.0.0.1", .threads = auto_threads});
  return cluster;
}

}  // namespace tw::config
