#include "operate/status_text.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hpp"
#include "client/stop_tally.hpp"
#include "operate/text.hpp"
#include "skew/text.hpp"

namespace tw::operate {
namespace {

using namespace std::chrono_literals;
using Cells = std::vector<std::string>;

/// Shorter waits are ordinary work.
constexpr Duration notable_wait = 250ms;

/// Lines under a heading, in columns. If there are too many it keeps the heaviest, in their order.
class Table {
 public:
  explicit Table(Cells heading) : heading_(std::move(heading)) {}

  void add(Cells cells, Duration weight = {}) { rows_.push_back({std::move(cells), weight, rows_.size()}); }

  std::string text(std::size_t most) {
    if (rows_.empty()) return {};
    const std::size_t left_out = rows_.size() - std::min(most, rows_.size());
    std::ranges::stable_sort(rows_, std::greater{}, &Row::weight);
    rows_.resize(rows_.size() - left_out);
    std::ranges::sort(rows_, std::less{}, &Row::place);
    rows_.insert(rows_.begin(), {heading_});
    std::vector<std::size_t> widths(heading_.size());
    for (const Row& row : rows_) {
      for (std::size_t i = 0; i < widths.size(); ++i) widths[i] = std::max(widths[i], row.cells[i].size());
    }
    std::string text = "\n";
    for (const Row& row : rows_) {
      for (std::size_t i = 0; i + 1 < widths.size(); ++i)
        text += fmt::format("{:<{}}  ", row.cells[i], widths[i]);
      text += row.cells.back() + '\n';
    }
    if (left_out > 0) text += fmt::format("and {} more that are no worse; --all lists them\n", left_out);
    return text;
  }

 private:
  struct Row {
    Cells cells;
    Duration weight{};
    std::size_t place = 0;
  };

  Cells heading_;
  std::vector<Row> rows_;
};

std::string backlog_text(const protocol::ShardStatus& status) {
  if (status.backlogs.empty()) return "0";
  const protocol::Backlog& longest = status.backlogs.front();
  return fmt::format(
      "{} for {}", longest.entries,
      longest.subscriber.empty() ? fmt::format("shard {}", longest.receiver) : longest.subscriber);
}

class Report {
 public:
  Report(const client::Survey& survey,
         const std::function<std::string(ShardId, std::uint32_t)>& federate_name)
      : survey_(survey), federate_name_(federate_name), led_(survey.nodes.size()) {}

  std::string text(std::size_t most) {
    for (ShardId shard = 0; shard < survey_.shards.size(); ++shard) add_shard(shard);
    const auto risks = client::restart_risks(survey_);
    const auto clocks = client::clocks(survey_);
    for (NodeId node = 0; node < survey_.nodes.size(); ++node) add_node(node, risks[node], clocks[node]);
    const auto up = std::ranges::count_if(survey_.nodes, [](const auto& node) { return !node.failure; });
    return fmt::format("{}: {}\n{} of {} up, {} of {} led, {}\n", survey_.name,
                       survey_.healthy() ? "healthy" : "NOT HEALTHY", up,
                       count_of(survey_.nodes.size(), "node"), leaders_,
                       count_of(survey_.shards.size(), "shard"), count_of(federates_, "federate")) +
           troubles_.text(most) + nodes_.text(most) + shards_.text(most) + waits_.text(most / 2);
  }

 private:
  [[nodiscard]] const std::string& name_of(NodeId node) const { return survey_.nodes[node].entry.name; }

  void add_node(NodeId id, const std::optional<std::string>& risk,
                const std::optional<protocol::ClockStatus>& clock) {
    const client::NodeState& node = survey_.nodes[id];
    std::string offset = "-";
    Duration weight{};
    if (clock && clock->bearing.offset.bound != forever) {
      offset =
          fmt::format("{} +/- {}", rough(-clock->bearing.offset.value), rough(clock->bearing.offset.bound));
      weight = std::chrono::abs(clock->bearing.offset.value);
    }
    if (clock) add_alarms(id, *clock);
    if (node.failure) troubles_.add({fmt::format("{} is UNREACHABLE: {}", name_of(id), *node.failure)}, 3s);
    weight += (risk ? 1h : 0h) + (node.drained ? 2h : 0h) + (node.failure ? 4h : 0h);
    const std::string up = node.drained ? "drained" : "up";
    nodes_.add(
        {name_of(id), node.address(), node.failure ? "DOWN" : up, node.failure ? "-" : rough(node.uptime),
         std::to_string(led_[id]), offset, risk ? "no: " + *risk : "yes"},
        weight);
  }

  void add_alarms(NodeId node, const protocol::ClockStatus& clock) {
    if (clock.far_off)
      troubles_.add(
          {fmt::format("CLOCK FAR OFF: {} does no work until its clock is set right", name_of(node))}, 2s);
    for (const skew::PeerOffset& peer : clock.alarms) {
      troubles_.add({fmt::format("CLOCK ALARM: {} is {} {}, past max_skew", name_of(peer.node),
                                 skew::to_text(peer.offset), name_of(node))});
    }
  }

  void add_shard(ShardId id) {
    const client::ShardState& shard = survey_.shards[id];
    federates_ += shard.federates;
    std::vector<std::string> holders;
    for (const client::CopyState& copy : shard.copies) {
      const auto trouble = client::trouble_of(survey_, id, copy);
      holders.push_back(name_of(copy.node) + (trouble ? "!" : ""));
      if (trouble && !survey_.nodes[copy.node].failure) troubles_.add({*trouble}, 1s);
      if (copy.status && client::lacks_room(*copy.status)) {
        troubles_.add({fmt::format("the copy of shard {} on {} {}", id, name_of(copy.node),
                                   copy.status->disk_full ? "has a FULL DISK" : "is AT ITS QUOTA")},
                      2s);
      }
    }
    Cells cells{std::to_string(id),
                fmt::format("{}{}", shard.realtime ? "realtime" : "bulk", shard.pinned ? ",pinned" : ""),
                std::to_string(shard.federates), fmt::format("{}", fmt::join(holders, ","))};
    const client::CopyState* leader = shard.leader();
    if (leader == nullptr) {
      troubles_.add({fmt::format("shard {} has NO LEADER", id)}, 2s);
      cells.insert(cells.end(), {"NONE", "-", "-", "-", "-", "-"});
      return shards_.add(cells, forever);
    }
    ++leaders_;
    ++led_[leader->node];
    const protocol::ShardStatus& status = *leader->status;
    cells.insert(cells.end(),
                 {name_of(leader->node), rough(status.lag), std::to_string(status.timeouts),
                  std::to_string(status.tardy), rough_size(status.stored_bytes), backlog_text(status)});
    shards_.add(cells, status.lag + (shard.healthy() ? 0h : 24h));
    add_holds(id, status);
  }

  void add_holds(ShardId id, const protocol::ShardStatus& status) {
    if (status.stop) waits_.add({fmt::format("shard {} stops at {}", id, to_text(*status.stop))});
    for (const protocol::Wait& wait : status.waits) {
      const Duration waited = status.now - wait.tag.time;
      if (waited >= notable_wait)
        waits_.add({fmt::format("{}, for {}", client::describe(wait), rough(waited))}, waited);
    }
    for (const history::Quarantine& quarantine : status.quarantined) {
      troubles_.add({fmt::format("QUARANTINED: {} at {}: {}", federate_name_(id, quarantine.federate),
                                 to_text(quarantine.tag), quarantine.reason)},
                    2s);
    }
  }

  const client::Survey& survey_;
  const std::function<std::string(ShardId, std::uint32_t)>& federate_name_;
  std::vector<std::size_t> led_;  // By node.
  std::size_t leaders_ = 0;
  std::size_t federates_ = 0;
  Table troubles_{{"TROUBLE"}};
  Table nodes_{{"NODE", "ADDRESS", "STATE", "UP FOR", "LEADS", "CLOCK", "SAFE TO RESTART"}};
  Table shards_{
      {"SHARD", "KIND", "FEDERATES", "COPIES", "LEADER", "LAG", "TIMEOUTS", "TARDY", "LOG", "BACKLOG"}};
  Table waits_{{"WAITS, which `tagwarden why FEDERATE` follows to their cause"}};
};

}  // namespace

std::string status_text(const client::Survey& survey, std::size_t most,
                        const std::function<std::string(ShardId, std::uint32_t)>& federate_name) {
  return Report{survey, federate_name}.text(most);
}

}  // namespace tw::operate
