# The stop of an `apply` differed from its forecast

**Found by** models testing `apply --stop` from outside.

| Find | Cause | Fix | Test in `deployments` |
|---|---|---|---|
| `apply-stop-plans-for-retired-node` | After a module could not be shipped, the stop took the stored nodes. | There is one way into a stop. | `a_stop_plans_for_the_nodes_in_force` |
| `user5-apply-stop-halts-brakes-for-a-minute` | The stop waited out `--timeout` for a silent client. | After 2 s it takes place as soon as every shard is at rest. | `a_stop_does_not_wait_out_...` |
| `apply-stop-halts-port-for-foreseeable-refusal` | A forecast had no tag that work could be before. | Work counts if a silent client or a quarantine has held it for 3 s. | `a_backlog_is_foreseen` |
| `apply-stop-with-spare-refused-under-traffic` | A port tags messages until its node exits, and the spare passed them over. | A spare that hears only such ports begins after those messages. | `a_stop_puts_a_spare_in_use_under_traffic` |
| `record6-stop-makes-abandoned-apply` | Any order to exit began a prepared change. | Any but that of the `apply` withdraws it. | `a_plain_stop_does_not_make_...` |
| `stress5-pause-blames-sound-disk` | A forecast compared disks that were read at different moments. | Only the stop itself compares them. | `Apply.ForeseesAChangeFromDisks...` |

A plain cap on the stop's length was rejected: on a slow host it would cut off work that can be done, and the change would be refused. For the same reason a forecast counts no work that is merely late.

The first fix of the forecast was incomplete, as a model testing it from outside found: `apply-stop-halts-port-for-foreseeable-refusal` still showed. Work of the last second was left out, and that second ended with the shard's own last entry. A quiet shard logs only every 10 s, and the test asked until it was refused. Now the second ends with the latest entry in any of the node's logs, as read before the shards are. The latest time of all exports was rejected, since a shard that was read earlier would seem to be behind. The test is `a_backlog_is_foreseen_in_a_shard_that_has_been_quiet_since`.

**Cost.** A client that needs over 2 s to promise progress past the stop now counts as silent.

**Left.** If every shard of a node is quiet, a backlog can still go unforeseen for about 10 s more. A quarantined federate with work due still holds the stop for its whole timeout, since `take_census` does not count its shard as at rest. A spare that hears a busy port and also a federate or a client's tags is still refused at the stop. An `apply` still waits once for a node that has just frozen.
