# Clients

All figures are single runs on 12 cores of a shared virtual machine whose load average was about 60.

## Noticing a lost leader

A killed leader closes its sockets; a paused one does not, and a gateway should have commands again within 100 ms. The usual cure is to hang up after
a timeout. That timeout has to be long, because each false alarm reopens the session and resends the whole window to a leader that is already busy.
I did not build that version. The link keeps its connection, and after a silence asks the other copies whether one serves in a later term. A false alarm
costs two connections and a few status requests.

With `client_bench` at 50,000 messages/s on three nodes, and one node paused for a second:

| Patience | p99 round trip | Worst |
|---|---|---|
| 50 ms (chosen) | 12 ms | 58 ms |
| 250 ms | 212 ms | 298 ms |

At 50 ms the client adds little to the 45 ms election timeout. A kill costs 24 ms at worst. The price is a ping about every 30 ms on an idle connection.

## What a session's name means after a restart

A restarted program either sends new messages or sends the old ones again, and the shard cannot tell which. Guessing "again" silently drops new data;
guessing "new" doubles old data. So it is an option, and the library's default is "new", whose failure can at least be seen. `tagwarden publish` always replays,
since rerunning a command is the usual case, and it says how many lines it passed over.

This works only if the count that opens a session includes whatever the previous connection still had in flight. The shard answers after a commit for that reason.

Numbers are counted per shard, because no log spans shards. With ports on several shards the saved messages are not a prefix of the program's sequence, so only replay
is exact there. A refused message is replaced by an empty item, not removed, so that a replay numbers everything after it the same way.

At first two live publishers under one name were only partly caught. If the older was disconnected with messages in flight while the newer saved fewer than those, it took
the newer's for its own. So the session's record names its holder, and a publisher that comes back is refused if another has held the session since.

## What a session counts and compares

A shard counted items, and a declaration of progress is one. After one `publish` and three `advance`, `saved_earlier` was 4, and a program that went on from there skipped three messages. Now it counts both kinds.
A message that was skipped as refused still counts, or the program would send the one after it twice. Format 1 kept only the sum. For a tagged port that cannot be taken apart, since the log that could tell is trimmed.
Refusing to answer would stop every old program that never calls `advance`, so those items count as messages, and `on_trouble` says so.

A replay was compared by a sum of hashes, which is blind to order. Hashing each item with its position on its port keeps the sum, so records still add up, and format 1's items are simply those that were hashed without one.
Their order shows only where tags fail to rise. For the order between ports I weighed three ways on paper:

| Mix in | Trouble |
|---|---|
| The place in the shard's session | The verdict would depend on placement, and a `change` would void it. |
| The publisher's number | One shard refuses line 2 while another saves lines 3 and 4. The user deletes line 2, and the session could never be resumed. |
| The number, in a second sum that counts only if no line is missing (chosen) | The whole session has to judge, and not one shard's part. |

Each number n adds h(n) - h(n-1), so the ports' sums add up to h(count) exactly when the saved lines are 1 to count. Comparing the count with the highest number is not enough: after a line is deleted, two runs can use one number twice and miss another.

A publisher without a name that crashed left its session behind, and 65,536 of those closed a shard to all new ones. At that limit the shard now forgets one that has no connection. Its publisher, if it lives, fails and does not start from 1.

## Tags that are far ahead

One tag in Unix time closed a port for good. The limit has to be under the least difference between time zones, 15 minutes, and the longer it is, the more periodic sensors can give their next tick as progress. Hence 10 minutes,
and a setting for each port. Progress has the same limit, since it closes the port just as well. Taking progress back was not tried: receivers have acted on it. A port that is already spoilt is replaced by `change`.

## The client's clock

With its clock 60 s behind, a vehicle took commands that were seconds old for fresh ones, since a negative lag counted as zero. A ping's answer has the leader's clock, which was read between the question and the answer.
Only the upper bound is safe for an age. The midpoint, or the nearest bound, would hide just the delay that made the command old.

Programs make tags of `now()` and also judge commands by it, and the two want different things: the upper bound would misdate every reading by the way to the node, though the host's clock is right. So `age` always takes the upper bound,
and `now()` takes it only while the host's clock is outside the bounds by over 5 ms. A program that still subtracts from `now()` can be wrong by that much and a round trip, and no longer by a minute.
Samples are turned into the cluster's time, or one node that is off would make `now()` jump between shards. A link's first timer was a fifth of its patience, so with a long patience it never sampled; a test with a stepping node found that.

## After a fork

The child has the publisher's memory and not its thread, so numbers came back and nothing was sent. Starting the thread again would give one session two holders, on sockets that the parent also reads. So every call throws, before it takes a lock.
Destructors do nothing there, since even closing would alter the parent's epoll set. The watchdog is the same case: a child would set the parent's timer, and Python's stopped the parent's devices when it was closed.

## Stopping

The tally is a pure class, so that two coordinators and 3,000 shards can be interleaved at random in a unit test. That test passed while the real thing was slow:
two stops on 30 nodes took 2.4 s. The shard lets an earlier tag replace a later one (so that Ctrl-C does not wait for a planned stop), and answers after the commit.
A coordinator whose proposal was overwritten in between took that for "already passed", doubled its lead, and the two outbid each other. The test's shards answer at once, so it
never saw this. Now a proposal is repeated unless the shard's clock or work is really past it: 0.15 s on 30 nodes, and 1.7 s on 1,000.

A second coordinator would see the nodes vanish and report "suspended" after a clean stop. So a node tells every directory connection the outcome before it exits.
`tail` ends on the same word. A stop does not wait for a subscriber that is not reading, so it may be left behind. The first version guessed that from whether the reader had been held back in the last second, which raised false alarms. Now the leader says when it has sent everything up to the stop, and a stream that ends without that word is an error.

## Drivers

A driver could have had a queue straight into its shard's worker. As a client of its own node it gets the same checks, windows and resends with no second path to keep right.
It pays a loopback crossing, and its node loads the whole plan to answer the lookup. I have not measured the direct queue.

## The fail-safe

The owed command is due at the last fresh command's *tag* plus period plus deadline, moved onto the boot clock. Counting from its arrival would let a command that is 39 ms late
buy 39 ms more. A small negative lag counts as zero, and one of over a deadline is stale.

A shard makes a sink at its first delivery and drops it with leadership, which is exactly when the fail-safe is needed. So the node owns watched sinks, and lends them to the shard.
The fail-safe takes no lock that a delivery holds, since a stuck delivery must not block it. That leaves a race: a command judged fresh, a pause, the fail-safe, and then the command
releases the brake with the timer already spent. `supervise` closes it by firing again after the delivery.

## After a break in the network

With every packet dropped for 2.3 s, `tail` heard nothing for 1.41 s after the break had ended, and so could miss the end of a short run. The leader's socket was waiting out TCP's back-off, and the probes
that had been replaced at 2 s were waiting a second to resend their SYN. Breaks of 1.7, 2 and 3.6 s happened to end just before a retry, and cost 0.14-0.49 s.

Replacing a silent socket sooner was ruled out on paper: a far node would never finish its handshake, and a large message on a slow line would start again for ever. So the old socket stays, and a spare is dialled
beside it every 150 ms, but only while a question is unanswered and not even TCP's acknowledgements come. Whichever is answered first is kept. The same four breaks now cost 0.16-0.21 s (one run each, in a network namespace).
The directory's link, and a stop's link to a leader that it has already found, still wait for TCP.
