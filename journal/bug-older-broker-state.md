# Open: a broker that goes back to an older state counts as no gap

**Found by** a model testing the clients from outside: `older-broker-state-is-no-gap`. Mosquitto confirmed nine messages while the bridge was down, and was killed before its half-hourly save.

The messages were only ever in the broker's memory, so no bridge can save them. Nor can a bridge always tell. If the broker saved after the bridge had left, it comes back in the very state that a clean restart with no messages would give. Two partial signs were worked out, and neither was built.

| Sign | Why not |
|---|---|
| A numbered marker in the session, whose number the shard keeps | It would pass the script, if it were renewed as the bridge exits. But it misses a save after that exit, and the exit would wait for a shard that is down. To see other crashes it must be renewed all the time, and each cut renewal is a false gap. |
| `$SYS/broker/uptime` | It shows every restart, though most lose nothing, and sites often deny the topic. |
