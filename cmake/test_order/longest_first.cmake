# After a first run ctest takes each other test's seconds for its cost, so these costs are higher than those.

# These need many slots at once, which come free together only at the start.
set_tests_properties(simulation.seeds simulation.cramped simulation.contradictions PROPERTIES COST 3000)
# These take the longest, in one build or another. Started late, each would run on alone after the rest.
set_tests_properties(
  changes.Change.KilledAfterAnyStepItIsFinishedByRunningItAgain
  devices.Pumps.ADriverThatTakesOverAMinuteToThrowAgainIsATrouble
  monitoring.outage_page
  monitoring.prometheus
  operations.LostNode.AShardOutlivesAllItsPlannedNodes
  operations.LostNode.ThatReturnsDropsItsOldLogAndGetsItsCopyBack
  outside.doctored_records_fail
  outside.promises_hold_under_faults
  port.kit
  python.sink_test
  recovery.Claims.GiveNoNumberTwoNamesThroughRandomVersionsCutsAndLostDisks
  replication.RandomFaults.NorWhenABenchHasVacatedPlacesToo
  replication.RandomFaults.NorWhenHeirsTakeOverFromLateLeaders
  replication.RandomFaults.NorWhilePlacesAreVacatedAndFilled
  replication.RandomFaults.NothingCommittedIsChangedOrLostAndProgressResumes
  spin.vacancy_holds
  PROPERTIES COST 2000)
set_tests_properties(
  bridge.full_shard
  bridge.odd_brokers
  changes.RandomChange.EditsKeepThePromisesAndLoseOnlyWhatIsNamed
  changes.RandomChange.MovingEverythingEndsInTheSameStatesAsAPlainRestart
  install.package_test
  monitoring.figures_page
  outside.a_fleet_is_billed_exactly_under_faults
  outside.power_cuts_with_other_code_or_a_lost_sender
  recovery.Resources.AFederateThatWaitsForLongKeepsItsBacklogOnDiskThroughAFailover
  recovery.Resources.AReceiverThatIsDownForTenMinutesCostsDiskAndNotMemory
  simulation.Simulator.ASeedGivesTheSameRunEveryTime
  PROPERTIES COST 1000)
