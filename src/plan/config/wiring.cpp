// Reads connections and subscribers, and checks that every narrow input has exactly one connection.

#include <algorithm>
#include <array>
#include <set>

#include "base/ends.hpp"
#include "base/facts.hpp"
#include "base/growth.hpp"
#include "config/allowance.hpp"
#include "config/limits.hpp"
#include "config/pairing.hpp"
#include "config/ports.hpp"
#include "config/versions.hpp"
#include "module/conform.hpp"
#include "module/load.hpp"
#include "tagwarden/describe.hpp"
#include "tagwarden/presence.hpp"

namespace tw::config {
namespace {

/// The value of `from` or `to`.
struct PortEnd {
  End end;
  std::uint16_t port = 0;
  std::optional<Pattern> slot;  // Set if a subscript follows the port.
};

/// What one [[connect]] says of each of its connections.
struct Options {
  Each<std::uint32_t> slot;
  Each<Duration> after;
  Each<bool> microstep;
  Each<Duration> absent_after;
  bool apart = false;
  bool together = false;
};

std::uint32_t as_slot(const Value& value) { return as_whole(value, 0, limits::slots - 1); }

class Wiring {
 public:
  explicit Wiring(Draft& draft)
      : draft_(draft), federation_(draft.federation), wired_(federation_.federates.size()) {}

  void connect(const Section& section) {
    section.allow({"from", "to", "after", "microstep", "absent_after", "rows", "chain", "all_pairs", "apart",
                   "together"});
    auto from = section.require("from", [&](const Value& text) { return resolve(text, Side::output); });
    auto to = section.require("to", [&](const Value& text) { return resolve(text, Side::input); });
    if (!to) receiver_unknown_ = true;
    const bool made = from && to && section.attempt({}, [&] { expand(section, *from, *to); });
    if (made) return;
    if (to) draft_.bank(to->end.bank->name()).may_be_unwired |= abi::bit(to->port);
    any_refused_ = true;
  }

  void subscribe(const Section& section) {
    section.allow({"from", "when_full", "allowance"});
    const Allowance allowance = read_allowance(section, federation_.retention);
    const auto outputs = section.require("from", [&](const Value& text) {
      const PortEnd from = resolve(text, Side::output);
      from.end.refuse_unknown_key();
      if (federation_.subscribers.size() + from.end.members.size() > limits::durable_outputs)
        throw Error("durable subscribers may read {} outputs in all", limits::durable_outputs);
      std::optional<std::uint32_t> slot;
      if (from.slot) slot = as_slot(*from.slot->subscript);
      std::vector<Subscriber> each;
      for (std::uint32_t member = 0; member < from.end.members.size(); ++member) {
        const FederateId sender = from.end.at(member);
        each.push_back({section.name(), sender, from.port, claim_slot(sender, from.port, slot),
                        section.location(), allowance, section.has("when_full")});
      }
      return each;
    });
    if (outputs) std::ranges::copy(*outputs, std::back_inserter(federation_.subscribers));
  }

  void check(const Bank& bank) {
    const abi::TypeInfo& type = draft_.type_of(bank);
    if (bank.ingress && !any_refused_ && !typed(bank)) {
      bank.section.error({}, "it feeds no input, so the type of its messages is unknown");
    }
    // A connection to a misspelt name may be the one that is missing.
    if (!receiver_unknown_) {
      for (std::size_t input = 0; input < type.inputs.size(); ++input) check_wired(bank, input);
    }
    if (slots_ > limits::slots) return;
    for (std::size_t output = 0; output < type.outputs.size(); ++output) {
      for (std::uint32_t member = 0; type.outputs[output].wide && member < bank.rows.count; ++member) {
        slots_ += federation_.federates[bank.first + member].output_widths[output];
      }
    }
    if (slots_ > limits::slots) {
      bank.section.error({}, fmt::format("wide outputs pass the limit of {} slots here", limits::slots));
    }
  }

  void share_fields() { versions_.add_facts(federation_.facts); }

 private:
  PortEnd resolve(const Value& text, Side side) {
    const PortPattern pattern = PortPattern::parse(as_text(text));
    Bank& bank = draft_.bank(pattern.federates.name);
    const abi::TypeInfo& type = draft_.type_of(bank);
    if (bank.ingress && side == Side::output) {
      if (!pattern.port) return {End::resolve(bank, pattern.federates)};
      if (pattern.port->name == "presence") add_presence(bank);
    }
    PortEnd found{End::resolve(bank, pattern.federates),
                  find_port(type, side, pattern.port ? std::optional{pattern.port->name} : std::nullopt)};
    if (!pattern.port || !pattern.port->subscript) return found;
    if (side == Side::input)
      throw Error("an input takes no slot: its connections are numbered in source order");
    if (!type.outputs[found.port].wide)
      throw Error("{} is not a wide output, so it has no slots", pattern.port->name);
    found.slot = pattern.port;
    return found;
  }

  static bool is_for_clients(const Bank& bank) { return bank.ingress && !bank.section.has("driver"); }

  void add_presence(Bank& ingress) {
    std::vector<abi::PortInfo>& outputs = draft_.type_of(ingress).outputs;
    if (!is_for_clients(ingress)) throw Error("a port with a driver has no presence");
    if (outputs.size() > presence_output) return;
    outputs.push_back({"presence", schema_of<Presence>()});
    ingress.widths.resize(outputs.size());
    for (FederateDecl& port : std::span{federation_.federates}.subspan(ingress.first, ingress.rows.count))
      port.output_widths.push_back(1);
  }

  static bool is_presence(const PortEnd& from) {
    return from.end.bank->ingress && from.port == presence_output;
  }

  void match_presence(const PortEnd& from, const PortEnd& to) const {
    const abi::PortInfo& input = draft_.type_of(*to.end.bank).inputs[to.port];
    if (input.schema == schema_of<Presence>()) return;
    throw Error("{}.presence sends Tagwarden's own Presence, but {}.{} takes {}", from.end.bank->name(),
                to.end.bank->name(), input.name, input.schema.name);
  }

  [[nodiscard]] bool typed(const Bank& ingress) const {
    return !draft_.type_of(ingress).outputs[0].schema.nodes.empty();
  }

  void match_types(const PortEnd& from, const PortEnd& to) {
    const Bank& sender = *from.end.bank;
    abi::PortInfo& output = draft_.type_of(sender).outputs[from.port];
    const abi::PortInfo& input = draft_.type_of(*to.end.bank).inputs[to.port];
    if (is_for_clients(sender)) {
      const bool is_first = !typed(sender);
      if (is_first) output.schema = input.schema;
      std::map<std::string, Facts>& facts = draft_.federation.facts;
      Facts more;
      for (const Fact& fact : about(facts[draft_.type_of(*to.end.bank).name], input.name)) {
        if (is_first || module::marks_a_dict(fact)) more.push_back({output.name, fact.subject, fact.sense});
      }
      Facts& known = facts[draft_.type_of(sender).name];
      known = with_other_subjects(known, more);
    }
    if (output.schema.name == input.schema.name && are_versions(output.schema, input.schema)) {
      versions_.connect(draft_.type_of(sender).name, output, draft_.type_of(*to.end.bank).name, input);
      return match_meanings(sender, output, *to.end.bank, input);
    }
    // The two languages have their own names for numbers and lists.
    const bool python =
        draft_.type_of(sender).python || draft_.type_of(*to.end.bank).python || sender.ingress;
    if (python && output.schema.nodes == input.schema.nodes &&
        input.schema.nodes[0].kind != Schema::Kind::record)
      return;
    throw Error("{}.{} {} {}, but {}.{} takes {}{}", sender.name(), output.name,
                is_for_clients(sender) ? "already feeds an input that takes" : "sends", output.schema.name,
                to.end.bank->name(), input.name, input.schema.name,
                output.schema.name == input.schema.name ? " with other fields" : "");
  }

  [[nodiscard]] NamedEnd facts_at(const PortEnd& end, Side side) const {
    const abi::TypeInfo& type = draft_.type_of(*end.end.bank);
    const std::string& port = (side == Side::input ? type.inputs : type.outputs)[end.port].name;
    return {fmt::format("{}.{}", end.end.bank->name(), port), about(federation_.facts[type.name], port)};
  }

  void match_facts(const NamedEnd& reader, const NamedEnd& other, std::string_view relation = {}) const {
    const std::vector<Disagreement> found = disagreements(reader.facts, other.facts);
    if (found.empty()) return;
    throw Error("{}{} is {}, but for {}{} it is {}. {}", reader.name, found[0].subject, found[0].one,
                other.name, relation, found[0].other, how_to_agree(reader, other));
  }

  /// The sender may have no name for a number, so those that read one message must agree with each other.
  void match_other_readers(const Bank& sender, const Connection& connection, const NamedEnd& reader) {
    if (reader.facts.empty()) return;
    // Clients have one type for all of a bank's ports.
    const FederateId member = is_for_clients(sender) ? none : connection.from;
    auto& readers = readers_[{&sender, member, connection.output, connection.output_slot}];
    if (readers.contains(reader.facts.data())) return;
    for (const auto& [facts, other] : readers) {
      if (compared_readers_.emplace(facts, reader.facts.data()).second)
        match_facts(reader, other, fmt::format(", which {} also feeds,", sender.name()));
    }
    readers.emplace(reader.facts.data(), reader);
  }

  [[nodiscard]] const std::vector<std::string>* meanings_of(const Bank& bank,
                                                            const abi::PortInfo& port) const {
    const abi::Type* type = draft_.catalog.find(draft_.type_of(bank).name);
    return type == nullptr ? nullptr : module::meanings_of(*type, port.name);
  }

  void match_meanings(const Bank& sender, const abi::PortInfo& output, const Bank& receiver,
                      const abi::PortInfo& input) {
    const std::vector<std::string>* taken = meanings_of(receiver, input);
    if (taken == nullptr) return;
    const bool by_clients = is_for_clients(sender);
    const std::vector<std::string>* sent =
        by_clients ? client_meanings_.try_emplace(&sender, taken).first->second : meanings_of(sender, output);
    if (sent == nullptr || *sent == *taken) return;
    const auto [one, other] = std::ranges::mismatch(*sent, *taken);
    if (output.schema != input.schema && (one == sent->end() || other == taken->end())) return;
    throw Error("{}.{} and {}.{} carry different types named {}: one has {} where the other has {}",
                sender.name(), output.name, receiver.name(), input.name, input.schema.name,
                one == sent->end() ? "a plain number" : *one,
                other == taken->end() ? "a plain number" : *other);
  }

  Rows pair_ends(const Section& section, std::span<End, 2> ends) {
    std::uint32_t chain = 0;
    bool all_pairs = false;
    const auto valid = [&](std::string_view key, auto& target, auto convert) {
      if (!section.has(key)) return;
      const auto value = section.get(key, convert);
      if (!value) throw AlreadyReported{};
      target = *value;
    };
    valid("all_pairs", all_pairs, as_bool);
    valid("chain", chain, [](const Value& length) {
      if (length.is_boolean()) return length.get<bool>() ? none : 0;
      return as_whole(length, 1, limits::federates);
    });
    if (std::ranges::count(std::array{chain != 0, all_pairs, section.has("rows")}, true) > 1) {
      throw Error("give only one of rows, chain and all_pairs");
    }
    if (chain != 0) return pair_as_chains(ends, chain);
    return all_pairs ? pair_all(ends) : pair_in_order(ends, draft_.tables.rows_of(section));
  }

  static Options read_options(const Section& section, const PortEnd& from, const Rows& rows) {
    Options options{.after = read_each(section, "after", rows, as_duration),
                    .microstep = read_each(section, "microstep", rows, as_bool),
                    .absent_after = read_each(section, "absent_after", rows, as_wait)};
    section.read("apart", options.apart, as_bool);
    section.read("together", options.together, as_bool);
    if (options.apart && options.together) throw Error("its ends cannot be both apart and together");
    if (from.slot) {
      const std::string& slot = *from.slot->subscript;
      options.slot =
          (from.slot->by_column() ? Setting::column(slot, rows) : Setting{slot, rows}).convert(as_slot);
    }
    return options;
  }

  void expand(const Section& section, const PortEnd& from, const PortEnd& to) {
    if (too_many_) throw AlreadyReported{};
    is_presence(from) ? match_presence(from, to) : match_types(from, to);
    const Bank& sender = *from.end.bank;
    const NamedEnd reader = facts_at(to, Side::input);
    if (!is_for_clients(sender)) match_facts(reader, facts_at(from, Side::output));
    std::array ends{from.end, to.end};
    const Rows rows = pair_ends(section, ends);
    const std::size_t total = federation_.connections.size() + rows.count;
    too_many_ = total > limits::connections;
    if (too_many_) throw Error("this makes {} connections; the limit is {}", total, limits::connections);

    const Options options = read_options(section, from, rows);
    const Location location = section.location();
    for (std::uint32_t item = 0; item < rows.count; ++item) {
      const Connection connection{.from = ends[0].at(item),
                                  .output = from.port,
                                  .to = ends[1].at(item),
                                  .input = to.port,
                                  .location = location};
      const bool left_out = connection.from == none || connection.to == none ||
                            (from.slot && options.slot.find(item) == nullptr);
      if (left_out) continue;
      add(connection, options, item);
      match_other_readers(sender, federation_.connections.back(), reader);
    }
  }

  void add(Connection connection, const Options& options, std::uint32_t item) {
    options.after.apply(item, connection.delay.after);
    options.microstep.apply(item, connection.delay.microstep);
    options.absent_after.apply(item, connection.absent_after);
    if (connection.delay.microstep && connection.delay.after != Duration{}) {
      throw Error("a connection adds either a delay or a microstep, not both");
    }
    claim_input(connection);
    const std::uint32_t* slot = options.slot.find(item);
    connection.output_slot =
        claim_slot(connection.from, connection.output, slot != nullptr ? std::optional{*slot} : std::nullopt);
    federation_.connections.push_back(connection);
    if (options.apart || options.together) {
      add_group(draft_, options.apart ? federation_.apart : federation_.together,
                {connection.from, connection.to}, connection.location);
    }
  }

  void claim_input(const Connection& connection) {
    const FederateDecl& receiver = federation_.federates[connection.to];
    const abi::PortInfo& input = federation_.types[receiver.type].inputs[connection.input];
    abi::Mask& wired = wired_[connection.to];
    if (!input.wide && (wired & abi::bit(connection.input)) != 0) {
      const auto earlier = std::ranges::find_if(federation_.connections, [&](const Connection& other) {
        return other.to == connection.to && other.input == connection.input;
      });
      throw Error("{}.{} is not a wide input, but gets a connection from {} and one from {} (line {})",
                  receiver.name, input.name, federation_.federates[connection.from].name,
                  federation_.federates[earlier->from].name, earlier->location.line);
    }
    wired |= abi::bit(connection.input);
  }

  /// Widens the output to hold `wanted`, or else the slot after the highest one in use.
  std::uint32_t claim_slot(FederateId id, std::uint16_t port, std::optional<std::uint32_t> wanted) {
    FederateDecl& sender = federation_.federates[id];
    const abi::PortInfo& output = federation_.types[sender.type].outputs[port];
    if (!output.wide) return 0;
    std::uint32_t& next = next_slots_[std::uint64_t{id} << 16U | port];
    const std::uint32_t slot = wanted.value_or(next);
    const Bank& bank = draft_.banks[sender.bank];
    const std::uint32_t* fixed = bank.widths[port].find(id - bank.first);
    if (wanted || fixed != nullptr) sender.slots_from_file |= abi::bit(port);
    if (fixed != nullptr && slot >= *fixed) {
      throw Error("{}.{} has a width of {}, so it has no slot {}", sender.name, output.name, *fixed, slot);
    }
    next = std::max(next, slot + 1);
    if (fixed == nullptr) sender.output_widths[port] = next;
    return slot;
  }

  void check_wired(const Bank& bank, std::size_t position) const {
    const abi::PortInfo& input = draft_.type_of(bank).inputs[position];
    if (input.wide || (bank.may_be_unwired & abi::bit(position)) != 0) return;
    const auto members = std::span{wired_}.subspan(bank.first, bank.rows.count);
    const auto unwired = [&](abi::Mask wired) { return (wired & abi::bit(position)) == 0; };
    const auto count = std::ranges::count_if(members, unwired);
    if (count == 0) return;
    const auto first = bank.first + (std::ranges::find_if(members, unwired) - members.begin());
    bank.section.error(
        {}, fmt::format("nothing is connected to {}.{}{}; connect it, or add optional = [\"{}\"]",
                        federation_.federates[first].name, input.name,
                        count > 1 ? fmt::format(" (and {} more of the bank)", count - 1) : "", input.name));
  }

  Draft& draft_;
  Versions versions_;
  std::map<const Bank*, const std::vector<std::string>*> client_meanings_;  // Of each port's first receiver.
  /// By sender, output and slot. A type's input is known by where its facts are.
  std::map<std::tuple<const Bank*, FederateId, std::uint16_t, std::uint32_t>, std::map<const Fact*, NamedEnd>>
      readers_;
  std::set<std::pair<const Fact*, const Fact*>> compared_readers_;
  Federation& federation_;
  std::vector<abi::Mask> wired_;                                 // The inputs of each federate.
  std::unordered_map<std::uint64_t, std::uint32_t> next_slots_;  // By federate and output.
  std::uint64_t slots_ = 0;
  bool too_many_ = false;
  bool any_refused_ = false;
  bool receiver_unknown_ = false;
};

}  // namespace

void read_wiring(Draft& draft, const Section& root) {
  Wiring wiring{draft};
  const std::vector<Section> connects = root.listed("connect");
  for (const Section& section : connects) wiring.connect(section);
  wiring.share_fields();
  for (const Section& section : root.named("subscriber")) wiring.subscribe(section);
  if (connects.empty() && draft.problems.any()) return;  // The heading itself may be what is wrong.
  for (const Bank& bank : draft.banks) {
    if (bank.type != none) wiring.check(bank);
  }
}

}  // namespace tw::config
