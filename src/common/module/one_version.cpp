#include "module/one_version.hpp"

#include <boost/container/small_vector.hpp>
#include <forward_list>

#include "base/growth.hpp"
#include "module/conform.hpp"

namespace tw::module {
namespace {

/// A port's version of its messages.
class OwnVersion {
 public:
  explicit OwnVersion(const abi::PortInfo& port) : schema_(port.schema), plain_size_(plain_size(schema_)) {}

  [[nodiscard]] bool surely_is(ByteView payload) const {
    return !can_grow(schema_) || (plain_size_ != 0 && payload.size() == plain_size_);
  }

  /// The result may lie in `room`. A malformed message is left for the type to refuse.
  ByteView of(ByteView payload, std::forward_list<Bytes>& room) const {
    const std::optional<Extent> extent = surely_is(payload) ? std::nullopt : extent_of(schema_, payload);
    if (!extent) return payload;
    const std::size_t lacking = schema_.nodes.front().count - extent->fields;
    if (lacking == 0) return payload.first(extent->bytes);
    Bytes& filled = room.emplace_front(copy_of(payload));
    filled.resize(filled.size() + lacking, 0);
    return filled;
  }

 private:
  const Schema& schema_;
  std::size_t plain_size_;
};

struct OwnVersions {
  std::vector<OwnVersion> inputs;
  std::vector<OwnVersion> actions;
};

class FedInstance final : public abi::Instance {
 public:
  FedInstance(std::unique_ptr<abi::Instance> inner, const OwnVersions& versions)
      : inner_(std::move(inner)), versions_(versions) {}

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    std::forward_list<Bytes> room;
    boost::container::small_vector<abi::InputEvent, 8> inputs{turn.inputs.begin(), turn.inputs.end()};
    boost::container::small_vector<abi::ActionEvent, 2> actions{turn.actions.begin(), turn.actions.end()};
    for (abi::InputEvent& event : inputs) {
      if (!event.timed_out) event.payload = versions_.inputs[event.port].of(event.payload, room);
    }
    for (abi::ActionEvent& event : actions)
      event.payload = versions_.actions[event.action].of(event.payload, room);
    abi::Turn own = turn;
    own.inputs = {inputs.data(), inputs.size()};
    own.actions = {actions.data(), actions.size()};
    inner_->react(own, effects);
  }

  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    std::forward_list<Bytes> room;
    abi::TardyEvent own = event;
    own.payload = versions_.inputs[event.port].of(event.payload, room);
    inner_->on_tardy(own, effects);
  }

  void deliver(const abi::Delivery& delivery) override {
    std::forward_list<Bytes> room;
    abi::Delivery own = delivery;
    own.payload = versions_.inputs[delivery.port].of(delivery.payload, room);
    inner_->deliver(own);
  }

  void save(Bytes& out) const override { inner_->save(out); }
  void load(ByteView state, std::uint32_t state_version) override { inner_->load(state, state_version); }
  void fail_safe() override { inner_->fail_safe(); }

 private:
  std::unique_ptr<abi::Instance> inner_;
  const OwnVersions& versions_;
};

class FedType final : public abi::Type {
 public:
  explicit FedType(std::shared_ptr<const abi::Type> inner) : inner_(std::move(inner)) {
    for (const abi::PortInfo& port : inner_->info().inputs) versions_.inputs.emplace_back(port);
    for (const abi::PortInfo& port : inner_->info().actions) versions_.actions.emplace_back(port);
  }

  [[nodiscard]] const abi::TypeInfo& info() const override { return inner_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<FedInstance>(inner_->create(identity), versions_);
  }

 private:
  std::shared_ptr<const abi::Type> inner_;
  OwnVersions versions_;
};

}  // namespace

std::shared_ptr<const abi::Type> fed_with_its_own_version(std::shared_ptr<const abi::Type> type) {
  if (type->info().kind == abi::Kind::ingress) return type;
  return std::make_shared<FedType>(std::move(type));
}

}  // namespace tw::module
