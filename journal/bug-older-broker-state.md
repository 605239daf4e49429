# Open: a broker that goes back to an older state counts as no gap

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

## What this does not show

A second model read the argument. It holds for exact detection, but it does not show that no cautious warning is possible. The bridge could say that there may be a gap, as it does for a queue that it misses, and the promise allows that. The known issue's own script saves before the bridge's exit, so a marker could detect that case. Neither was built, so the issue is open and not proved unfixable.
