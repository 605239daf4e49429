# Hooks that compiled, and were never called

**Found by** a model testing the clients and the SDK from outside: `overloaded-hooks-never-called`. A sink with `open(const Params&)` and a private helper of the same name took its deliveries unopened. A ledger with `initial(const auto&)` began at 0.

**Cause.** A hook was sought by `requires { &T::open; }`, which is false for an overload set, a template or a private member. `migrate` and `fail_safe` were sought likewise, so a `fail_safe` in a `class` with no `public:` left a device running.

| Option | Verdict |
|---|---|
| Ask whether it can be called | Still skips a private hook, or one with a wrong parameter, which used not to compile. |
| A placeholder of each name in the base class | Taken in the end. A type has the hook unless `&T::open` still means the placeholder, which sees a member of any kind in any class. |
| Derive from the type and from a struct with those names, and see whether the name is ambiguous | Taken first. A `final` type cannot be derived from, so its private `open` compiled, and the sink got its messages unopened. |
| That, and refuse every `final` type | It would break programs that follow the manual. |

**Cost.** A private member that only shares a hook's name no longer compiles: nothing tells it from a hook that was hidden by mistake. The message says to rename it.

I had turned the placeholders down for two reasons, and had concluded, wrongly, that C++20 cannot see a private member of a `final` class. Both reasons have answers.
A sink's call of the C library's `open` finds the placeholder, so that one passes the call on. A hook in a second base class is ambiguous, so it needs `using Base::open;`, which the compiler's message says.
Any other free function of a hook's name now needs `::` or its namespace before it. None of these cases compiles to something wrong.

**Tests.** `Hooks.*` and `Compiler.RefusesCarelessHandlers`. The refused sink is `final`. GCC 12 and Clang 19 agree on all of them.
