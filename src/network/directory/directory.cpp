#include "directory/directory.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>

#include "base/error.hpp"
#include "base/growth.hpp"
#include "base/overloaded.hpp"
#include "config/pattern.hpp"
#include "config/roster.hpp"
#include "config/select.hpp"
#include "config/suggest.hpp"
#include "model/complete_readers.hpp"
#include "model/member_name.hpp"
#include "model/node_map.hpp"
#include "model/pools.hpp"
#include "model/session_homes.hpp"
#include "model/stop_plan.hpp"
#include "plan/lookup.hpp"

namespace tw::directory {
namespace {

constexpr std::size_t max_pattern_bytes = 4096;
/// Ports and federates that one question may touch. It bounds the node's work and the answer's size.
constexpr std::size_t max_matches = 1'000'000;
constexpr std::size_t max_stepped_over = 10'000'000;

/// "lidar[0..9]" is the name "lidar" with the ranges "0..9".
struct Indexed {
  std::string_view name;
  std::optional<std::string_view> ranges;
};

Indexed split_brackets(std::string_view text) {
  const std::size_t open = text.find('[');
  if (open == std::string_view::npos || !text.ends_with(']')) return {text, std::nullopt};
  return {text.substr(0, open), text.substr(open + 1, text.size() - open - 2)};
}

/// The dot before an output's name. Dots inside brackets belong to ranges.
std::size_t find_output_dot(std::string_view pattern) {
  const std::size_t first = pattern.find_first_of(".[");
  if (first == std::string_view::npos || pattern[first] == '.') return first;
  return pattern.find('.', pattern.find(']'));
}

void check_length(std::string_view pattern) {
  if (pattern.size() > max_pattern_bytes) {
    throw Error("a name or pattern may have at most {} bytes", max_pattern_bytes);
  }
}

/// Gathers ports, and each of their types once.
class PortList {
 public:
  explicit PortList(const NameTable& table) : table_(table) {}

  /// Adds the outputs of a federate that `output` names, or all of them.
  void add_outputs(const ShardSpec& shard, std::uint32_t federate, const std::optional<Indexed>& output) {
    count_match();
    const FederateSpec& spec = shard.federates[federate];
    const std::vector<abi::PortInfo>& outputs = shard.types[spec.type].outputs;
    const bool is_ingress = shard.types[spec.type].kind == abi::Kind::ingress;
    bool found = false;
    for (std::size_t port = 0; port < outputs.size(); ++port) {
      if (output ? output->name != outputs[port].name : is_ingress && port == presence_output) continue;
      found = true;
      std::vector<std::uint32_t> slots;
      if (output && output->ranges) {
        slots = config::select_members(*output->ranges, spec.name + '.' + outputs[port].name,
                                       spec.outputs[port].width);
      } else {
        slots.resize(spec.outputs[port].width);
        std::iota(slots.begin(), slots.end(), 0);
      }
      for (const std::uint32_t slot : slots)
        add(shard, federate, port, spec.outputs[port].first_channel + slot);
    }
    if (output && !found) {
      throw Error("{} has no output \"{}\"{}", spec.name, output->name,
                  config::suggest(output->name, config::names_of(outputs)));
    }
  }

  void add_channel(const ShardSpec& shard, Channel channel) {
    const std::uint32_t federate = shard.writer_of(channel);
    const std::vector<OutputSpec>& outputs = shard.federates[federate].outputs;
    const auto output = std::ranges::find_if(
        outputs, [&](const OutputSpec& spec) { return channel < spec.first_channel + spec.width; });
    add(shard, federate, output - outputs.begin(), channel);
  }

  [[nodiscard]] std::size_t size() const { return ports_.ports.size(); }
  protocol::Ports take() { return std::move(ports_); }

 private:
  void count_match() {
    if (++matches_ > max_matches) throw Error("the patterns match more than {} names", max_matches);
  }

  void add(const ShardSpec& shard, std::uint32_t federate, std::size_t port, Channel channel) {
    count_match();
    const FederateSpec& spec = shard.federates[federate];
    const abi::TypeInfo& type = shard.types[spec.type];
    protocol::PortEntry entry{.shard = shard.id, .federate = federate, .channel = channel};
    entry.schema = schema_number(type.name, type.outputs[port]);
    if (type.kind == abi::Kind::ingress && port != presence_output) {
      entry.name = spec.name;
      entry.stale_after = spec.ingress.stale_after;
      entry.ingress = spec.ingress.client_tags ? protocol::Ingress::client_tags : protocol::Ingress::stamped;
    } else {
      entry.name = shard.channel_name(channel);
    }
    ports_.ports.push_back(std::move(entry));
  }

  std::uint32_t schema_number(const std::string& type, const abi::PortInfo& output) {
    const auto [known, added] = schema_numbers_.try_emplace(&output.schema);
    std::uint32_t& number = known->second;
    if (!added) return number;
    Facts facts = table_.for_clients(type, output.name);
    Schema schema = longest_version(output.schema, about(table_.of(type), output.name));
    for (; number < ports_.schemas.size(); ++number) {
      if (ports_.schemas[number] == schema && ports_.facts[number] == facts) return number;
    }
    ports_.schemas.push_back(std::move(schema));
    ports_.facts.push_back(std::move(facts));
    return number;
  }

  const NameTable& table_;
  protocol::Ports ports_;
  std::map<const Schema*, std::uint32_t> schema_numbers_;
  std::size_t matches_ = 0;
};

}  // namespace

struct Directory::Names {
  std::vector<std::string> federates;                                   // By FederateId.
  std::unordered_map<std::string_view, std::vector<FederateId>> banks;  // A bank's ids follow its order.
  std::unordered_map<std::string_view, config::Roster> rosters;         // Of the banks with keys.
  std::vector<const FederateSpec*> complete_readers;                    // By FederateId.

  explicit Names(const Plan& plan)
      : federates(plan::federate_names(plan)), complete_readers(find_complete_readers(plan)) {
    for (FederateId id = 0; id < federates.size(); ++id)
      banks[split_brackets(federates[id]).name].push_back(id);
    for (const auto& [bank, members] : banks) {
      if (!plan::spec_of(plan, members.front()).keyed()) continue;
      std::vector<std::string> keys;
      for (const FederateId id : members) keys.emplace_back(key_of(federates[id]));
      rosters.try_emplace(bank, std::string{bank}, std::move(keys));
    }
  }
};

Directory::Directory(const Plan& plan) : plan_(plan) {}
Directory::~Directory() = default;

protocol::Answer Directory::answer(const protocol::Question& question) {
  using protocol::Answer;
  may_step_over_ = max_stepped_over;
  try {
    return std::visit(
        Overloaded{
            [&](const protocol::Describe&) -> Answer {
              return overview_ ? *overview_ : overview_.emplace(overview());
            },
            [&](const protocol::FindPorts& find) -> Answer { return find_ports(find); },
            [&](const protocol::FindSubscriber& find) -> Answer { return find_subscriber(find.name); },
            [&](const protocol::FindFederates& find) -> Answer { return find_federates(find.pattern); },
            [&](const protocol::Exit& exit) -> Answer { return protocol::Exiting{exit.outcome}; },
            [](const auto&) -> Answer { throw Error("that is a question for a running node"); }},
        question);
  } catch (const Error& error) {
    return protocol::Unknown{error.what()};
  }
}

protocol::Overview Directory::overview() const {
  protocol::Overview overview{.name = plan_.name, .session_homes = session_homes(plan_)};
  for (const NodeSpec& node : plan_.cluster.nodes)
    overview.nodes.push_back({node.name, node.host, node.port});
  for (const ShardSpec& shard : plan_.shards) {
    protocol::ShardEntry& entry = overview.shards.emplace_back();
    for (const WorkerAddress copy : shard.copies) entry.copies.push_back(copy.node);
    entry.spares = spares_of(plan_.cluster, entry.copies);
    entry.pinned = shard.pinned;
    entry.realtime = shard.realtime;
    entry.federates = shard.federates.size();
    const Pools pools{shard};
    for (const auto& [name, seats] : pools.by_name()) entry.pools.push_back(name);
    entry.has_ingress = has_ingress(shard);
    entry.makes_every_tick = makes_every_tick(shard);
    for (const InboundLinkSpec& link : shard.inbound) entry.senders.push_back(link.from);
  }
  return overview;
}

// A gateway asks for thousands of names, so a known bank is found without a pass over every federate.
// Any other pattern names them all, or ends the question.
std::vector<FederateId> Directory::select(std::string_view pattern) {
  if (!names_) names_ = std::make_unique<Names>(plan_);
  const auto [name, ranges] = config::Pattern::parse(pattern);
  const auto bank = names_->banks.find(name);
  if (bank == names_->banks.end()) return config::select(names_->federates, pattern);
  if (!ranges) return bank->second;
  const auto roster = names_->rosters.find(name);
  std::vector<FederateId> members = roster != names_->rosters.end()
                                        ? roster->second.select(*ranges, &may_step_over_)
                                        : config::select_members(*ranges, name, bank->second.size());
  for (FederateId& member : members) member = bank->second[member];
  return members;
}

protocol::Ports Directory::find_ports(const protocol::FindPorts& find) {
  PortList list{table_};
  for (const std::string_view pattern : find.patterns) {
    check_length(pattern);
    const std::size_t dot = find_output_dot(pattern);
    std::optional<Indexed> output;
    if (dot != std::string_view::npos) output = split_brackets(pattern.substr(dot + 1));
    const std::size_t before = list.size();
    for (const FederateId id : select(pattern.substr(0, dot))) {
      const Placement place = plan_.placements[id];
      list.add_outputs(plan_.shards[place.shard], place.federate, output);
      if (find.only_first) break;
    }
    if (list.size() == before) throw Error("{} has no outputs", pattern);
  }
  protocol::Ports found = list.take();
  for (protocol::PortEntry& port : found.ports) {
    const FederateSpec* reader =
        names_->complete_readers[plan_.shards[port.shard].federates[port.federate].id];
    if (port.ingress != protocol::Ingress::no && reader != nullptr) port.complete_reader = reader->name;
  }
  return found;
}

void Directory::add_subscribers(std::span<const history::SubscriberEdit> edits) {
  for (const history::SubscriberEdit& edit : edits) added_subscribers_.try_emplace(edit.name, edit.outputs);
}

protocol::Ports Directory::find_subscriber(const std::string& name) const {
  check_length(name);
  std::vector<std::string> known;
  PortList list{table_};
  for (const ShardSpec& shard : plan_.shards) {
    for (const SubscriberSpec& subscriber : shard.subscribers) {
      if (subscriber.name == name) list.add_channel(shard, subscriber.channel);
      if (known.empty() || known.back() != subscriber.name) known.push_back(subscriber.name);
    }
  }
  for (const auto& [added, outputs] : added_subscribers_) {
    known.push_back(added);
    if (added != name) continue;
    for (const auto [shard, channel] : outputs) list.add_channel(plan_.shards.at(shard), channel);
  }
  if (protocol::Ports found = list.take(); !found.ports.empty()) return found;
  throw Error("the federation file declares no durable subscriber \"{}\"{}", name,
              config::suggest(name, known));
}

protocol::Federates Directory::find_federates(const std::string& pattern) {
  check_length(pattern);
  const std::vector<FederateId> ids = select(pattern);
  if (ids.size() > max_matches) throw Error("the pattern matches more than {} names", max_matches);
  protocol::Federates found;
  for (const FederateId id : ids) {
    const Placement place = plan_.placements[id];
    found.federates.push_back({names_->federates[id], place.shard, place.federate});
  }
  return found;
}

}  // namespace tw::directory
