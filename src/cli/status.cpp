#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/connect.hpp"
#include "client/operator.hpp"
#include "client/status_json.hpp"
#include "client/stop_tally.hpp"
#include "skew/text.hpp"

namespace tw::cli {
namespace {

struct StatusOptions {
  ConnectOptions connect;
  bool json = false;
};

class StatusReport {
 public:
  explicit StatusReport(client::Operator& federation)
      : federation_(federation),
        survey_(federation.survey()),
        risks_(client::restart_risks(survey_)),
        clocks_(client::clocks(survey_)) {}

  [[nodiscard]] bool healthy() const { return survey_.healthy(); }

  [[nodiscard]] auto json() const { return client::status_json(federation_, survey_); }

  void print() {
    fmt::print("{}: {}\n\n", survey_.name, healthy() ? "healthy" : "NOT HEALTHY");
    for (NodeId node = 0; node < survey_.nodes.size(); ++node) print_node(node);
    for (ShardId shard = 0; shard < survey_.shards.size(); ++shard) print_shard(shard);
  }

 private:
  [[nodiscard]] const std::string& name_of(NodeId node) const { return survey_.nodes[node].entry.name; }

  void print_node(NodeId node) const {
    std::string state = risks_[node] ? "up, not safe to restart: " + *risks_[node] : "up, safe to restart";
    if (survey_.nodes[node].failure) state = "UNREACHABLE: " + *survey_.nodes[node].failure;
    fmt::print("{:<12} {:<21} {}\n", name_of(node), survey_.nodes[node].address(), state);
    if (clocks_[node] && survey_.nodes.size() > 1) print_clock(*clocks_[node]);
  }

  void print_clock(const protocol::ClockStatus& clock) const {
    const history::Offset offset = clock.bearing.offset;
    fmt::print("  its clock is {} the cluster's\n", skew::to_text({-offset.value, offset.bound}));
    if (clock.far_off) fmt::print("  CLOCK FAR OFF: it does no work until its clock is set right\n");
    for (const skew::PeerOffset& peer : clock.alarms) {
      fmt::print("  CLOCK ALARM: {} is {} it, past max_skew\n", name_of(peer.node),
                 skew::to_text(peer.offset));
    }
  }

  void print_copy(const client::CopyState& copy) const {
    if (!copy.status) return fmt::print("  {:<12} unreachable: {}\n", name_of(copy.node), copy.failure);
    const protocol::ShardStatus& status = *copy.status;
    fmt::print("  {:<12} {:<10} term {}, {} entries committed, {:.1f} MiB{}{}\n", name_of(copy.node),
               status.role, status.term, status.committed,
               static_cast<double>(status.stored_bytes) / (1U << 20U), status.detail.empty() ? "" : "; ",
               status.detail);
  }

  void print_shard(ShardId id) {
    const client::ShardState& shard = survey_.shards[id];
    const client::CopyState* leader = shard.leader();
    fmt::print("\nshard {}{}: {}\n", id, shard.pinned ? " (pinned)" : "",
               leader == nullptr ? "NO LEADER"
                                 : fmt::format("{} of {} copies current", leader->status->current_copies,
                                               shard.copies.size()));
    for (const client::CopyState& copy : shard.copies) print_copy(copy);
    if (leader == nullptr) return;
    if (leader->status->stop) fmt::print("  stops at {}\n", to_text(*leader->status->stop));
    for (const protocol::Wait& wait : leader->status->waits) fmt::print("  {}\n", client::describe(wait));
    for (const history::Quarantine& quarantine : leader->status->quarantined) {
      fmt::print("  QUARANTINED: {} at {}: {}\n", federation_.federate_name(id, quarantine.federate),
                 to_text(quarantine.tag), quarantine.reason);
    }
  }

  client::Operator& federation_;
  client::Survey survey_;
  std::vector<std::optional<std::string>> risks_;
  std::vector<std::optional<protocol::ClockStatus>> clocks_;
};

void status(const StatusOptions& options) {
  client::Operator federation(options.connect.addresses(),
                              {.timeout = options.connect.timeout(), .identity = options.connect.identity()});
  StatusReport report(federation);
  if (options.json) {
    fmt::print("{}\n", json_line(report.json()));
  } else {
    report.print();
  }
  if (!report.healthy()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_status(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      *app.add_subcommand("status", "Show nodes, shards, waits and quarantines, and what is safe to restart");
  command.add_flag("--json", options->json, "Print the status as JSON");
  options->connect.add_to(command, "3s", "A node that is silent this long counts as unreachable");
  command.footer(
      "Exit codes: 0 healthy; 1 an error; 2 a node is unreachable, a copy is not current, a federate is in\n"
      "quarantine, or a clock is past max_skew.");
  set_client_callback(command, [options] { status(*options); });
}

}  // namespace tw::cli
