#include "audit/listing.hpp"

#include "base/growth.hpp"
#include "base/json.hpp"
#include "history/tenure_text.hpp"
#include "model/name_table.hpp"
#include "module/json.hpp"
#include "skew/text.hpp"

namespace tw::audit {
namespace {

Listing::Json to_json(history::Offset offset) {
  if (offset.bound == forever) return {{"offset_ns", nullptr}, {"bound_ns", nullptr}};
  return {{"offset_ns", offset.value.count()}, {"bound_ns", offset.bound.count()}};
}

Listing::Json to_json(const history::Passage& passage) {
  Listing::Json json{
      {"node", passage.sender}, {"sent_ns", passage.sent.count()}, {"arrived_ns", passage.arrived.count()}};
  json.update(to_json(passage.offset));
  return json;
}

Listing::Json to_json(const history::Overrun& overrun) {
  return {
      {"tag", tag_json(overrun.tag)}, {"held_ns", overrun.held.count()}, {"cause", to_text(overrun.cause)}};
}

}  // namespace

const std::set<std::string>& record_kinds() {
  static const std::set<std::string> kinds{
      "step",     "message",    "effect",  "timeout",  "tardy",    "overrun", "maxwait", "end",
      "skip",     "quarantine", "release", "leader",   "stop",     "gap",     "shift",   "stall",
      "lease",    "code",       "holding", "tenure",   "settings", "move",    "dropped", "readmit",
      "decision", "lack",       "mark",    "schedule", "level"};
  return kinds;
}

std::string_view to_text(history::OverrunCause cause) {
  switch (cause) {
    case history::OverrunCause::recovering:
      return "recovering";
    case history::OverrunCause::frozen:
      return "frozen";
    case history::OverrunCause::capped:
      return "capped";
    case history::OverrunCause::busy:
      return "busy";
  }
  return "unknown";
}

Listing::Listing(const Graph& graph, const ShardSpec& shard, const Filter& filter,
                 std::function<void(const Json&)> print)
    : graph_(graph),
      wiring_(shard),
      filter_(filter),
      print_(std::move(print)),
      channel_names_(wiring_.channels()),
      holders_(shard.federates.size()) {
  for (std::uint32_t federate = 0; federate < shard.federates.size() && !filter.holder.empty(); ++federate) {
    const FederateSpec& spec = shard.federates[federate];
    if (filter.federates[spec.id] && !spec.is_in_pool()) concerned_.insert(federate);
  }
}

void Listing::feed(const storage::Entry& entry) {
  entry_ = entry.index;
  ByteView records = *entry.payload;
  clock_ = history::take_header(records).sealed;
  const auto visit = [this](const auto& record) -> decltype(this->on(record)) { on(record); };
  for (reader_ = history::Reader{records}; !reader_.done();) reader_.next(visit);
}

bool Listing::wanted(std::string_view kind, std::uint32_t federate) const {
  if (federate != none) {
    const FederateSpec& spec = wiring_.federate(federate);
    if (!filter_.federates[spec.id] ||
        (spec.is_in_pool() && !filter_.holder.empty() && holders_[federate] != filter_.holder))
      return false;
  } else if (!filter_.holder.empty() && concerned_.empty()) {
    return false;
  }
  return filter_.kinds.contains(kind) &&
         (!filter_.origin || filter_.span == WallSpan{} || filter_.span.contains(*filter_.origin + clock_));
}

void Listing::learn(std::span<const TypeFacts> claims) {
  for (TypeFacts& claim : claimed_fields(claims)) {
    if (std::ranges::count(fields_, claim) > 0) continue;
    fields_.push_back(std::move(claim));
    schemas_.clear();
  }
}

const Schema& Listing::schema_of(std::uint32_t federate, const abi::PortInfo& port) {
  const auto [known, is_new] = schemas_.try_emplace(&port);
  if (is_new) known->second = longest_version(wiring_.spec(), wiring_.federate(federate).type, port, fields_);
  return known->second;
}

void Listing::note_holder(const history::Tenure& tenure) {
  if (!wiring_.federate(tenure.federate).is_in_pool()) return;
  holders_[tenure.federate] = tenure.holder;
  if (tenure.is_on() && tenure.holder == filter_.holder) {
    concerned_.insert(tenure.federate);
  } else {
    concerned_.erase(tenure.federate);
  }
}

void Listing::list(std::string_view kind, std::uint32_t federate, const Json& details) {
  if (!wanted(kind, federate)) return;
  Json line{{"kind", kind}};
  if (filter_.origin) line["time"] = wall_text(*filter_.origin + clock_);
  if (federate != none) line["federate"] = wiring_.federate(federate).name;
  if (filter_.origin && federate != none && !holders_[federate].empty()) line["holder"] = holders_[federate];
  line.update(details);
  line.update({{"clock_ns", clock_.count()}, {"shard", wiring_.spec().id}, {"entry", entry_}});
  print_(line);
}

void Listing::list_late(std::string_view kind, std::uint32_t federate, Json details) {
  details.update(to_json(bearing_.offset));
  details["cluster_ns"] = (clock_ + bearing_.offset.value).count();
  details["reference"] = bearing_.reference == none ? Json() : Json(bearing_.reference);
  const auto own = maxwaits_.find(federate);
  const Maxwait& maxwait = own == maxwaits_.end() ? wiring_.federate(federate).maxwait : own->second;
  details["shift_ns"] = maxwait.share_of(bearing_.shift).count();
  list(kind, federate, details);
}

void Listing::on(const history::Bearing& bearing) {
  if (std::exchange(bearing_, bearing).shift == bearing.shift) return;
  Json details{{"shift_ns", bearing.shift.count()}};
  details.update(to_json(bearing.offset));
  list("shift", none, details);
}

void Listing::on(const history::Lease& lease) {
  const auto time = [](Time at) { return at == Time::min() ? Json() : Json(at.count()); };
  list("lease", none, {{"until_ns", time(lease.until)}, {"bound_ns", time(lease.bound)}});
}

void Listing::on(const history::Absence& absence) {
  if (absence.sign == Sign::on && !absence.by.empty())
    list("readmit", none, {{"name", absence.name}, {"by", absence.by}});
}

void Listing::on(const history::Move& move) {
  list("move", none, {{"from", move.from}, {"to", move.to}, {"cause", move.cause_text()}});
}

void Listing::on(const history::Level& raised) { list("level", none, {{"level", raised.level}}); }

void Listing::on(const history::Stall& stall) {
  list("stall", none, {{"from_ns", stall.from.count()}, {"until_ns", stall.until.count()}});
}

Listing::Json Listing::connection(std::uint32_t federate, std::uint32_t input) const {
  Json json{{"input", wiring_.input_name(federate, input)}};
  json["sender"] = graph_.federate(graph_.sources(wiring_.federate(federate).id)[input].sender).name;
  return json;
}

void Listing::on(const history::Step& step) {
  if (decide_ && wiring_.kind(step.federate) == abi::Kind::federate && wanted("decision", step.federate)) {
    if (const Json decision = decide_(step); !decision.is_null()) {
      Json details{{"tag", tag_json(step.tag)}, {"phase", step.second_phase ? 2 : 1}};
      details.update(decision);
      list("decision", step.federate, details);
    }
  }
  if (!wanted("step", step.federate)) return;
  list("step", step.federate,
       {{"tag", tag_json(step.tag)}, {"phase", step.second_phase ? 2 : 1}, {"consumed", step.consumed}});
}

void Listing::on(const history::Emit& emit) {
  const std::uint32_t writer = wiring_.route(emit.channel).writer;
  if (!wanted("message", writer)) return;
  const std::vector<OutputSpec>& outputs = wiring_.federate(writer).outputs;
  std::size_t port = 0;
  while (emit.channel >= outputs[port].first_channel + outputs[port].width) ++port;
  std::string& name = channel_names_[emit.channel];
  if (name.empty()) name = wiring_.spec().channel_name(emit.channel);
  list("message", writer,
       {{"output", name},
        {"tag", tag_json(emit.tag)},
        {"value", module::to_json(schema_of(writer, wiring_.type(writer).outputs[port]), emit.payload)}});
}

void Listing::on(const history::Effect& effect) {
  if (!wanted("effect", effect.federate)) return;
  Json details = connection(effect.federate, effect.input);
  const std::uint16_t port = wiring_.federate(effect.federate).inputs.at(effect.input).port;
  const Schema& schema = schema_of(effect.federate, wiring_.type(effect.federate).inputs[port]);
  details.update({{"tag", tag_json(effect.tag)},
                  {"tardy", effect.tardy},
                  {"value", module::to_json(schema, effect.payload)}});
  list("effect", effect.federate, details);
}

void Listing::on(const history::Timeout& timeout) {
  if (!wanted("timeout", timeout.federate)) return;
  Json details = connection(timeout.federate, timeout.input);
  details.update({{"tag", tag_json(timeout.event)},
                  {"from", tag_json(timeout.from)},
                  {"until", tag_json(timeout.until)}});
  list_late("timeout", timeout.federate, details);
}

void Listing::on(const history::Tardy& tardy) {
  if (!wanted("tardy", tardy.federate)) return;
  Json details = connection(tardy.federate, tardy.input);
  details.update({{"intended", tag_json(tardy.intended)}, {"delivered", tag_json(tardy.delivered)}});
  details["verdict"] = skew::to_text(tardy.verdict);
  details["passage"] = passage_.sender == none ? Json() : to_json(passage_);
  list_late("tardy", tardy.federate, details);
}

void Listing::on(const history::Overrun& overrun) {
  if (wanted("overrun", overrun.federate)) list_late("overrun", overrun.federate, to_json(overrun));
}

void Listing::on(const history::Holding& holding) {
  for (const auto& [overrun, input] : holding.holds) {
    if (!wanted("holding", overrun.federate)) continue;
    Json details = to_json(overrun);
    if (input != none) details.update(connection(overrun.federate, input));
    list_late("holding", overrun.federate, details);
  }
}

void Listing::on(const history::MaxwaitChange& change) {
  list("maxwait", change.federate, {{"maxwait_ns", change.maxwait.count()}});
}

void Listing::on(const history::EndOfStream& end) { list("end", end.federate, Json::object()); }

void Listing::on(const history::Tenure& tenure) {
  note_holder(tenure);
  list("tenure", tenure.federate, history::to_json(tenure));
}

void Listing::on(const history::Dropped& dropped) {
  if (!wanted("dropped", dropped.federate)) return;
  Json details =
      dropped.input == none ? Json{{"input", nullptr}} : connection(dropped.federate, dropped.input);
  details.update({{"count", dropped.count},
                  {"first", tag_json(dropped.first)},
                  {"last", tag_json(dropped.last)},
                  {"signed_off", tag_json(dropped.signed_off)}});
  list("dropped", dropped.federate, details);
}

void Listing::on(const history::Skip& skip) {
  const std::vector<abi::TimerInfo>& timers = wiring_.type(skip.federate).timers;
  list("skip", skip.federate,
       {{"timer", timers[Wiring::known(skip.timer, timers.size())].name}, {"until_ns", skip.until.count()}});
}

void Listing::on(const history::Quarantine& quarantine) {
  list("quarantine", quarantine.federate, {{"tag", tag_json(quarantine.tag)}, {"reason", quarantine.reason}});
}

void Listing::on(const history::Release& release) { list("release", release.federate, Json::object()); }

Listing::Json Listing::binding_json(std::uint32_t federate, const history::Binding& binding) const {
  const Schema& schema = wiring_.type(federate).params;
  const Bytes& params = binding.params_or(wiring_.federate(federate).params);
  return {{"code", code_name(binding.module)},
          {"params", schema.nodes.empty() ? Json() : Json(module::to_json(schema, params))}};
}

void Listing::on(const history::Rebind& rebind) {
  if (!wanted("schedule", rebind.federate)) return;
  Json details{{"from", rebind.from == history::at_once ? Json() : tag_json(Tag{rebind.from})},
               {"until", rebind.until == forever ? Json() : tag_json(Tag{rebind.until})},
               {"mended", rebind.is_mend}};
  details.update(binding_json(rebind.federate, rebind.binding));
  list("schedule", rebind.federate, details);
}

void Listing::on(const history::Switch& note) {
  if (wanted("code", note.federate)) list("code", note.federate, binding_json(note.federate, note.binding));
}

void Listing::on(const history::old::NewCode& note) {
  list("code", note.federate, {{"code", code_name(note.code)}});
}

void Listing::on(const history::NewSettings& settings) {
  maxwaits_[settings.federate] = settings.maxwait;
  if (!wanted("settings", settings.federate)) return;
  const Duration maxwait = settings.maxwait.initial;
  Json details{{"version", settings.version},
               {"maxwait_ns", maxwait == forever ? Json() : Json(maxwait.count())}};
  if (reader_.last_note().is_old()) {
    const auto old = reader_.last_note().as<history::old::NewSettings>();
    details["params"] = binding_json(old.federate, {.params = old.params}).at("params");
    details["from"] = old.from == history::at_once ? Json() : tag_json(Tag{old.from});
  }
  list("settings", settings.federate, details);
}

void Listing::on(const history::Snapshot& snapshot) {
  if (snapshot.tenure) note_holder(*snapshot.tenure);
  if (snapshot.settings) maxwaits_[snapshot.federate] = snapshot.settings->maxwait;
  if (!snapshot.missed || !wanted("dropped", snapshot.federate)) return;
  const auto [count, first, last] = *snapshot.missed;
  const std::uint64_t listed = std::exchange(missed_[snapshot.federate], count);
  if (count <= listed) return;
  list("dropped", snapshot.federate,
       {{"input", nullptr},
        {"count", count - listed},
        {"first", tag_json(first)},
        {"last", tag_json(last)},
        {"signed_off", nullptr},
        {"as_spare", count}});
}

void Listing::on(const history::Resume& resume) {
  bearing_ = {};
  list("leader", none, {{"node", resume.node}, {"term", resume.term}});
}

void Listing::on(const history::StopAt& stop) { list("stop", none, {{"tag", tag_json(stop.tag)}}); }

void Listing::on(const history::Gap& gap) {
  list("gap", none, {{"stopped_ns", gap.stopped.count()}, {"resumed_ns", gap.resumed.count()}});
}

}  // namespace tw::audit
