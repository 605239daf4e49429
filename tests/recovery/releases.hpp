#pragma once

// A relay whose federates get other code, by the requests that `apply` and `mend` make.

#include "order/settings.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {

class ReleasingRelay : public Relay {
 public:
  using Relay::Relay;

  ShardId shard(std::string_view federate = "adder") { return find(federate).shard; }

  /// Decides a stretch that begins about 200 ms from now, and returns when that is. None if it is refused.
  std::optional<Time> try_to_bind(const history::Binding& binding, Duration lasts,
                                  const std::vector<std::string>& federates) {
    return decide(federates, [&](Time from) {
      return history::Stretch{0, from, later_by(from, lasts), binding};
    });
  }

  Time bind(const history::Binding& binding, Duration lasts = forever,
            const std::string& federate = "adder") {
    return try_to_bind(binding, lasts, {federate}).value();
  }

  Time apply(const sim::Module& module, Duration lasts = forever, const std::string& federate = "adder") {
    ship(module);
    return bind({module.id}, lasts, federate);
  }

  void give_back(Time from, Duration lasts, const std::string& federate = "adder") {
    decide({federate}, [&](Time) { return history::Stretch{0, from, from + lasts}; }).value();
  }

  std::vector<protocol::Mended::Replaced> mend(const sim::Module& module, std::optional<Bytes> params = {},
                                               const std::string& federate = "adder") {
    ship(module);
    const protocol::Mend request{{{find(federate).federate, module.id, std::move(params)}}};
    return std::get<protocol::Mended>(ask(shard(federate), request).value()).spans;
  }

  void release() { ask(shard(), protocol::Release{find("adder").federate}); }

  protocol::ShardStatus copy_status(NodeId node) {
    return std::get<protocol::ShardStatus>(ask(shard(), node, protocol::GetStatus{}, 10ms).value());
  }

  history::Schedule schedule_of(std::string_view federate) {
    const protocol::Explain asked{find(federate).federate};
    return std::get<protocol::Explanation>(ask(shard(federate), asked).value()).federate.schedule;
  }

  void kill_all() {
    for (NodeId node = 0; node < 3; ++node) kill(node);
  }

  /// From every host, none of which runs.
  void delete_module(CodeId module) {
    for (NodeId node = 0; node < 3; ++node) host(node).modules.kept.erase(module);
  }

 private:
  std::optional<Time> decide(const std::vector<std::string>& federates,
                             const std::function<history::Stretch(Time)>& make) {
    const auto opened =
        ask(decider(), protocol::ProposeSettings{edition_.version + 1, edition_.version, 200ms});
    const auto* proposed = opened ? std::get_if<protocol::Proposed>(&*opened) : nullptr;
    if (proposed == nullptr) return std::nullopt;
    history::Stretch stretch = make(proposed->from);
    edition_.author = stretch.version = ++edition_.version;
    edition_.last_common_tag = proposed->from;
    const std::vector<CodeDigest> earlier = edition_.shared.digests;
    edition_.shared = order::shared_settings_of(plan());
    edition_.shared.digests = earlier;
    if (stretch.binding) edition_.shared.digests.push_back(sim::digest_for(stretch.binding->module));
    for (const std::string& name : federates) add(find(name), stretch);
    ask(decider(), protocol::DecideSettings{proposed->proposal, edition_}).value();
    for (const ShardSpec& each : plan().shards) {
      if (leader_of(each.id)) ask(each.id, protocol::GetSettings{edition_.version});
    }
    return proposed->from;
  }

  /// Each of the relay's shards has one federate.
  void add(Placement place, const history::Stretch& stretch) {
    const FederateSpec& spec = plan().shards[place.shard].federates[place.federate];
    history::NewSettings& settings = settings_[place.shard];
    settings = {place.federate, stretch.version, spec.maxwait, spec.latest_start, 0, settings.stretches};
    settings.stretches.push_back(stretch);
    edition_.parts.clear();
    for (const auto& [shard, its] : settings_) edition_.parts.push_back({shard, order::pack_settings({its})});
  }

  history::Edition edition_;
  std::map<ShardId, history::NewSettings> settings_;
};

}  // namespace tw::recovery
