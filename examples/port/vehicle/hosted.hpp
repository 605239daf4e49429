#pragma once

// One vehicle as the simulation runs it: its program, its hardware, its radio and its logbook.

#include <iostream>
#include <tagwarden/client_task.hpp>

#include "logbook.hpp"
#include "vehicle.hpp"

namespace port {

/// What some vehicles did.
struct Totals {
  std::map<std::string, std::uint64_t> figures;
  std::vector<std::vector<Stretch>> stretches;                 // For each vehicle.
  std::map<std::string, std::array<std::uint64_t, 2>> spools;  // The moves that each took, and has unsaved.
};

inline void tell_driver(const nlohmann::json& news) { std::cout << news.dump() + '\n' << std::flush; }

class Hosted {
 public:
  /// Waits until a node answers. `task` calls `drive`, and `decisions` is for its thread.
  Hosted(const Terminal& terminal, Duty duty, const tw::ClientThread& thread, DecisionCounts& decisions,
         tw::ClientTask& task)
      : duty_(std::move(duty)),
        client_(addresses(terminal), {.timeout = tw::forever,
                                      .identity = duty_.identity,
                                      .thread = thread,
                                      .rehearse = radio(terminal)}),
        machine_(duty_, terminal.seed, terminal.last_stop == tw::Time{} ? tw::Time{} : client_.now()),
        logbook_(duty_, decisions),
        vehicle_(client_, machine_,
                 duty_.goal(std::max(terminal.last_stop, duty_.commissioned) - duty_.crossing.length),
                 {.on_trouble = [this](const std::string& trouble) { complain(trouble); },
                  .on_command =
                      [this](const std::string& pool, const tw::Received& command, bool fresh) {
                        ++(fresh ? fresh_ : stale_);
                        logbook_.add(pool, command.source->name, command.tag.time, now());
                      },
                  .timed_for = terminal.data,
                  .on_arrival = [&task] { task.wake(); }}) {
    began_ = tw::boot_time() + machine_.began - now();
  }

  [[nodiscard]] tw::Duration origin() const { return origin_.time_since_epoch(); }
  /// All the processes share one host, and so its clock.
  [[nodiscard]] tw::Time now() const { return std::chrono::system_clock::now() - origin_; }

  /// As a ClientTask::FetchAhead, once its own bytes have come.
  [[nodiscard]] bool fetch_ahead(unsigned depth) const { return vehicle_.roamer().fetch_ahead(depth); }

  /// Returns how long until it has a reading.
  tw::Duration drive() {
    const tw::Time now = this->now();
    vehicle_.drive(now);
    for (const Spell& fault : duty_.faults) {
      if (fault.part == "radio" && duty_.works_at(now)) watch_dead_spot(fault, now - machine_.began);
    }
    if (now >= settle_at_ || fresh_ != fresh_when_settled_) {
      settle_at_ = now + 2 * tick;
      settle(now);
      is_seated_ = !vehicle_.roamer().is_signed_off();
    }
    return machine_.pose.next() > now ? std::min(machine_.pose.next() - now, 2 * tick) : 1ms;
  }

  /// Returns whether it is retired, with all its sign-offs saved.
  bool bill(tw::Time now) {
    vehicle_.bill(now);
    if (now < duty_.retired || duty_.is_switched_on(now) || is_seated_) return false;
    try {
      vehicle_.spool().flush(1ms);
    } catch (const tw::Unavailable&) {
      return false;
    }
    return true;
  }

  /// Neither of the two calls above may be running.
  void retire(const std::map<std::string, tw::Time>& times) {
    if (const auto found = times.find(duty_.name); found != times.end()) duty_.retired = found->second;
  }
  [[nodiscard]] const std::string& name() const { return duty_.name; }

  void sum_up(Totals& totals) {
    settle(tw::forever);
    totals.stretches.push_back(logbook_.stretches());
    totals.spools[duty_.name] = {vehicle_.spool().taken(), vehicle_.spool().unsaved()};
    auto& figures = totals.figures;
    figures["readings"] += vehicle_.readings();
    figures["dropped_readings"] += dropped_;
    figures["fresh_commands"] += fresh_;
    figures["stale_commands"] += stale_;
    figures["fail_safe_stops"] += machine_.brakes.fail_safe_stops();
    figures["crossings"] += vehicle_.crossings();
    figures["seats_refused_or_lost"] += troubles_;
  }

 private:
  /// A client asks the first for its names, so each vehicle begins with another.
  [[nodiscard]] std::vector<std::string> addresses(const Terminal& terminal) const {
    std::vector<std::string> own = terminal.addresses;
    std::ranges::rotate(own, own.begin() + duty_.machine % std::ssize(own));
    return own;
  }

  tw::BadRadio radio(const Terminal& terminal) {
    tw::BadRadio radio =
        terminal.radio ? tw::BadRadio{.delay = 2ms, .jitter = 1ms, .loss = 0.01} : tw::BadRadio{};
    if (duty_.faults.empty()) return radio;
    radio.cut_until = [this](tw::Duration boot_time) {
      const tw::Duration elapsed = boot_time - began_.load();
      for (const Spell& fault : duty_.faults) {
        if (fault.part == "radio" && fault.from <= elapsed && elapsed < fault.until)
          return began_.load() + fault.until;
      }
      return boot_time;
    };
    return radio;
  }

  void watch_dead_spot(const Spell& cut, tw::Duration elapsed) {
    const auto in_ms = [](tw::Duration time) {
      return std::chrono::duration<double, std::milli>{time}.count();
    };
    nlohmann::json& seen = dead_spots_[&cut];
    const bool stands = machine_.brakes.have_stopped();
    if (seen.empty() && stands && elapsed >= cut.from && elapsed < cut.until) {
      seen["stopped_after_ms"] = in_ms(elapsed - cut.from);
    } else if (seen.size() == 1 && !stands && elapsed >= cut.until) {
      seen["served_after_ms"] = in_ms(elapsed - cut.until);
      tell_driver({{"dead_spot", seen}});
    }
  }

  void settle(tw::Time now) {
    logbook_.settle(now, [&](const std::string& pool) { return vehicle_.roamer().counts(pool); });
    // Those that are dropped once the federation has stopped are left out.
    if (std::exchange(fresh_when_settled_, fresh_) != fresh_) dropped_ = vehicle_.roamer().dropped();
  }

  void complain(const std::string& trouble) {
    if (++troubles_ <= 3) std::cerr << duty_.name + ": " + trouble + '\n';
  }

  Duty duty_;
  std::atomic<tw::Duration> began_ = tw::forever;  // The run's start, as a boot time.
  tw::Client client_;
  std::chrono::system_clock::time_point origin_ = client_.origin();
  Hardware machine_;
  Logbook logbook_;
  Vehicle vehicle_;
  std::map<const Spell*, nlohmann::json> dead_spots_;
  tw::Time settle_at_{};
  std::atomic<bool> is_seated_ = true;
  std::uint64_t fresh_ = 0;
  std::uint64_t fresh_when_settled_ = 0;
  std::uint64_t stale_ = 0;
  std::uint64_t dropped_ = 0;
  std::uint64_t troubles_ = 0;
};

}  // namespace port
