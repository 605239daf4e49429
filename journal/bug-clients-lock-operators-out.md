# Clients with few rights, or none, could lock the operators out

Closes `guards-idle-clients-lock-operators-out` and `guards-lookup-locks-everyone-out`. Found by a model testing the guards from outside.

## Idle clients

**How it showed.** With 4,096 idle connections to a node, `status` and `stop` were turned away.

**Cause.** The reserve for operators was kept only among open files. A thread's own limit came first, and was applied before anyone looked at who called.

**Fix.** Operators and nodes have 512 places beyond the clients' 4,096. Taking the reserve out of the 4,096 would have lowered a stated limit. Without keys every caller is the node's own user, and all count as operators.

**Test.** `Security.AFleetThatFillsAThreadLeavesRoomForOperators`, seen to fail first. The find's script spells protocol 2 by hand; with that one number raised it passes.

## A look-up

**How it showed.** One `subscribe` with 150,000 times `guard [7]`, with the space, held each node's directory thread for 35 s.

**Cause.** The limit on a question counted results, but three paths did work with no result to show for it.

| Pattern, 5,000 times, on 20,000 federates | Before | Cause | Now |
|---|---|---|---|
| `meter [M7]` | 10.8 s | The quick path knew only the exact spelling. The slow one sorts the bank. | It uses the one parser of patterns. |
| `meter[M7.. by 20000]` | 0.13 s | A range walked every key. | A question may step over 10 million keys. |
| `splitter.parts[7]` | 0.17 s | All 100,000 slots were listed, and then replaced by the one. | Only what is asked for is listed. |

The plain spelling takes 1.5 ms. Other work now follows the results, so the limit on those bounds it.
The first fix had a range jump to its next multiple. A model that tested it used nine-digit serial numbers as keys, so that each jump moved by one key and cost a search: 36 s again (`fix2-sparse-keys-lookup-locks-out`). So that work is counted instead.
A thread for operators would have left other clients waiting.

**Test.** `DirectoryWork.ANameCostsNoPassOverItsBankHoweverItIsSpelt` compares processor time with the plain spelling's. All three rows failed first.

**Left.** A question may still name a million ports, which is not cut short. The client then waits out its share of the thread.
