# A command's age comes from anchors

## The problem

A message waits until its node's time reaches its tag. So `now − tag` is about zero for a command whose sender's time was ahead, however long it has waited.
[Five rounds of fixes](bug-old-command-fresh-by-wrong-clock.md) kept books of *leads*: one in a worker's memory, one in the log, a list in parcels, and a setting in the file `clock`.
Each round was followed by a new find, and two fixes were regressions. Four cases were left:

| Case | Result |
|---|---|
| All clocks are 3 s ahead, and are set right during an outage | Late commands were fresh, if they came from another node or had several copies. |
| A node runs ahead unheard, and its host boots | Late commands were fresh. |
| A node restarts after a leap second, and hears no peer for 3 s | Commands that were on time were stale. |
| A node restarts twice within 4 s of its clock being set back | The same. |

The cause is one. A lead is a difference between two times that both move, so it is out of date once it is logged. Each book had to guess when a lead began, when it ended, and whether another book had counted it.

## The design

The log holds a fact that stays true: the leader's time less `CLOCK_BOOTTIME`, for its own host and up to three peers. Nobody sets that clock, and it outlives every process.
The lead of a tag is worked out only at the delivery, as the setting that it was made in less the present one. [The manual](../docs/internals/clocks.md#clocks-and-a-sinks-lag) has the rules.

| Option | Verdict |
|---|---|
| Mend the four cases in the books | Two of them need each leader's setting in the log anyway. |
| Put the boot time in every message | It enlarges each record and queue, for a figure that hardly ever changes. |
| Find an anchor by the tag | Tags of two leaders overlap when one was ahead, and a client may tag ahead. So an anchor covers entries, and a channel keeps a mark only where its anchor changes. |
| Only the leader's own host | Any boot of it would lose every age. |
| Believe the tags whenever no host can measure | That is the second case above. |
| Never believe them | A power cut of the whole site would spoil every command that waits. They are believed if peers had agreed with the clock. |
| Anchors, with the agreement of peers as the fallback | Chosen. Only this row was built. |

- **The slew is excused.** After a leap second the time runs 0.5% slow on purpose. Without the factor of 1.005, a command with a long `after` would be stale for that. A lead over peers is not excused, or a wait of two minutes would hide 0.6 s of it.
- **A boot's name includes the node's, and the offsets of its time namespace.** Clones of a virtual machine and time namespaces share the kernel's id, but not the clock.
- **Ticks that a new leader makes up inherit the last leader's setting**, since they came due in its time.
- **The book is bounded.** A time that slews makes an anchor each second. Past 256 for one source, old neighbours are merged, and no message looks younger for it.

## A wait that had been widened

Two tests of `CommandAges` had once been given 5 and 8 s to recover, in place of 1 and 4 s, with no reason recorded. The reason turned out to be a fault.
A node that restarted with its log 3 s ahead took over before it had measured a peer's clock. So did one of three copies, whose votes came first: my first fix, for only copies, left both tests failing for three.
So its time went on from the log, and then gave that up at half speed. Its commands were truly late for 5 s.
Had it heard a peer, it would have waited 3 s for its log's last tag. It now gives peers up to 1 s to be heard, and both tests have their first waits again.

## Tests

`TrueLateness` sets clocks at random, restarts nodes and boots a host. Each command holds the true time of its sending, and its `lag` must be its true lateness, within 25 ms and the slew.
`Outages`, `UnseenLead` and the last two tests of `RestartedHost` are the four cases. The books of leads failed a test of each, and 17 of the 24 seeds of `TrueLateness`.

With real nodes, each of which had a wall clock of its own:

| Case | 0.2.0 | With anchors |
|---|---|---|
| A shared lead: late commands that were fresh | 100 of 100 in one run, and 0 in another | 0 of 100 |
| An unheard lead and a boot: the same | 64 of 75 | 0 of 75 |
| A leap second: timely commands that were stale | 175 of 175 | 0 of 175 |
| Two restarts: the same | 75 of 75 | 0 of 75 |

An older script skipped a wait of ten minutes by setting all clocks ahead. Its commands are now fresh, and rightly so, since they come before their time by the boot clocks. When it really waited, 0 of 150 were fresh. Its test, `MinutesLater`, now waits too.

## Cost

A beacon grows from about 25 bytes to 35. A sound leader logs an anchor at its takeover and when it hears of a new boot, and a link carries one for each session and change.
A message for a sink costs one comparison with its channel's last mark. A node that has peers, but heard none before its host booted, loses its waiting commands as stale.

## What no runtime can know

**All clocks are equally wrong, and all hosts boot.** Take a site that ran 4 s ahead and has been down for 4 s, and a sound one that went down just now. Their disks are equal, their clocks now agree, and no boot clock has seen the outage. A sink must judge both alike.

**A delay after the last hop.** Once the bridge has handed a command to its connection, [only the device sees how long it takes](bug-mqtt-held-command.md).

One more limit is a choice. A `lag` begins at the federate that sends to the sink. To carry anchors through every step would let any one input's clock stop a device, though a sound guard had decided on time.

## A client with a certificate was not told the earlier leads

A status for anyone but an operator is cut down to a list of fields, and the earlier leads were not on it. So such a client could take an old command for younger than it was. The tests' clients were operators or had no certificate, and it was found by reading. The list now has the leads, and the holders of moved copies. Only a unit test of that list checks it.
