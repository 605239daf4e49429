#include "simulate/feeder.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "model/member_name.hpp"
#include "module/conform.hpp"
#include "module/json.hpp"
#include "shard/serve/signing.hpp"

namespace tw::simulate {
namespace {

/// Takes the field out of the line.
std::optional<std::string> take_text(nlohmann::json& line, const char* field) {
  const auto found = line.find(field);
  if (found == line.end()) return std::nullopt;
  if (!found->is_string()) throw Error("field \"{}\": expected text", field);
  std::string text = found->get<std::string>();
  line.erase(found);
  return text;
}

Sign sign_named(const std::string& name) {
  for (const Sign sign : {Sign::on, Sign::parked, Sign::left}) {
    if (name == history::name_of(sign)) return sign;
  }
  throw Error(R"(field "sign": expected "on", "parked" or "left")");
}

Time time_of_arrival(const std::string& text) try {
  const Time time = parse_duration(text);
  if (time < Time{} || time == forever) throw Error("it must be finite and not negative");
  return time;
} catch (const Error& error) {
  throw Error("field \"at\": {}", error.what());
}

}  // namespace

Arrival read_arrival(nlohmann::json line) {
  Arrival arrival{.pool = take_text(line, "pool").value_or(""),
                  .holder = take_text(line, "holder").value_or("")};
  if (const auto at = take_text(line, "at")) arrival.at = time_of_arrival(*at);
  if (const auto sign = take_text(line, "sign")) arrival.sign = sign_named(*sign);
  static_cast<config::Envelope&>(arrival) = config::open_envelope(std::move(line));
  if (arrival.port.empty() && (arrival.pool.empty() || !arrival.sign))
    throw Error(R"(expected {{"port": ..., "value": ...}})");
  if (arrival.sign && (arrival.value || arrival.tag || arrival.progress))
    throw Error("a sign-on or a sign-off has no value, tag or progress");
  if (!arrival.sign && !arrival.value && (arrival.tag || !arrival.progress))
    throw Error(R"(the line has no "value")");
  if (!arrival.pool.empty() && arrival.holder.empty())
    throw Error(R"(a line with a "pool" names its "holder")");
  return arrival;
}

Time Feeder::time_of(const Arrival& arrival) const {
  const Time now = std::max(simulation_.engine().now(), Time{});
  const Time time = arrival.at.value_or(arrival.tag ? arrival.tag->time : now);
  if (time >= now) return time;
  throw Error(
      R"(it arrives at {}, before an earlier line at {}. Sort the lines by time, or give it a later "at")",
      tw::to_text(time), tw::to_text(now));
}

void Feeder::take(const Arrival& arrival) {
  order::Engine& engine = simulation_.engine();
  if (arrival.sign && !arrival.pool.empty()) {
    if (arrival.sign != Sign::on)
      return engine.sign(seat_of(arrival).ports.front(), *arrival.sign, arrival.holder);
    take_seat(arrival);
    return;
  }
  const Inlet& port = inlet_of(arrival);
  if (arrival.sign || engine.state().members[port.federate].vacant) {
    const protocol::ItemView item{.federate = port.federate,
                                  .payload = arrival.value ? std::optional{ByteView{}} : std::nullopt,
                                  .progress = arrival.progress,
                                  .sign = arrival.sign};
    if (const auto fault = shard::fault_in_signing(engine.state(), item)) throw Error("{}", *fault);
  }
  check_tags(port, arrival);
  if (arrival.value) publish(port, arrival);
  if (arrival.progress) engine.promise(port.federate, *arrival.progress);
  if (arrival.sign) engine.sign(port.federate, *arrival.sign, arrival.holder);
}

Seat Feeder::take_seat(const Arrival& arrival) {
  if (!simulation_.state().pools.by_name().contains(arrival.pool))
    throw Error("there is no pool \"{}\"", arrival.pool);
  const protocol::SeatTaken taken =
      shard::give_seat(simulation_.engine(), {arrival.pool, arrival.holder}, {.session = arrival.holder},
                       simulation_.spec().retention.replay_window)
          .value();
  if (!taken.seat) throw Error("{}", taken.refusal);
  return *taken.seat;
}

const SeatMembers& Feeder::seat_of(const Arrival& arrival) const {
  const order::State& state = simulation_.state();
  const auto pool = state.pools.by_name().find(arrival.pool);
  if (pool == state.pools.by_name().end()) throw Error("there is no pool \"{}\"", arrival.pool);
  if (const SeatMembers* seat = order::seat_held_by(state, pool->second, arrival.holder)) return *seat;
  throw Error("{} has no seat of {}, and must sign on first", arrival.holder, arrival.pool);
}

const Feeder::Inlet& Feeder::inlet_of(const Arrival& arrival) {
  const ShardSpec& shard = simulation_.spec();
  const std::string* name = &arrival.port;
  if (!arrival.pool.empty()) {
    const std::vector<std::uint32_t>& ports = seat_of(arrival).ports;
    const auto found = std::ranges::find_if(
        ports, [&](std::uint32_t port) { return bank_of(shard.federates[port].name) == arrival.port; });
    if (found == ports.end()) throw Error("a seat of {} has no port {}", arrival.pool, arrival.port);
    name = &shard.federates[*found].name;
  }
  auto known = inlets_.find(*name);
  if (known == inlets_.end()) {
    const Names::Port port = names_.port(*name);
    if (port.ingress == protocol::Ingress::no) throw Error("{} is not an ingress port", *name);
    const Facts& facts = shard.planned_facts(shard.federates[port.federate].type);
    known = inlets_.emplace(*name, Inlet{port, module::dicts_in(port.type->schema, facts)}).first;
  }
  const FederateSpec& spec = shard.federates[known->second.federate];
  if (spec.is_in_pool() && arrival.pool.empty())
    throw Error(R"({} is in a seat, so give its bank's name, a "pool" and a "holder")", spec.name);
  if (spec.is_in_pool() && arrival.progress == Tag::never())
    throw Error("{} is in a seat, so its stream cannot end", spec.name);
  return known->second;
}

void Feeder::check_tags(const Inlet& port, const Arrival& arrival) const {
  const IngressSpec& ingress = simulation_.spec().federates[port.federate].ingress;
  const Tag promised = arrival.progress == Tag::never() ? Tag{} : arrival.progress.value_or(Tag{});
  if (!ingress.client_tags && (arrival.tag || promised != Tag{}))
    throw Error(R"(the node stamps the messages of {}, so give an "at", and no tag or progress)", port.name);
  if (ingress.client_tags && arrival.value && !arrival.tag)
    throw Error("a message for {} needs a tag", port.name);
  const Tag furthest = std::max(arrival.tag.value_or(Tag{}), promised);
  const Time now = simulation_.engine().now();
  if (furthest.time > later_by(now, ingress.max_ahead)) {
    throw Error("{} is too far ahead of its arrival at {}: the max_ahead of {} is {}", tw::to_text(furthest),
                tw::to_text(now), port.name, tw::to_text(ingress.max_ahead));
  }
}

void Feeder::publish(const Inlet& port, const Arrival& arrival) {
  const Schema& schema = port.type->schema;
  const Bytes payload = arrival.encoded
                            ? *arrival.encoded
                            : module::from_json(schema, arrival.value.value(), &port.type->enumerators);
  if (payload.size() > max_payload_bytes)
    throw Error("the message has {} bytes, and the limit is {}", payload.size(), max_payload_bytes);
  if (module::repeats_a_key(schema, port.dicts, payload))
    throw Error("{} takes a {}, and this has one key twice", port.name, schema.name);
  const Tag earliest = simulation_.engine().next_ingress_tag(port.federate);
  if (earliest == Tag::never()) throw Error("the stream of {} has ended", port.name);
  const Tag tag = arrival.tag.value_or(earliest);
  if (tag < earliest) {
    throw Error("tag {} is behind the progress of {}, which is {}", tw::to_text(tag), port.name,
                tw::to_text(earliest));
  }
  simulation_.engine().publish(port.federate, tag, payload);
}

}  // namespace tw::simulate
