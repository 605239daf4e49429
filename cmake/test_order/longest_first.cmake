# These take the longest, in one build or another. Started late, each would run on alone after the rest.
set_tests_properties(
  replication.RandomFaults.NothingCommittedIsChangedOrLostAndProgressResumes
  outside.promises_hold_under_faults
  changes.Change.KilledAfterAnyStepItIsFinishedByRunningItAgain
  PROPERTIES COST 3)
set_tests_properties(simulation.seeds PROPERTIES COST 2)
set_tests_properties(
  changes.RandomChange.EditsKeepThePromisesAndLoseOnlyWhatIsNamed
  changes.RandomChange.MovingEverythingEndsInTheSameStatesAsAPlainRestart
  install.cmake_test
  install.package_test
  net.Courier.DeliversEachFrameOnceAndInItsFlowsOrderOnAnyPath
  plan.Maxwaits.LongRingWithTooLittleDelayEnds
  recovery.Quota.AFullReceiverTakesOneMoreWindowAndThenItsSenderWaitsToo
  recovery.Resources.AFederateThatWaitsForLongKeepsItsBacklogOnDiskThroughAFailover
  recovery.Resources.AReceiverThatIsDownForTenMinutesCostsDiskAndNotMemory
  simulation.Simulator.ASeedGivesTheSameRunEveryTime
  PROPERTIES COST 1)
