# A client on a slow or far line never got through

Found by models testing the clients from outside. All but the last came from fixed limits that took a line to be quick.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `clients/large-message-never-crosses-slow-line` | Pings wait behind the message, and 10 s without an answer ended the connection. | TCP's acknowledgements count as a sign of life. | `BadLine.AMessageThatTakesLongToCrossIsNotBegunAgain` |
| `processes/far-client-never-connects` | Each call had 2 s from the dial, and the first answer takes two round trips. | They count from the connection, and double up to 8 s with each call that is taken in vain. | `BadLine.ANodeThatTakesSecondsToAnswerIsReached` |
| `clients/subscriber-timeout-ten-seconds-late` | The timeout counted from when the connection was given up. | It counts from when the leader was first found silent. | `SilentLeader.*` |
| `processes/client-connects-to-itself-on-node-port` | The kernel gave the client the port of a node that was down, and the socket then blocked it. | Every dial sets `SO_REUSEADDR`, and one that reaches itself counts as refused. Nodes dial in the same way. | `BadLine.ANodeCanListenOnThePortThatTheKernelGaveToAClient` |

With the first fix alone, 1 MB at 600 kbit/s took 32 s and not 14. A spare connection that is answered now takes over only if the leader's own is still dead, since that begins the message again.
Scaling the limit by TCP's round trip was rejected: a proxy hides it.

**Cost.** A call that reaches no host is replaced after 4 s, not 2; a shard's spare still dials every 150 ms. A node allows 5 s for a handshake, which bounds the round trip.
