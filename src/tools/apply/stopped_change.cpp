#include "apply/stopped_change.hpp"

#include <fmt/format.h>

#include "base/random.hpp"
#include "change/change.hpp"
#include "change/live_settings.hpp"
#include "module/load.hpp"
#include "os/rest.hpp"

namespace tw::apply {

StoppedChange::StoppedChange(const client::Survey& survey, const Nodes& nodes, const config::Prepared& after,
                             change::Drops drops)
    : survey_(survey),
      nodes_(nodes),
      after_(after),
      order_{.id = random_number(), .plan = after.plan, .drops = std::move(drops)} {
  for (const auto& type : after.catalog.types) {
    const CodeId module = module::source_of(*type)->id;
    if (std::ranges::count(order_.modules, module) == 0) order_.modules.push_back(module);
  }
  for (const client::NodeState& node : survey.nodes) {
    if (!node.failure && !node.is_gone) order_.nodes.push_back(node.entry);
  }
  // The one that combines runs every migration, and only a node with a Python shard is sure to have Python.
  const auto python = std::ranges::find_if(after.plan.shards, &ShardSpec::runs_python);
  if (python == after.plan.shards.end()) return;
  const std::string& name = after.plan.cluster.nodes[python->copies.front().node].name;
  std::ranges::stable_partition(order_.nodes,
                                [&](const protocol::NodeEntry& node) { return node.name == name; });
}

change::Review StoppedChange::foresee() {
  change::Review review{.running = true};
  for (const client::NodeState& node : survey_.nodes) {
    if (node.is_gone) continue;
    if (node.failure)
      review.obstacles.push_back(
          fmt::format("every node must be up, and {} is not: {}", node.entry.name, *node.failure));
    if (node.entry.retired) review.obstacles.push_back(node.entry.name + " has yet to finish retiring");
  }
  if (review.refused()) return review;
  std::vector<change::Export> exports(survey_.nodes.size());
  review.obstacles = nodes_.call_each([&](NodeId node, client::NodeCall& call) {
    call.ask<protocol::Taken>(protocol::ForeseeChange{});
    exports[node] = folder::unpack<change::Export>(call.download(change::foreseen_name).value_or(Bytes{}),
                                                   change::export_seed, "its export");
  });
  if (review.refused()) return review;
  std::erase_if(exports, [](const change::Export& each) { return each.folder.node.empty(); });
  order_.before = exports.front().identity;
  for (const change::Export& each : exports)
    last_common_tag_ = std::max(last_common_tag_, change::latest_edition(each.shards).last_common_tag);
  review = change::combine(
               std::move(exports), after_, {},
               {.drops = order_.drops, .dry_run = true, .is_applied = true, .keepers = order_.keepers()})
               .review;
  needed_ports_ = review.needed_ports;
  return review;
}

void StoppedChange::tell_all(bool withdraws) const {
  // One that is not reached withdraws by itself.
  std::ignore = nodes_.call_each([&](NodeId /*node*/, client::NodeCall& call) {
    call.ask<protocol::Taken>(protocol::PrepareChange{order_.id, withdraws});
  });
}

std::vector<std::string> StoppedChange::prepare(const client::StopOptions& stop) const {
  const Bytes file = nodes_.signed_file(folder::pack_bytes(to_bytes(order_), change::order_seed));
  const auto has_other_order = [](const std::string& objection) {
    return objection.ends_with("another apply is under way");
  };
  // The order of an `apply` that has died lapses by then.
  const auto end = std::chrono::steady_clock::now() + 2 * protocol::change_lease;
  for (bool has_told = !stop.progress;; std::this_thread::sleep_for(std::chrono::milliseconds{250})) {
    std::vector<std::string> objections = nodes_.call_each([&](NodeId /*node*/, client::NodeCall& call) {
      call.upload(file);
      call.ask<protocol::Taken>(protocol::PrepareChange{order_.id});
    });
    if (objections.empty() || !std::ranges::all_of(objections, has_other_order) ||
        std::chrono::steady_clock::now() > end)
      return objections;
    if (!std::exchange(has_told, true))
      stop.progress("waiting for another apply, which is under way or was interrupted");
  }
}

Outcome StoppedChange::make(client::StopOptions stop, change::Review& review) {
  std::vector<std::string> objections =
      nodes_.ship(after_.catalog, {order_.modules.begin(), order_.modules.end()}, true);
  if (objections.empty()) objections = prepare(stop);
  if (objections.empty()) {
    const std::jthread renewing{[this](const std::stop_token& done) {
      while (os::rest(protocol::change_lease / 5, done)) tell_all(false);
    }};
    std::vector<std::string> addresses;
    addresses.reserve(order_.nodes.size());
    for (const protocol::NodeEntry& node : order_.nodes)
      addresses.push_back(client::Address{node.host, node.port}.text());
    stop.for_change = true;
    stop.limit = stop.timeout;  // The brakes are on meanwhile.
    stop.limit_for_laggards = std::chrono::seconds{2};
    stop.limit_for_needed = std::chrono::seconds{10};  // Without them the stop would be in vain.
    stop.needed_ports = needed_ports_;
    // The change may be refused while an earlier release has yet to begin.
    const auto is_before_it = [this](const client::ShardState& shard) {
      return shard.leader() != nullptr && shard.leader()->status->now < last_common_tag_;
    };
    if (std::ranges::any_of(survey_.shards, is_before_it)) stop.at = Tag{last_common_tag_};
    const client::StopResult stopped = client::stop_federation(addresses, stop);
    if (stopped.ending == protocol::Ending::called_off)
      objections = {fmt::format("the stop was called off: {}", fmt::join(stopped.obstacles, "; "))};
  }
  if (objections.empty()) return await_verdict(review);
  tell_all(true);
  return {Outcome::Kind::unavailable, objections.front()};
}

Outcome StoppedChange::await_verdict(change::Review& review) const {
  const auto end = std::chrono::steady_clock::now() + std::chrono::minutes{2};
  for (; std::chrono::steady_clock::now() < end; std::this_thread::sleep_for(std::chrono::milliseconds{50})) {
    const std::optional<Bytes> file = nodes_.download(order_.nodes.front(), change::verdict_name(order_));
    if (!file) continue;
    const auto verdict = folder::unpack<change::Verdict>(*file, order_.id, "the verdict");
    if (verdict.kind == change::Verdict::Kind::refused)
      return {Outcome::Kind::refused,
              fmt::format("the earlier plan has started again, since {}", verdict.obstacles.at(0))};
    const std::optional<Bytes> made = nodes_.download(order_.nodes.front(), change::result_name(order_));
    if (!made) continue;  // The node is starting again.
    auto [stop, edits, losses, kept] = folder::unpack<change::Result>(*made, order_.id, "the result");
    review = {.stop = stop,
              .generation = review.generation,
              .edits = std::move(edits),
              .losses = std::move(losses),
              .kept = kept,
              .made = true};
    return {};
  }
  return {Outcome::Kind::unknown,
          fmt::format("{} has given no verdict, and the other nodes wait for it", order_.nodes.front().name)};
}

}  // namespace tw::apply
