# A host's wrong clock was acted on before its peers had judged it

Closes the finds `guards-one-wrong-clock-leaps-all`, `guards-wrong-clock-erases-incidents` and `guards-boot-clock-no-alarm`. A model found them, testing from outside: it restarted one node of three with a wrong clock.

| Clock | What happened | Cause |
|---|---|---|
| 10 min ahead | Once it was set right, every node leapt 600 s. | A shard whose neighbours are all on its own node skipped the check, and logged the wrong time. All nodes follow a log. |
| 30 days ahead | 95% of its timeout and tardy records, a minute old, were deleted. So was its replay window. | Both were aged by the host's clock from the first poll. |
| 7 s behind | No alarm, a clock of "0s +/- 50us", advice to mend the network, and with one copy the node worked on. | Alarms came only from beacons, on links that such a node never gets. The handshake told only the log. |

## The fix

- A handshake that is refused for its clock tells the node's `NodeClock` what it measured. That stands for 10 s, or until either clock is right.
- Every worker raises an alarm for such a peer. If two or more agree on the direction, and they are most of the node's peers, the node is far off: it does no work, and gives no offset to the cluster time.
- A sole copy waits for the verdict if its *node* has peers.
- Records age by the last entry that their keeper has read. The replay window ages by the clock, but no further than 15 s past the last entry.

| Option | Verdict |
|---|---|
| Accept the link, and let beacons judge | An election can be won before the first review. |
| Stand aside on one peer's word | A right node whose only neighbour is wrong would stop. Of two, the later one still waits at its start, and both raise the alarm. |
| Judge for each worker | One that has no link to another node would go on. |
| Age the replay window by the log alone | An idle shard logs every 10 s, so shorter windows would be kept too long. |

## Tests

`SoleCopyClocks.AShardWithNoNeighbourElsewhere...` and `Clocks.AHostThatStartsWithAWrongDate...` in tests/recovery, `KeptIncidents.AHostThatStartsWithAWrongDate...` in tests/cases,
`Running.ANodeThatStartsWithItsClockFarBehind...` in tests/process, and the vote itself in src/skew.

## Cost, and what is left

After an outage of over 5 s, a sole copy with no neighbour elsewhere now waits like the others: until a peer is heard, or for 1 to 30 s. A node that is behind works until the second refusal, for some milliseconds.

For a node whose peers are all down, see [bug-a-lone-clock-led-all.md](bug-a-lone-clock-led-all.md).
