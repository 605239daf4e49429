# `status` was healthy with a dead sensor, with 40% on time, and with a broken device

**Found by** a model testing the verdict from outside: `guards-failover-clears-overdue`, and by watching the port while guards stalled for 3 s in every 5. The devices were left over from [an earlier fix](bug-healthy-while-a-drive-got-nothing.md).

## A change of leader forgot the sensor

**Cause.** The pace of a client that tags was learned from releases, which only the leader sees. A new leader also dated every debt from its own start, so it was healthy for the budget and 2 s, and for ever if leaders changed that often.

| Option | Why not |
|---|---|
| Never learn a pace | One verdict, but a true alarm is lost. |
| Learn it in the replay | A snapshot after the sensor's death hides every step. |
| A period in the federation file | A feature, and silent by default. |

**Fix.** The step itself keeps the pace (`history::Beat`), so a replay does too, and it is in the snapshot of a federate with a budget. A leader that is in touch with its senders dates a debt from when it arose. It still counts misses only from its own start, since the last leader has counted the others.

**Cost.** 18 bytes in the snapshot of a federate with a budget, and one in any other (format 3). A sensor with a regular pace that is retired must end its stream, or its reader stays overdue: a restart no longer clears that. A `change` does.

**Left.** When work was released is in no log. So where work is late but not standing still, a new leader needs its own 5 s of misses.

## Misses that let up

**Cause.** A budget counted as missed only after 5 s with no let-up.

Five bad seconds in any ten would have caught this case, but would keep `status` at 2 for 5 s after every long outage, and would fire on a loaded host that misses 2% now and then.

**Fix.** A third bout of misses is trouble if each came within 10 s of the last and under 90% was on time over the first two and their let-ups. It ends when the let-up is 2 s longer than those were. Each federate is also judged alone.

## Drivers and fail-safes

**Cause.** They run on the node's own threads, and the verdict asked only shards.

**Fix.** The node keeps their faults, and adds them to its copy's status as the kind `device`. A driver counts from its second failure in a minute, since one reconnection is no trouble.

**Tests.** `verdict.a_dead_sensor_is_a_trouble_under_every_leader`, `verdict.the_guards_stall_again_and_again`, four cases of `TallyTest`, and `Pumps.*IsATrouble*`.
