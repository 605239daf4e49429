# A handler that ran away with memory killed leader after leader

From `limits-runaway-memory-kills-leaders`. Found by a model that ran the manual's admitted limits on real nodes.

**How it showed.** An endless loop took 1.2 GB a second, so memory ran out long before the time limit. Nodes were killed, or their other threads got `bad_alloc`, and each new leader met the message again.

**Cause.** The watchdog charged a call only its time.

**Fix.** At each look it also charges a call its share of the process's growth. The share is by page faults, of the call's thread and of the threads that its federate has started.
The call is abandoned if it still grows, has taken over 256 MiB and more than is left, and what is left is less than four looks' growth and an eighth of what it took.
What is left is the least that the host, the control groups and `ulimit -d`, `-v` and `-m` allow.

| Option, on paper | Why not |
|---|---|
| A fixed share, such as a quarter of the memory | It would quarantine a sink that loads a large model in a small container, which works today. |
| Charge a call all of the process's growth | A slow and sound call would pay for another worker's. |
| Count in `malloc` | It slows every step, and misses `mmap`. |
| Note a large call in the data folder, and convict it at the next start | Each node dies once first, and a power cut during a sound call convicts it. |

**Tests.** `OneShard.ACallThatIsAboutToTakeAllMemoryIsConvicted` failed without the fix. It takes at most 600 MiB, under a limit that the kernel does not enforce. Another does so on a thread of the handler's. `Appetite` and `Room` test the rule and the reading of control groups, the latter on made-up files.

**Elsewhere.** A Python sink that built a huge list was quarantined too. `load` and `migrate` are calls like any other, and were not run separately.

If the federate has threads of its own, the node restarts at once, since nothing else stops those.

**Cost.** Two small files of `/proc` are read every 50 ms for each thread that is found in a call.

**Left.** The find's script kills a node at 600 MB, a limit that the node cannot see, and that form still fails. With that limit stated by `ulimit -m`, or with `ulimit -d` alone, no node died.
Memory that is taken over many calls, by a driver or on a pool that another federate started is charged to nobody. A copy that meets `bad_alloc` in a replay still halts.

## A sound call near the limit is convicted too

This is open. A model that tested the fix found `fix6-sound-large-load-is-quarantined`: a sink's `open` takes 1,100 MB once under a limit of 1,300 MB. It ran before the fix, and is now quarantined. It runs under a higher limit.
Until it stops, such a call looks just like a runaway. None of these options was built.

| Option, on paper | Why not |
|---|---|
| A smaller margin | It only moves the line, and a late look then lets a runaway kill each leader in turn. |
| Spare `open`, `load` and `migrate` | A runaway there would kill the node at each start. |
| Look more often near the limit, and shrink the margin to match | It is the most promising, but it changes the watchdog's count of time, and needs trials under load. |
