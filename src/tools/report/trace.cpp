#include "report/trace.hpp"

#include <fmt/format.h>

#include "base/json.hpp"
#include "report/incident_records.hpp"

namespace tw::report {
namespace {

using Json = nlohmann::ordered_json;

/// Slices that nest, on a track of their own. One input's waits overlap, which a thread's slices may not.
class Track {
 public:
  Track(NodeId node, std::string category, std::uint64_t id)
      : process_(node + 1), category_(std::move(category)), id_(fmt::format("{:#x}", id)) {}

  void begin(const std::string& name, Time time, const Json& details = Json::object()) {
    add("b", name, time, details);
  }
  void end(const std::string& name, Time time) { add("e", name, time, Json::object()); }
  void slice(const std::string& name, Span span, const Json& details = Json::object()) {
    begin(name, span.first, details);
    end(name, span.last);
  }
  void name_process(const std::string& name) { add("M", "process_name", {}, {{"name", name}}); }

  std::string take() { return std::move(text_); }

 private:
  void add(const char* phase, const std::string& name, Time time, const Json& details) {
    // Clocks that disagree must not make a slice end before it begins.
    reached_ = std::max(reached_, time);
    const Json event{{"ph", phase},
                     {"name", name},
                     {"cat", category_},
                     {"pid", process_},
                     {"tid", process_},
                     {"id2", {{"local", id_}}},
                     {"ts", std::chrono::duration<double, std::micro>{reached_}.count()},
                     {"args", details}};
    text_ += (text_.empty() ? "" : ",\n") + json_line(event);
  }

  NodeId process_;
  std::string category_;
  std::string id_;
  Time reached_{};
  std::string text_;
};

/// Zero for a clock that was not measured.
Duration time_at(const Json& record, const char* key) {
  return Duration{record.at(key).is_null() ? 0 : record.at(key).get<Duration::rep>()};
}

}  // namespace

std::string Trace::events_of(const Json& record) {
  const auto shard = record.at("shard").get<ShardId>();
  const auto kind = record.at("kind").get<std::string>();
  const NodeId node = leader_at(plan_.shards.at(shard), tallies_.at(shard), time_at(record, "clock_ns"));
  const std::string name =
      record.at("input").get<std::string>() + (kind == "tardy" ? ": tardy message" : ": timed out");
  const Span whole{tag_of(record), time_at(record, "cluster_ns")};

  Track track{node, kind, next_id_++};
  track.begin(name, whole.first, record);
  if (const Json passage = record.value("passage", Json()); !passage.is_null()) {
    const Duration to_cluster = time_at(record, "offset_ns");
    const Time arrived = std::min(time_at(passage, "arrived_ns") + to_cluster, whole.last);
    const Time sent =
        std::min(time_at(passage, "sent_ns") - time_at(passage, "offset_ns") + to_cluster, arrived);
    track.slice("at " + record.at("sender").get<std::string>(), {whole.first, sent});
    track.slice("on the way", {sent, arrived});
  }
  track.end(name, whole.last);
  return track.take();
}

std::string Trace::finish(const std::vector<std::string>& events) {
  std::vector<std::string> context;
  std::set<NodeId> nodes{incident_.node};
  const auto add = [&](NodeId node, const char* category, const std::string& name, Span span,
                       const Json& details) {
    Track track{node, category, next_id_++};
    track.slice(name, span, details);
    context.push_back(track.take());
    nodes.insert(node);
  };

  const Span tags = incident_.lateness.tags;
  Json summary = to_json(plan_, incident_);
  summary["records_in_trace"] = events.size();
  add(incident_.node, "incident", "incident: " + incident_.cause, tags, summary);
  const Span around{tags.first - std::chrono::seconds{1}, tags.last + std::chrono::seconds{1}};
  for (const ShardSpec& shard : plan_.shards) {
    for (const auto& [node, span] : tallies_[shard.id].stalls) {
      if (span.overlaps(around)) add(node, "stall", "stalled", span, {{"shard", shard.id}});
    }
    for (const Takeover& takeover : tallies_[shard.id].takeovers) {
      const Span span{std::max(takeover.last_entry, around.first), takeover.time};
      if (!takeover.first && around.contains(takeover.time))
        add(takeover.node, "takeover", fmt::format("takes over shard {}", shard.id), span, Json::object());
    }
  }
  for (const Cell& cell : incident_.cells) {
    for (const WorkerAddress copy : plan_.shards[cell.receiver].copies) nodes.insert(copy.node);
  }
  for (const NodeId node : nodes) {
    Track track{node, "__metadata", 0};
    track.name_process(plan_.cluster.nodes.at(node).name);
    context.push_back(track.take());
  }
  return fmt::format("{{\"displayTimeUnit\":\"ms\",\"traceEvents\":[\n{}{}{}\n]}}\n",
                     fmt::join(context, ",\n"), events.empty() ? "" : ",\n", fmt::join(events, ",\n"));
}

}  // namespace tw::report
