# The code against its manuals, and its own caveats

The simulator fakes the disk and the network, so it cannot find a place where we misread what the real ones promise. I read each use of an outside interface beside its manual or source,
then every default and caveat in the docs and the help. Where a caveat described a loss, it was treated as a bug.

## What was wrong

Worst first. "Shown" says how I know; each fix has a test unless it says otherwise.

| Fault | The fact behind it | Shown | Fix |
|---|---|---|---|
| `publish --session` reported new input under an old name as saved, and dropped it, with exit code 0. | Lines were counted and not compared. The manual said so in bold. | By reading | A digest for each port ([below](#comparing-a-replay)). |
| The MQTT bridge saved a message twice if two routes matched it, or if a route's topic had ever been edited. | A broker may send a copy for each subscription (MQTT 5, 3.3.4), and a lasting session keeps old subscriptions. | The new test fails on the old program, 3 runs of 3 | Subscription identifiers ([below](#one-copy-from-the-broker)). |
| A clean stop of the bridge amid a backlog saved messages twice. | `close` with unread bytes sends a reset, and the broker drops the acknowledgements that it has not read. | 1 run of 3 on the old program, 0 of 30 on the new | `shutdown`, then read to the end. |
| A `$share/` route acknowledged and dropped every message. | They arrive under their own topic, which no route had. | By reading | Refused in the file. |
| `tail --durable` acknowledged lines that were only in the page cache, or in a pipe whose reader then died. | `fflush` neither syncs nor delivers. | By reading | `fdatasync` for a file, and `FIONREAD` until a pipe is empty. |
| A pinned sink's fail-safe ran at normal priority, under the workers that it was meant to outrank. | `SCHED_RESET_ON_FORK` applies to new threads too, so nothing was inherited. | A probe: the new thread had policy 0 | The thread raises itself. |
| `saved_earlier(port)` counted all of the session's ports on that shard, so a restarted program could skip messages, depending on placement. | A documented caveat. | By reading | The shard already had each port's count. |
| `up --data .` deleted a folder named `releases`, and replaced `cluster.toml`. | | By reading | A new federation refuses such a folder. |
| Any user of the host could read, feed and stop a node that had no keys. | Loopback is not private. | By reading | The caller's user, from `sock_diag`. |
| A power loss could undo `init`, a withdrawal, a new authority, or the record of a suspension. | `fsync` of a file does not cover its name, nor a folder's name in its parent. On ext4 a later sync usually hides this. | By reading | All go through the storage layer's synced calls. |
| Output that could not be written, as on a full disk, gave exit code 0. | Nobody checked the last flush. | By reading | `main` checks. |
| A string that was not UTF-8 left `tail`, `history` and the bridge with its bytes replaced. | nlohmann's `error_handler_t::replace`. | By reading | It is an array of bytes, in both directions. |
| Of a repeated JSON field the last silently won, and an array of objects took quadratic time. | nlohmann's callback parser scans the parent after each object. | 100,000 objects: 5.95 s of CPU, now under 0.01 s | A SAX builder. |
| A table's row of totals became one more federate. | | The variants below | Refused if it is labelled so and a column adds up. |
| A change could write a file over 4 GiB that nothing would read back. | Only the reader had the limit. | By reading; no test | The writer refuses. |
| The deployment bundles, which hold a key, were readable by all. | `tar` takes the umask. | By reading | The manual sets one, and the template ignores them. |
| A node named by a host name listened only on 127.0.1.1. | Debian's `/etc/hosts`. | By reading; no test | A warning that names the cure. |
| The manual asked for Linux 5.0. | `CLOSE_RANGE_CLOEXEC` came in 5.11. Without it a node that restarts itself keeps its own port bound. | By reading | The manual. |

The bridge also says now when the broker shortens its session's life (untested, since Mosquitto 2.0.11 never does), and when a later process finds the session forgotten.

## Comparing a replay

| Option | Why not |
|---|---|
| Put a hash of the first line into the session's name | It needs no stored change. But it misses a difference further on, and certificates name sessions. |
| The first item's hash and the sum, with receipts at once | I chose this first, because a program that writes a line and waits for its receipt goes on working. But input that differed only in its middle got receipts, and failed afterwards. |
| A hash for each item | It would serve both, but a session's record would grow without end. The log has the items only for the replay window. |
| **The first item's hash and the sum, with the other receipts held until the sum is checked** | No receipt is ever wrong. A program that waits for each receipt must first give again all that it gave before, as the port's driver now does. |

A sum can be kept as a delta in each record, and follows its port through a change. Only a publisher that `replays` is hashed, so a gateway pays one byte for each port in a record.

Holding back `on_saved` was not enough, since a `flush` that returns is a receipt too. Waiting there would never end, so it throws and says how many messages are missing.
The test found a second wrong receipt: a port with no digest was passed over as saved, even for the very message that had been refused. Such a replay now fails, or with `on_refused` gets no receipts.
What remains: a sum does not see order, so saved lines that come again in another order pass. Each of them was saved. A replay's held receipts take memory until its last line.

## Testing the syncs

No test can cut a real disk's power, so the commands' syncs had none. `tests/syncs` preloads a library that notes every sync, rename, removal and new folder, and can make syncs fail.
`strace` would have needed `ptrace`, which LeakSanitizer and some containers refuse.

Twenty syncs were removed, one at a time, and 17 of the removals fail the test. Each of the other three has another sync of the same folder beside it, before anything relies on it:
in `create_unstarted_log`, `set_log_aside` and a change's `stage`.

## One copy from the broker

MQTT cannot list a session's subscriptions, so old ones cannot be removed. Taking only copies that carry a current route's identifier would lose what was queued before the edit.
Subscribing only to the widest filter does nothing about old ones. But since no subscription ever goes, the one that brings a topic's first message on a connection brings all the later ones. The bridge keeps to it, and acknowledges the other copies.

## What agreed

| Interface | Compared |
|---|---|
| `pwrite`, `pread`, `fdatasync`, `rename`, `fallocate`, `O_DIRECT`, `flock`, `statx` | Short counts, `EINTR`, `ENOSPC` and `EDQUOT`, never retrying a failed sync, alignment, names synced after a rename in the log and in `change`. |
| Sockets | `EAGAIN`, the 64 segments and 65,487 bytes of a burst, errors queued ahead of datagrams, `SIGPIPE`, descriptors across `exec`, IPv6. |
| OpenSSL 3.0 | The error queue before `SSL_get_error`, the BIO's retry flags, depth 0, revocation lists, key updates, one nonce for each packet, lengths of names. |
| libmosquitto 2.0.11 | No write before the save. `tls = true` with the system's authorities does verify, which now has a test. |
| METIS 5.1 | 32-bit sums, weights above zero, no self-loops, its global random state. Its signal handlers are harmless, since no node plans. |
| zstd, SQLite, `sd_notify`, Prometheus | Unknown and false frame sizes; WAL with `synchronous = FULL` before the acknowledgement; the stages and the unit; `promtool` on the text. |
| pybind11 and the GIL | No Python object on another thread, signals during waits, exit with daemon threads, integer widths. |
| Modes and logs | Keys 600 in a folder of 700, data 640. No key, token or password is logged. The bridge logs up to 300 bytes about a message that it drops. |

I guessed that a full disk would kill a node through its file of release times, and had rewritten the writer before I saw that the worker catches it.

## Files as people save them

I ran 163 variants of a federation file, a cluster file, a data table and JSON lines, comparing the plan's fingerprint or what `tail` gave back. The row of totals was the one misreading.
All 49 refusals named a line and a cause. Text with no-break spaces or decomposed accents is kept as it was typed, on purpose.

## Left as it is

- A stamped MQTT port can still get a message twice after a crash, which is what QoS 1 means.
- Timers of shards with deadlines write past the quota, since stopping them would stop the brakes.
