# A host that real-time threads fill

## The problem

With more vehicles than its host can carry, the field port's slowest commands took over 30 s, and its stop ended as an outage. 450 vehicles and three nodes on three cores show the same.

The first guess was that saturated workers had been lowered, and were starved in their turn. None was. A thread that waits for a processor seems to sleep, so none counted as saturated. About twenty of them took 85 to 95% of the host between them.
The bulk workers, the directory, the vehicles' spools and `up` shared the rest with the listeners, whose niceness of -20 gave them most of it. They spent it on handshakes that clients had given up.

With no real-time priority at all, the same run stopped 3.5 s after its last tag, with no takeover. So the work was there to be done, and only its order was wrong.

## Options

All are single runs, on a host whose other work changed a tick's cost by up to a half from run to run. So only takeovers and whether a stop ends are firm.
*Hard* is about twice what the cores can carry, until the end. *Slight* is 540 vehicles that for 5 s get four fifths of the processor time that they took just before.

| Option | Hard | Slight: on time in those 5 s, takeovers |
|---|---|---|
| As it was | Had not stopped after 15 s, in both runs | 73%, 0 |
| Each thread's share is capped while a normal thread waits (13fb3f9f4) | Had not stopped after 12 s, in both runs | Not run |
| All step down to normal priority together (3b376d990) | Stopped after 4.6 s, with 2 takeovers | 56%, 5 |
| All rest in a common gap, until a normal thread waits under half of the time (6ed31a361) | Had not stopped after 15 s, in both runs | 42%, 0 |
| **The same, until it waits under a sixteenth or processors are idle** | Stopped after 4.0 s, with no takeover, and no command older than 0.5 s. The three-core case stopped after 6.5 s, with one | Not run again |

**Stepping down** is best when everybody does it. In a slight overload only half of the threads did, and those then starved behind the others. Nor can a thread raise itself again without a processor.

**A gap** does no such harm when only some take part, since a thread that rests keeps its priority. It needs no agreement either: the host's clock says when it is.

**A thread that only wakes is a poor witness.** It was served within 10 ms while each listener got 2% of a processor, or 75 ms for a handshake. So it only says when the gap opens, and idle processors say when it closes. A witness that works was rejected on paper: one for each thread would use up the gap.
It is still needed to tell a full host from a batch job, beside which no processor is idle either.

**The price** is paid in a slight overload. Starving the normal threads had lent the others a tenth of the host. The gap widens slowly for that reason, so a surge of 3 s loses under a tenth of its time on average. The target of 70% on time in such a spell is missed.
In each of the slight runs the misses ended with the shortage, and datagrams rose by 1% at most.

## At full size

**The gap does not cure the full field port.** These are 3,000 vehicles on eight nodes for 12 s, with logs in memory and syncs of 1 ms, in turn on 32 cores that ran nothing else. The host withheld 45 to 180 s from each run. The later commit has other changes too.

| | Three runs | On time | Informed | p99.9 |
|---|---|---|---|---|
| e2bf3da18 | None had ended after 90 s | | | |
| 38fcbac79, with the gap | Ended after 64 to 76 s, none with a clean stop | 33.1, 10.4, 9.1% | 5.6, 0.4, 0.4% | 32 to 39 s |

An older build had 32 to 39% on time, so the gap may have lowered that. I had taken the three-core case for a model of this one. It has more vehicles for each core and now stops, so something else goes wrong at full size. That was [traced later](full-size.md), and the gap has since been made narrow and prompt.

## What else made overload dearer

These were changed together with the gap, and not timed by themselves.

- At a stop, every subscriber was taken out of step and visited in each turn. Now that happens once, when there is a stop to tell of.
- An edge thread that was kept waiting took its few turns for a lack of work, and woke the three threads that it stood in for.

## A fleet that returns, and a surging zone

After every node was down for 6 s, 300 vehicles on eight cores were all served 0.94 s after the restart. 450 filled those cores on that day, and were still missing decisions 5 s later.
No listener was over a quarter busy, and the cipher libraries had 7% of the samples. So more threads for handshakes would not help on one host, and were not built.

With 210 vehicles and a surge of 25, the zones outside it were 94.5% on time over the run, and two leaders were deposed. A surge is still not confined.
