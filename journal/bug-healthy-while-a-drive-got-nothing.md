# `status` was healthy while a drive got no command

**Found by** a model testing the verdict from outside: `guards-healthy-while-drive-gets-nothing`. A guard wrote nothing, or a driver failed at every start, for 14 s.

**Cause.** Debt was found only where an input's frontier was old, and both of those keep their frontiers moving.

**Fix.** A sink with a budget and a `command_period` owes a command one period after its last step, or after the last start. That follows from the log, so a new leader finds it too, once the budget and 2 s have passed.

**Left.** A sink with no budget raises no trouble, though `why` names it. So `restart` also passes new code that starves it (`starved-drive-without-budget`), for which no fix was tried. A driver that keeps failing is no trouble by itself. That script's fault has since been [mended](applied-code.md#what-restart-passed).

**Not fixed: `guards-failover-clears-overdue`.** The pace of a client that tags is learned from eight equal gaps, by the leader alone. A follower could learn it in its replay, but a restart of a pinned node would lose it, so it must go into the snapshot, which is a change of format. Not learning it would give one verdict too, but would silence a true alarm. Nor is a budget that fails in every other second found yet.

**Test.** `Why.ASinkThatGetsNoCommandIsATroubleUnderEveryLeader`.
