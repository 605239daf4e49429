# After a dead spot and a new address, a client heard nothing for half a minute

**Found by** a model testing from outside, with twelve subscribers on a host that lost its address for 3 or 4 s and got another. Now and then one got nothing for 25 to 40 s. Its tunnel exchanged hundreds of datagrams a second all that time, so the client took it for sound.

**How it was traced.** Two `Tunnel`s on a simulated clock, with a stream that stays dead after the cut. My first model had no pings during the cut and round trips of up to 6 ms, and none of 400 seeds stalled. With pings, their answers and a round trip of 0.2 ms, 8 of 400 never recovered in 40 s. One end of each repeated this at every other round trip:

1. It is on TCP, so it sends a trial datagram, and all its waiting bytes by the dead connection.
2. The echo comes, so it turns to datagrams, and sends a trial of a large one.
3. The peer's acknowledgement shows that the packet of step 1 is lost. Each of its pieces counts one more try. Some piece has reached seven, so it turns to TCP before it has sent any.

**Cause.** A piece's tries counted its failures on TCP as failures of datagrams. A dead spot leaves pieces with all counts from one to seven, and then one of them reaches seven in every round. On a sound connection the first packet by TCP ends that, which is why only a new address, or TCP's own backing off, showed it.

**Fix.** A piece that goes by TCP starts its count again.

| Option | Verdict |
|---|---|
| Call a tunnel stuck if no frame has come for a while | It would end the stall by a new handshake, after a timeout, and leave the loop in the links between nodes, which share this code. |
| Reset all counts at each echo | A path that passes trials and drops data would never get to TCP. |
| Close the tunnel when the address changes | A router that maps it anew shows the client nothing. |

**Test.** `TunnelEnds.AfterAnyDeadSpotDatagramsAloneCarryAllThatWaited` takes 300 new tunnels through a dead spot of random length and traffic, and fails at the 38th without the fix. My first forms of it kept one tunnel through 200 dead spots, and passed without the fix. With the fix, the slowest of the 400 seeds took 490 ms, and the slowest of twelve real subscribers and a publisher took 1.3 s in 20 roams.
