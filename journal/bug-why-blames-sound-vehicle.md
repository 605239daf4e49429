# `why` advised forcing a sound vehicle off

**Found by** a model testing the page from outside (`why-blames-sound-vehicle`). In a healthy port, 7 answers of 10 about the ledger advised a force-off.

**Cause.** Any client that was more than `--longer-than` behind, which is 250 ms, was called silent. `fleet` allows 2 s.

**Fix.** Both use `protocol::silent_after`. Within it the cause is `quiet_client`, whose advice is to do nothing, or to declare progress more often. The state is still `blocked`, since the wait is longer than was asked for.

**Test.** `Why.AdvisesAForceOffOnlyForAClientThatHasFallenSilent`.

**Not taken.** `fleet` also counts a client's last contact. The answer to `why` lacks that, so it goes by progress alone.
