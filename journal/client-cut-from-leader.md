# A client that reaches the followers but not the leader

`stress-k31-client-cut-from-leader` is open, and its test is `load/client-cut-from-leader`. These designs were weighed, and none was built.

| Design | What stands in the way |
|---|---|
| The client asks a follower to take the lead | Any client could depose a leader, two clients with different cuts would pass it to and fro, and a pinned shard cannot move. |
| A follower serves subscriptions from its committed log | Publishers and acknowledgements still need the leader. |
| A follower passes frames on over its link to the leader | That link may lose frames, and a client's must arrive in order or end the connection. Permits and rations would have to travel too. |
| A follower's node splices the client's bytes to the leader's port | The likeliest: TLS stays end to end, and the leader needs no change. But the leader counts failed calls by address, so one client could have the follower's own calls turned away. |

The last needs a new purpose in the handshake, seats for the spliced connections, and a way for the leader to count them by the client's certificate. The client would dial its spare that way when a follower names a leader that it has not reached for half a second.
