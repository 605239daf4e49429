# A change forgot when a seat's tenure or a former spare began

**Found by** a model testing the operator's tools from outside.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `ops6-changed-seat-timer-fires-at-once` | A fine after 10 s in a zone was raised to 12 s, and a vehicle was fined at the next start. | An edited single tick was counted from the federation's origin. | It counts from the sign-on, and a tenure has it only once. For a spare that the change puts in use, it counts from the stop. |
| `ops6-backup-after-spare-cannot-be-restored`, `ops6-change-bills-former-spare-for-earlier-moves` | A spare was put in use while a vehicle was silent. No later backup could be restored, or the spare was billed for a move from before it began. | The new plan gives it no seat, so its first tag was dropped. | It keeps its tenure, and goes on passing over what was sent earlier. The refusal that stood in for this is deleted. |

**The first fix went too far**, as a model testing it showed with `fix6-former-spare-misses-edited-tick`. A former spare keeps its tenure for good, so it never ticked again when its single tick was put off, though the rest of its bank did. Only a seat's tick is now spent for good. `Laggards.AFormerSpareTicksAgain...` fails without that.

**Left.** A spare that a change puts in use gets no tenure, so the next change counts its tick from the origin.

**Cost.** A message that comes behind its input's frontier takes one more comparison.

**Tests.** `Overstays.*` and `Spares.GoOnPassingOverWhatIsFromBeforeTheyBeganAfterAChange`. All three fail without the fix.
