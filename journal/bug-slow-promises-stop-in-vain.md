# A client that promised seldom made `apply --stop` stop in vain

**Found by** a model testing the fixes of `apply` from outside, as `slow-promises-stop-in-vain`.

**How it showed.** A sound vehicle promised progress every 5 s, and a release edited the type that bills it. Everything stopped for 3 s, and the change was then refused.

**The cause.** The stop waited 2 s for every client alike, though this change [cannot be made](bug-late-move-gets-price-of-change.md) while that client is behind it.

**The fix.** The trial on the running nodes also works out which ports would refuse the change if they were late. Shards list their late ports, and the stop waits up to 10 s while one of those is among them. For this the trial assumes that earlier code will load, since loading it for every `apply` could only add ways to fail.

| Option | Why not |
|---|---|
| Wait longer for every client | One silent vehicle would lengthen every stop. |
| Stop at a tag that the client has promised already | Timers have run past it. |

**The tests** are `Laggards.AForecastNamesTheClientsThatMustGetPastTheStop` and `Stop.ForAChangeItWaitsLongerOnlyForAPortThatTheChangeNeeds`.

**The cost.** Such a stop lasts until the client's next promise. If the client fell silent in the last 3 s, it lasts 10 s instead of 2 s, or `--timeout` if that is less, and the change is still refused. A client that has been silent for longer has it refused before any stop, as before. Protocol 5 has one more field.

**A regression.** A model testing this fix from outside found `stop-gives-up-on-needed-client`. A change added a `complete` reader of a port whose client was catching up. The stop turned that client away after 2 s, and the change was refused. Only the guard of tariffs had named the ports that it needs. The guard of `complete` federates now names those from which a new connection, a shorter delay or an edited type leads to such a federate. It errs towards waiting, so a late client can hold such a stop for 10 s though the change would have been made without it. The first test above covers this.
