#include "launch/supervisor.hpp"

#include <sys/wait.h>

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/system_timer.hpp>
#include <deque>
#include <set>
#include <thread>

#include "base/text.hpp"
#include "base/units.hpp"
#include "launch/node_process.hpp"
#include "node/node.hpp"
#include "os/system_clock.hpp"

namespace tw::launch {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using Kind = node::Fault::Kind;

class Supervisor {
 public:
  Supervisor(const LocalCluster& cluster, const Options& options, FileApplier& applier, Duration launched);
  Outcome run();

 private:
  enum class Phase : std::uint8_t { running, stopping, dismissing };

  struct Member {
    Member(std::string its_name, asio::io_context& io, std::vector<std::string> arguments,
           NodeProcess::Handlers handlers)
        : name(std::move(its_name)), process(io, std::move(arguments), std::move(handlers)) {}

    std::string name;
    NodeProcess process;
    bool ready = false;
    int pauses = 0;       // Faults that keep it paused.
    int kills = 0;        // Faults that keep it dead.
    bool killed = false;  // By a fault, so it is to start again.
    bool silent_since_pause = false;
    bool to_wipe = false;
    std::jthread wiper;
  };

  struct CpuReading {
    Time at{};
    Duration used{};
  };

  Member& add_member(const std::string& name);
  void start_new_nodes(const NodeList& list);
  void on_bulletin(NodeId node, const node::Bulletin& bulletin);
  void on_exit(NodeId node, int wait_status);
  void on_changed(NodeId node);
  void await_signal();
  void apply_edited_file();
  void watch_applier();

  void schedule_wipes();
  void check_that_wipes_came();
  void schedule(const node::Fault& fault, NodeId node, Duration put_off);
  void begin_fault(Kind kind, NodeId node);
  void end_fault(Kind kind, NodeId node);
  void starve(NodeId node, Duration stopped_for, Time from, Time until);
  void revive(NodeId node);

  void stop(std::optional<Tag> tag);
  void on_stopped(client::StopResult result);
  void dismiss(Duration grace);
  void signal_all(int number);
  [[nodiscard]] bool finished() const;
  void complete_record();

  [[nodiscard]] Time now() const { return os::wall_time() - cluster_.origin(); }
  [[nodiscard]] CpuReading read_cpu() const;
  [[nodiscard]] const std::string& name(NodeId node) const { return members_[node].name; }
  void at(Time time, std::function<void()> action);
  void say(const std::string& text) const;

  const LocalCluster& cluster_;
  const Options& options_;
  FileApplier& applier_;
  Duration launched_;
  asio::io_context io_;
  asio::signal_set signals_{io_, SIGINT, SIGTERM};
  std::deque<Member> members_;
  Phase phase_ = Phase::running;
  Outcome outcome_;
  std::set<const node::Fault*> begun_;
  std::optional<CpuReading> first_cpu_;
  std::optional<CpuReading> last_cpu_;
  std::jthread coordinator_;
};

Supervisor::Supervisor(const LocalCluster& cluster, const Options& options, FileApplier& applier,
                       Duration launched)
    : cluster_(cluster), options_(options), applier_(applier), launched_(launched) {
  for (NodeId node = 0; node < cluster.plan().cluster.nodes.size(); ++node) {
    add_member(cluster.plan().cluster.nodes[node].name).ready = cluster.is_gone(node);
    for (const node::Fault& fault : cluster.faults()) {
      if (fault.takes_out(node) && fault.kind != Kind::wipe) schedule(fault, node, {});
    }
  }
}

Supervisor::Member& Supervisor::add_member(const std::string& name) {
  const auto node = static_cast<NodeId>(members_.size());
  return members_.emplace_back(name, io_, cluster_.arguments(node, name),
                               NodeProcess::Handlers{std::bind_front(&Supervisor::on_bulletin, this, node),
                                                     std::bind_front(&Supervisor::on_exit, this, node)});
}

void Supervisor::start_new_nodes(const NodeList& list) {
  for (const NodeSpec& node : list.added) {
    if (phase_ != Phase::running || std::ranges::count(members_, node.name, &Member::name) > 0) continue;
    cluster_.certify(node.name);
    Member& member = add_member(node.name);
    member.ready = true;  // The run goes on if it fails.
    member.process.start();
    say(node.name + " is added");
  }
}

Outcome Supervisor::run() {
  await_signal();
  for (Member& member : members_) {
    if (!member.ready) member.process.start();
  }
  at(cluster_.start(), [this] { first_cpu_ = read_cpu(); });
  if (const auto time = cluster_.stop()) at(*time, [this, time] { stop(Tag{*time}); });
  while (!finished()) io_.run_one();
  complete_record();

  // A coordinator whose nodes have exited is about to return, with more to say than they had.
  phase_ = Phase::dismissing;
  coordinator_ = {};
  io_.poll();
  check_that_wipes_came();
  return std::move(outcome_);
}

void Supervisor::on_bulletin(NodeId node, const node::Bulletin& bulletin) {
  if (members_[node].pauses == 0) members_[node].silent_since_pause = false;
  if (const auto* stopped = std::get_if<protocol::StopOutcome>(&bulletin)) {
    if (!outcome_.stop) on_stopped({stopped->ending, stopped->tag});
  }
  if (const auto* change = std::get_if<node::StoppedForChange>(&bulletin)) outcome_.change_stop = change->at;
  if (const auto* list = std::get_if<NodeList>(&bulletin)) start_new_nodes(*list);
  if (!std::holds_alternative<node::Ready>(bulletin)) return;
  members_[node].ready = true;
  if (outcome_.got_ready || !std::ranges::all_of(members_, &Member::ready)) return;
  outcome_.got_ready = true;
  outcome_.record.ready_after = os::wall_time() - launched_;
  schedule_wipes();
  apply_edited_file();
}

void Supervisor::apply_edited_file() {
  if (const std::optional<std::uint64_t> meaning = cluster_.edited_file()) {
    say(options_.federation.string() + " or its module has changed since the last run, so it is applied");
    applier_.start(options_.federation, cluster_.cluster_file(), *meaning);
  }
  watch_applier();
}

void Supervisor::watch_applier() {
  if (!applier_.poll()) {
    outcome_.failures.push_back(options_.federation.string() +
                                " was not applied, and the next run tries again");
    return stop(std::nullopt);
  }
  if (applier_.running()) return at(now() + 20ms, [this] { watch_applier(); });
  // Only now, or a client's first messages would meet the earlier code.
  fmt::print("ready after {:.2f} s; the nodes' addresses are in {}\n",
             in_seconds(outcome_.record.ready_after), cluster_.cluster_file().string());
  std::fflush(stdout);
}

void Supervisor::on_exit(NodeId node, int wait_status) {
  Member& member = members_[node];
  const int signal = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
  if (!member.killed && member.silent_since_pause && signal == SIGKILL && phase_ != Phase::dismissing) {
    say(name(node) + " was killed in its pause, so that its devices could be stopped");
    member.killed = true;
  }
  if (member.killed && signal == SIGKILL) return revive(node);
  member.killed = false;
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == node::exit_after_change) return on_changed(node);
  // A node that has only just been started has no handler for the signal yet.
  if (wait_status != 0 && !(phase_ == Phase::dismissing && signal == SIGTERM)) {
    outcome_.failures.push_back(fmt::format("{} failed with {}", name(node), describe_exit(wait_status)));
    say(outcome_.failures.back());
  } else if (phase_ == Phase::running) {
    say(name(node) + " has left");
  }
  if (!member.ready) dismiss({});
}

/// Others may still need this node's verdict, so it starts again at once unless they all end soon.
void Supervisor::on_changed(NodeId node) {
  outcome_.ended_for_change = phase_ == Phase::running;
  at(now() + 10s, [this, node] {
    outcome_.ended_for_change = false;
    if (phase_ == Phase::running) members_[node].process.start();
  });
}

void Supervisor::await_signal() {
  signals_.async_wait([this](boost::system::error_code cancelled, int /*signal*/) {
    if (cancelled) return;
    await_signal();
    if (phase_ == Phase::stopping) {
      coordinator_.request_stop();
    } else if (phase_ == Phase::running) {
      say("stopping; press Ctrl-C again to suspend without waiting");
      stop(std::nullopt);
    }
  });
}

/// A node that has not started yet has an empty disk too, and a shard halts if it has two.
void Supervisor::schedule_wipes() {
  const Duration late_start = std::max(Duration{}, now() - cluster_.start());
  for (const node::Fault& fault : cluster_.faults()) {
    for (NodeId node = 0; node < members_.size(); ++node) {
      if (fault.takes_out(node) && fault.kind == Kind::wipe) schedule(fault, node, late_start);
    }
  }
}

/// A rehearsal must not pass without its fault.
void Supervisor::check_that_wipes_came() {
  const std::optional<Time> stop = cluster_.stop();
  if (!stop || outcome_.record.stopped < *stop) return;
  for (const node::Fault& fault : cluster_.faults()) {
    if (fault.kind == Kind::wipe && fault.from < *stop && !begun_.contains(&fault)) {
      outcome_.failures.emplace_back(
          "the nodes were ready so late that the run ended before its wipe. Give it a longer --for");
    }
  }
}

void Supervisor::schedule(const node::Fault& fault, NodeId node, Duration put_off) {
  const Time from = later_by(fault.from, put_off);
  const Time until = later_by(fault.until, put_off);
  at(from, [this, &fault, kind = fault.kind, node, from, until] {
    if (phase_ != Phase::running) return;
    begun_.insert(&fault);
    outcome_.record.faults.push_back({node, from, until});
    if (kind == Kind::starve) {
      say(name(node) + " is starved");
      return starve(node, fault.amount, from, until);
    }
    begin_fault(kind, node);
    at(until, [this, kind, node] { end_fault(kind, node); });
  });
}

void Supervisor::begin_fault(Kind kind, NodeId node) {
  Member& member = members_[node];
  // The node does these three itself.
  if (kind == Kind::cut) return say(name(node) + " is cut off");
  if (kind == Kind::mute) return say(name(node) + " is heard by no other node");
  if (kind == Kind::deaf) return say(name(node) + " hears no other node");
  if (kind == Kind::pause) {
    ++member.pauses;
    member.silent_since_pause = true;
    member.process.signal(SIGSTOP);
    return say(name(node) + " is paused");
  }
  ++member.kills;
  member.killed = member.killed || member.process.running();
  member.to_wipe = member.to_wipe || kind == Kind::wipe;
  member.process.signal(SIGKILL);
  say(name(node) + (kind == Kind::wipe ? " is killed and loses its disk" : " is killed"));
  revive(node);
}

void Supervisor::end_fault(Kind kind, NodeId node) {
  Member& member = members_[node];
  if (phase_ == Phase::dismissing) return;
  if (kind > Kind::wipe) return say(name(node) + " is connected again");
  if (kind == Kind::pause) {
    if (--member.pauses == 0) member.process.signal(SIGCONT);
    return say(name(node) + " resumes");
  }
  --member.kills;
  revive(node);
}

/// Stops the node for the first part of each period. Periods that this process has slept through are left
/// out.
void Supervisor::starve(NodeId node, Duration stopped_for, Time from, Time until) {
  if (phase_ == Phase::dismissing) return;
  if (from >= until) return say(name(node) + " is no longer starved");
  ++members_[node].pauses;
  members_[node].silent_since_pause = true;
  members_[node].process.signal(SIGSTOP);
  at(std::min(from + stopped_for, until), [=, this] {
    if (--members_[node].pauses == 0) members_[node].process.signal(SIGCONT);
    const Time next = from + ((now() - from) / node::starve_period + 1) * node::starve_period;
    at(next, [=, this] { starve(node, stopped_for, next, until); });
  });
}

/// Takes a killed node as far towards running again as its faults allow.
void Supervisor::revive(NodeId node) {
  Member& member = members_[node];
  if (!member.killed || member.process.running() || member.wiper.joinable()) return;
  if (std::exchange(member.to_wipe, false)) {
    member.wiper = std::jthread{[this, node] {
      std::exception_ptr failure;
      try {
        cluster_.wipe(node);
      } catch (const std::exception&) {
        failure = std::current_exception();
      }
      asio::post(io_, [this, node, failure] {
        if (failure) std::rethrow_exception(failure);
        members_[node].wiper.join();
        revive(node);
      });
    }};
  } else if (member.kills == 0 && phase_ != Phase::dismissing) {
    member.killed = false;
    member.process.start();
    if (member.pauses > 0) member.process.signal(SIGSTOP);
    say(name(node) + " starts again");
  }
}

void Supervisor::stop(std::optional<Tag> tag) {
  if (phase_ != Phase::running) return;
  phase_ = Phase::stopping;
  last_cpu_ = read_cpu();
  coordinator_ = std::jthread{[this, tag](const std::stop_token& give_up) {
    const client::StopOptions options{.at = tag,
                                      .timeout = options_.stop_timeout,
                                      .limit = options_.stop_timeout,
                                      .as_outage = true,
                                      .progress = [this](const std::string& text) { say(text); },
                                      .give_up = give_up,
                                      .identity = cluster_.operator_identity()};
    client::StopResult result{protocol::Ending::outage};
    try {
      result = client::stop_federation(cluster_.addresses(), options);
    } catch (const std::exception& error) {
      result.obstacles = {error.what()};
    }
    if (result.ending == protocol::Ending::outage) result.tag = tag.value_or(Tag{now()});
    asio::post(io_, [this, result = std::move(result)] { on_stopped(result); });
  }};
}

void Supervisor::on_stopped(client::StopResult result) {
  if (!outcome_.stop || outcome_.stop->ending <= result.ending) outcome_.stop = std::move(result);
  dismiss(500ms);
}

/// Sees to it that every node exits, including those that never heard of the stop.
void Supervisor::dismiss(Duration grace) {
  if (std::exchange(phase_, Phase::dismissing) == Phase::dismissing) return;
  if (!last_cpu_) last_cpu_ = read_cpu();
  signal_all(SIGCONT);
  at(now() + grace, [this] { signal_all(SIGTERM); });
  at(now() + 30s, [this] { signal_all(SIGKILL); });
}

void Supervisor::signal_all(int number) {
  for (const Member& member : members_) member.process.signal(number);
}

bool Supervisor::finished() const {
  return std::ranges::none_of(members_, [this](const Member& member) {
    return member.process.running() || member.wiper.joinable() ||
           (member.killed && phase_ != Phase::dismissing);
  });
}

void Supervisor::complete_record() {
  report::RunRecord& record = outcome_.record;
  const CpuReading last = last_cpu_.value_or(read_cpu());
  record.started = cluster_.start();
  record.stopped = std::max(record.started, outcome_.stop ? outcome_.stop->tag.time : last.at);
  record.stop_completed = outcome_.stop && outcome_.stop->complete();
  record.ended_as_outage = !outcome_.stop || outcome_.stop->ending < protocol::Ending::suspended;
  record.releases = cluster_.releases();
  if (first_cpu_ && last.at > first_cpu_->at) {
    record.cores = std::chrono::duration<double>(last.used - first_cpu_->used) / (last.at - first_cpu_->at);
  }
  shard::Counters counters;
  for (const Member& member : members_) {
    counters += member.process.counters();
    record.peak_rss_bytes += member.process.peak_rss_bytes();
  }
  record.data_bytes = counters.data_bytes;
  record.progress_bytes = counters.progress_bytes;
  record.copy_bytes = counters.copy_bytes;
}

Supervisor::CpuReading Supervisor::read_cpu() const {
  CpuReading reading{now()};
  for (const Member& member : members_) reading.used += member.process.cpu_time();
  return reading;
}

void Supervisor::at(Time time, std::function<void()> action) {
  const auto timer = std::make_shared<asio::system_timer>(io_);
  timer->expires_at(std::chrono::system_clock::time_point{later_by(cluster_.origin(), time)});
  timer->async_wait(
      [timer, action = std::move(action)](boost::system::error_code /*never_cancelled*/) { action(); });
}

void Supervisor::say(const std::string& text) const {
  fmt::print(stderr, "[{:7.3f} s] {}\n", in_seconds(now() - cluster_.start()), text);
}

}  // namespace

Outcome supervise(const LocalCluster& cluster, const Options& options, FileApplier& applier,
                  Duration launched) {
  return Supervisor{cluster, options, applier, launched}.run();
}

}  // namespace tw::launch
