#include "change/stand_in.hpp"

#include "base/error.hpp"

namespace tw::change {
namespace {

class Holder final : public abi::Instance {
 public:
  void react(const abi::Turn& /*turn*/, abi::Effects& /*effects*/) override {
    throw Error("the log does not say which code made that step, so it takes --module");
  }
  void save(Bytes& out) const override {
    if (state) append(out, *state);
  }
  void load(ByteView saved, std::uint32_t /*state_version*/) override { state = copy_of(saved); }

  std::optional<Bytes> state;
};

class StandIn final : public abi::Type {
 public:
  explicit StandIn(abi::TypeInfo info) : info_(std::move(info)) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& /*identity*/) const override {
    return std::make_unique<Holder>();
  }

 private:
  abi::TypeInfo info_;
};

}  // namespace

abi::Catalog stand_ins(std::span<const abi::TypeInfo> types) {
  abi::Catalog catalog;
  for (const abi::TypeInfo& info : types) catalog.types.push_back(std::make_shared<StandIn>(info));
  return catalog;
}

}  // namespace tw::change
