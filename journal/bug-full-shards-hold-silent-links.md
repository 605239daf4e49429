# Two full shards kept each other full through links that carried nothing

**Found by** simulator seed 5003929 at ddfbb37: a client was refused for 30 s after the faults had ended, while every federate kept pace. It was not known whether the product or the check was wrong. It was the product.

**How it was traced.** The two shards' first entries never moved, and their logs grew by 4 KB a second under a quota of 12 KB. Printing each trim's reasons showed that in both it was the outbound link's receipt that stood still, though neither link had carried a message in the whole run. My first guesses were a durable subscriber's cursor, and entries dated in the future by a stepped clock. Neither was involved.

**Cause.** A new leader does not know which old entries have messages for a link, so it keeps them all until the link has been through them. A full receiver holds a link whose frontier is well past its own oldest tag, which is true for ever of a sender that has promised to be silent. A held link read nothing. So each shard was full because the other held its link, and held the other's link because it was full. The fence's argument against circular waits covers tags, and not trims.

| Option | Verdict |
|---|---|
| Do not hold a link whose frontier is `never` | A sender that speaks once an hour has the same problem. |
| Hold a link only while one of its messages waits in the receiver | A sender that is not held is fenced instead. A stuck ledger would then stop a shard that sends it nothing. |
| A held link passes entries that have no message for it | Taken. A hold is there to keep messages out, and these entries bring none. |

**Test.** `Fence.TwoFullShardsDoNotHoldLinksThatBringThemNothing` left over 1,600 entries in each log without the fix.
