# A saved message was listed as one to send again

**Found by** a model testing the clients from outside, as a lead: 24 messages were both saved and in `dropped.jsonl`.

**Cause.** A node checked that a port was signed on before it looked at a message's id. So a broker's resend of a saved message was rejected, and an operator who sent it as a correction would bill it twice.

**Fix.** A signed-off port passes over a message whose id it knows, as it does while it is signed on.

**Test.** `SignedOffTest` in `tests/mqtt/moved_progress_test.py` failed without the fix.

**Elsewhere, by reading.** A message can still be both saved and listed if it is rejected, the bridge dies before it acknowledges that, and the resend comes after a sign-on. So can the resend of one with no id, or one to a port whose stream has ended.

**Cost.** None.
