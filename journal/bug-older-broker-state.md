# A broker that went back to an older state counted as no gap

**Found by** a model testing the clients from outside: `older-broker-state-is-no-gap`. Mosquitto confirmed nine messages while the bridge was down, and was killed before its half-hourly save.

The messages were only ever in the broker's memory, so no bridge can save them. Nor can a bridge always tell. If the broker saved after the bridge had left, it comes back in the very state that a clean restart with no messages would give. Two partial signs were worked out, and neither was built.

| Sign | Why not |
|---|---|
| A numbered marker in the session, whose number the shard keeps | It would pass the script, if it were renewed as the bridge exits. But it misses a save after that exit, and the exit would wait for a shard that is down. To see other crashes it must be renewed all the time, and each cut renewal is a false gap. |
| `$SYS/broker/uptime` | It shows every restart, though most lose nothing, and sites often deny the topic. |

## Why no bridge can know

Take two histories. In both, the bridge stops, and the broker then saves.

1. A device sends nine messages, which the broker confirms. The broker is killed, and starts again.
2. No device sends anything. The broker is killed, and starts again.

The broker starts from the same file in both. The bridge was away, so it and the shards have stored the same too. All that the next bridge can ask of either has the same answer, but only the first history has a gap. So a bridge either misses that gap, or counts one that is none. A marker cannot help, since any marker was written before the save. Only the device knows, and the manual tells it to send again.

Both were run on Mosquitto 2.0.11, with the known issue's script and its save moved behind the bridge's exit. The nine messages left `mosquitto.db` the same, byte for byte, and the bridge saved and printed the same in both runs. So the marker would show only a crash that goes back to before the bridge's exit, as in the script, and would save no message.

## What that leaves possible

A second model checked the argument. It assumes that the bridge has only MQTT, and not the broker's files or log, and that the payloads carry nothing from which a gap follows. It holds whenever the broker last saved: the twin history has the same kill, and no reading in the lost stretch. So no bridge can tell *whether* such readings were lost. Two things remain possible.

- If the broker last saved before the bridge left, a marker could show that it has gone back, as a forgotten session shows today. That would not say whether anything was lost, and a later save would hide it. It is not built.
- The device's later messages can differ between the two histories, if it numbers them. That is the fix.

I first wrote that such a warning must follow every clean restart, which the two histories do not show, and moved the script's save behind the bridge's exit. The second reader had both undone.

## A route's `sequence`

A route names the field that its device counts up. The shard commits each topic's last number with the message, and counts every saved message that does not follow it. The bridge asks for those counts after each such round, and tells of new jumps before it acknowledges.

| Option | Verdict |
|---|---|
| Keep the last numbers in the bridge | The loss comes while the bridge is away. |
| Keep them in a file beside the bridge | A bridge on another host lacks it, and it is not committed with the message, so each crash makes a false gap or hides one. |
| Store them in the shard, and let the bridge judge | It cannot tell a resend from a reboot, since only the shard knows the ids. Ignoring a fall would leave a rebooted device unguarded until it passed its old number. |
| Put the jumps in the receipt | A receipt may be lost with its leader. |
| Ask only after a round that looks irregular | It saves a commit for each round, but must foresee what the node leaves out as repeated, expired or refused. Not built. |
| One sequence for each port | A wildcard brings many devices to one port. |
| Forget the quietest topic when the table is full | Its next message would pass for a first one, and hide a gap. |

A bridge that is killed between the commit and its word leaves the message unacknowledged. So the next bridge tells of an inherited jump if that message comes again. That may tell one twice, which is the safe side.

**Cost.** One more commit for each round of up to 256 such messages, and 44 bytes in the log for each. Format 6 has the table in `Session` and `Checkpoint`. Routes with no `sequence` pay one byte in each request.

**Tests.** `BridgeSequences` in tests/mqtt, one of which mixes jumps with crashes of the bridge and the nodes and with a change. `WithoutOneABrokerThatHasLostReadings...` runs both histories with no `sequence`, and finds the same counts.
