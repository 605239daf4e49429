# Spare members are named in advance

## The problem

A vehicle can be commissioned with no stop, by a [seat](seats.md). But what must outlive a tenure, such as a customer's account, is an ordinary member of a bank, and adding one put every brake on for seconds.

## The options

| Option | Verdict |
|---|---|
| Nameless spares, which get their keys as they are put in use | A name is in the plan, which threads share without a lock, and about 50 files read it: ids of messages, certificates, a federate's own `key()`, every tool. A new row would also have to be fitted to a spare with the same wiring. |
| A flag among the params, under which no reaction runs | It would get the common tag for nothing. But a spare would still tick, wait and time out, would count against budgets, and would start from the `initial` state of its placeholder params. Users can write that themselves. |
| A pool whose seats outlast parking | It gives free names, but only to what has a client, and a pool lives in one shard. |
| **Rows that are named and wired in advance, each in a vacant seat of its own** | Taken. No name or number changes. Frontiers, snapshots, budgets, `verify` and `replay` already know vacant seats, so the core gains one function. |

The price is that keys are chosen ahead, as customers' numbers can be. A shard with a spare also logs its ceiling 40 times a second, until a change finds none left there.

## The order of beginning

A message to a vacant seat is dropped, and each shard picks the first tag above what it has promised. So a new sender in one shard could begin before its new reader in another, and the first charges would be lost with no record.

A common tag would need a vacant member to keep messages while its shard waits for the decision. Instead `apply` makes several versions: readers, then their senders, and then the file's other edits, which may begin to route to the new member.
It goes on from each only once that shard's clock is `max_skew` past the first tag. An `apply` that follows a dead one first waits in the same way. Spares of one shard begin at one tag, so only a cycle across shards is refused.

## Evidence

tests/apply puts cranes and their accounts in use while nodes are killed, paused and cut off, and `apply` dies at any request. Every tick must be billed once, and `verify` must pass. Seeds 1000 to 1299 and 2000 to 2299 did. With all spares in one version, one of the first twelve lost charges.

## What is left out

A member does not become a spare again. That would drop its state and whatever is on its way to it, which a change lists and asks about.
Ports and sinks are not spares. An unused stamped port or plain sink costs nothing, and a vehicle's ports belong in a pool.
