# An evicted copy kept undoing its eviction

**Found by** the simulator's seed 2007086267 at f59e0f14: not every copy went home within 30 s. Nothing was lost.

## Cause

A copy had restarted, and had one answer from its leader, when that leader evicted it to make way for its new home. An evicting leader answers no more, but the copy went on using the one answer that it had. Whenever the follower told it that its place was closed, it claimed a higher start there, and the follower opened the place again.

The leader tells its follower one stage in each heartbeat, and the copy asks once in each. So a claim always came between *closing* and *vacant*. A trace of the ballots showed that cycle twice a second, for good. The shard ran on two copies meanwhile. A node fills one copy at a time, so the moves of two other shards waited behind it.

## Fix

A copy that is outbid claims again only once every peer that it needs has answered since its last claim. It can then spoil one attempt at most.

| Option | Verdict |
|---|---|
| The follower keeps the copy out too | It would need to know an eviction from a silence, and for how long. |
| Tell the follower each stage at once | It narrows the race, and does not end it. |

The seed passes at f59e0f14 with this change alone. Later commits give that seed another run, so `Vacancies.ACopyThatIsEvictedAsItStarts...` scripts it, and fails without the fix.
