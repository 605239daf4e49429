#include "simulation/devices.hpp"

#include <xxhash.h>

#include <stdexcept>

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

/// Each stamped tag that enters a cycle would go round it for ever, so the load would grow without bound.
/// Those chains end in a lull that is longer than any delay.
bool in_lull(Tag tag) { return tag.time % 1ms != 0ns && tag.time % 60ms >= 35ms; }

class AttachedInstance final : public abi::Instance {
 public:
  AttachedInstance(std::unique_ptr<abi::Instance> inner, FederateId id, Devices& devices, CodeId version)
      : inner_(std::move(inner)), id_(id), devices_(devices), version_(version) {}

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    CodeId author = version_;
    while (turn.tag.time < devices_.versions.at(author).differs_from)
      author = devices_.versions.at(author).parent;
    abi::Turn salted = turn;
    salted.maxwait -= Duration{author - 1};  // It is only hashed.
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
    throw_if_failing();
    const Devices::Delivery delivery{id_,       given.port,  given.slot,
                                     given.tag, given.tardy, fingerprint(given.payload)};
    if (!devices_.deliveries.emplace(delivery, devices_.timeline->now()).second)
      ++devices_.repeated_deliveries;
  }

 private:
  void throw_if_failing() const {
    if (!devices_.failing.contains(id_)) return;
    devices_.have_thrown.insert(id_);
    throw std::runtime_error("an injected failure");
  }

  std::unique_ptr<abi::Instance> inner_;
  FederateId id_;
  Devices& devices_;
  CodeId version_;
};

class AttachedType final : public abi::Type {
 public:
  AttachedType(const abi::Type& inner, bool python, FederateId id, Devices& devices, CodeId version)
      : inner_(inner), id_(id), devices_(devices), version_(version) {
    info_.python = python;
  }

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<AttachedInstance>(inner_.create(identity), id_, devices_, version_);
  }

 private:
  const abi::Type& inner_;
  abi::TypeInfo info_ = inner_.info();
  FederateId id_;
  Devices& devices_;
  CodeId version_;
};

}  // namespace

std::uint64_t fingerprint(ByteView payload) { return XXH3_64bits(payload.data(), payload.size()); }

abi::Catalog attach(const Scenario& scenario, Devices& devices, CodeId version) {
  abi::Catalog catalog;
  const Federation& federation = scenario.federation;
  for (FederateId id = 0; id < federation.federates.size(); ++id) {
    const abi::TypeInfo& planned = federation.types[federation.federates[id].type];
    if (const abi::Type* type = scenario.catalog.find(planned.name))
      catalog.types.push_back(std::make_shared<AttachedType>(*type, planned.python, id, devices, version));
  }
  return catalog;
}

}  // namespace tw::simulation
