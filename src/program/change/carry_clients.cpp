#include <set>

#include "change/carry_context.hpp"
#include "model/member_name.hpp"
#include "shard/recover/tables.hpp"

namespace tw::change {
namespace {

/// A session's count follows its ports. A nameless one has none, and ends here with its publisher.
void carry_sessions(const CarryContext& context) {
  std::vector<std::map<std::string, history::Session>> by_shard(context.new_shards.size());
  std::set<std::string_view> kept;
  for (const SavedShard& shard : context.settled.shards) {
    for (const history::Session& session : shard.tables.sessions) {
      for (history::PortCount port : session.ports) {
        const FederateSpec& old = context.before.plan().shards[shard.id].federates.at(port.federate);
        const FederateId is = context.successor(old.id);
        if (is == none) continue;
        const Placement place = context.after.plan().placements[is];
        const std::string name = session.name == driver_session(old.name)
                                     ? driver_session(context.after.federate(is).name)
                                     : session.name;
        history::Session& carried = by_shard[place.shard][name];
        carried.name = name;
        carried.saved += port.items;
        port.federate = place.federate;
        carried.ports.push_back(port);
        kept.insert(session.name);
      }
    }
  }
  for (std::size_t shard = 0; shard < by_shard.size(); ++shard) {
    for (auto& [name, session] : by_shard[shard]) {
      std::ranges::sort(session.ports, {}, &history::PortCount::federate);
      context.new_shards[shard].tables.sessions.push_back(std::move(session));
    }
  }
  context.review.kept.sessions = kept.size();
}

bool same_output(const CarryContext& context, Outlet was, Outlet is) {
  const abi::PortInfo& old_port = context.before.port(was);
  const abi::PortInfo& port = context.after.port(is);
  return context.successor(was.federate) == is.federate && !context.lineage.renamed(was.federate) &&
         old_port.name == port.name && was.slot == is.slot && old_port.wide == port.wide &&
         same_shape(old_port, port);
}

void carry_subscribers(const CarryContext& context) {
  struct Place {
    Outlet outlet;
    std::vector<history::QueuedMessage>* messages = nullptr;
  };
  std::map<std::string_view, Place> places;
  for (const ShardSpec& shard : context.after.plan().shards) {
    auto& lists = context.new_shards[shard.id].unacknowledged;
    lists.resize(shard.subscribers.size());
    for (std::size_t each = 0; each < lists.size(); ++each)
      places[shard.subscribers[each].name] = {context.after.outlet(shard.id, shard.subscribers[each].channel),
                                              &lists[each]};
  }
  for (const ShardSpec& shard : context.before.plan().shards) {
    for (std::size_t each = 0; each < shard.subscribers.size(); ++each) {
      const SubscriberSpec& subscriber = shard.subscribers[each];
      std::vector<history::QueuedMessage>& messages = context.settled.shards[shard.id].unacknowledged[each];
      const auto place = places.find(subscriber.name);
      if (place == places.end() ||
          !same_output(context, context.before.outlet(shard.id, subscriber.channel), place->second.outlet)) {
        context.lose_messages(
            subscriber.name, messages.size(),
            "the subscriber is gone, or reads another output or type, or one with another name");
        continue;
      }
      context.review.kept.subscriber_messages += messages.size();
      *place->second.messages = std::move(messages);
    }
  }
}

}  // namespace

void carry_clients(const CarryContext& context) {
  carry_sessions(context);
  carry_subscribers(context);
}

}  // namespace tw::change
