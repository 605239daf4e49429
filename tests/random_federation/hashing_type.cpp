#include "random_federation/hashing_type.hpp"

#include <xxhash.h>

#include "tagwarden/codec.hpp"

namespace tw::random_federation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t last_busy_microstep = 3;

class Hash {
 public:
  explicit Hash(std::uint64_t value) : value_(value) {}

  [[nodiscard]] std::uint64_t value() const { return value_; }
  void add(ByteView bytes) { value_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), value_); }
  template <class... Values>
  void add_values(const Values&... values) {
    (add(to_bytes(values)), ...);
  }
  std::uint32_t below(std::uint32_t count) {
    add_values(count);
    return static_cast<std::uint32_t>(value_ % count);
  }

 private:
  std::uint64_t value_;
};

void write(abi::Effects& effects, abi::Effects::Write where, const Hash& hash) {
  where.offset = static_cast<std::uint32_t>(effects.payloads.size());
  where.size = sizeof hash.value();
  encode(effects.payloads, hash.value());
  effects.writes.push_back(where);
}

void schedule_some(abi::Mask actions, Hash& hash, abi::Effects& effects) {
  for (std::uint16_t action = 0; (actions >> action) != 0; ++action) {
    if ((actions & abi::bit(action)) == 0 || hash.below(2) == 0) continue;
    write(effects, {.action = true, .port = action, .delay = hash.below(3) * 2ms}, hash);
  }
}

bool overlap(const abi::Triggers& a, const abi::Triggers& b) {
  return ((a.inputs & b.inputs) | (a.timers & b.timers) | (a.actions & b.actions)) != 0;
}

class Hasher final : public abi::Instance {
 public:
  Hasher(const abi::TypeInfo& info, const Habits& habits, const abi::Identity& identity)
      : info_(info),
        habits_(habits),
        widths_(identity.output_widths.begin(), identity.output_widths.end()),
        state_{.hash = XXH3_64bits(identity.name.data(), identity.name.size())} {}

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    Hash hash{state_.hash};
    hash.add_values(turn.tag, turn.second_phase, turn.fired, turn.maxwait);
    for (const abi::InputEvent& input : turn.inputs) {
      hash.add_values(input.port, input.slot, input.timed_out);
      hash.add(input.payload);
    }
    for (const abi::ActionEvent& action : turn.actions) {
      hash.add_values(action.action);
      hash.add(action.payload);
    }

    abi::Mask outputs = 0;
    for (const abi::ReactionInfo& reaction : info_.reactions) {
      if (reaction.second_phase != turn.second_phase || !overlap(reaction.triggers, turn.fired)) continue;
      if (turn.tag.microstep > last_busy_microstep) break;
      outputs |= reaction.outputs;
      schedule_some(reaction.actions, hash, effects);
      indulge_habits(turn.tag, hash, effects);
    }
    if (turn.tag <= state_.last_tag) write_some(outputs, hash, effects);
    state_.hash = hash.value();
  }

  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    Hash hash{state_.hash};
    hash.add_values(event.port, event.slot, event.intended, event.delivered);
    hash.add(event.payload);
    for (const abi::ReactionInfo& reaction : info_.reactions) {
      if ((reaction.tardy_inputs & abi::bit(event.port)) != 0) schedule_some(reaction.actions, hash, effects);
    }
  }

  void save(Bytes& out) const override { encode(out, state_); }
  void load(ByteView state, std::uint32_t /*state_version*/) override { state_ = from_bytes<State>(state); }
  void deliver(const abi::Delivery& /*delivery*/) override {}

 private:
  struct State {
    std::uint64_t hash = 0;
    Tag last_tag = Tag::never();  // Of its stream.
  };

  void write_some(abi::Mask outputs, Hash& hash, abi::Effects& effects) const {
    for (std::size_t output = 0; output < widths_.size(); ++output) {
      if ((outputs & abi::bit(output)) == 0) continue;
      for (std::uint32_t slot = 0; slot < widths_[output]; ++slot) {
        if (hash.below(3) != 0)
          write(effects, {.port = static_cast<std::uint16_t>(output), .slot = slot}, hash);
      }
    }
  }

  void indulge_habits(Tag tag, Hash& hash, abi::Effects& effects) {
    const Maxwait& range = habits_.maxwait;
    if (range.least != range.most && hash.below(4) == 0)
      effects.maxwait = hash.below(2) == 0 ? range.least : range.most;
    if (habits_.ends_stream && state_.last_tag == Tag::never() && hash.below(8) == 0) {
      effects.end_stream = true;
      state_.last_tag = tag;
    }
  }

  abi::TypeInfo info_;
  Habits habits_;
  std::vector<std::uint32_t> widths_;
  State state_;
};

class HashingType final : public abi::Type {
 public:
  HashingType(abi::TypeInfo info, Habits habits) : info_(std::move(info)), habits_(habits) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<Hasher>(info_, habits_, identity);
  }

 private:
  abi::TypeInfo info_;
  Habits habits_;
};

}  // namespace

std::shared_ptr<const abi::Type> hashing_type(abi::TypeInfo info, Habits habits) {
  return std::make_shared<HashingType>(std::move(info), habits);
}

Schema hash_schema() { return {.name = "std::uint64_t", .nodes = {{.kind = Schema::Kind::u64}}}; }

}  // namespace tw::random_federation
