# A vehicle's tick, packed

## The problem

After [the seat's core](seat-core.md), a vehicle's tick took 48 to 51 µs in its own process, and 63 to 68 in the surge. Seven cores for 3,000 vehicles allow 23.

**That target is missed.** The work below took 15 to 20% off, and half of what is left is the kernel's.

## Method

`./dev port --field --scale 0.1333 --nodes 4 --vehicles 4 --for 12s`, on 8 cores of a host whose other 24 were compiling. Each of the four processes has 100 vehicles on one thread, and each ran its own build.
Runs differ by a third with the host's load, but equal builds in one run differ by 3% in calm, and by up to 9% in the surge, where their zones differ. So only figures of one run are compared. The unit is µs of processor time for a tick.

## Where the time went

In calm, by `perf`, which itself adds to the figures. The two columns are from different runs, and in the second the old build took 38.6.

| | Before | After |
|---|---|---|
| The kernel: sending, with loopback's delivery | 10.2 | 8.4 |
| Receiving, and `epoll` | 3.5 | 2.8 |
| Sleeping, waking and the rest | 3.0 | 2.0 |
| Fetching ahead | 6.9 | 2.6 |
| Reading the certificates' files again, each second | 1.3 | Two calls of `statx` |
| Scanning alarms | 1.0 | 0.4 |
| All else in the client's thread, of which no function has over 0.9 | 16.3 | 13.2 |
| The spools' threads | 4.4 | 2.9 |
| **All** | **46.6** | **32.3** |

A tick makes about one call to send and one to receive, and a tenth of a turn's `epoll_wait` and sleep. So there are no system calls to spare. A surge adds 1.4 datagrams to a tick here, and half of what it costs is the kernel's sending.

A pointer chase showed what the host does to memory. Of 32 KB, nearly all was still in the cache after 0.7 ms and little after 3 ms, whether the thread slept or spun. A miss then took 150 ns among dense lines, 220 to 280 with one line to a page, and 170 to 190 with those on huge pages.
So a turn's code stays warm, and a vehicle's data never does.

## Options

| Option | Calm | Surge | Verdict |
|---|---|---|---|
| Turns of 2 ms | -2% | -4% | Not kept. I had guessed that cold code at each wake-up was a quarter of a tick. |
| The whole heap in one arena on huge pages, by glibc's settings | -10% | -14% | It is not the library's to set, but it showed the way. |
| Dense memory for a tick's objects, with four smaller steps | -10% | -12% | Kept. |
| Work served by kind, with `send` for one packet and two slips mended | -5% more | -11% more, in a pair that flatters it | Kept. |
| glibc's settings on top of those | -3% | -5% | So little is left in the page tables. |
| Readings that come thick and fast share a datagram | 0 | -11% more | Built, and reverted. See below. |
| **All that was kept, in two runs** | **-15%, -18%** | **-15%, -21%** | |

The four smaller steps were measured only by their lines in the profile.

| Step | Gain |
|---|---|
| Certificates' files are read only if `statx` shows a change, or they changed in the last 3 s. Expiry is checked when the first is due. | About 1 |
| A spool's routine promise waits for the receipt of the one before, and not for its own. That spares two wake-ups of three. | 0.8, and 0.4 in the client's thread |
| A timetable keeps a bound for each cache line of times. | 0.6 |
| A link's fields for each frame come first, and it looks at its copies only if one may have a spare. | Within fetching ahead |

**A prefetch that misses the page tables waits.** One such line of the watchdog's still shows as 0.6 µs. The watchdog is in the public headers, which have no allocator, so it was left on the heap.

**Two slips.** `std::ranges::copy` between byte ranges of different types is a loop over bytes in GCC 12, and cost 0.7. And buffers that the roamers of a thread shared were `thread_local`, so a program that polled from a static object's destructor would have used them after their end. They now come from the heap each time.

## Sharing datagrams in a surge

A surging vehicle sends a pose each 3.3 ms. In 9eff7f31a a reading waited for the next if its port had promised that within half a period and a round trip, and a frame had just left.

| | At once | Sharing |
|---|---|---|
| Datagrams for a tick in the surge, at 400 vehicles | 3.85 | 3.38 |
| A decision's p99.9 over 78 s, in ms | 27.3 | 28.1 |
| Incidents of a late reading within the surges of that run, without the host's stalls | 1 | 3 or more |
| On time with 750 vehicles on 3 nodes, which fills the 8 cores | 91.9%, 93.4% | 100%, 90.1% |

The counts are small, and the last row follows the host's load. But a reading that waits has less time for its repairs, and one late reading blinds its zone. At full size it would gain about 3% of a tick. So it was reverted.

## What is left

- The kernel's 13 µs are what the [model](seat-core.md) paid too. Only fewer datagrams would lower them.
- A line's pieces and unacknowledged bytes, the watchdog and `ClientTask::wake` still miss, for about 2 µs together.
- Decoding a whole `ShardStatus` for each ping takes about 0.6.
- The node's time does not yet ride in the tick. On paper that gives a command 1.9 ms more. In eleven runs of 12 s at 400 vehicles, nine had no fail-safe stop or one, and the other two had a stall or a takeover. So no run of that size could have shown the gain.
