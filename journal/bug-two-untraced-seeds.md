# Two seeds fail on records, and were not traced

**Found by** the simulator, among over 30,000 fresh seeds on c25bbc22. They came after the last change of the code. Neither was traced or tried on an earlier commit, so either may be a fault of the checker. Both are open.

| Seed | What the checker says | Faults in the run | Test |
|---|---|---|---|
| 3806156 | Node 2 lacks records of entry 1 of shard 1. | A clock step, other code, an old disk and a long outage, with no replay window | tests/known_issues/seeds/copy-lacks-incident-records |
| 809362 | A step ran 258 ms late, and nothing explains its cause `frozen`. | Pauses, power losses, a vouch and a rolling restart, with single copies | tests/known_issues/seeds/overrun-unexplained-after-restarts |
