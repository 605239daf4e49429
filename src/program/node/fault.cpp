#include "node/fault.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <map>

#include "base/error.hpp"
#include "base/text.hpp"
#include "config/select.hpp"
#include "plan/lookup.hpp"

namespace tw::node {
namespace {

using Kind = Fault::Kind;

constexpr std::array<std::pair<const char*, Kind>, 12> kinds{{{"pause", Kind::pause},
                                                              {"kill", Kind::kill},
                                                              {"wipe", Kind::wipe},
                                                              {"cut", Kind::cut},
                                                              {"mute", Kind::mute},
                                                              {"deaf", Kind::deaf},
                                                              {"delay", Kind::delay},
                                                              {"loss", Kind::loss},
                                                              {"skew", Kind::skew},
                                                              {"drift", Kind::drift},
                                                              {"sync", Kind::sync},
                                                              {"starve", Kind::starve}}};
constexpr Duration longest = std::chrono::days{3650};

/// The `key=value` parts of a spec. Each is taken once, so that what is left over is a mistake.
class Fields {
 public:
  explicit Fields(std::string_view spec) {
    std::string part;
    bool in_brackets = false;
    for (const char letter : spec) {
      in_brackets = letter == '[' || (in_brackets && letter != ']');
      if (letter == ',' && !in_brackets) {
        add(std::exchange(part, {}));
      } else {
        part += letter;
      }
    }
    add(part);
  }

  [[nodiscard]] bool has(const std::string& key) const { return values_.contains(key); }

  std::string take(const std::string& key) {
    auto field = values_.extract(key);
    if (!field) throw Error("it needs {}=", key);
    return std::move(field.mapped());
  }

  void expect_no_more() const {
    if (!values_.empty()) throw Error("{}= does not belong in it", values_.begin()->first);
  }

 private:
  void add(const std::string& part) {
    if (boost::trim_copy(part) == "lose") return void(values_["lose"]);
    const std::size_t equals = part.find('=');
    if (equals == std::string::npos) throw Error("\"{}\" is not of the form key=value", part);
    const std::string key = boost::trim_copy(part.substr(0, equals));
    if (!values_.emplace(key, boost::trim_copy(part.substr(equals + 1))).second) {
      throw Error("it has {}= twice", key);
    }
  }

  std::map<std::string, std::string> values_;
};

Duration take_duration(Fields& fields, const std::string& key, Duration least = {}) {
  const Duration duration = parse_duration(fields.take(key));
  if (duration < least) throw Error("{}= is less than {}", key, to_text(least));
  if (duration > longest) throw Error("{}= is more than ten years", key);
  return duration;
}

std::optional<double> parse_amount(const std::string& text, std::string_view unit, double least,
                                   double most) {
  double amount = 0;
  const bool read = text.ends_with(unit) &&
                    boost::conversion::try_lexical_convert(text.substr(0, text.size() - unit.size()), amount);
  return read && amount >= least && amount <= most ? std::optional{amount} : std::nullopt;
}

double parse_percentage(const std::string& text) {
  if (const auto percent = parse_amount(text, "%", 0, 100)) return *percent / 100;
  throw Error("loss= takes a share from 0% to 100%, such as 1%");
}

double parse_drift(const std::string& text) {
  if (const auto parts = parse_amount(text, "ppm", -1000, 1000)) return *parts / 1e6;
  throw Error("drift= takes a rate from -1000ppm to 1000ppm, such as 100ppm");
}

Duration parse_starvation(const std::string& text) {
  if (const auto percent = parse_amount(text, "%", 1, 99))
    return std::chrono::round<Duration>(*percent / 100 * starve_period);
  throw Error("starve= takes a share from 1% to 99%, such as 70%");
}

NodeId parse_node(const std::string& text, const Cluster& cluster) {
  if (text == "all") return none;
  NodeId node = 0;
  if (!boost::conversion::try_lexical_convert(text, node) || node >= cluster.nodes.size()) {
    throw Error("node= takes all or a number from 0 to {}", cluster.nodes.size() - 1);
  }
  return node;
}

std::vector<Placement> select_federates(const std::string& pattern, const Plan& plan) {
  const std::vector<std::string> names = plan::federate_names(plan);
  std::vector<Placement> selected;
  for (const FederateId id : config::select(names, pattern)) selected.push_back(plan.placements[id]);
  return selected;
}

Fault read_fault(Fields fields, Time start, const Plan& plan) {
  Fault fault{.from = start + take_duration(fields, "at")};
  std::string length_key = "for";
  if (fields.has("federates")) {
    fault.kind = Kind::lag;
    fault.late = select_federates(fields.take("federates"), plan);
    fault.amount = take_duration(fields, "delay");
  } else if (fields.has("lose")) {
    fault.kind = Kind::kill;
    fault.node = parse_node(fields.take("node"), plan.cluster);
    if (!fields.take("lose").empty()) throw Error("lose takes no value, since it is for good");
    length_key.clear();
  } else {
    fault.node = parse_node(fields.take("node"), plan.cluster);
    const auto* const named =
        std::ranges::find_if(kinds, [&](const auto& kind) { return fields.has(kind.first); });
    if (named == kinds.end())
      throw Error(
          "it needs one of pause=, kill=, wipe=, cut=, mute=, deaf=, delay=, loss=, skew=, drift=, sync=, "
          "starve= and lose");
    fault.kind = named->second;
    if (fault.kind == Kind::loss) {
      fault.loss = parse_percentage(fields.take("loss"));
    } else if (fault.kind == Kind::drift) {
      fault.drift = parse_drift(fields.take("drift"));
    } else if (fault.kind == Kind::starve) {
      fault.amount = parse_starvation(fields.take("starve"));
    } else if (fault.kind == Kind::delay || fault.kind == Kind::skew || fault.kind == Kind::sync) {
      fault.amount = take_duration(fields, named->first, fault.kind == Kind::skew ? -longest : Duration{});
    } else {
      length_key = named->first;
    }
  }
  if (fields.has(length_key)) fault.until = fault.from + take_duration(fields, length_key);
  // The clock is then wrong before the node first reads it, which is another thing than a step.
  if (fault.kind == Kind::skew && fault.from == start) fault.from = start - longest;
  fields.expect_no_more();
  return fault;
}

}  // namespace

Fault parse_fault(std::string_view spec, Time start, const Plan& plan) {
  try {
    return read_fault(Fields{spec}, start, plan);
  } catch (const Error& error) {
    throw Error("the fault \"{}\": {}", spec, error.what());
  }
}

Conditions conditions_at(std::span<const Fault> faults, NodeId node, Time time) {
  Conditions conditions{.skew = {.as_of = time}};
  for (const Fault& fault : faults) {
    if (!fault.hits(node)) continue;
    conditions.skew.drifted +=
        std::chrono::round<Duration>(fault.drift * (std::clamp(time, fault.from, fault.until) - fault.from));
    if (fault.until <= time) continue;
    conditions.until = std::min(conditions.until, time < fault.from ? fault.from : fault.until);
    if (!fault.active_at(time)) continue;
    if (fault.kind == Kind::cut || fault.kind == Kind::mute) conditions.cut.outgoing = true;
    if (fault.kind == Kind::cut || fault.kind == Kind::deaf) conditions.cut.incoming = true;
    if (fault.kind == Kind::delay) conditions.delay += fault.amount;
    if (fault.kind == Kind::sync) conditions.sync += fault.amount;
    if (fault.kind == Kind::skew) conditions.skew.step += fault.amount;
    conditions.skew.drift += fault.drift;
    conditions.loss += (1 - conditions.loss) * fault.loss;
  }
  return conditions;
}

}  // namespace tw::node
