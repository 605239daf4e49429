# Nodes that saw a large stop through crashed

**How it showed.** On 100 overloaded one-core machines with host names, five nodes died of SIGSEGV in two runs, and left no core. All five were seeing a stop through. One had just logged that the federation had stopped. The other four died in a stop that had dragged on for minutes.

We first suspected the changes of the last hours, and then threads that outlive `main`. It was neither: the logs of those four show no sign of leaving. We found two causes, and matched them to the crashes only by the logs.

**A look-up's thread could end while it was being detached.** Each dial by name looks the name up on a thread of its own. In glibc 2.36, `pthread_detach` marks the thread, and reads its control block with the next instruction. If the caller loses the processor in between, the thread can end, and its stack, which holds that block, can be unmapped.
A stop that cannot reach its shards redials every copy several times a second, so it makes a great many.

A loop of `look_up` calls on one core, beside a process that woke every 30 µs, did not crash in 610,000 calls from one thread. From four threads it crashed once in 1.4 million, at that instruction. glibc unmaps the oldest stacks first, so other threads have to end afterwards.

`run_detached` now holds the thread's end until `detach` has returned, also for the Python client's blocking calls. A thread that is detached from its creation would do too, but needs the C interface. `LookUp.ItsThreadCannotEndWhileItIsBeingDetached` makes `pthread_detach` slow, and failed without the fix.

**A stop that was given up early used links that did not exist yet.** The coordinator calls 32 shards at a time. A node gives its coordinator up a second after its workers end, and Ctrl-C does the same to `tagwarden stop`. The coordinator then began at once, and looked at every shard's link. A shard that has not been called now counts as out of reach.
`Stop.IsCalledOffIfGivenUpBeforeEveryShardWasCalled` died of SIGSEGV without the fix.

**Left.** One `port_vehicles` process of 80 died of SIGSEGV in an earlier run. It could meet the first fault, but makes far fewer look-ups, so its cause is not known.
Reading its order of shutdown found another fault. Any exception in `main` destroyed the vehicles while their tasks still ran, before the error was printed. A bad line of input killed four processes of four in that way, and now ends them with its message. Nothing shows that the earlier run had such an exception.
Under the thread sanitizer, 120 overloaded vehicles met kills, pauses, an outage and changes for 50 s, with no report.
