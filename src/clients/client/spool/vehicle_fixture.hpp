#pragma once

// A spool against a model of a shard.

#include <gmock/gmock.h>

#include "base/scratch_directory.hpp"
#include "client/spool/power_fixture.hpp"
#include "client/spool/sender.hpp"
#include "os/system_clock.hpp"

namespace tw::client::spool_test {

using namespace std::chrono_literals;

struct Move {
  std::int64_t number = 0;
  std::optional<Time> first_tag;
};

inline std::string word_for(Sign sign) {
  return std::array{"on", "left", "parked"}.at(static_cast<std::size_t>(sign));
}

/// What a backup holds.
struct Ledger {
  std::map<std::string, spooled::Count> counts;
  std::vector<std::pair<Tag, Move>> billed;
  std::vector<std::string> told;  // The moves and the signs.
  Sign sign = Sign::left;
  Tag progress;

  [[nodiscard]] std::vector<std::int64_t> numbers() const {
    std::vector<std::int64_t> all;
    all.reserve(billed.size());
    for (const auto& [tag, move] : billed) all.push_back(move.number);
    return all;
  }
};

struct Terminal final : SpoolDestination {
  explicit Terminal(Power& supply) : power(supply) {}

  [[nodiscard]] const Identity& identity() const override { return known_as; }
  [[nodiscard]] Time now() const override { return clock += 1ms; }

  spooled::Count final_count(const spooled::Session& asked) override {
    pass();
    if (asked.name == session) under_way.clear();
    return ledger.counts[asked.name];
  }

  void forget(const spooled::Session& closed) override {
    pass();
    if (closed.name == session) under_way.clear();
    ledger.counts.erase(closed.name);
    pass();
  }

  spooled::Count begin(const std::string& name) override {
    take_in();
    if (const auto copy = std::exchange(put_back_at_next_session, {})) ledger = *copy;
    session = name;
    items = 0;
    return ledger.counts[name];
  }

  Tenure sign_on() override {
    pass();
    if (std::exchange(ledger.sign, Sign::on) != Sign::on) {
      ledger.told.push_back(word_for(Sign::on));
      ledger.progress = Tag{now()};
    }
    pass();
    return {ledger.progress};
  }

  void send(std::span<const Outgoing> items) override {
    for (const Outgoing& item : items) {
      if (item.payload)
        under_way.emplace_back(known_as.client_tags ? item.tag.value() : Tag{now()},
                               from_bytes<Move>(*item.payload));
      pass();
      if (ledger.sign != Sign::on) throw MessageRefused(0, "forced off");
      take_in();
      if (!item.payload) count_item();
      ledger.progress = std::max(ledger.progress, item.progress.value_or(Tag{}));
    }
    pass();
  }

  void sign_off(Sign why) override {
    pass();
    if (ledger.sign == Sign::on) ledger.told.push_back(word_for(ledger.sign = why));
    count_item();
    pass();
  }

  void stay_off(const std::string& name, Sign why) override {
    if (!has_own_port) return;
    begin(name);
    sign_off(why);
  }

  [[nodiscard]] std::int64_t items_saved() const override { return items; }

  void count_item() {
    ++items;
    ++ledger.counts[session].items;
  }

  /// A message that is under way arrives late, unless its session has been shut out.
  void take_in() {
    for (const auto& [tag, move] : std::exchange(under_way, {})) {
      if (ledger.sign != Sign::on) return;
      EXPECT_GE(tag, ledger.progress);
      EXPECT_LE(tag.time, clock + 1ms);
      ledger.progress = tag.next();
      ledger.billed.emplace_back(tag, move);
      ledger.told.push_back(std::to_string(move.number));
      ++ledger.counts[session].messages;
      count_item();
    }
  }

  void restore(const Ledger& backup) {
    ledger = backup;
    under_way.clear();
    known_as.federation += keeps_id_when_restored ? 0 : 1;
  }

  void pass() const {
    if (!power.is_on()) throw Unavailable("the power is off");
  }

  Power& power;
  Identity known_as{.federation = 1, .schema = schema_of<Move>(), .client_tags = true};
  bool keeps_id_when_restored = false;
  bool has_own_port = false;
  std::int64_t items = 0;
  mutable Time clock{};
  Ledger ledger;
  std::optional<Ledger> put_back_at_next_session;
  std::string session;
  std::vector<std::pair<Tag, Move>> under_way;
};

struct Vehicle {
  Vehicle() { power.restore(folder); }

  void boot() {
    spool.reset();
    power.restore(folder);
    ++boots;
    start();
  }

  /// Only the program, so the files stay as they were last written.
  void start() {
    spool.reset();
    spool = std::make_unique<SpoolSender>(
        SpoolOptions{.file = folder / "spool",
                     .port = "moves",
                     .keep = keep,
                     .on_trouble = [this](const std::string& text) { troubles.push_back(text); }},
        RawSpool::Type{schema_of<Move>(), facts}, SpoolFile::HasMoved{},
        HostClocks{boots, [this] { return terminal->clock + 5min; }, [this] { return wall_time(); }});
  }

  void reboot() {
    boot();
    spool->attach(terminal);
  }

  /// As a program does that knows its moves by their numbers.
  void move_through(std::int64_t last) {
    while (std::cmp_less(spool->taken(), last)) {
      const Bytes payload = to_bytes(Move{static_cast<std::int64_t>(spool->taken()) + 1});
      confirmed = spool->add({&payload, 1});
    }
  }

  void drain() {
    while (spool->work()) {
    }
  }

  /// Does it again after each power cut.
  void persist(bool reboots, const std::function<void()>& job) {
    for (;; reboots = true) {
      try {
        if (reboots) reboot();
        ASSERT_GE(spool->taken(), confirmed);
        job();
        if (!power.is_cut) return;
      } catch (const ClientError& error) {
        ASSERT_TRUE(power.is_cut) << error.what();
      }
      if (forced_off_when_dark) terminal->ledger.sign = Sign::forced;
    }
  }

  void live() {
    persist(true, [&] { move_through(3), drain(); });
    backup = terminal->ledger;
    persist(false, [&] { move_through(5), spool->want(Sign::parked), drain(); });
    persist(false, [&] { move_through(6), drain(); });
    terminal->restore(backup);
    persist(true, [&] { move_through(7), drain(); });
    terminal->clock += 2h;
    persist(false, [&] { move_through(8), spool->want(Sign::left), drain(); });
    terminal->clock += 2h;
    persist(false, [&] { drain(); });
  }

  ScratchDirectory scratch{"/dev/shm"};
  std::filesystem::path folder = scratch.path() / "disk";
  Power power;
  std::shared_ptr<Terminal> terminal = std::make_shared<Terminal>(power);
  std::vector<std::string> troubles;
  std::unique_ptr<SpoolSender> spool;
  std::uint64_t boots = 1;
  std::function<Duration()> wall_time = os::wall_time;
  Duration keep = 1h;
  Facts facts;
  Ledger backup;
  std::uint64_t confirmed = 0;
  bool forced_off_when_dark = false;
};

}  // namespace tw::client::spool_test
