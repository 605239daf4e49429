# Live settings

## The problem

Changing one braking margin took a stop, a `change` and a start: 14 commands on five hosts, 7 s without brakes, and a restart of every client. `change` writes new logs, and links number their messages by log index, so it cannot be used for one shard.
An edited param also passed `check`, and then left the first node of a `restart` dead, since a start refused any file that differed from the plan.

## What is fixed, and what is logged

| Option | Verdict |
|---|---|
| A new plan for each edit, with epochs | Every link and client would have to cross from one plan to the next. No edit here changes what a number means, so that buys nothing. |
| Fingerprint only the shape, and leave the settings in each node's stored plan | This was the design. But `init --replace` with an edited file would then make a folder whose first settings differ from its peers', and its replays would differ. To be safe, every snapshot would have to carry every federate's params. |
| Keep the stored plan whole, and log differences from it | Taken. The fingerprint never changes, so no link or client notices. A federate that was never edited costs one byte in a snapshot. |

The price is that a replaced disk needs the first file or another node's `plan`, as it did before.

The wanted version has every federate that any version has changed, so a shard that was away can skip versions. It is compressed for each shard, since it is in every checkpoint of the deciding shard.

## When a federate gets its params

The module's interface has no call to set params, and Python's constructor may derive things from them. So the state is saved and loaded into a new instance, as for new code.
That happens just before the first step that the params are for, in the engine and in a replay alike, and needs no record of its own. The same rule serves an account that is an hour behind, with several tariffs ahead of it.

## The common tag

| Option | Verdict |
|---|---|
| A stamped settings port, wired in advance, whose frontier billing waits for | This was the design. It changes every plan that has a `complete` federate, sends frontiers for ever, and stops billing whenever that one shard is out of reach. Existing federations would need a `change` first. |
| Pick a tag some seconds ahead, and hope | A shard that is cut off runs past it with the old tariff. |
| Log a proposal, and retry until all have agreed | A dead shard would leave it open for good, ahead of an urgent margin. |
| Two phases, with the proposal only in the decider's memory | Taken. |

`apply` opens a proposal for a tag one second ahead. Each shard concerned logs that those federates will not start that tag, and the decider then logs the version. The proposal lapses after half a second, or with its leader, and the shards hear of that before the tag comes.
So the death of `apply` holds nobody up. A shard waits only if it is cut from the decider between its promise and the tag, which no protocol for one tag can avoid. The open proposal is also what refuses a second `apply`.

An answer of the decider needs no fresh commit. A deposed leader speaks only of proposals from its own time or earlier, and its log has the outcome of each.

## How a shard learns

The decider does not know where other shards are, so they ask. `apply` prompts them, and otherwise each leader asks at its takeover and then every second, plus 10 ms for each unit of its number. That keeps 5,000 shards under 400 questions a second. A question with no news gets no answer.

A start cannot tell an old file from an edit that was never applied, since the node may have missed a version. So it accepts both, and warns.

## Budgets and retention

No step depends on these, so they need no record for each federate. They ride in the shard's own record and in its checkpoints. Followers decode no entries but each round's checkpoint, which they read anyway in order to trim, so that is where they learn of them.
A copy that restarts lets no incident expire until it has read its log's last round, since the plan's figure may be shorter than the applied one. Any round was not enough: the first that it reads may be old, and the test lost 153 pages so. Their quota stays fixed, since it sizes that log's files.

## Tests

tests/apply/simulated_test.cpp makes random edits while nodes are killed, paused and cut off, all lose power, replies are lost and `apply` dies at any request. It checks that every statement has one price for all accounts, that each price starts at the tag that `apply` reported, that a refused one never appears, and the five promises.

Its first long run failed at seed 1041. After three void proposals a tariff had been decided for a tag 8 s ahead, and the next `apply` chose an earlier tag. All accounts agreed, but the first tariff never started at the tag that had been reported. A common tag now always follows the one before it.
Seeds 1000 to 2099 then passed, with 5,500 applies: 3,089 were reported as decided, 402 were not, and 2,009 died on the way.
