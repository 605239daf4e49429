#include "client/port_type.hpp"

#include "base/ends.hpp"
#include "base/facts.hpp"
#include "base/growth.hpp"
#include "client/hub.hpp"
#include "client/known_names.hpp"

namespace tw::client {
namespace {

void put_last(std::vector<std::shared_ptr<const Facts>>& all, std::shared_ptr<const Facts> facts) {
  std::erase_if(all, [&](const auto& known) { return *known == *facts; });
  all.push_back(std::move(facts));
}

std::optional<std::string> find_other_meaning(const Facts& before, const Facts& after) {
  const std::vector<std::span<const Fact>> old_ends = by_port(before);
  for (const std::span<const Fact> end : by_port(after)) {
    // Readers that an earlier release wired may have disagreed all along.
    if (std::ranges::any_of(old_ends, [&](auto old_end) { return std::ranges::equal(old_end, end); }))
      continue;
    for (const std::span<const Fact> old_end : old_ends) {
      const std::vector<Disagreement> all = disagreements(old_end, end);
      if (!all.empty())
        return fmt::format("{} was {}, and is now {}", all[0].subject, all[0].one, all[0].other);
    }
  }
  return std::nullopt;
}

}  // namespace

PortType::Found::Found(const protocol::Ports& ports, const Facts& of_program)
    : schemas(ports.schemas),
      facts(ports.facts),
      declared(with_short_names(of_program)),
      generation(ports.generation) {}

PortType::PortType(const std::shared_ptr<const Found>& found, std::uint32_t schema)
    : schema_(found, &found->schemas.at(schema)) {
  learn(found, schema);
}

Facts PortType::latest_facts(std::optional<std::uint32_t> generation) const {
  const std::scoped_lock lock(mutex_);
  Facts facts = *told_.back();
  if (told_in_ > generation.value_or(told_in_))
    std::erase_if(facts, [&](const Fact& fact) {
      return is_of_a_field(fact) && std::ranges::count(fields_, fact) == 0;
    });
  return facts;
}

void PortType::learn(const std::shared_ptr<const Found>& found, std::uint32_t schema) {
  const std::scoped_lock lock(mutex_);
  put_last(told_, {found, &found->facts.at(schema)});
  told_in_ = found->generation;
  if (!found->declared.empty()) put_last(declared_, {found, &found->declared});
}

void PortType::learn_fields(const Facts& facts) {
  const std::scoped_lock lock(mutex_);
  for (const Fact& fact : facts) {
    if (is_of_a_field(fact) && std::ranges::count(fields_, fact) == 0) fields_.push_back(fact);
  }
}

bool PortType::needs_all_names(const protocol::Ports& later, const protocol::PortEntry& port) const {
  if (later.has_all_names || port.schema >= later.facts.size()) return false;
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(declared_, [&](const SharedFacts& own) {
    return find_unknown_name(*own, by_port(later.facts[port.schema])).has_value();
  });
}

void PortType::require_alike(const protocol::Ports& later, const protocol::PortEntry& port) const {
  if (port.schema >= std::min(later.schemas.size(), later.facts.size()))
    throw ClientError("a node gave a malformed list of ports");
  const auto refusal = [&](const std::string& difference) {
    return OtherType(
        port, fmt::format("{0} has another type ({0}{1}): {2}", port.name, difference, outdated_client));
  };
  const Facts& facts = later.facts[port.schema];
  const std::scoped_lock lock(mutex_);
  if (!are_versions(later.schemas[port.schema], longest_version(*schema_, fields_)))
    throw refusal(" has other fields");
  for (const auto* known : {&declared_, &told_}) {
    for (const SharedFacts& before : *known) {
      if (const auto difference = find_other_meaning(*before, facts)) throw refusal(*difference);
    }
  }
  // The number could later go to another name, with no stop.
  for (const SharedFacts& own : declared_) {
    if (const auto name = find_unknown_name(*own, by_port(facts)))
      throw refusal(fmt::format("{} was {}, and now has no name", name->subject, name->one));
  }
}

std::shared_ptr<Enumerators> make_enumerators(const std::shared_ptr<Hub>& hub, std::string port,
                                              const std::shared_ptr<PortType>& type,
                                              std::optional<std::uint32_t> generation) {
  const protocol::FindPorts question{{std::move(port)}};
  const auto take_facts = [=] {
    Facts facts = type->latest_facts(generation);
    type->learn_fields(facts);
    return facts;
  };
  const auto learn = [=](const protocol::Ports& latest) -> Facts {
    type->learn(std::make_shared<const PortType::Found>(latest, Facts{}), latest.ports.at(0).schema);
    if (latest.generation > generation.value_or(latest.generation)) return take_facts();
    // Another thread may since have given the type an older answer.
    const Facts& facts = latest.facts.at(latest.ports.at(0).schema);
    type->learn_fields(facts);
    return facts;
  };
  const auto ask_again = [=] {
    return learn(hub->with_current([&](Hub& current) { return current.find_ports(question, nullptr, {}); }));
  };
  const auto ask_keeper = [=] {
    const protocol::Ports latest = await_all_names(*hub, question);
    if (latest.generation > generation.value_or(latest.generation))
      throw ClientError(
          fmt::format("{} gained a field before a change, so a message from then cannot be read whole; start "
                      "the client again",
                      question.patterns.front()));
    return learn(latest);
  };
  return std::make_shared<Enumerators>(take_facts(), ask_again, ask_keeper);
}

}  // namespace tw::client
