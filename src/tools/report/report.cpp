#include "report/report.hpp"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "audit/stored_history.hpp"
#include "audit/verifier.hpp"
#include "history/bookmarks.hpp"
#include "report/build.hpp"

namespace tw::report {
namespace {

/// Work that is released later than this may count as missing.
constexpr Duration open_for = std::chrono::seconds{60};
constexpr Duration closing_period = std::chrono::seconds{15};

}  // namespace

struct Watcher::State {
  State(const std::filesystem::path& data, bool verify)
      : folder(data),
        history({data}, verify),
        graph(history.plan()),
        paths(history.plan(), graph),
        locks(history.plan().shards.size()),
        past(history.plan(), graph) {
    readers.reserve(history.plan().shards.size());
    for (const ShardSpec& shard : history.plan().shards) readers.emplace_back(graph, shard, &paths);
    if (verify) verifier.emplace(history.plan());
  }

  /// Gathers what `take` makes of each shard's tally.
  std::vector<Tally> from_each(const std::function<Tally(Tally&)>& take) {
    std::vector<Tally> taken;
    for (ShardId shard = 0; shard < readers.size(); ++shard) {
      const std::lock_guard lock{locks[shard]};
      taken.push_back(take(readers[shard].tally()));
    }
    return taken;
  }

  void close(const RunRecord& run, Time until) {
    const std::vector<Tally> tallies = from_each([](const Tally& tally) { return tally; });
    past.close_budgets(tallies, run, until);
    const bool troubled = Past::has_too_much_trouble(tallies);
    const std::vector<Tally> trouble = from_each([&](Tally& tally) {
      Tally taken = troubled ? Past::take_trouble(tally, run, until) : Tally{};
      past.condense(tally, run, until);
      return taken;
    });
    if (troubled) past.close_incidents(trouble);
  }

  std::filesystem::path folder;
  audit::StoredHistory history;
  audit::Graph graph;
  Paths paths;
  std::vector<TallyReader> readers;
  std::vector<std::mutex> locks;  // For the readers.
  Past past;
  std::optional<audit::Verifier> verifier;
  std::optional<history::Bookmarks> bookmarks;
  audit::StoredHistory::Consumer consume = [this](ShardId shard, const storage::Entry& entry) {
    if (verifier) verifier->feed(shard, entry);
    if (bookmarks) bookmarks->place(shard, entry.index);
    const std::lock_guard lock{locks[shard]};
    readers[shard].feed(entry);
  };
  std::exception_ptr closing_failure;
  std::jthread closer;
};

Watcher::Watcher(const std::filesystem::path& data, bool verify, const std::filesystem::path& bookmarks)
    : state_(std::make_unique<State>(data, verify)) {
  if (verify) state_->bookmarks = history::Bookmarks::create(bookmarks, state_->readers.size());
  state_->history.follow(state_->consume);
}

Watcher::~Watcher() { state_->history.stop_following(); }

void Watcher::keep_closing(RunRecord planned, std::function<Time()> now) {
  state_->closer = std::jthread{
      [&state = *state_, run = std::move(planned), now = std::move(now)](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock{mutex};
        std::condition_variable_any never;
        try {
          while (!never.wait_for(lock, stop, closing_period, [&] { return stop.stop_requested(); })) {
            const Time until = slice_of(std::min(now(), run.stopped) - open_for);
            if (until > run.started + 2 * warm_up) state.close(run, until);
          }
        } catch (const std::exception&) {
          state.closing_failure = std::current_exception();
        }
      }};
}

nlohmann::ordered_json Watcher::finish(RunRecord run) {
  state_->closer = {};
  if (state_->closing_failure) std::rethrow_exception(state_->closing_failure);
  const audit::Violations of_copies = state_->history.finish(state_->consume);
  std::optional<audit::Findings> findings;
  if (state_->verifier) {
    findings = state_->verifier->finish(run.stop_completed);
    findings->violations.add(of_copies);
  }
  std::vector<Tally> tallies;
  tallies.reserve(state_->readers.size());
  for (TallyReader& reader : state_->readers) tallies.push_back(reader.take());
  run.absences = read_absences(state_->history.plan(), {state_->folder});
  return build(state_->history.plan(), state_->graph, tallies, run, std::move(findings), state_->past);
}

}  // namespace tw::report
