# These compute for minutes, and `./dev test --all` gives them only the time that other tests leave.
set_tests_properties(
  recovery.Claims.GiveNoNumberTwoNamesThroughRandomVersionsCutsAndLostDisks
  replication.RandomFaults.NorWhenABenchHasVacatedPlacesToo
  replication.RandomFaults.NorWhenADiskIsSwappedForOneFromABench
  replication.RandomFaults.NorWhenANewHolderWasFilledBeforeItGotItsPlace
  replication.RandomFaults.NorWhenHeirsTakeOverFromLateLeaders
  replication.RandomFaults.NorWhilePlacesAreVacatedAndFilled
  replication.RandomFaults.NothingCommittedIsChangedOrLostAndProgressResumes
  spin.vacancy_holds
  PROPERTIES TIMEOUT 1800)
