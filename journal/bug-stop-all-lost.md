# `stop_all` with no patience could stop nothing

**Found by** a model testing the clients from outside (`stop-all-lost-at-destruction`): in 488 of 500 endings the fail-safe never fired.

**Causes.** `stop_all` takes no lock, so it only sets a flag and the timekeeper's alarm.

- A timekeeper that was told to close left without looking at the flag.
- Reading the code showed a second way. A thread that set the alarm just afterwards replaced it, so the calls waited for the next lapse.

**Fix.** The destructor asks for the last calls itself. The timekeeper could not: the callers may have left by then. Whoever sets the alarm looks at the flag afterwards.

**Cost.** None.

**Tests.** `Watchdog.StoppingAllWithNoPatienceOutlastsTheWatchdog` and `Watchdog.StoppingAllIsHeardWhileTheTimersAreBeingLookedAt`. Both failed before.
