// Runs the simulator over a range of seeds. Each has a process of its own, so that one that aborts or spins
// is reported like any other failure.

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>
#include <thread>

#include "base/error.hpp"
#include "simulation/run.hpp"

namespace tw::simulation {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Failure, checker, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, failures, counts)

namespace {

struct Options {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
  std::uint64_t most_failures = 10;
  rlim_t cpu_seconds = 300;
  Detail detail;
  bool lying_disks = false;
  bool tampered_applies = false;
  std::set<std::string> expected;  // Checkers that must fail.
};

struct Job {
  std::uint64_t seed = 0;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> outcome{std::tmpfile(), std::fclose};
};

pid_t launch(const Job& job, const Options& options) {
  std::fflush(stdout);
  const pid_t child = job.outcome ? ::fork() : -1;
  if (child < 0) throw Error("cannot start a process: {}", std::strerror(errno));
  if (child > 0) return child;
  const rlimit cpu_seconds{options.cpu_seconds, options.cpu_seconds + 1};
  ::setrlimit(RLIMIT_CPU, &cpu_seconds);
  const Disks disks = options.lying_disks ? Disks::lying : Disks::honest;
  const Applies applies = options.tampered_applies ? Applies::tampered : Applies::honest;
  fmt::print(job.outcome.get(), "{}",
             nlohmann::json(run_seed(job.seed, options.detail, disks, applies)).dump());
  std::exit(0);
}

Outcome collect(const Job& job, int status) {
  if (WIFSIGNALED(status)) return {.failures = {{"abort", ::strsignal(WTERMSIG(status))}}};
  if (status != 0) return {.failures = {{"abort", fmt::format("exit status {}", WEXITSTATUS(status))}}};
  if (std::fseek(job.outcome.get(), 0, SEEK_SET) != 0) throw Error("cannot read a seed's outcome");
  return nlohmann::json::parse(job.outcome.get()).get<Outcome>();
}

int explore(const Options& options) {
  const auto start = std::chrono::steady_clock::now();
  std::map<pid_t, Job> jobs;
  std::map<std::string, std::uint64_t> counts;
  std::uint64_t started = 0;
  std::uint64_t failed = 0;
  std::set<std::string> awaited = options.expected;
  const auto more = [&] {
    return started <= options.last - options.first &&
           (options.expected.empty() ? failed < options.most_failures : !awaited.empty());
  };
  while (more() || !jobs.empty()) {
    if (more() && jobs.size() < options.jobs) {
      Job job{options.first + started++};
      const pid_t child = launch(job, options);
      jobs.emplace(child, std::move(job));
      continue;
    }
    int status = 0;
    const auto done = jobs.extract(::wait(&status));
    if (!done) continue;
    const Outcome outcome = collect(done.mapped(), status);
    for (const auto& [what, count] : outcome.counts) counts[what] += count;
    for (const Failure& failure : outcome.failures) {
      if (options.expected.empty() || awaited.erase(failure.checker) > 0)
        fmt::print("seed {} fails [{}] {}\n", done.mapped().seed, failure.checker, failure.text);
    }
    failed += outcome.failures.empty() ? 0 : 1;
  }
  for (const auto& [what, count] : counts) fmt::print("{:>14}  {}\n", count, what);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  fmt::print("{} seeds in {:.1f} s, {} failed\n", started, took.count(), failed);
  for (const std::string& checker : awaited) fmt::print("[{}] never failed\n", checker);
  if (!options.expected.empty()) return awaited.empty() ? 0 : 1;
  if (failed > 0) fmt::print("To see one again: tagwarden-sim --seeds SEED --verbose\n");
  return failed > 0 ? 1 : 0;
}

void read_seeds(const std::string& text, Options& options) {
  std::smatch numbers;
  if (!std::regex_match(text, numbers, std::regex{R"((\d{1,18})(\.\.(\d{1,18}))?)"}))
    throw Error("--seeds takes a number or a range such as 1..1000, not \"{}\"", text);
  options.first = std::stoull(numbers[1]);
  options.last = numbers[3].matched ? std::stoull(numbers[3]) : options.first;
  if (options.last < options.first) throw Error("the range {} has no seeds", text);
}

int run(int count, char** arguments) {
  CLI::App app{"Runs random federations under random faults, and checks every promise."};
  Options options;
  std::string seeds = "1..1000";
  app.add_option("--seeds", seeds, "One seed, or FIRST..LAST")->capture_default_str();
  app.add_option("--jobs", options.jobs, "How many to run at once")->check(CLI::Range(1, 512));
  app.add_option("--most-failures", options.most_failures, "Start no more after this many")
      ->check(CLI::PositiveNumber);
  app.add_option("--cpu-seconds", options.cpu_seconds, "A seed that needs more fails")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  app.add_flag("--verbose", options.detail.story, "Print the federation, each fault and each takeover");
  app.add_flag("--history", options.detail.history, "Print the committed records");
  app.add_flag("--lying-disks", options.lying_disks,
               "Call entries synced too early, to see the checkers fail");
  app.add_flag("--tampered-applies", options.tampered_applies,
               "Alter the spans and holds that apply sends, likewise");
  app.add_option("--expect", options.expected, "Succeed as soon as each of these checkers has failed");
  CLI11_PARSE(app, count, arguments);
  read_seeds(seeds, options);
  if (options.detail.story || options.detail.history) options.jobs = 1;
  return explore(options);
}

}  // namespace
}  // namespace tw::simulation

int main(int count, char** arguments) {
  try {
    return tw::simulation::run(count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tagwarden-sim: %s\n", error.what());
    return 2;
  }
}
