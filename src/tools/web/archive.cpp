#include "web/archive.hpp"

#include <fmt/core.h>

#include "audit/kept_incidents.hpp"
#include "report/trace.hpp"

namespace tw::web {
namespace {

constexpr std::size_t incidents_listed = 300;
constexpr std::size_t takeovers_listed = 50;
constexpr std::size_t records_listed = 200;
constexpr std::size_t records_traced = 20'000;

std::size_t size_of(const history::Excerpt& excerpt) { return 2 * sizeof excerpt + excerpt.batch.size(); }

Time sealed(const history::Excerpt& excerpt) {
  ByteView records = excerpt.batch;
  return history::take_header(records).sealed;
}

std::string key_of(const report::Cell& cell) {
  return fmt::format("{}.{}.{:d}.{}", cell.receiver, cell.feed.shard, cell.feed.sources,
                     cell.slice / report::slice_width);
}

}  // namespace

Archive::Archive(const Plan& plan, const audit::Graph& graph, const Legend& legend, std::size_t most_bytes)
    : plan_(plan),
      graph_(graph),
      legend_(legend),
      most_bytes_(most_bytes),
      excerpts_(plan.shards.size()),
      tallies_(plan.shards.size()) {}

void Archive::add(ShardId shard, std::vector<history::Excerpt> excerpts) {
  for (history::Excerpt& excerpt : excerpts) {
    if (excerpts_.at(shard).contains(excerpt.index)) continue;
    bytes_ += size_of(excerpt);
    excerpts_[shard][excerpt.index] = std::move(excerpt);
    changed_.insert(shard);
  }
  if (bytes_ > most_bytes_) drop_oldest();
}

/// A quarter at a time, since it looks at every excerpt.
void Archive::drop_oldest() {
  std::vector<std::tuple<Time, ShardId, Index>> by_age;
  for (ShardId shard = 0; shard < excerpts_.size(); ++shard) {
    for (const auto& [index, excerpt] : excerpts_[shard]) by_age.emplace_back(sealed(excerpt), shard, index);
  }
  std::ranges::sort(by_age);
  for (const auto& [time, shard, index] : by_age) {
    if (bytes_ <= most_bytes_ / 4 * 3) break;
    bytes_ -= size_of(excerpts_[shard].extract(index).mapped());
    changed_.insert(shard);
  }
  dropped_ = true;
}

void Archive::regroup(const report::Absences& absences) {
  if (changed_.empty() && absences == absences_) return;
  absences_ = absences;
  for (const ShardId shard : std::exchange(changed_, {})) {
    audit::KeptIncidents kept;
    for (const auto& [index, excerpt] : excerpts_[shard]) kept.add(excerpt);
    report::TallyReader reader{graph_, plan_.shards[shard]};
    kept.finish([&](const storage::Entry& entry) { reader.feed(entry); });
    tallies_[shard] = reader.take();
    tallies_[shard].timed_out.clear();  // It is large, and only a run's report needs it.
  }
  incidents_ = report::find_incidents(plan_, tallies_, Time::min(), absences_);
  std::ranges::stable_sort(incidents_, std::greater{},
                           [](const report::Incident& incident) { return incident.lateness.tags.last; });
  listed_ = Json::array();
  for (std::size_t place = 0; place < std::min(incidents_.size(), incidents_listed); ++place)
    listed_.push_back(summary(incidents_[place]));
  auto takeovers = report::list_takeovers(plan_, tallies_, Time::min()).get<std::vector<Json>>();
  std::ranges::reverse(takeovers);
  takeovers.resize(std::min(takeovers.size(), takeovers_listed));
  takeovers_ = takeovers;
}

Json Archive::summary(const report::Incident& incident) const {
  Json json = report::to_json(plan_, incident);
  json["key"] = key_of(*std::ranges::min_element(incident.cells, {}, &report::Cell::slice));
  return json;
}

const report::Incident* Archive::find(const std::string& key) const {
  const auto found = std::ranges::find_if(incidents_, [&](const report::Incident& incident) {
    return std::ranges::any_of(incident.cells, [&](const report::Cell& cell) { return key_of(cell) == key; });
  });
  return found == incidents_.end() ? nullptr : &*found;
}

void Archive::visit(const report::Incident& incident, const report::IncidentRecords& records,
                    std::string_view input, std::size_t most,
                    const std::function<void(const Json&)>& take) const {
  // No record is made before its tag, on the clock that seals it, unless that clock is behind a sender's.
  const Time earliest = incident.lateness.tags.first - std::chrono::seconds{5};
  for (const ShardId shard : records.receivers()) {
    std::size_t taken = 0;
    audit::Listing listing = records.listing(plan_.shards[shard], [&](const Json& record) {
      if (record.at("input").get_ref<const std::string&>().starts_with(input) && taken++ < most) take(record);
    });
    for (const auto& [index, excerpt] : excerpts_[shard]) {
      if (taken >= most) break;
      if (sealed(excerpt) >= earliest)
        listing.feed({.index = index, .payload = std::make_shared<const Bytes>(excerpt.batch)});
    }
  }
}

std::optional<Json> Archive::details(const std::string& key, const Search& search) const {
  const report::Incident* incident = find(key);
  if (incident == nullptr) return std::nullopt;
  audit::Listing::Filter filter = report::IncidentRecords::everything(graph_);
  std::erase_if(filter.kinds, [&](const std::string& kind) { return !kind.starts_with(search.kind); });
  for (FederateId id = 0; id < graph_.size(); ++id) {
    const std::string& name = graph_.federate(id).name;
    filter.federates[id] = name.starts_with(search.receiver) || search.receiver.starts_with(name);
  }

  const report::IncidentRecords records{graph_, *incident, filter};
  const auto class_of = [&](FederateId id) {
    return legend_.class_of(graph_.shard(id), graph_.federate(id));
  };
  std::multimap<Time::rep, Json> first;
  std::set<std::pair<std::uint32_t, std::uint32_t>> edges;
  visit(*incident, records, search.receiver, records_listed, [&](const Json& record) {
    const FederateId receiver = records.named(record, "federate");
    edges.emplace(class_of(records.named(record, "sender")), class_of(receiver));
    Json& kept = first.emplace(record.at("cluster_ns").get<Time::rep>(), record)->second;
    const ShardSpec& shard = graph_.shard(receiver);
    kept["node"] = report::leader_at(shard, tallies_[shard.id], Time{record.at("clock_ns").get<Time::rep>()});
    if (const Duration maxwait = graph_.federate(receiver).maxwait.initial; maxwait != forever)
      kept["maxwait_ns"] = maxwait.count();
    if (first.size() > records_listed) first.erase(std::prev(first.end()));
  });

  Json json = summary(*incident);
  json["edges"] = edges;
  json["records"] = Json::array();
  for (auto& [time, record] : first) json["records"].push_back(std::move(record));
  return json;
}

std::optional<std::string> Archive::trace(const std::string& key) const {
  const report::Incident* incident = find(key);
  if (incident == nullptr) return std::nullopt;
  const audit::Listing::Filter filter = report::IncidentRecords::everything(graph_);
  const report::IncidentRecords records{graph_, *incident, filter};
  const bool fits = incident->lateness.timeouts + incident->lateness.tardy <= records_traced;
  report::Trace trace{plan_, tallies_, *incident};
  std::vector<std::string> events;
  visit(*incident, records, {}, fits ? records_traced : records_traced / records.receivers().size() + 1,
        [&](const Json& record) { events.push_back(trace.events_of(record)); });
  return trace.finish(events);
}

}  // namespace tw::web
