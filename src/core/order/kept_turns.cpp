#include "order/kept_turns.hpp"

#include "base/error.hpp"
#include "order/delta.hpp"
#include "tagwarden/codec.hpp"

namespace tw::order {
namespace {

struct TurnHead {
  Tag tag;
  bool second_phase = false;
  abi::Triggers fired;
  Duration maxwait{};
  std::uint64_t inputs = 0;
  std::uint64_t actions = 0;
  bool ended = false;
  std::uint32_t effects = 0;
};

struct EventHead {
  std::uint16_t port = 0;
  bool timed_out = false;
  std::uint32_t slot = 0;
  std::uint64_t size = 0;
};

template <class T>
T take_head(ByteView& in) {
  T head;
  decode(in, head);
  return head;
}

}  // namespace

void KeptTurns::add(const abi::Turn& turn, const abi::Effects& effects, bool ended) {
  const std::size_t start = encoded_.size();
  encode(encoded_, effects);
  const std::uint32_t hash = checksum_of(view().subspan(start));
  encoded_.resize(start);
  encode(encoded_, TurnHead{turn.tag, turn.second_phase, turn.fired, turn.maxwait, turn.inputs.size(),
                            turn.actions.size(), ended, hash});
  for (const abi::InputEvent& input : turn.inputs) {
    encode(encoded_, EventHead{input.port, input.timed_out, input.slot, input.payload.size()});
    append(encoded_, input.payload);
  }
  for (const abi::ActionEvent& action : turn.actions) {
    encode(encoded_, EventHead{.port = action.action, .size = action.payload.size()});
    append(encoded_, action.payload);
  }
}

void KeptTurns::repeat_next(ByteView& turns, abi::Instance& instance) {
  const auto turn = take_head<TurnHead>(turns);
  std::vector<abi::InputEvent> inputs(turn.inputs);
  for (abi::InputEvent& input : inputs) {
    const auto event = take_head<EventHead>(turns);
    input = {event.port, event.timed_out, event.slot, take(turns, event.size)};
  }
  std::vector<abi::ActionEvent> actions(turn.actions);
  for (abi::ActionEvent& action : actions) {
    const auto event = take_head<EventHead>(turns);
    action = {event.port, take(turns, event.size)};
  }
  abi::Effects effects;
  instance.react({turn.tag, turn.second_phase, turn.fired, turn.maxwait, inputs, actions}, effects);
  if (turn.ended)
    std::erase_if(effects.writes, [](const abi::Effects::Write& write) { return !write.action; });
  if (checksum_of(to_bytes(effects)) != turn.effects) throw Error("it is not deterministic");
}

}  // namespace tw::order
