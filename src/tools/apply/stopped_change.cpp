#include "apply/stopped_change.hpp"

#include <fmt/format.h>

#include "base/random.hpp"
#include "change/agreement.hpp"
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
  // A shard's copies are on different racks. A keeper may have to run every migration, and only a node with a
  // Python shard is sure to have Python.
  const auto python = std::ranges::find_if(after.plan.shards, &ShardSpec::runs_python);
  const ShardSpec& model = python == after.plan.shards.end() ? after.plan.shards.front() : *python;
  std::ranges::stable_sort(order_.nodes, {}, [&](const protocol::NodeEntry& node) {
    return std::ranges::find(model.copies, after.plan.cluster.find(node.name), &WorkerAddress::node);
  });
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
  change::Combined combined = change::combine(
      std::move(exports), after_, {},
      {.drops = order_.drops, .dry_run = true, .is_applied = true, .keepers = order_.keeper_names()});
  review = std::move(combined.review);
  if (review.refused()) return review;
  needed_ports_ = review.needed_ports;
  rooms_ = std::move(combined.rooms);
  review.obstacles = hold_room();
  nodes_.tell_each(protocol::HoldRoom{order_.id});
  return review;
}

std::vector<std::string> StoppedChange::hold_room() const {
  return nodes_.call_each([&](NodeId node, client::NodeCall& call) {
    const auto its = rooms_.find(survey_.nodes[node].entry.name);
    if (its != rooms_.end())
      call.ask<protocol::Taken>(protocol::HoldRoom{order_.id, {its->second.begin(), its->second.end()}});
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
  std::jthread renewing{[this](const std::stop_token& done) {
    while (os::rest(protocol::change_lease / 5, done)) nodes_.tell_each(protocol::PrepareChange{order_.id});
  }};
  if (objections.empty()) objections = hold_room();
  if (objections.empty()) {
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
  renewing.request_stop();
  if (objections.empty()) return await_verdict(review);
  // One that is not reached withdraws by itself.
  nodes_.tell_each(protocol::PrepareChange{order_.id, true});
  return {Outcome::Kind::unavailable, objections.front()};
}

Outcome StoppedChange::await_verdict(change::Review& review) const {
  const auto end = std::chrono::steady_clock::now() + std::chrono::minutes{2};
  std::vector<change::Keeper> keepers(order_.keepers());
  for (std::size_t turn = 0; std::chrono::steady_clock::now() < end; turn = (turn + 1) % keepers.size()) {
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
    const protocol::NodeEntry& keeper = order_.nodes[turn];
    const std::optional<Bytes> standing = nodes_.download(keeper, change::standing_name(order_, turn));
    if (!standing) continue;
    keepers[turn].standing = folder::unpack<change::Standing>(*standing, order_.id, "a standing");
    if (change::have_most_withdrawn(keepers))
      return {Outcome::Kind::refused,
              "the earlier plan has started again, since too few nodes stopped for it"};
    const std::optional<Bytes> file = nodes_.download(keeper, change::verdict_name(order_));
    if (!file) continue;
    const auto verdict = folder::unpack<change::Verdict>(*file, order_.id, "the verdict");
    if (verdict.kind == change::Verdict::Kind::refused)
      return {Outcome::Kind::refused,
              fmt::format("the earlier plan has started again, since {}", verdict.obstacles.at(0))};
    const std::optional<Bytes> made = nodes_.download(keeper, change::result_name(order_, verdict.proposal));
    if (!made) continue;  // It is starting again, or did not vote.
    auto [stop, edits, losses, kept] = folder::unpack<change::Result>(*made, order_.id, "the result");
    review = {.stop = stop,
              .generation = review.generation,
              .edits = std::move(edits),
              .losses = std::move(losses),
              .kept = kept,
              .made = true};
    return {};
  }
  return {Outcome::Kind::unknown, fmt::format("there is no verdict, for which most of {} must be up",
                                              fmt::join(order_.keeper_names(), ", "))};
}

}  // namespace tw::apply
