#pragma once

// Later versions of the terminal's code. Each adds 1,000 times its number to prices and margins.

#include "apply/module/terminal.hpp"

namespace tw::terminal {

inline constexpr int guards_throw = 13;
inline constexpr int accounts_throw = 14;
inline constexpr int guards_crash = 15;
inline constexpr int accounts_cannot_start = 16;
inline constexpr int knows_only_7 = 17;  // As a price.
inline constexpr int knows_only_8 = 18;
inline constexpr int accounts_may_throw = 19;
inline constexpr int accounts_may_throw_too = 20;

/// For as long as this is set, the versions that may throw do.
inline std::atomic<bool> has_passing_trouble = false;

template <int Version>
struct LaterAccount : Account {
  static constexpr auto type_name = "Account";

  static State initial(const Params& params) {
    if (Version == accounts_cannot_start) throw std::runtime_error("a bug at the start");
    if ((Version == knows_only_7 && params.price != 7) || (Version == knows_only_8 && params.price != 8))
      throw std::runtime_error("no such price");
    return Account::initial(params);
  }

  void declare(Reactions<State, Params>& react) const {
    react.on(use).writes(bill).run([](State& state, const Params& params, Writer<Bill> out) {
      if (Version == accounts_throw) throw std::runtime_error("a bug in billing");
      if (Version >= accounts_may_throw && has_passing_trouble) throw std::runtime_error("a passing trouble");
      const std::int64_t price = params.price + std::int64_t{1'000} * Version;
      out.set({price, state.total += price});
    });
  }
};

template <int Version>
struct LaterGuard : Guard {
  static constexpr auto type_name = "Guard";

  void declare(Reactions<State, Params>& react) const {
    react.on(check).writes(decision).run(
        [](State& state, const Params& params, Context context, Writer<Decision> out) {
          if (Version == guards_throw) throw std::runtime_error("a bug in the guards");
          if (Version == guards_crash) std::abort();
          out.set({++state.decisions, params.margin + 1'000 * Version, context.maxwait()});
        });
    declare_rest(react);
  }
};

}  // namespace tw::terminal
