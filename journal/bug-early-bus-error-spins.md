# A node that got SIGBUS as it started spun for good

**Found by** `EverySignal.AtAnyMomentLeavesNoDeviceRunning`, which once waited in vain for an exit. A loop that sent SIGBUS in a node's first 40 ms showed it within ten starts. 9,000 starts with SIGSEGV had shown nothing.

**Cause.** The handler that names files which are cut short raised the signal again, and relied on `SA_RESETHAND` to die of it. While the modules load, the trap's handler is in place and calls that one, so nothing was reset.

**Fix.** It sets the default action itself. The trap's later handler already did. It costs nothing.

**Test.** `CutFiles.ABusErrorThatALaterHandlerPassesOnEndsTheProcess` failed before.
