# Hooks that compiled, and were never called

**Found by** a model testing the clients and the SDK from outside: `overloaded-hooks-never-called`. A sink with `open(const Params&)` and a private helper of the same name took its deliveries unopened. A ledger with `initial(const auto&)` began at 0.

**Cause.** A hook was sought by `requires { &T::open; }`, which is false for an overload set, a template or a private member. `migrate` and `fail_safe` were sought likewise, so a `fail_safe` in a `class` with no `public:` left a device running.

| Option | Verdict |
|---|---|
| Ask whether it can be called | Still skips a private hook, or one with a wrong parameter, which used not to compile. |
| A placeholder of each name in the base class | A sink's call of the C library's `open` would find the placeholder, and a mixin's hook would be ambiguous. |
| Derive from the type and from a struct with those names, and see whether the name is ambiguous | Taken. It finds a member of any kind. A `final` type cannot be derived from, and is asked whether the hook can be called. |

**Cost.** A private member that only shares a hook's name no longer compiles: nothing tells it from a hook that was hidden by mistake. The message says to rename it.

**Limit.** C++20 has no way to see a private member of a `final` class. The manual says that hooks are public. `final-class-hides-hook` shows a sink that gets its messages unopened. A `command_period` is refused if the hidden hook is the `fail_safe`.
To refuse every `final` type would break programs that follow the manual, so that was not done.

**Tests.** `Hooks.*` and `Compiler.RefusesCarelessHandlers`. All three failed without the fix.
