#include "model/spy.hpp"

#include <algorithm>

namespace tw::sequential {
namespace {

class SpiedInstance final : public abi::Instance {
 public:
  SpiedInstance(std::unique_ptr<abi::Instance> inner, FederateId id, const Spy& spy)
      : inner_(std::move(inner)), id_(id), spy_(spy) {}

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    inner_->react(turn, effects);
    if (!spy_.listening) return;
    Turn seen{turn.tag, turn.second_phase, turn.fired, turn.maxwait};
    for (const abi::InputEvent& input : turn.inputs)
      seen.inputs.push_back({input.port, input.slot, input.timed_out, copy_of(input.payload)});
    for (const abi::ActionEvent& action : turn.actions)
      seen.actions.push_back({action.action, copy_of(action.payload)});
    (*spy_.trace)[id_].turns.push_back(std::move(seen));
  }

  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    inner_->on_tardy(event, effects);
    // A replay must not call the handler at all, so this is reported even then.
    Observed::HandlerCall call{
        {event.port, event.slot, false, copy_of(event.payload)}, event.intended, event.delivered};
    for (const abi::Effects::Write& write : effects.writes)
      call.scheduled.push_back({write.port, copy_of(effects.payload(write))});
    (*spy_.trace)[id_].handler_calls.push_back(std::move(call));
  }

  void save(Bytes& out) const override { inner_->save(out); }
  void load(ByteView state, std::uint32_t version) override { inner_->load(state, version); }
  void deliver(const abi::Delivery& delivery) override { inner_->deliver(delivery); }

 private:
  std::unique_ptr<abi::Instance> inner_;
  FederateId id_;
  const Spy& spy_;
};

class SpiedType final : public abi::Type {
 public:
  SpiedType(std::shared_ptr<const abi::Type> inner, const Federation& federation, const Spy& spy)
      : inner_(std::move(inner)), federation_(federation), spy_(spy) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return inner_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    const auto& all = federation_.federates;
    const auto id =
        static_cast<FederateId>(std::ranges::find(all, identity.name, &FederateDecl::name) - all.begin());
    return std::make_unique<SpiedInstance>(inner_->create(identity), id, spy_);
  }

 private:
  std::shared_ptr<const abi::Type> inner_;
  const Federation& federation_;
  const Spy& spy_;
};

}  // namespace

abi::Catalog spied_on(const abi::Catalog& catalog, const Federation& federation, const Spy& spy) {
  abi::Catalog spied;
  for (const auto& type : catalog.types)
    spied.types.push_back(std::make_shared<SpiedType>(type, federation, spy));
  return spied;
}

}  // namespace tw::sequential
