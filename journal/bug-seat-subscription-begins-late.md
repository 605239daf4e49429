# A subscription to a seat missed its first messages

A model that checked a record of clients' requests from outside found it (record-seat-subscription-misses-first-messages).

**How it showed.** In 9 of 10 tenures a vehicle never got the speed limit that its guard sent at the sign-on.

**The cause.** A subscription began at the log's end, and used its ticket only as a filter. Nobody can subscribe before `take_seat` has answered, and by then the first step has usually run.

**The fix.** A port's `Tenure` has the entry at which its session took the seat, and a subscription with a ticket begins there.

| Option | Why not, or why |
|---|---|
| Always act as `from_start` | Each sign-on would read the whole replay window, and a rebooted vehicle would get minutes of old commands. |
| Keep the entry in the leader's memory | The longest misses came with a failover between the two calls. |
| **Log the entry** | Chosen. A change sets it to the new log's start. |

At first a retry was told from a reboot by the session's name. A model that tested the fix found that a vehicle with a named session then got its old commands again (fix6-rebooted-vehicle-gets-old-commands). The tenure now has the publisher's number too.

**The tests.** `Seats.ARebootedHolderWithANamedSessionGetsNoOldMessages` and `Seats.ASubscriptionBeginsWhereItsSeatWasTakenThoughANodeIsLostMeanwhile` in tests/clients.

**Elsewhere.** A roamer subscribes in the same way, and now gets those first commands too. It obeys only the fresh ones.

**The cost.** `Tenure` has two more fields in format 5. A subscription that is opened long after `take_seat` first gets all that it has missed.
