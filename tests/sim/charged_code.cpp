#include "sim/charged_code.hpp"

#include <algorithm>

namespace tw::sim {
namespace {

class ChargedInstance final : public abi::Instance {
 public:
  ChargedInstance(std::unique_ptr<abi::Instance> inner, Meter& meter)
      : inner_(std::move(inner)), meter_(meter) {}

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    inner_->react(turn, effects);
    meter_.charge(meter_.costs.mishap * std::ranges::count(turn.inputs, true, &abi::InputEvent::timed_out));
    charge(turn.inputs.size() + turn.actions.size() + effects.writes.size(), effects.payloads.size());
  }
  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    inner_->on_tardy(event, effects);
    meter_.charge(meter_.costs.mishap);
    charge(1 + effects.writes.size(), effects.payloads.size());
  }
  void save(Bytes& out) const override {
    const std::size_t before = out.size();
    inner_->save(out);
    charge(0, out.size() - before);
  }
  void load(ByteView state, std::uint32_t version) override {
    inner_->load(state, version);
    charge(0, state.size());
  }
  void deliver(const abi::Delivery& delivery) override {
    inner_->deliver(delivery);
    charge(1, 0);
  }

 private:
  void charge(std::size_t messages, std::size_t bytes) const {
    const Costs& costs = meter_.costs;
    meter_.charge(costs.step + costs.message * static_cast<Duration::rep>(messages) + costs.copied.of(bytes));
  }

  std::unique_ptr<abi::Instance> inner_;
  Meter& meter_;
};

class ChargedType final : public abi::Type {
 public:
  ChargedType(std::shared_ptr<const abi::Type> inner, Meter& meter)
      : inner_(std::move(inner)), meter_(meter) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return inner_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<ChargedInstance>(inner_->create(identity), meter_);
  }

 private:
  std::shared_ptr<const abi::Type> inner_;
  Meter& meter_;
};

}  // namespace

abi::Catalog charged(const abi::Catalog& catalog, Meter& meter) {
  abi::Catalog same = catalog;
  for (auto& type : same.types) type = std::make_shared<ChargedType>(type, meter);
  return same;
}

}  // namespace tw::sim
