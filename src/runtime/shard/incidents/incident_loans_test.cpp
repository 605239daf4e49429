#include "shard/incidents/incident_loans.hpp"

#include <gmock/gmock.h>

#include "storage/sim/sim_disk.hpp"
#include "storage/sim/sim_runner.hpp"

namespace tw::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Which excerpts a copy lends that has those of entries 3 and 6, with calm ones between.
std::vector<Index> lent_for(history::EntryRange missing) {
  storage::SimDisk disk;
  storage::SimRunner runner;
  storage::create_log(disk);
  const auto log = storage::open_log(disk, runner, storage::small_log_options());
  history::BatchHeader before;
  before.noted = 3;
  const history::IncidentPage page{{}, 9, {}, {{3, std::nullopt, {}}, {6, before, {}}}};
  log->append({.index = 1, .payload = std::make_shared<const Bytes>(to_bytes(page))});
  runner.run_all();
  std::vector<Index> lent;
  for (const history::Excerpt& excerpt : lend({{missing}}, *log).excerpts) lent.push_back(excerpt.index);
  return lent;
}

TEST(IncidentLoans, IncludeTheExcerptThatShowsAMissingStretchWasCalm) {
  EXPECT_THAT(lent_for({1, 5}), ElementsAre(3, 6));
  EXPECT_THAT(lent_for({1, 3}), ElementsAre(3));
  EXPECT_THAT(lent_for({7, 9}), IsEmpty());
}

}  // namespace
}  // namespace tw::shard
