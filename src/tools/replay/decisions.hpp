#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "module/state_json.hpp"
#include "replay/scope.hpp"
#include "storage/log.hpp"

namespace tw::replay {

/// Puts the steps of one shard's replay into values: what each saw, the state that it left, and what it
/// wrote.
class Decisions {
 public:
  using Json = nlohmann::ordered_json;

  Decisions(const ShardSpec& spec, Scope scope, bool only_changed)
      : spec_(spec), scope_(std::move(scope)), only_changed_(only_changed) {}

  /// `entry` lasts until the next.
  void begin_batch(const storage::Entry& entry, const std::vector<bool>& chosen);
  void stepped(order::State& state, const history::Step& step, const order::Stepper& stepper);
  /// For steps of that batch, in order, once it has been replayed. Null for one that is not wanted.
  Json take(const history::Step& step);

 private:
  struct Write {
    Channel channel = 0;
    ByteView payload;
    bool operator==(const Write& other) const {
      return channel == other.channel && std::ranges::equal(payload, other.payload);
    }
  };

  struct Logged {
    history::Step step;
    std::size_t first_write = 0;
    std::size_t writes = 0;
    std::unique_ptr<Json> shown;
  };

  Logged* find(const history::Step& step, std::size_t& from);
  [[nodiscard]] std::span<const Write> writes_of(const Logged& logged) const;
  Json value_of(const abi::PortInfo& port, const Facts& facts, ByteView payload);
  Json seen_in(const abi::Turn& turn, std::uint32_t federate, const Facts& facts);
  Json state_of(order::State& state, std::uint32_t federate, const Facts& facts);
  Json written(std::span<const Write> writes, std::uint32_t federate, const Facts& facts);

  const ShardSpec& spec_;
  Scope scope_;
  bool only_changed_;
  std::vector<Logged> steps_;
  std::vector<Write> writes_;
  std::vector<Write> made_;
  std::size_t replayed_ = 0;
  std::size_t taken_ = 0;
  std::map<std::pair<const Facts*, const abi::PortInfo*>, Enumerators> enumerators_;
  std::map<const Facts*, module::StateJson> states_;
};

}  // namespace tw::replay
