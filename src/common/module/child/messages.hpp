#pragma once

// What a process and its Python child say to each other. The two are always built together.
// The first request is a Setup, and its answer a Loaded. Each later one has a Call, the number of an
// instance, and the call's arguments. Each answer has an Outcome, and then the result or the reason.

#include <optional>

#include "tagwarden/abi.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {

struct Setup {
  std::string main;
  std::string home;  // The folder in which the module finds its files.
  bool is_for_sinks = false;
  bool is_scratch = false;  // The child removes the folder of `main` if it outlives its parent.
  std::optional<std::vector<std::string>>
      declared;  // Only in the author's folder, which has other files too.
};

struct LoadedInfo {
  abi::TypeInfo info;
  Facts facts;
};

struct Loaded {
  std::vector<LoadedInfo> types;
  std::string failure;
  // The files in `home` that its top level has given to Python's `open`, and those that it has imported.
  std::vector<std::string> opened;
  std::vector<std::string> imported;
};

enum class Call : std::uint8_t {
  create,
  destroy,
  react,
  on_tardy,
  save,
  load,
  is_in_state,
  state_as_json,
  follow_widths,
  deliver,
  fail_safe
};

enum class Outcome : std::uint8_t {
  done,
  failed,
  spoilt,  // It failed, and what it left in the child may mislead later calls.
};

inline void put_view(Bytes& out, ByteView bytes) {
  encode(out, static_cast<std::uint32_t>(bytes.size()));
  append(out, bytes);
}

template <class... Values>
void put_all(Bytes& out, const Values&... values) {
  (encode(out, values), ...);
}

template <class... Values>
void take_all(ByteView& in, Values&... values) {
  (decode(in, values), ...);
}

template <class T>
T take_one(ByteView& in) {
  T value{};
  decode(in, value);
  return value;
}

inline ByteView take_view(ByteView& in) { return take(in, take_one<std::uint32_t>(in)); }

/// An abi::Identity that owns what it shows.
struct OwnIdentity {
  static OwnIdentity of(const abi::Identity& given) {
    return {std::string{given.name},
            given.index,
            {given.params.begin(), given.params.end()},
            {given.input_widths.begin(), given.input_widths.end()},
            {given.output_widths.begin(), given.output_widths.end()}};
  }
  [[nodiscard]] abi::Identity view() const { return {name, index, params, input_widths, output_widths}; }

  std::string name;
  std::uint32_t index = 0;
  Bytes params;
  std::vector<std::uint32_t> input_widths;
  std::vector<std::uint32_t> output_widths;
};

inline void put_turn(Bytes& out, const abi::Turn& turn) {
  put_all(out, turn.tag, turn.second_phase, turn.fired, turn.maxwait, turn.inputs.size(),
          turn.actions.size());
  for (const abi::InputEvent& input : turn.inputs) {
    put_all(out, input.port, input.timed_out, input.slot);
    put_view(out, input.payload);
  }
  for (const abi::ActionEvent& action : turn.actions) {
    encode(out, action.action);
    put_view(out, action.payload);
  }
}

/// The turn shows `inputs` and `actions`, and they show `in`.
inline abi::Turn take_turn(ByteView in, std::vector<abi::InputEvent>& inputs,
                           std::vector<abi::ActionEvent>& actions) {
  abi::Turn turn;
  take_all(in, turn.tag, turn.second_phase, turn.fired, turn.maxwait);
  inputs.resize(take_one<std::size_t>(in));
  actions.resize(take_one<std::size_t>(in));
  for (abi::InputEvent& input : inputs) {
    take_all(in, input.port, input.timed_out, input.slot);
    input.payload = take_view(in);
  }
  for (abi::ActionEvent& action : actions) {
    decode(in, action.action);
    action.payload = take_view(in);
  }
  turn.inputs = inputs;
  turn.actions = actions;
  return turn;
}

}  // namespace tw::module
