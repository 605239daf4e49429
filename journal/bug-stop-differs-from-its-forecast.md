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

**Cost.** A client that needs over 2 s to promise progress past the stop now counts as silent.

**Left.** A quarantined federate with work due still holds the stop for its whole timeout, since `take_census` does not count its shard as at rest. A spare that hears a busy port and also a federate or a client's tags is still refused at the stop. An `apply` still waits once for a node that has just frozen.
