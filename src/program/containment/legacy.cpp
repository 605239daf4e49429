#include "containment/legacy.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "containment/dismissal.hpp"
#include "os/own_process.hpp"
#include "os/priority.hpp"

namespace tw::containment {
namespace {

constexpr const char* variable = "TAGWARDEN_LEGACY_FD";
constexpr const char* start_variable = "TAGWARDEN_LAST_START_FD";

enum class Kind : std::uint32_t {
  convicted,
  pardoned,
  kept,
  driver_crashes,
  requested,
  occasion,
  started,
  replaced,
  in_terminal,
  dated,
  suspected,
  unloadable,
  change
};

template <class Record, class Visit>
void read_each(int file, Visit visit) {
  Record record;
  for (off_t at = 0; ::pread(file, &record, sizeof record, at) == sizeof record; at += sizeof record)
    visit(record);
}

template <class Record>
std::vector<Record> read_all(int file) {
  std::vector<Record> records;
  read_each<Record>(file, [&](const Record& record) { records.push_back(record); });
  return records;
}

Bytes read_whole(const storage::Descriptor& file) {
  Bytes bytes(static_cast<std::size_t>(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0)));
  return ::pread(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes) ? bytes : Bytes{};
}

/// They and their pending signals outlast `execve`, and their handlers do not.
void stop_interval_timers() {
  const itimerval never{};
  for (const auto timer : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) ::setitimer(timer, &never, nullptr);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGALRM, SIGVTALRM, SIGPROF}) ::sigaddset(&signals, signal);
  const timespec at_once{};
  while (::sigtimedwait(&signals, nullptr, &at_once) > 0) continue;
}

}  // namespace

/// An upgrade hands these to the next release, and going back to the last. So their layout must stay.
struct Legacy::Record {
  Kind kind{};
  std::uint32_t subject = 0;  // A federate or a shard.
  std::uint32_t detail = 0;   // An offence, an occasion or a count.
  KeptLog log;
  CodeId code = unknown_code;
  order::BarDate date;
};

Legacy::Legacy(std::optional<int> status_fd)
    : file_(::memfd_create("tagwarden-legacy", MFD_CLOEXEC)),
      start_file_(::memfd_create("tagwarden-start", MFD_CLOEXEC)),
      first_folder_(::open(".", O_PATH | O_CLOEXEC)),
      status_fd_(status_fd),
      next_program_(os::own_program) {
  os::installed_program();  // Before an installer can rename the file.
  if (!file_ || !start_file_ || ::fcntl(file_.get(), F_SETFL, O_APPEND) != 0)
    throw Error("cannot make a file in memory: {}", std::generic_category().message(errno));
  if (const char* number = std::getenv(start_variable)) {
    last_start_ = read_whole(storage::Descriptor{std::stoi(number)});
    has_started_ = !last_start_.empty();
    ::unsetenv(start_variable);
  }
  if (const char* number = std::getenv(variable)) {
    const storage::Descriptor inherited{std::stoi(number)};
    std::vector<Record> records = read_all<Record>(inherited.get());
    if (std::ranges::count(records, Kind::requested, &Record::kind) > 0)
      std::erase_if(records, [](const Record& record) { return record.kind == Kind::unloadable; });
    for (const Record& record : records) {
      if (record.kind == Kind::kept) {
        kept_[record.subject] = record.log;
      } else if (record.kind == Kind::requested) {
        last_start_.clear();
      } else {
        append(record);
      }
    }
    append({Kind::replaced});
    ::unsetenv(variable);
    inherited_ = true;
    while (::waitpid(-1, nullptr, WNOHANG) > 0) continue;  // Nobody else knows of the children that it left.
  }
  if (!inherited_ && storage::Descriptor{::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)})
    append({Kind::in_terminal});

  arguments_ = os::own_arguments();
  for (char** entry = environ; *entry != nullptr; ++entry) environment_.emplace_back(*entry);
  environment_.push_back(fmt::format("{}={}", variable, file_.get()));
  environment_.push_back(fmt::format("{}={}", start_variable, start_file_.get()));
  argv_ = os::pointers_to(arguments_);
  envp_ = os::pointers_to(environment_);
}

void Legacy::append(const Record& record) { std::ignore = ::write(file_.get(), &record, sizeof record); }

bool Legacy::began_in_terminal() const {
  return std::ranges::count(read_all<Record>(file_.get()), Kind::in_terminal, &Record::kind) > 0;
}

void Legacy::convict(const Verdict& verdict) {
  tainted_ = true;
  append({Kind::convicted, verdict.federate, static_cast<std::uint32_t>(verdict.offence)});
  append({Kind::occasion, verdict.federate, static_cast<std::uint32_t>(verdict.occasion)});
}

void Legacy::date_verdict(FederateId federate, order::BarDate date) {
  append({.kind = Kind::dated, .subject = federate, .date = date});
}

void Legacy::pardon(FederateId federate) { append({Kind::pardoned, federate}); }

void Legacy::keep(ShardId shard, KeptLog log) { append({.kind = Kind::kept, .subject = shard, .log = log}); }

std::optional<KeptLog> Legacy::kept(ShardId shard) const {
  const auto found = kept_.find(shard);
  return found == kept_.end() ? std::nullopt : std::optional{found->second};
}

void Legacy::set_change(std::uint64_t token) { append({.kind = Kind::change, .code = token}); }

std::uint64_t Legacy::change() const {
  std::uint64_t token = 0;
  for (const Record& record : read_all<Record>(file_.get())) {
    if (record.kind == Kind::change) token = record.code;
  }
  return token;
}

std::vector<Verdict> Legacy::verdicts() const {
  std::map<FederateId, Verdict> standing;
  for (const Record& record : read_all<Record>(file_.get())) {
    if (record.kind == Kind::convicted)
      standing[record.subject] = {record.subject, static_cast<Offence>(record.detail)};
    if (record.kind == Kind::occasion && standing.contains(record.subject))
      standing[record.subject].occasion = static_cast<order::Occasion>(record.detail);
    if (record.kind == Kind::dated && standing.contains(record.subject))
      standing[record.subject].date = record.date;
    if (record.kind == Kind::pardoned) standing.erase(record.subject);
  }
  std::vector<Verdict> verdicts;
  verdicts.reserve(standing.size());
  for (const auto& [federate, verdict] : standing) verdicts.push_back(verdict);
  return verdicts;
}

// One fault can fail several calls, as when a fail-safe waits for the lock of a delivery that hangs.
std::uint32_t Legacy::convictions(FederateId federate) const {
  std::uint32_t count = 0;
  bool counted = false;
  for (const Record& record : read_all<Record>(file_.get())) {
    if (record.kind == Kind::replaced) counted = false;
    if (record.subject != federate) continue;
    if (record.kind == Kind::convicted && !std::exchange(counted, true)) ++count;
    if (record.kind == Kind::pardoned) {
      count = 0;
      counted = false;
    }
  }
  return count;
}

void Legacy::note_unloadable(std::uint64_t file, Offence offence) {
  append({.kind = Kind::unloadable, .detail = static_cast<std::uint32_t>(offence), .code = file});
  // It has not got as far as a start of its own.
  if (::lseek(start_file_.get(), 0, SEEK_END) == 0 && !last_start_.empty())
    std::ignore = ::write(start_file_.get(), last_start_.data(), last_start_.size());
}

std::map<std::uint64_t, Offence> Legacy::unloadable() const {
  std::map<std::uint64_t, Offence> all;
  for (const Record& record : read_all<Record>(file_.get())) {
    if (record.kind == Kind::unloadable) all[record.code] = static_cast<Offence>(record.detail);
  }
  return all;
}

void Legacy::set_driver_crashes(FederateId port, std::uint32_t count) {
  append({Kind::driver_crashes, port, count});
}

std::uint32_t Legacy::driver_crashes(FederateId port) const {
  std::uint32_t count = 0;
  for (const Record& record : read_all<Record>(file_.get())) {
    if (record.kind == Kind::driver_crashes && record.subject == port) count = record.detail;
  }
  return count;
}

std::uint32_t Legacy::suspect(FederateId federate, bool afresh) {
  tainted_ = true;
  std::uint32_t latest = 0;
  std::uint32_t inherited = 0;
  read_each<Record>(file_.get(), [&](const Record& record) {
    if (record.kind == Kind::replaced) inherited = latest;
    if (record.subject != federate) return;
    if (record.kind == Kind::suspected) latest = record.detail;
    if (record.kind == Kind::pardoned) latest = inherited = 0;
  });
  const std::uint32_t count = afresh ? 1 : inherited + 1;
  append({Kind::suspected, federate, count});
  return count;
}

void Legacy::set_start(ByteView start) {
  if (::write(start_file_.get(), start.data(), start.size()) != std::ssize(start))
    throw Error("cannot write to a file in memory: {}", std::generic_category().message(errno));
}

bool Legacy::note_code(CodeId code) {
  std::set<CodeId> codes;
  for (const Record& record : read_all<Record>(file_.get())) {
    if (record.kind == Kind::started) codes.insert(record.code);
  }
  if (codes.insert(code).second) append({.kind = Kind::started, .code = code});
  return codes.size() == 1;
}

void Legacy::note_request() { append({Kind::requested}); }

void Legacy::switch_to_installed() { next_program_ = os::installed_program().c_str(); }

void Legacy::restart() {
  if (LastDuty* const duty = last_duty_) duty->discharge();
  if (!forbidden_) {
    // Users' code may have opened files without O_CLOEXEC, and changed the folder.
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    std::ignore = ::fchdir(first_folder_.get());
    ::fcntl(file_.get(), F_SETFD, 0);
    ::fcntl(start_file_.get(), F_SETFD, 0);
    if (status_fd_) ::fcntl(*status_fd_, F_SETFD, 0);
    os::set_priority(os::Priority::normal);
    stop_interval_timers();
    hand_down_dismissal();
    ::execve(next_program_, argv_.data(), envp_.data());
  }
  std::_Exit(1);
}

}  // namespace tw::containment
