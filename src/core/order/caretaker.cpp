#include "order/caretaker.hpp"

#include "base/error.hpp"

namespace tw::order {
namespace {

class Caretaker final : public abi::Instance {
 public:
  Caretaker(std::unique_ptr<abi::Instance> holder, std::string reason)
      : holder_(std::move(holder)), reason_(std::move(reason)) {}

  void react(const abi::Turn& /*turn*/, abi::Effects& /*effects*/) override { fail(); }
  void on_tardy(const abi::TardyEvent& /*event*/, abi::Effects& /*effects*/) const override { fail(); }
  void save(Bytes& out) const override { holder_->save(out); }
  void load(ByteView state, std::uint32_t version) override { holder_->load(state, version); }

 private:
  [[noreturn]] void fail() const { throw Error("its code does not take this tag's params: {}", reason_); }

  std::unique_ptr<abi::Instance> holder_;
  std::string reason_;
};

}  // namespace

std::unique_ptr<abi::Instance> start_caretaker(State& state, std::uint32_t federate, const abi::Type& type,
                                               const std::string& reason) {
  if (!state.members[federate].has_next_params) return nullptr;
  for (const history::NextParams& next : state.own_settings[federate]->next) {
    std::unique_ptr<abi::Instance> holder;
    const std::optional<Failure> failure = state.attempt(
        federate, holder, [&] { holder = instantiate(state.spec, federate, type, next.params); });
    if (!failure) return std::make_unique<Caretaker>(std::move(holder), reason);
    if (failure->abandoned || failure->interrupted) break;
  }
  return nullptr;
}

}  // namespace tw::order
