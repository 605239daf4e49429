#include "simulation/devices.hpp"

#include <xxhash.h>

#include <stdexcept>

#include "tagwarden/codec.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

/// Each stamped tag that enters a cycle would go round it for ever, so the load would grow without bound.
/// Those chains end in a lull that is longer than any delay.
bool in_lull(Tag tag) { return tag.time % 1ms != 0ns && tag.time % 60ms >= 35ms; }

class AttachedInstance final : public abi::Instance {
 public:
  AttachedInstance(std::unique_ptr<abi::Instance> inner, FederateId id, Devices& devices, Release release)
      : inner_(std::move(inner)), id_(id), devices_(devices), release_(release) {}

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    devices_.calls.insert({id_, turn.tag.time, release_});
    abi::Turn salted = turn;
    salted.maxwait -=
        Duration{(release_.module - sim::first_module) * 1000 + release_.tariff};  // It is only hashed.
    inner_->react(salted, effects);
    throw_if_failing();
    if (devices_.read_clocks)
      devices_.reactions.insert({{id_, turn.tag}, {devices_.timeline->now(), devices_.read_clocks()}});
    Tag& furthest = devices_.furthest[id_];
    furthest = std::max(furthest, turn.tag);
    if (in_lull(turn.tag)) effects.writes.clear();
  }
  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    throw_if_failing();
    // Or two late federates could keep each other busy with ever more corrections.
    if (event.intended.time % 1ms == 0ns) inner_->on_tardy(event, effects);
  }
  void save(Bytes& out) const override { inner_->save(out); }
  void load(ByteView state, std::uint32_t version) override { inner_->load(state, version); }

  void deliver(const abi::Delivery& given) override {
    devices_.calls.insert({id_, given.tag.time, release_});
    throw_if_failing();
    if (given.gap) devices_.gaps.emplace(id_, given.gap);
    const Devices::Delivery delivery{id_,       given.port,  given.slot,
                                     given.tag, given.tardy, fingerprint(given.payload)};
    if (!devices_.deliveries.emplace(delivery, devices_.timeline->now()).second)
      ++devices_.repeated_deliveries;
  }

 private:
  void throw_if_failing() const {
    if (!devices_.failing.contains(id_) && !devices_.bugs.contains({id_, release_.module})) return;
    devices_.have_thrown.insert(id_);
    throw std::runtime_error("an injected failure");
  }

  std::unique_ptr<abi::Instance> inner_;
  FederateId id_;
  Devices& devices_;
  Release release_;
};

class AttachedType final : public abi::Type {
 public:
  AttachedType(const abi::Type& inner, const abi::TypeInfo& planned, FederateId id, Devices& devices,
               CodeId module)
      : inner_(inner), id_(id), devices_(devices), module_(module) {
    info_.python = planned.python;
    info_.params = planned.params;
    info_.inputs = version_in(module, planned).inputs;
  }

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<AttachedInstance>(inner_.create(identity), id_, devices_,
                                              Release{module_, from_bytes<std::uint32_t>(identity.params)});
  }

 private:
  const abi::Type& inner_;
  abi::TypeInfo info_ = inner_.info();
  FederateId id_;
  Devices& devices_;
  CodeId module_;
};

}  // namespace

std::uint64_t fingerprint(ByteView payload) { return XXH3_64bits(payload.data(), payload.size()); }

abi::TypeInfo version_in(CodeId module, abi::TypeInfo planned) {
  const CodeId later = module - sim::first_module;
  for (abi::PortInfo& input : planned.inputs) input.schema = message_with(later % 3 == 0 ? 0 : later);
  return planned;
}

abi::Catalog attach(const Scenario& scenario, Devices& devices, CodeId module) {
  abi::Catalog catalog;
  const Federation& federation = scenario.federation;
  for (FederateId id = 0; id < federation.federates.size(); ++id) {
    const abi::TypeInfo& planned = federation.types[federation.federates[id].type];
    if (const abi::Type* type = scenario.catalog.find(planned.name))
      catalog.types.push_back(std::make_shared<AttachedType>(*type, planned, id, devices, module));
  }
  return catalog;
}

}  // namespace tw::simulation
