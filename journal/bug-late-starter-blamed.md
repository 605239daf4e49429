# A node that had only started late was blamed for two others' deaths

**Found by** a model that checked a [wait in a browser test](rare-failures.md) (`late-starter-blamed-for-outage`). `incidents` said `n0 and n1 and n2: down`, and n2 was up.

**Cause.** A node's troubles with under 500 ms between them are one outage. So its death joined its late start, and took over the nodes that had been away then.
A simulated test showed a second way: the first timeouts after the deaths went to the start's aftermath, as long as that was the longer outage.

**Fix.** A node that has come back and goes again, with other nodes than before, begins a new outage. And a lost majority that lasts comes before any aftermath.

To begin a new outage at every return would list a node that flaps once for each time. To do so whenever the others differ, with no return between, would part a death's failovers from its standstill.

In 1,500 simulated starts in random order, with two deaths 20 to 800 ms later, the two always had an incident that named them alone. In 41 there was also one for the late starters, as often after 800 ms as after 20.

**Cost.** None.

**Tests.** `IncidentsOfCopies.ANodeThatOnlyStartedLateIsNotBlamedForTheNextOutage` failed before, in both ways. The browser test has lost its wait.
