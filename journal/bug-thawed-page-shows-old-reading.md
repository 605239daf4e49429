# A thawed node's page showed its old reading

**Found by** `monitoring.outage_page`, which failed once under TSan on an overloaded machine: the page said "4 up" for a moment after its node thawed, though another node was frozen.

**Cause.** A reading counted for a round and 4 s. A node that runs calls another down after 2 s of silence, but it counts that in its own ticks, so a node that froze for 2 to 5 s woke up with a reading that was both recent enough and wrong. The test's freeze lasts about 5 s, and so it nearly always passed.

**Options.** A shorter age would blank the page whenever a node takes its full 2 s to be given up on. Forgetting after any late tick would blank it during a storm, when grouping the incidents holds the thread.

**Fix.** The poller notes when its thread stood still for longer than its patience with other nodes, and nothing that was asked before that counts.

**Test.** `test_a_serving_node_that_froze_briefly_asks_again_before_it_answers` freezes it for 2.5 s. It failed without the fix. The test that found it is unchanged.

**Cost.** After such a stall the page waits for one round.
