#pragma once

// Runs the real program on the counting module, in a scratch folder.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/start_dir.hpp>
#include <filesystem>
#include <fstream>
#include <list>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "base/scratch_directory.hpp"

namespace tw::test {

namespace fs = std::filesystem;
using Arguments = std::vector<std::string>;

inline std::string read_text(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream{path}.rdbuf();
  return text.str();
}

/// Throws if `done` does not come true in far more time than it could need.
inline void await(const std::string& what, const std::function<bool()>& done) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{90};
  while (!done()) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("gave up waiting for " + what);
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
}

/// One run of the program. It is killed if it outlives this.
class Program {
 public:
  /// `wrapper` is a command that becomes the program, such as `env` with some settings.
  Program(const fs::path& folder, const std::string& name, const Arguments& arguments, Arguments wrapper = {})
      : out_(folder / (name + ".out")),
        err_(folder / (name + ".err")),
        child_("/usr/bin/env", boost::process::args = command_line(std::move(wrapper), arguments),
               boost::process::start_dir = folder.string(), boost::process::std_out > out_.string(),
               boost::process::std_err > err_.string()) {}

  [[nodiscard]] std::string out() const { return read_text(out_); }
  [[nodiscard]] std::string err() const { return read_text(err_); }
  [[nodiscard]] pid_t pid() const { return child_.id(); }
  void signal(int number) const {
    ::kill(pid(), number);
    // The other threads run on until the one that got the signal has been scheduled.
    siginfo_t state{};
    if (number == SIGSTOP) ::waitid(P_PID, static_cast<id_t>(pid()), &state, WSTOPPED | WEXITED | WNOWAIT);
  }

  void await_text(const std::string& text) const {
    await(text, [&] { return (out() + err()).find(text) != std::string::npos; });
  }

  int exit_code() {
    await("an exit", [&] { return !child_.running(); });
    return child_.exit_code();
  }

 private:
  static Arguments command_line(Arguments words, const Arguments& arguments) {
    words.emplace_back(TAGWARDEN);
    words.insert(words.end(), arguments.begin(), arguments.end());
    return words;
  }

  fs::path out_;
  fs::path err_;
  boost::process::child child_;
};

class ProcessTest : public testing::Test {
 protected:
  ProcessTest() { write_federation(); }

  ~ProcessTest() override {
    for (const Program& program : programs_) {
      if (HasFailure()) fmt::print("--- process {} ---\n{}", program.pid(), program.err());
    }
  }

  /// Each federate is on another node than the one before it, as far as there are nodes.
  void write_federation(const std::string& counter_settings = "") const {
    std::ofstream{folder_ / "counting.toml"} << fmt::format(R"(
module = "{}"

[federate.counter]
type = "Counter"
{}

[federate.adder]
type = "Adder"

[federate.printer]
type = "Printer"

[[connect]]
from = "counter"
to = "adder"
apart = true

[[connect]]
from = "adder"
to = "printer"
apart = true

[budget.print]
federates = "printer"
within = "50ms"
)",
                                                            COUNTING_MODULE, counter_settings);
  }

  Program& start(const Arguments& arguments) {
    return programs_.emplace_back(folder_, std::to_string(programs_.size()), arguments,
                                  std::exchange(next_wrapper_, {}));
  }

  void expect_refusal(const Arguments& arguments, const std::string& cause) {
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), 1);
    EXPECT_THAT(program.err(), testing::HasSubstr(cause));
  }

  /// How many tags have been printed by any process. Each must have had the next sum, and only ever that.
  std::uint64_t sums_printed() const {
    std::map<std::int64_t, std::set<std::uint64_t>> sums;
    for (const Program& program : programs_) {
      std::istringstream lines{program.out()};
      for (std::string line, word; std::getline(lines, line);) {
        std::int64_t tag = 0;
        std::uint64_t sum = 0;
        if (std::istringstream{line} >> word >> tag >> sum && word == "sum") sums[tag].insert(sum);
      }
    }
    std::uint64_t count = 0;
    for (const auto& [tag, printed] : sums) {
      ++count;
      if (printed == std::set{count * (count + 1) / 2}) continue;
      ADD_FAILURE() << "sum number " << count << ", at " << tag << " ns, is "
                    << testing::PrintToString(printed);
      break;
    }
    return count;
  }

  ScratchDirectory scratch_;
  fs::path folder_ = scratch_.path();
  std::list<Program> programs_;
  Arguments next_wrapper_;  // For the next program that is started.
};

}  // namespace tw::test
