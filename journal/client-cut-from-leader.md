# A client that reaches the followers but not the leader

Such a client got nothing for as long as the cut lasted, while the cluster was healthy and saw no reason to move the lead.

| Design | Verdict |
|---|---|
| The client asks a follower to take the lead | Any client could depose a leader, two clients with different cuts would pass it to and fro, and a pinned shard cannot move. |
| A follower serves subscriptions from its committed log | Publishers and acknowledgements still need the leader. |
| A follower's node splices the client's bytes to the leader's port | TLS would stay end to end. But it needs a handshake in mid-fault and a second path for datagrams, and the leader counts failed calls by address. |
| **A follower passes frames on over its line to the leader** | Taken, as `shard/serve/proxy`. The client's tunnel is there already, and a needless detour touches one client. |

Three things stood in the way of the last.

- **That line may lose frames.** Each call numbers its frames, and both ends send a receipt four times a second, so that a lost last frame shows too. A gap ends the call with `NotLeader`, from which every client already recovers.
- **Permits.** The follower sends the client's permit when the call opens, and the leader judges each request by it.
- **Rations.** The leader's are kept by its transport, which never sees these clients. So together they get a quarter of its thread, and a call that has 32 MiB untaken is ended. One greedy client can therefore disturb the others that take the same detour.

A client takes the detour after half a second in which a follower names a leader whose host gives no sign. A host that answers slowly is busy, and more traffic would not help it.
The way back needed nothing new: the client already has a standing question at each copy, and the leader answers it as soon as the line heals.

The first version passed in the simulator and served no real client. A node answers many clients' pings with one answer, so the ping that should have found the leader never left the follower.

So the client is served, but it misses about 0.7 s first. ea2f285 took the detour within a tick, by learning each leader's rhythm, and had needless detours whenever a host was busy.
