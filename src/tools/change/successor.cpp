#include "change/successor.hpp"

#include <map>

#include "change/lineage.hpp"

namespace tw::change {
namespace {

/// Federates go by the ids that they had before.
using PortName = std::pair<FederateId, std::string_view>;

/// The other end of a connection. A durable subscriber is `none`, with its name.
using Peer = PortName;

/// One wide port, before and after.
struct Sockets {
  std::uint32_t width = 0;
  bool has_keys = false;
  std::vector<std::pair<Peer, std::uint32_t>> had;
  std::vector<std::pair<Peer, std::uint32_t*>> has;

  /// A vacant slot may be all that still shows that there were keys.
  [[nodiscard]] bool keeps_slots() const { return has_keys || had.size() < width; }

  void give_slots() {
    std::multimap<Peer, std::uint32_t> free{had.begin(), had.end()};
    for (const auto& [peer, slot] : has) {
      const auto old = free.lower_bound(peer);
      *slot = old != free.end() && old->first == peer ? free.extract(old).mapped() : width++;
    }
  }
};

class SlotKeeper {
 public:
  SlotKeeper(const Atlas& before, Federation& federation) : before_(before), federation_(federation) {
    for (const FederateDecl& federate : federation.federates)
      was_.push_back(find_predecessor(before, federate.name, federate.index, federate.keyed()));
  }

  void run() {
    for (FederateId id = 0; id < before_.size(); ++id) note_old_ports(id);
    note_old_ends();
    note_new_ends();
    for (FederateId id = 0; id < was_.size(); ++id) {
      keep_outputs(id);
      keep_inputs(id);
    }
  }

 private:
  using Ports = std::map<PortName, Sockets>;

  static Sockets* find(Ports& ports, FederateId was, const abi::PortInfo& port) {
    const auto found = port.wide ? ports.find({was, port.name}) : ports.end();
    return found == ports.end() ? nullptr : &found->second;
  }

  [[nodiscard]] const abi::TypeInfo& type(FederateId id) const {
    return federation_.types[federation_.federates[id].type];
  }

  void note_old_ports(FederateId id) {
    const abi::TypeInfo& old = before_.type(id);
    for (std::size_t port = 0; port < old.inputs.size(); ++port) {
      if (old.inputs[port].wide)
        inputs_[{id, old.inputs[port].name}].width = before_.federate(id).input_width(port);
    }
    for (std::size_t port = 0; port < old.outputs.size(); ++port) {
      if (old.outputs[port].wide)
        outputs_[{id, old.outputs[port].name}].width = before_.federate(id).outputs[port].width;
    }
  }

  void note_old_ends() {
    const auto note = [&](Sockets* port, Peer peer, std::uint32_t slot) {
      if (port == nullptr) return;
      port->had.emplace_back(peer, slot);
      port->has_keys |= peer.first != none && before_.federate(peer.first).keyed();
    };
    for (FederateId id = 0; id < before_.size(); ++id) {
      for (std::uint32_t input = 0; input < before_.sources(id).size(); ++input) {
        const Outlet from = before_.origin(id, input);
        const abi::PortInfo& to = before_.input_port(id, input);
        note(find(inputs_, id, to), {from.federate, before_.port(from).name},
             before_.federate(id).inputs[input].slot);
        note(find(outputs_, from.federate, before_.port(from)), {id, to.name}, from.slot);
      }
    }
    for (const ShardSpec& shard : before_.plan().shards) {
      for (const SubscriberSpec& subscriber : shard.subscribers) {
        const Outlet from = before_.outlet(shard.id, subscriber.channel);
        note(find(outputs_, from.federate, before_.port(from)), {none, subscriber.name}, from.slot);
      }
    }
  }

  void note_new_ends() {
    const auto note = [&](Sockets* port, FederateId peer, std::string_view name, std::uint32_t& slot) {
      if (port == nullptr) return;
      port->has.emplace_back(was_[peer] == none ? Peer{none, {}} : Peer{was_[peer], name}, &slot);
      port->has_keys |= federation_.federates[peer].keyed();
    };
    std::vector<Connection*> in_source_order;
    for (Connection& wire : federation_.connections) {
      in_source_order.push_back(&wire);
      note(find(outputs_, was_[wire.from], type(wire.from).outputs[wire.output]), wire.to,
           type(wire.to).inputs[wire.input].name, wire.output_slot);
    }
    std::ranges::stable_sort(in_source_order, {}, &Connection::from);
    incoming_.resize(was_.size());
    for (Connection* wire : in_source_order) {
      incoming_[wire->to].push_back(wire);
      note(find(inputs_, was_[wire->to], type(wire->to).inputs[wire->input]), wire->from,
           type(wire->from).outputs[wire->output].name, wire->input_slot);
    }
    for (Subscriber& subscriber : federation_.subscribers) {
      if (Sockets* port =
              find(outputs_, was_[subscriber.from], type(subscriber.from).outputs[subscriber.output]))
        port->has.emplace_back(Peer{none, subscriber.name}, &subscriber.output_slot);
    }
  }

  void keep_outputs(FederateId id) {
    FederateDecl& federate = federation_.federates[id];
    for (std::size_t output = 0; output < federate.output_widths.size(); ++output) {
      Sockets* port = find(outputs_, was_[id], type(id).outputs[output]);
      if (port == nullptr || !port->keeps_slots() || (federate.slots_from_file & abi::bit(output)) != 0)
        continue;
      port->give_slots();
      federate.output_widths[output] = port->width;
    }
  }

  void keep_inputs(FederateId id) {
    std::vector<std::uint32_t> wired(type(id).inputs.size());
    for (const Connection* wire : incoming_[id]) ++wired[wire->input];
    std::vector<std::uint32_t> widths = wired;
    for (std::size_t input = 0; input < widths.size(); ++input) {
      Sockets* port = find(inputs_, was_[id], type(id).inputs[input]);
      if (port == nullptr || !port->keeps_slots()) continue;
      port->give_slots();
      widths[input] = port->width;
    }
    if (widths != wired) federation_.federates[id].input_widths = std::move(widths);
  }

  const Atlas& before_;
  Federation& federation_;
  std::vector<FederateId> was_;
  std::vector<std::vector<Connection*>> incoming_;
  Ports inputs_;
  Ports outputs_;
};

}  // namespace

void keep_slots(const Atlas& before, Federation& federation) { SlotKeeper{before, federation}.run(); }

config::Prepared prepare_successor(const Plan& before, const std::filesystem::path& file,
                                   const Cluster& cluster) {
  config::LoadedFederation loaded = config::load_federation(file, cluster, &before);
  if (loaded.federation) keep_slots(Atlas{before}, *loaded.federation);
  return config::prepare(std::move(loaded), cluster);
}

}  // namespace tw::change
