# After any change, a spool with a narrow certificate sent nothing

A model found it in the code while mending [renamed ports](bug-renamed-port-strands-spool.md), and showed it on three real nodes.

**How it showed.** A gate's certificate named one port. After a change that only added a subscriber, its spool failed for good with "may not publish to any port of shard 1".

**The cause.** After a change a spool also asks the keeper of its counts, which may be any shard with a port. That shard refused a spool's session unless the certificate had a port there, or any pool.

**The fix.** Whoever may publish somewhere may open a spool's session on any shard, as it may a named one. Each message is still checked against the certificate.

**The test** is `Permit.LetsASpoolAskAnyShardForItsCount`.

**The cost.** Such a client can open sessions on shards where it has no port.
