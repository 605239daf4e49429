# These need many slots at once, which come free together only at the start.
set_tests_properties(simulation.seeds simulation.cramped simulation.contradictions PROPERTIES COST 3)
# These take the longest, in one build or another. Started late, each would run on alone after the rest.
set_tests_properties(
  replication.RandomFaults.NothingCommittedIsChangedOrLostAndProgressResumes
  outside.promises_hold_under_faults
  outside.doctored_records_fail
  changes.Change.KilledAfterAnyStepItIsFinishedByRunningItAgain
  devices.Pumps.ADriverThatTakesOverAMinuteToThrowAgainIsATrouble
  monitoring.outage_page
  monitoring.prometheus
  python.sink_test
  PROPERTIES COST 2)
set_tests_properties(
  bridge.full_shard
  changes.RandomChange.EditsKeepThePromisesAndLoseOnlyWhatIsNamed
  changes.RandomChange.MovingEverythingEndsInTheSameStatesAsAPlainRestart
  install.package_test
  monitoring.figures_page
  outside.power_cuts_with_other_code_or_a_lost_sender
  recovery.Resources.AFederateThatWaitsForLongKeepsItsBacklogOnDiskThroughAFailover
  recovery.Resources.AReceiverThatIsDownForTenMinutesCostsDiskAndNotMemory
  simulation.Simulator.ASeedGivesTheSameRunEveryTime
  PROPERTIES COST 1)
