// Turns each declared bank into federates with their settings.

#include <algorithm>

#include "base/text.hpp"
#include "config/allowance.hpp"
#include "config/draft.hpp"
#include "config/limits.hpp"
#include "config/ports.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

Duration as_period(const Value& value) {
  const Duration period = as_duration(value);
  if (period == Duration{}) throw Error("it must be longer than zero");
  return period;
}

std::uint32_t as_rate(const Value& value) { return as_whole(value, 1, 10'000'000); }

/// Sets one bank's members from the keys of its declaration.
class Expander {
 public:
  Expander(Draft& draft, Bank& bank, const std::unordered_map<std::string, NodeId>& nodes)
      : draft_(draft), bank_(bank), section_(bank.section), type_(draft.type_of(bank)), nodes_(nodes) {}

  void run(std::uint32_t number) {
    create(number);
    set("pin", &FederateDecl::pin, [&](const Value& node) { return as_node(node); });
    set("copies", &FederateDecl::copies, as_copies);
    set("rate", &FederateDecl::rate, as_rate);
    if (bank_.ingress) return read_ingress();
    set("complete", &FederateDecl::complete, as_bool);
    set("cost", &FederateDecl::cost, as_duration);
    set("time_limit", &FederateDecl::time_limit, [](const Value& value) {
      const Duration limit = as_wait(value);
      if (limit < std::chrono::milliseconds{100}) throw Error("a time limit is at least 100ms");
      return limit;
    });
    set("deadline", &FederateDecl::deadline, [&](const Value& deadline) {
      if (type_.kind != abi::Kind::sink) throw Error("only a sink has a deadline; {} is not one", type_.name);
      return as_wait(deadline);
    });
    read_spare();
    read_when_full();
    read_fail_safe();
    read_maxwait();
    read_timers();
    read_ports();
  }

 private:
  void create(std::uint32_t number) {
    FederateDecl model{.bank = number, .type = bank_.type, .location = section_.location()};
    for (const abi::TimerInfo& timer : type_.timers) model.timers.push_back({timer.offset, timer.period});
    for (const abi::PortInfo& output : type_.outputs) model.output_widths.push_back(output.wide ? 0 : 1);
    model.indices_used = bank_.indices_used;
    for (std::uint32_t member = 0; member < bank_.rows.count; ++member) {
      model.index = bank_.rows.index(member);
      const std::string key = bank_.roster ? bank_.roster->key(member) : std::to_string(member);
      model.name = bank_.indexed ? fmt::format("{}[{}]", bank_.name(), key) : bank_.name();
      draft_.federation.federates.push_back(model);
    }
    bank_.widths.resize(type_.outputs.size());
  }

  void read_spare() {
    set("spare", &FederateDecl::seat, [&](const Value& value) {
      if (type_.kind == abi::Kind::sink) throw Error("{} is a sink, which cannot be a spare", type_.name);
      return as_bool(value) ? std::optional{SeatSpec{.is_spare = true}} : std::nullopt;
    });
    for (FederateDecl& member : members()) {
      if (member.seat) member.seat->name = member.name;
    }
  }

  void read_when_full() {
    for (const char* key : {"when_full", "allowance"}) {
      if (section_.has(key) && type_.kind != abi::Kind::sink)
        return section_.error(key, fmt::format("only a sink has an allowance; {} is not one", type_.name));
    }
    const Allowance allowance = read_allowance(section_, draft_.federation.retention);
    for (FederateDecl& member : members()) member.allowance = allowance;
  }

  [[nodiscard]] std::span<FederateDecl> members() const {
    return std::span{draft_.federation.federates}.subspan(bank_.first, bank_.rows.count);
  }

  [[nodiscard]] std::uint32_t row_of(const FederateDecl& member) const { return &member - members().data(); }

  /// `field` finds the place of the value in a federate.
  template <class Field, class Convert>
  void set_from(const Section& section, std::string_view key, Field field, Convert convert) {
    if (!section.has(key)) return;
    const auto each = read_each(section, key, bank_.rows, convert);
    for (FederateDecl& federate : members()) each.apply(row_of(federate), std::invoke(field, federate));
  }

  template <class Field, class Convert>
  void set(std::string_view key, Field field, Convert convert) {
    set_from(section_, key, field, convert);
  }

  [[nodiscard]] NodeId as_node(const Value& value) const {
    if (spelt_by(value).is_number()) {
      return as_whole(value, 0, none) % static_cast<NodeId>(std::max<std::size_t>(nodes_.size(), 1));
    }
    const std::string name = as_text(value);
    if (const auto node = nodes_.find(name); node != nodes_.end()) return node->second;
    throw Error("the cluster has no node \"{}\"{}", name, suggest(name, names_of(draft_.cluster.nodes)));
  }

  void read_ingress() {
    const auto client_tags = [](FederateDecl& federate) -> bool& { return federate.ingress.client_tags; };
    set("tags", client_tags, [](const Value& who) {
      if (who != "node" && who != "client")
        throw Error("expected \"node\" or \"client\", not {}", quoted(who));
      return who == "client";
    });
    const auto every = [](FederateDecl& federate) -> Duration& { return federate.ingress.progress_every; };
    set("progress_every", every, as_period);
    const auto ahead = [](FederateDecl& federate) -> Duration& { return federate.ingress.max_ahead; };
    set("max_ahead", ahead, as_period);
    const auto stale = [](FederateDecl& federate) -> Duration& { return federate.ingress.stale_after; };
    set("stale_after", stale, as_period);
    set("delivery", &FederateDecl::delivery, as_duration);
    set("peak_rate", &FederateDecl::peak_rate, as_rate);
    const auto sags = [](const FederateDecl& port) {
      return port.peak_rate != 0 && port.peak_rate < port.rate;
    };
    if (std::ranges::any_of(members(), sags))
      section_.error("peak_rate", "it must be at least the port's rate");
    const auto floats = [](const FederateDecl& federate) { return federate.pin == none; };
    if (section_.has("driver") && std::ranges::any_of(members(), floats)) {
      section_.error("driver", "a driver runs beside its device, so its port needs a pin");
    }
  }

  void read_fail_safe() {
    set("command_period", &FederateDecl::command_period, [&](const Value& period) {
      if (!type_.has_fail_safe) throw Error("{} is not a sink with a fail_safe()", type_.name);
      if (type_.inputs.size() != 1 || type_.inputs[0].wide) {
        throw Error("a sink with a fail-safe has one narrow input, for its commands");
      }
      return as_period(period);
    });
    const auto incomplete = [](const FederateDecl& sink) {
      return sink.command_period != Duration{} && (sink.pin == none || sink.deadline == forever);
    };
    if (std::ranges::any_of(members(), incomplete)) {
      section_.error("command_period", "a fail-safe needs a pin, to stay beside its device, and a deadline");
    }
  }

  void read_maxwait() {
    const auto range = section_.get("maxwait_range", [](const Value& ends) {
      if (!ends.is_array() || ends.size() != 2)
        throw Error(R"(expected two durations, as in ["0ms", "50ms"])");
      const Maxwait bounds{.least = as_wait(ends[0]), .most = as_wait(ends[1])};
      if (bounds.least > bounds.most) throw Error("the range runs backwards");
      return bounds;
    });
    const auto fixed = [&](Duration wait) {
      if (!range) return Maxwait{wait, wait, wait};
      if (wait >= range->least && wait <= range->most) return Maxwait{wait, range->least, range->most};
      throw Error("a maxwait of {} is outside maxwait_range, {} to {}", to_text(wait), to_text(range->least),
                  to_text(range->most));
    };
    const auto given = read_each(section_, "maxwait", bank_.rows, [&](const Value& wait) {
      if (wait != "auto") return std::pair{fixed(as_wait(wait)), false};
      if (range) throw Error("\"auto\" cannot have a maxwait_range");
      return std::pair{Maxwait{}, true};
    });
    if (section_.has("maxwait") && given.values.empty()) return;
    section_.attempt("maxwait_range", [&] {
      for (FederateDecl& federate : members()) {
        const auto* own = given.find(row_of(federate));
        std::tie(federate.maxwait, federate.auto_maxwait) = own ? *own : std::pair{fixed(forever), false};
      }
    });
  }

  void read_timers() {
    const Section timers = section_.child("timers");
    timers.allow(names_of(type_.timers), "timer");
    for (std::size_t i = 0; i < type_.timers.size(); ++i) {
      const Section timer = timers.child(type_.timers[i].name);
      timer.allow({"offset", "period", "skip"});
      const auto field = [i](auto member) {
        return [=](FederateDecl & federate) -> auto& { return federate.timers[i].*member; };
      };
      set_from(timer, "offset", field(&TimerSpec::offset), as_duration);
      set_from(timer, "period", field(&TimerSpec::period), as_duration);
      set_from(timer, "skip", field(&TimerSpec::skips), as_bool);
    }
  }

  void read_ports() {
    section_.read("optional", bank_.may_be_unwired, [&](const Value& names) {
      abi::Mask inputs = 0;
      for (const std::string& name : as_texts(names)) inputs |= abi::bit(find_port(type_, Side::input, name));
      return inputs;
    });
    const Section widths = section_.child("widths");
    std::vector<std::string> wide;
    for (std::size_t i = 0; i < type_.outputs.size(); ++i) {
      if (!type_.outputs[i].wide) continue;
      bank_.widths[i] = read_each(widths, wide.emplace_back(type_.outputs[i].name), bank_.rows,
                                  [](const Value& width) { return as_whole(width, 0, limits::slots); });
      for (FederateDecl& federate : members())
        bank_.widths[i].apply(row_of(federate), federate.output_widths[i]);
    }
    widths.allow(wide, "wide output");
  }

  Draft& draft_;
  Bank& bank_;
  const Section& section_;
  const abi::TypeInfo& type_;
  const std::unordered_map<std::string, NodeId>& nodes_;
};

}  // namespace

void expand_banks(Draft& draft) {
  std::unordered_map<std::string, NodeId> nodes;
  for (NodeId id = 0; id < draft.cluster.nodes.size(); ++id) nodes.emplace(draft.cluster.nodes[id].name, id);
  for (std::uint32_t number = 0; number < draft.banks.size(); ++number) {
    if (draft.banks[number].type != none) Expander{draft, draft.banks[number], nodes}.run(number);
  }
}

}  // namespace tw::config
