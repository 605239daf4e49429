#pragma once

#include "tagwarden/abi.hpp"

namespace tw::order {

/// Copies of some turns of one federate, and a hash of what each did.
class KeptTurns {
 public:
  /// `ended`: its stream had, so `effects` lacks any messages that it wrote.
  void add(const abi::Turn& turn, const abi::Effects& effects, bool ended);
  [[nodiscard]] ByteView view() const { return encoded_; }

  /// Gives the instance the first of those `turns`, and moves past it. Throws if the user's code does, or if
  /// it does something else this time.
  static void repeat_next(ByteView& turns, abi::Instance& instance);

 private:
  Bytes encoded_;
};

}  // namespace tw::order
