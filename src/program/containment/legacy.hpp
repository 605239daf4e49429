#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/code_id.hpp"
#include "containment/verdict.hpp"
#include "storage/descriptor.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::containment {

/// What the process tries to do when it sees its own end coming.
class LastDuty {
 public:
  virtual ~LastDuty() = default;
  /// It must be brief, and safe in a signal handler.
  virtual void discharge() = 0;
};

/// How a log was left.
struct KeptLog {
  std::uint64_t synced = 0;
  std::uint64_t digest = 0;
  friend bool operator==(KeptLog, KeptLog) = default;
};

/// What a node hands down when it restarts itself. It is kept in a nameless file that the next process
/// inherits, so it needs no disk, and a start by an operator gives every federate a fresh chance.
///
/// Any thread may call it. `convict`, `suspect` and `restart` are safe in a signal handler, and with a broken
/// heap.
class Legacy {
 public:
  /// Takes over from the process that this one replaced, if any. `status_fd` is handed down too.
  explicit Legacy(std::optional<int> status_fd);

  void convict(const Verdict& verdict);
  void date_verdict(FederateId federate, order::BarDate date);
  void pardon(FederateId federate);
  /// Those that stand, from this process and the ones before it.
  [[nodiscard]] std::vector<Verdict> verdicts() const;
  /// In how many processes it has been convicted since it was last pardoned.
  [[nodiscard]] std::uint32_t convictions(FederateId federate) const;
  /// That file, as Loading knows it, crashed as it loaded. That stands until an operator asks for a restart.
  /// Safe in a signal handler.
  void note_unloadable(std::uint64_t file, Offence offence);
  [[nodiscard]] std::map<std::uint64_t, Offence> unloadable() const;
  /// How many processes in a row that port's driver has soon crashed in.
  void set_driver_crashes(FederateId port, std::uint32_t count);
  [[nodiscard]] std::uint32_t driver_crashes(FederateId port) const;
  /// A thread has crashed that may have worked for that federate. Returns in how many processes that has been
  /// so, since it was last pardoned or counted `afresh`.
  std::uint32_t suspect(FederateId federate, bool afresh);
  /// A call or a thread has been abandoned in this very process.
  void taint() { tainted_ = true; }
  [[nodiscard]] bool tainted() const { return tainted_; }

  /// That shard's copy was a full member when it was closed, so the next process need not doubt that log.
  void keep(ShardId shard, KeptLog log);
  [[nodiscard]] std::optional<KeptLog> kept(ShardId shard) const;
  /// The node has run without a break since it took the order of that change, so it has forgotten nothing
  /// that it has said about it. Zero for none.
  void set_change(std::uint64_t token);
  [[nodiscard]] std::uint64_t change() const;
  /// This process has replaced another, and was not started by an operator.
  [[nodiscard]] bool is_inherited() const { return inherited_; }
  /// The working folder and the environment, as they were before any users' code ran.
  [[nodiscard]] const storage::Descriptor& first_folder() const { return first_folder_; }
  [[nodiscard]] char* const* first_environment() const { return envp_.data(); }
  /// Whether the operator started it with a controlling terminal.
  [[nodiscard]] bool began_in_terminal() const;

  /// What this process was started with, for the next to fall back on. Call it once. Throws Error.
  void set_start(ByteView start);
  /// That of the process before. It is empty unless that one restarted unasked.
  [[nodiscard]] const Bytes& last_start() const { return last_start_; }
  /// An earlier process has called `set_start`, so the operator's own start has succeeded.
  [[nodiscard]] bool has_started() const { return has_started_; }
  /// Returns whether every process since an operator's start has had that code.
  bool note_code(CodeId code);
  /// An operator has asked for the next restart, and so wants the files as they are now.
  void note_request();
  /// The next process runs the program that is installed, which may be of another release.
  void switch_to_installed();

  /// Replaces the process with a fresh one that has the same id, arguments and working folder.
  [[noreturn]] void restart();
  /// It may be null.
  void set_last_duty(LastDuty* duty) { last_duty_ = duty; }
  [[nodiscard]] LastDuty* last_duty() const { return last_duty_; }
  /// The node has been told to leave. From now on `restart` exits instead.
  void forbid_restart() { forbidden_ = true; }

 private:
  struct Record;
  void append(const Record& record);

  storage::Descriptor file_;
  storage::Descriptor start_file_;
  Bytes last_start_;
  storage::Descriptor first_folder_;
  std::optional<int> status_fd_;
  std::map<ShardId, KeptLog> kept_;
  bool inherited_ = false;
  bool has_started_ = false;
  std::atomic<bool> tainted_ = false;
  std::atomic<bool> forbidden_ = false;
  std::atomic<const char*> next_program_;
  std::atomic<LastDuty*> last_duty_ = nullptr;
  std::vector<std::string> arguments_;
  std::vector<std::string> environment_;
  std::vector<char*> argv_;
  std::vector<char*> envp_;
};

}  // namespace tw::containment
