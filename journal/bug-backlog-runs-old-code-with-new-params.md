# A backlog ran the earlier code with later params

**Found by** a model testing from outside, with a record of what clients sent and got, as `backlog-runs-old-code-with-new-params`.

A ledger that no `complete` federate saw was waiting for a silent vehicle. One `apply` brought code that knew a new kind of price, and the next set such a price. The waiting move was charged -1, which no file would have charged.

**Cause.** Code that comes alone leaves earlier tags the earlier code. Params with no common tag are for the next tag, however old. They took their code along only if one `apply` brought both.

**Fix.** Other params that come at once give the whole backlog to the latest code, for which they were written. An edit of a maxwait does not, although its record looks the same, so the leader compares the params.

**Test.** `AppliedCode.GetsTheBacklogWithParamsThatComeLaterAndAtOnce`.

**Options.** The params could have begun where the latest code does. But then better params would not reach the tag at which a federate is quarantined.

**Cost.** None is known.
