#pragma once

// Each step runs with the module and params that its own shard's log gives for its tag, however late it runs.

#include <optional>
#include <vector>

#include "base/code_id.hpp"
#include "base/facts.hpp"
#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// The `from` of a span that begins at a federate's next tag, whichever that is.
inline constexpr Time at_once = Time::min();

struct Binding {
  CodeId module = unknown_code;  // Unknown until a leader has bound it to its type's first module.
  std::optional<Bytes> params;   // None: those of the stored plan.
  friend bool operator==(const Binding&, const Binding&) = default;

  static Binding of(CodeId module, const Bytes& params, const Bytes& planned) {
    return {module, params == planned ? std::nullopt : std::optional{params}};
  }
  [[nodiscard]] const Bytes& params_or(const Bytes& planned) const { return params ? *params : planned; }
};

/// It lasts until the next one begins.
struct Span {
  Time from = at_once;
  Binding binding;
  friend bool operator==(const Span&, const Span&) = default;
};

/// The only note that edits a schedule. It overwrites the tags from `from` and before `until`.
struct Rebind {
  std::uint32_t federate = 0;
  Time from = at_once;
  Time until = forever;
  Binding binding;
  bool is_mend = false;  // An operator's `mend` has ordered it, and no release.
};

/// The federate makes its next steps with this, which loads the state that it has. A Saved comes before it,
/// unless the log has that state already, or the note was made from an earlier format. Sinks have none.
struct Switch {
  std::uint32_t federate = 0;
  Binding binding;
  bool afresh = false;  // There is no state yet, so it starts with the binding's initial one.
  /// If any: what the states of this type mean from here on, with names that later code may have dropped.
  Facts state_facts;
};

/// One federate's. Devices and ports have none.
struct Schedule {
  Binding current;  // As in its last Switch. For a sink it counts only if there are no spans.
  /// Sorted, and the first is from `at_once`. None: all tags that can still come belong to `current`.
  std::vector<Span> spans;
  bool is_mended = false;  // Until a release rebinds it for good.
  friend bool operator==(const Schedule&, const Schedule&) = default;

  [[nodiscard]] const Binding& at(Time tag) const;
  [[nodiscard]] const Binding& last() const { return at(forever); }
  /// The spans, or the one that goes without saying.
  [[nodiscard]] std::vector<Span> all() const;
  /// Those of the spans, as Rebinds that would change nothing.
  [[nodiscard]] std::vector<Rebind> as_rebinds(std::uint32_t federate) const;

  void apply(const Rebind& note);
  void switch_to(const Binding& binding);
  /// Forgets the spans that end by then.
  void drop_before(Time tag);
};

}  // namespace tw::history
