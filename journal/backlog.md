# Where a backlog waits

## The problem

A receiver that is down costs its sender only a position in the log. But a `forever` federate that waits for one dead source goes on accepting from its other sources, and so does one in quarantine. Those messages were queued in memory without bound.

## Options

None but the last was built.

- **Stop reading the link.** The message that would unblock the federate may be behind the others on that same link.
- **Forget them, and read them from the log again.** No new file, but replay would have to pause in the middle of an entry to fetch, and so would a step.
- **A file-backed memory map.** A full disk would be a signal in the middle of a write.
- **A shelf.** Each queue keeps its two ends in memory, and puts the middle, 32 KiB at a time, in a nameless file that a thread of its own writes. The log still has everything, so the shelf needs no sync and no recovery.

Taking a portion back is a blocking read, asked for one portion ahead. It is the one place where a worker can wait for a disk, and only while a backlog drains.

## The quota

Refusing ingress is not enough when the shard that fills up has no ingress port. At its quota a shard stops opening the window of every sender that is already known past its oldest waiting event.
Those cannot be what it waits for, so this cannot deadlock, and the pressure moves upstream until a client is refused.

Stopping a full shard's own timers can deadlock: two full shards may each need the other's next output. So at first a bulk shard paused only for a reader that is absent.
[quota.md](quota.md) has what came next.
