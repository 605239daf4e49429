# Python code that was accepted, and never ran

**Found by** a model testing the clients from outside: `python-async-fail-safe-never-runs` and `python-wrapped-reaction-dropped`.

| What | Cause | Fix |
|---|---|---|
| An `async def fail_safe`, or an async `on_lapse`, left its device running. | The call made a coroutine, and its result was dropped. Only reactions were checked. | Both, and `open`, are refused when they are declared. If a lambda or a decorator hides one, its call fails. So does that of a reaction. |
| A reaction under a decorator that is a class consumed its inputs, and did nothing. | Only plain functions were looked at for marks. | Any callable with marks is a reaction, and is called through the instance. |

**Not taken.** Running the coroutine in a loop of its own would break on whatever belongs to the program's loop, just when the device must stop. Looking through `__wrapped__` at declaration would refuse a wrapper that runs the coroutine itself.

**Cost.** Three comparisons of a type after each call.

**Tests.** In `federate_test.py`, `test_a_sinks_async_hooks_are_refused` and `test_a_decorator_may_make_a_reaction_an_object...`, and in `watchdog_test.py` a case of `test_a_device_that_could_not_be_stopped_is_refused`. Each failed without the fix.

## What that fix missed

A model that tested it found these.

| Find | Cause | Fix |
|---|---|---|
| `fixb-async-act-feeds-watchdog` | `supervise` fed the watchdog and dropped the coroutine that `act` made. | It raises before it feeds. If a lambda hides one, the call raises, though it has fed the watchdog, like any `act` that raises. `together` checks its result too. |
| `fixb-descriptor-reaction-dropped` | Only callables were looked at, and `partialmethod` and `singledispatchmethod` hide the marks in `.func`. | Descriptors count too. One that is made from another method of the class takes no marks from it, or that reaction would run twice. |
| A callable attribute whose `__getattr__` raises `KeyError` had its module refused. | The search for marks expected only `AttributeError`. | Any exception means that it has none. |

**Cost.** A check of the function and one more Python call for each command.

**Tests.** `test_a_command_that_would_never_run_is_refused` and `test_a_reaction_may_be_a_descriptor_...`, which failed before.

## A decorator that hides the marks

A model testing the clients from outside found `python-decorator-hides-reaction`. A decorator with no `functools.wraps` stood above `@on`, and 50 saved charges were consumed with no handler run. The marks were on the function alone, which the class no longer had.

**Fix.** Each mark is also noted in the body of the class that is being made. A module is refused if a class lacks a reaction that its body made. That covers `classmethod`, and a second method of the same name. Earlier code is not refused, since it must make its steps as it did.
Running the wrapper as the reaction would change how saved steps replay, and its `*args` does not say whether it takes the message. Noting marks on the port would blame a class for the reactions of its siblings.

**Cost.** Such a module no longer loads until it is mended.

**Tests.** Three cases of `test_mistakes_are_named_at_load`, which failed before.

**A hole in it.** A model testing the fixes from outside found `python-twin-reaction-still-hidden`. Reactions were compared by value, so one with the same trigger and `writes` vouched for the hidden one. Each method now has its own, and they are compared by identity. Two more cases of that test failed before.
