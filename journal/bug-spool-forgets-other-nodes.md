# A running spool forgot the nodes that it had learnt of

**Found by** a model testing the clients from outside (`clients-spool-forgets-other-nodes`). A spool was given one address, as in the manual, and that node died. It went on at the others until its next error, such as a force-off or a full pool. From then on it sent nothing, and billing waited for it.

**Cause.** After each error it called the program's `connect`, whose new client knows only the first addresses.

**Fix.** If no node answers there, it connects with all the nodes that its last connection knew, and keeps to those for as long as they take it. Trying them first was the other option. But the program's function may name a restored federation or a new certificate, so it keeps the first word.

**Test.** `Spools.OneThatWasGivenADeadNodesAddressConnectsAgainAtTheOthers`, which fails without the fix.

**Cost.** The first such error costs one client timeout, which is 30 s by default. A program that starts again knows only what it is given, as any client does.
