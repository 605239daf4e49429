# A renamed port stranded a spool's moves

A model testing the spool from outside found it (`renamed-port-strands-spool`).

**How it showed.** A move was spooled while a change renamed `moves` to `lifts`. The old name had no port, and the file refused the new one.

**The cause.** A file was bound to one name for good, though a change already leaves the counts of a removed port with a keeper.

**The fix.** A file that is opened for another port or pool of the same holder asks the federation. If that is its own, lacks the old name and has the new one with the same type, the file takes the new name. It remembers its former names, and asks their shards for counts too, since a restore can bring such a port back beside the new one.

| Option | Why not |
|---|---|
| Take any name, and judge it at the next connection | A file that was mixed up with another would take that port's messages meanwhile. |
| Record renames in the change | To a change, a rename is one port removed and another added. |

**The test** is `Spools.MovesFollowARenamedPortAndPoolAndFindTheWayBack`, in tests/clients.

**The cost.** Opening a file for a wrong port waits for a connection before it is refused. The notes of spool format 2 have one more field.
