# Python code that was accepted, and never ran

**Found by** a model testing the clients from outside: `python-async-fail-safe-never-runs` and `python-wrapped-reaction-dropped`.

| What | Cause | Fix |
|---|---|---|
| An `async def fail_safe`, or an async `on_lapse`, left its device running. | The call made a coroutine, and its result was dropped. Only reactions were checked. | Both, and `open`, are refused when they are declared. If a lambda or a decorator hides one, its call fails. So does that of a reaction. |
| A reaction under a decorator that is a class consumed its inputs, and did nothing. | Only plain functions were looked at for marks. | Any callable with marks is a reaction, and is called through the instance. |

**Not taken.** Running the coroutine in a loop of its own would break on whatever belongs to the program's loop, just when the device must stop. Looking through `__wrapped__` at declaration would refuse a wrapper that runs the coroutine itself.

**Cost.** Three comparisons of a type after each call.

**Tests.** In `federate_test.py`, `test_a_sinks_async_hooks_are_refused` and `test_a_decorator_may_make_a_reaction_an_object...`, and in `watchdog_test.py` a case of `test_a_device_that_could_not_be_stopped_is_refused`. Each failed without the fix.
