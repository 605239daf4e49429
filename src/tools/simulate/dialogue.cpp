#include "simulate/dialogue.hpp"

#include "base/ends.hpp"
#include "base/error.hpp"
#include "base/growth.hpp"
#include "base/json.hpp"
#include "base/python_hooks.hpp"
#include "base/text.hpp"
#include "model/member_name.hpp"
#include "module/json.hpp"
#include "module/state_json.hpp"
#include "tagwarden/simulation.hpp"

namespace tw::simulate {
namespace {

using testing::detail::to_hex;

std::string words_for(Tag tag) { return fmt::format("{} {}", tag.time.count(), tag.microstep); }

}  // namespace

Dialogue::Dialogue(Simulation& simulation, const std::vector<std::string>& outputs)
    : simulation_(simulation), unread_(simulation.spec().own_channels()) {
  for (const Names::Port& port : names_.ports(outputs)) simulation.watch(port.channel);
  for (Channel channel = 0; outputs.empty() && channel < unread_.size(); ++channel) simulation.watch(channel);
  simulation.on_message = [this](const history::Emit& message) {
    unread_[message.channel].emplace_back(message.tag, copy_of(message.payload));
  };
  simulation.advance_to(Time{});
}

std::vector<std::string> Dialogue::answer(nlohmann::json request) {
  std::optional<Typed> given;
  if (request.contains("typed")) {
    given = from_bytes<Typed>(testing::detail::from_hex(request["typed"].get<std::string>()));
    request.erase("typed");
  }
  const Typed* const typed = given ? &*given : nullptr;
  if (request.contains("run_to")) return run_to(Time{request["run_to"].get<Time::rep>()});
  if (request.contains("outputs")) return outputs_of(request["outputs"], typed);
  if (request.contains("state")) return {state_of(request["state"], typed)};
  return take_input(read_arrival(std::move(request)), typed);
}

const Names::Port& Dialogue::port_named(const std::string& name, const Typed* typed) {
  auto known = ports_.find(name);
  if (known == ports_.end()) known = ports_.emplace(name, names_.port(name)).first;
  const Names::Port& port = known->second;
  if (typed == nullptr) return port;
  if (!are_versions(port.type->schema, typed->schema) || is_longer(typed->schema, port.type->schema)) {
    throw Error("{} carries {}, which does not have the shape of this program's {}", port.name,
                port.type->schema.name, typed->schema.name);
  }
  const Facts own = with_short_names(typed->facts);
  for (const std::span<const Fact> end : by_port(port.type->facts)) {
    if (const std::vector<Disagreement> all = disagreements(end, own); !all.empty())
      throw Error("{}{} is {}, but in this program it is {}", port.name, all[0].subject, all[0].one,
                  all[0].other);
  }
  return port;
}

std::vector<std::string> Dialogue::take_input(Arrival arrival, const Typed* typed) {
  if (arrival.sign == Sign::on && !arrival.pool.empty()) {
    const Seat seat = feeder_.take_seat(arrival);
    std::vector<std::string> lines{words_for(seat.since), words_for(seat.first_tag)};
    lines.insert(lines.end(), seat.members.begin(), seat.members.end());
    return lines;
  }
  const std::uint32_t port = port_named(arrival.port, typed).federate;
  if (const FederateSpec& spec = simulation_.spec().federates[port]; spec.is_in_pool()) {
    if (simulation_.state().members[port].vacant) throw Error("nobody holds the seat of {}", spec.name);
    arrival.pool = spec.seat.value().pool;
    arrival.holder =
        simulation_.state().tenures.at(simulation_.state().pools.seat_of(port)->ports.front()).holder;
    arrival.port = bank_of(arrival.port);
  }
  if (typed != nullptr) arrival.encoded = typed->value;
  feeder_.take(arrival);
  return {words_for(simulation_.engine().next_ingress_tag(port))};
}

std::vector<std::string> Dialogue::run_to(Time time) {
  if (time < simulation_.engine().now() && !simulation_.state().stop)
    throw Error("the clock is at {} already", tw::to_text(simulation_.engine().now()));
  if (time >= Simulation::latest_end) throw Error("a simulation cannot run for ever");
  simulation_.advance_to(time);
  simulation_.settle();
  return simulation_.state().stop ? std::vector<std::string>{"stopped"} : std::vector<std::string>{};
}

std::vector<std::string> Dialogue::outputs_of(const std::string& name, const Typed* typed) {
  const Names::Port& port = port_named(name, typed);
  if (!simulation_.state().channels[port.channel].subscribed)
    throw Error("{} is not among the outputs that this simulation keeps", port.name);
  std::vector<std::string> lines;
  for (const auto& [tag, payload] : std::exchange(unread_[port.channel], {})) {
    lines.push_back(
        words_for(tag) + ' ' +
        (typed != nullptr ? to_hex(payload) : json_line(module::to_json(port.type->schema, payload))));
  }
  return lines;
}

std::string Dialogue::state_of(const std::string& name, const Typed* typed) {
  const std::vector<protocol::FederateEntry> found = names_.federates(name);
  if (found.size() != 1) throw Error("{} names {} federates; name one", name, found.size());
  const order::Member& member = simulation_.state().members[found.front().federate];
  if (member.type->kind != abi::Kind::federate) throw Error("{} has no state, since it is no federate", name);
  if (!member.instance || member.vacant) throw Error("{} has no state while nobody holds its seat", name);
  if (member.type->info->python) {
    if (typed != nullptr) throw Error("{} is in Python, so its state has no C++ type", name);
    return dynamic_cast<const StateJudge&>(*member.instance).state_as_json();
  }
  const std::span<const Fact> facts = about_state(facts_of(*member.type->code));
  Bytes saved;
  member.instance->save(saved);
  if (typed == nullptr) return json_line(module::StateJson{facts}(saved));
  Facts own = typed->facts;
  std::ranges::sort(own);
  if (const auto other = contradiction(facts, own)) throw Error("{} has another State: {}", name, *other);
  return to_hex(saved);
}

}  // namespace tw::simulate
