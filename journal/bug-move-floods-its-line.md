# A move sent each portion again and again

**Found by** a model testing the copies from outside: `copies5-move-floods-its-line`. A log of 30 MiB was to cross a line of 100 Mbit/s. After 80 s and 800 MiB, the move had not ended.

**Cause.** The new holder repeats its request every 200 ms, and the leader answered each with the whole portion. If a portion took longer than that, its doubles delayed the next, which got more doubles. The leader's invitations waited behind them too, so the new holder took the move for abandoned and deleted what it had.

**Fix.** The requests stay, since they show that the new holder is alive. The leader sends a portion again only after a second and a further second for each 256 KiB, up to a minute, and then after twice as long each time.
A delay that only doubled from 200 ms would still have sent a 16 MB entry seven times at 8 Mbit/s. A short notice goes ahead of a large portion, and the new holder waits that much longer for the next invitation.

Reading predicted that a busy shard never moves across a round trip of 200 ms, and a test showed it. The leader required word that the log had been level within 200 ms, and that word is one or two round trips old. It now allows for the shortest round trip that it has seen, up to 500 ms.

**Tests.** `RetiredNode.EachEntryCrossesASlowLineOnceThoughOneTakesSeconds` and `ABusyCopyMovesAcrossALongRoundTrip` never ended their moves before the fix. `APortionThatIsLostIsSentAgain` guards the retry.

**Elsewhere.** Adding a node and a copy's return use the same filling.

**Cost.** A portion that is really lost now delays its move by at least a second, and not by 200 ms. The protocol has one more message.
