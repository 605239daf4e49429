# A slow stop buried itself in calls

**Found by** `Stop.CompletesThoughItsCalls...` under the sanitizers. That test was then switched off, and listed as `slow-stop-does-not-complete`. It runs again, with its limits unchanged.

**How it showed.** With 200 shards whose calls are answered one at a time, the stop made over a thousand calls, and often never proposed a tag. Slower calls show the same in a plain build.

**Cause.** Calls that begin together make their handshakes in step, so for a while none finishes. That looked like silence. The turnstile let 32 more in each 300 ms, and 16 links took a permit to search.
A search keeps a call and a spare to each of three copies, and renews them after 2 to 8 s. It kept its permit until it found a leader. Once the queue was longer than those limits, calls were given up before their second step, and the queue never emptied.

**Fix.** Every step of a handshake notes how long it waited. While that is longer than a link's patience, searches give their permits back. The turnstile's limit and a link's limits grow with that wait, so they follow the queue at any speed. A silent node makes no step, so it lengthens nothing.

| Each call takes | Before | With the first attempt | Now |
|---|---|---|---|
| 40 ms | 352 calls, 19 s | 1,247 calls, 73 s | 216 calls, 12 s |
| 80 ms | 808 calls, 80 s | Not complete | 216 calls, 22 s |
| 160 ms | Not complete | Not complete | 216 calls, 44 s |

These are single runs on a busy host.

**The wrong guess.** The first attempt counted a step as a sign of life, and only kept new searches from beginning. That was worse. A trace showed calls at the full rate for 45 s, and the code explains them by the 16 searches that had begun before the first slow step.

**Cost.** For 3 s after a slow handshake, a stop looks for a new leader with one call at a time.

**Left.** This is the coordinator's side alone. An overloaded node that does not answer or exit is another matter, and is not traced.

**Tests.** The one above, and `Stop.GivesUpNoCallThatIsOnlyQueuedBehindItsOthers`, whose calls take 120 ms, so that it fails without the fix in any build.
