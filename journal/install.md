# Installing, packaging and the manual

**Problem.** The runtime ran only from its build folder. A user's module needs only headers, but a C++ client needed seven of our static libraries and the
development packages of fmt, OpenSSL, xxHash and nlohmann-json.

| Decision | Why |
|---|---|
| The installed client is one shared library | Its users need only Boost's headers. Exporting the static libraries would have made every internal folder public. In the tree and under FetchContent it stays static. |
| Three packages | A node's host needs no compiler or Python. Boost 1.81's headers also conflict with Debian's default Boost, so only `tagwarden-dev` may depend on them. |
| `-ffp-contract=off` is on `Tagwarden::sdk` | It was a flag of our own build, so a user's module would not have had it, and could have computed other bytes on another processor. |
| The build folder is laid out as an installation | `new` and `find_package` need no second way of finding things. |
| Servers for tests are unpacked | Installing mosquitto, prometheus and nats-server had enabled all three as services. |

## Ready means recovered

The node's own "ready" line means that its logs are open. Passing that to systemd would let a loop of `systemctl restart` over the hosts take down a second copy while the
first was still recovering, which halts the shard. So `READY=1` waits until each copy has passed the restart rule. The price is that a start can wait for ever while a peer is down.
A start timeout would be worse: systemd would kill a copy whose answer the others need. A node that replaces its own process sends no `STOPPING=1`, or systemd would end it.

## The doctor

Fixed thresholds for a disk mean nothing without a budget. So the doctor turns its readings into the `hop` and `reserve` that the host needs, and lets the planner say whether the budgets
still fit. On the shared virtual machine, during builds, a 2 s run gave syncs of 0.44 ms at p50 and 3.9 ms at p99.9, and timers 1.04 ms late at p99.9.
It reads the kernel's estimated clock error and not its maximum, which grows by 0.5 ms each second between a time daemon's updates.

## What running the manual found

- The tutorial's first bill charged in `on(heat)`. By hand it printed 3, 6, 9. The test was quick enough to have the heater on at tag 0, where `heat` comes before `price` in source order,
  and got 0, 3, 6. The runtime was right, and the example now uses `on_any`.
- A first draft said that Lingua Franca's default maxwait is zero. Its current manual says `forever`.

## Files as people save them

Of 162 rewritten samples (a federation file, a cluster file, a table and JSON lines), none crashed or was misread. Semicolons, tabs, a header in capitals and `3.0` in JSON were refused, and are now read.
Accepting semicolons brings in spreadsheets where `1.200` is twelve hundred, so such a cell is refused there. UTF-16, decimal commas and title rows stay refused, with the cause.
