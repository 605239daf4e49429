#include "replication/sim/random_faults.hpp"

#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

#include "base/error.hpp"

namespace tw::replication {
namespace {

std::uint64_t number_from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

// TAGWARDEN_FIRST_SEED and TAGWARDEN_SEEDS repeat a failure, or make a longer run.
sim::Tally run_seeds(sim::Backups backups, std::uint64_t usual_count,
                     sim::Repairs repairs = sim::Repairs::usual, sim::Heirs heirs = sim::Heirs::off,
                     sim::Hosts hosts = sim::Hosts::lose_power,
                     sim::Copies copies = sim::Copies::two_or_three) {
  const std::uint64_t first = number_from_environment("TAGWARDEN_FIRST_SEED", 1);
  const std::uint64_t count = number_from_environment("TAGWARDEN_SEEDS", usual_count);
  sim::Tally all;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    try {
      const sim::Tally one = sim::run_random_faults(seed, backups, repairs, heirs, hosts, copies);
      all.committed_under_faults += one.committed_under_faults;
      all.restores_from_benches += one.restores_from_benches;
      all.refills += one.refills;
      all.replacements += one.replacements;
      all.vouches += one.vouches;
      all.swaps_under_a_mark += one.swaps_under_a_mark;
      all.vacancies += one.vacancies;
      all.moves += one.moves;
      all.heirs_requests += one.heirs_requests;
    } catch (const Error& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
  fmt::print("{} restores from benches, {} refills, {} replacements, {} vouches, {} vacancies, {} moves\n",
             all.restores_from_benches, all.refills, all.replacements, all.vouches, all.vacancies, all.moves);
  EXPECT_GT(all.committed_under_faults, 100 * (count - 1)) << "the faults leave too little to check";
  return all;
}

TEST(RandomFaults, NothingCommittedIsChangedOrLostAndProgressResumes) {
  run_seeds(sim::Backups::untouched, 1000);
}

TEST(RandomFaults, NorWhenADiskIsSwappedForOneFromABench) {
  const sim::Tally all = run_seeds(sim::Backups::tried_out, 500);
  EXPECT_GT(all.refills, 0);
  EXPECT_GT(all.replacements, 0);
}

TEST(RandomFaults, NorWhilePlacesAreVacatedAndFilled) {
  const sim::Tally all = run_seeds(sim::Backups::untouched, 500, sim::Repairs::quick);
  EXPECT_GT(all.vacancies, 0);
  EXPECT_GT(all.moves, 0);
}

TEST(RandomFaults, NorWhenANewHolderWasFilledBeforeItGotItsPlace) {
  EXPECT_GT(run_seeds(sim::Backups::untouched, 300, sim::Repairs::filled_first).moves, 0);
}

TEST(RandomFaults, NorWhenABenchHasVacatedPlacesToo) {
  run_seeds(sim::Backups::tried_out, 500, sim::Repairs::quick);
}

TEST(RandomFaults, NorWhenHeirsTakeOverFromLateLeaders) {
  EXPECT_GT(run_seeds(sim::Backups::untouched, 300, sim::Repairs::usual, sim::Heirs::on).heirs_requests, 0);
  run_seeds(sim::Backups::untouched, 200, sim::Repairs::quick, sim::Heirs::on);
}

TEST(RandomFaults, NorWhenBootMarksMeetOldAndTriedDisks) {
  using enum sim::Hosts;
  EXPECT_GT(run_seeds(sim::Backups::untouched, 400, sim::Repairs::usual, sim::Heirs::on, stay_up)
                .swaps_under_a_mark,
            0);
  run_seeds(sim::Backups::tried_out, 300, sim::Repairs::usual, sim::Heirs::off, stay_up);
}

TEST(RandomFaults, NorWhenBootMarksMeetVacancies) {
  EXPECT_GT(run_seeds(sim::Backups::untouched, 400, sim::Repairs::quick, sim::Heirs::off, sim::Hosts::stay_up)
                .moves,
            0);
}

TEST(RandomFaults, NorAmongFiveCopies) {
  run_seeds(sim::Backups::untouched, 400, sim::Repairs::usual, sim::Heirs::off, sim::Hosts::lose_power,
            sim::Copies::five);
}

TEST(RandomFaults, NorAmongFiveWithHeirsAndBootMarks) {
  EXPECT_GT(run_seeds(sim::Backups::untouched, 200, sim::Repairs::usual, sim::Heirs::on, sim::Hosts::stay_up,
                      sim::Copies::five)
                .heirs_requests,
            0);
}

TEST(RandomFaults, NorAmongFiveWithDisksFromABench) {
  EXPECT_GT(run_seeds(sim::Backups::tried_out, 300, sim::Repairs::usual, sim::Heirs::off, sim::Hosts::stay_up,
                      sim::Copies::five)
                .restores_from_benches,
            0);
}

TEST(RandomFaults, NorWhileFiveCopiesMove) {
  EXPECT_GT(run_seeds(sim::Backups::untouched, 300, sim::Repairs::quick, sim::Heirs::off,
                      sim::Hosts::lose_power, sim::Copies::five)
                .moves,
            0);
}

TEST(RandomFaults, NorWhileFiveAreFilledFirstWithHeirsAndBootMarks) {
  EXPECT_GT(run_seeds(sim::Backups::untouched, 200, sim::Repairs::filled_first, sim::Heirs::on,
                      sim::Hosts::stay_up, sim::Copies::five)
                .moves,
            0);
}

TEST(RandomFaults, NorWhileFiveMoveBesideDisksFromABench) {
  EXPECT_GT(run_seeds(sim::Backups::tried_out, 200, sim::Repairs::quick, sim::Heirs::off,
                      sim::Hosts::lose_power, sim::Copies::five)
                .moves,
            0);
}

}  // namespace
}  // namespace tw::replication
