// A spool against a model of a shard, with a power cut before and after each sync and each request.

#include "client/spool/sender.hpp"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <fstream>
#include <set>

#include "base/scratch_directory.hpp"

namespace tw::client::spool_test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Move {
  std::int64_t number = 0;
  std::optional<Time> first_tag;
};

/// Watches SQLite's syncs, so that it can undo all that was written after them.
class Power {
 public:
  Power() {
    own = this;
    watching_ = *real_;
    watching_.zName = "power";
    watching_.xOpen = open;
    sqlite3_vfs_register(&watching_, 1);
  }
  Power(const Power&) = delete;
  Power& operator=(const Power&) = delete;
  ~Power() {
    sqlite3_vfs_unregister(&watching_);
    sqlite3_vfs_register(real_, 1);
  }

  /// Passes a point at which the power may fail.
  bool is_on() { return !(is_cut = is_cut || cuts.contains(++points)); }

  void restore(const std::filesystem::path& folder) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
    for (const auto& [name, content] : synced) std::ofstream{name} << content;
    is_cut = false;
  }

  std::set<int> cuts;
  int points = 0;
  bool is_cut = false;
  std::map<std::string, std::string> synced;

 private:
  static int open(sqlite3_vfs* /*unused*/, const char* name, sqlite3_file* file, int flags, int* given) {
    const int result = own->real_->xOpen(own->real_, name, file, flags, given);
    if (result != SQLITE_OK || name == nullptr) return result;
    auto& [path, methods] = own->files_[file] = {name, *file->pMethods};
    methods.xSync = sync;
    file->pMethods = &methods;
    return result;
  }

  static int sync(sqlite3_file* file, int /*flags*/) {
    if (!own->is_on()) return SQLITE_IOERR_FSYNC;
    const std::string& path = own->files_.at(file).first;
    sqlite3_int64 size = 0;
    file->pMethods->xFileSize(file, &size);
    std::string content(size, '\0');
    file->pMethods->xRead(file, content.data(), static_cast<int>(size), 0);
    own->synced[path] = std::move(content);
    return own->is_on() ? SQLITE_OK : SQLITE_IOERR_FSYNC;
  }

  static inline Power* own = nullptr;
  sqlite3_vfs* real_ = sqlite3_vfs_find(nullptr);
  sqlite3_vfs watching_{};
  std::map<sqlite3_file*, std::pair<std::string, sqlite3_io_methods>> files_;
};

/// What a backup holds.
struct Ledger {
  std::map<std::string, std::map<std::string, std::int64_t>> counts;  // By session and port.
  std::vector<std::pair<Tag, Move>> billed;
  int tenure = 0;
  Sign sign = Sign::left;
  Tag progress;

  [[nodiscard]] std::vector<std::int64_t> numbers() const {
    std::vector<std::int64_t> all;
    all.reserve(billed.size());
    for (const auto& [tag, move] : billed) all.push_back(move.number);
    return all;
  }
};

/// Each tenure is at another seat.
struct Terminal final : SpoolDestination {
  explicit Terminal(Power& supply) : power(supply) {}

  [[nodiscard]] const Identity& identity() const override { return known_as; }
  [[nodiscard]] Time now() const override { return clock += 1ms; }

  std::int64_t final_count(const SpoolFile::Session& asked) override {
    pass();
    if (asked.name == session) under_way.clear();
    return ledger.counts[asked.name][asked.port];
  }

  void forget(const SpoolFile::Session& closed) override {
    pass();
    if (closed.name == session) under_way.clear();
    ledger.counts.erase(closed.name);
    pass();
  }

  void begin(const std::string& name) override {
    take_in();
    session = name;
  }

  Tenure sign_on() override {
    pass();
    if (std::exchange(ledger.sign, Sign::on) != Sign::on) {
      ++ledger.tenure;
      ledger.progress = Tag{now()};
    }
    pass();
    return {seat(), ledger.progress};
  }

  void send(std::span<const Outgoing> items) override {
    for (const Outgoing& item : items) {
      if (item.payload) under_way.emplace_back(item.tag.value(), from_bytes<Move>(*item.payload));
      pass();
      if (ledger.sign != Sign::on) throw MessageRefused(0, "forced off");
      take_in();
      ledger.progress = std::max(ledger.progress, item.progress.value_or(Tag{}));
    }
    pass();
  }

  void sign_off(Sign why) override {
    pass();
    ledger.sign = why;
    pass();
  }

  /// A message that is under way arrives late, unless its session has been shut out.
  void take_in() {
    for (const auto& [tag, move] : std::exchange(under_way, {})) {
      if (ledger.sign != Sign::on) return;
      EXPECT_GE(tag, ledger.progress);
      EXPECT_LE(tag.time, clock + 1ms);
      ledger.progress = tag.next();
      ledger.billed.emplace_back(tag, move);
      ++ledger.counts[session][seat()];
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

  [[nodiscard]] std::string seat() const { return "moves[" + std::to_string(ledger.tenure) + "]"; }

  Power& power;
  Identity known_as{.federation = 1, .schema = schema_of<Move>(), .client_tags = true};
  bool keeps_id_when_restored = false;
  mutable Time clock{};
  Ledger ledger;
  std::string session;
  std::vector<std::pair<Tag, Move>> under_way;
};

struct Vehicle {
  Vehicle() { power.restore(folder); }

  void boot() {
    spool.reset();
    power.restore(folder);
    spool = std::make_unique<SpoolSender>(
        SpoolOptions{.file = folder / "spool",
                     .port = "moves",
                     .keep = 1h,
                     .on_trouble = [this](const std::string& text) { troubles.push_back(text); }},
        schema_of<Move>());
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
  Ledger backup;
  std::uint64_t confirmed = 0;
  bool forced_off_when_dark = false;
};

TEST(Spool, EachMoveIsBilledOnceAndInOrderWhereverThePowerFails) {
  const auto points_in_life = [](std::set<int> cuts, bool forced_off, bool keeps_id = false) {
    SCOPED_TRACE(testing::PrintToString(cuts) + (forced_off ? ", forced off" : ""));
    Vehicle vehicle;
    vehicle.power.cuts = std::move(cuts);
    vehicle.forced_off_when_dark = forced_off;
    vehicle.terminal->keeps_id_when_restored = keeps_id;
    vehicle.live();
    EXPECT_THAT(vehicle.terminal->ledger.numbers(), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
    EXPECT_NE(vehicle.terminal->ledger.sign, Sign::on);
    // A restore brings back any unused session that was closed after the backup.
    for (const auto& [session, counts] : vehicle.terminal->ledger.counts) {
      EXPECT_TRUE(vehicle.backup.counts.contains(session));
      EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, 0)));
    }
    EXPECT_THAT(vehicle.troubles, testing::IsEmpty());
    return vehicle.power.points;
  };
  const int points = points_in_life({}, false);
  ASSERT_GT(points, 100);
  for (int cut = 1; cut <= points && !HasFailure(); ++cut) {
    points_in_life({cut}, false);
    points_in_life({cut}, true);
    points_in_life({cut}, cut % 3 == 0, true);
    // And again during the recovery.
    for (int later = 1 + cut % 20; later <= 40; later += 20)
      points_in_life({cut, cut + later}, later % 3 == 0);
  }
}

TEST(Spool, AMoveFromBeforeAForceOffComesAsACorrectionWithItsFirstTag) {
  Vehicle vehicle;
  Terminal& terminal = *vehicle.terminal;
  vehicle.reboot();
  vehicle.drain();
  vehicle.move_through(1);
  const Time first_made = terminal.clock;
  vehicle.drain();
  vehicle.move_through(2);
  const Time second_made = terminal.clock;
  terminal.ledger.sign = Sign::forced;
  EXPECT_THROW(vehicle.drain(), MessageRefused);
  vehicle.reboot();
  vehicle.drain();
  ASSERT_THAT(terminal.ledger.numbers(), ElementsAre(1, 2));
  EXPECT_EQ(terminal.ledger.billed[0].first, Tag{first_made});
  EXPECT_EQ(terminal.ledger.billed[0].second.first_tag, std::nullopt);
  EXPECT_GT(terminal.ledger.billed[1].first, Tag{second_made});
  EXPECT_EQ(terminal.ledger.billed[1].second.first_tag, second_made);
}

TEST(Spool, AClockThatWasFarAheadBeforeTheFirstConnectionLosesNothing) {
  Vehicle vehicle;
  vehicle.boot();
  vehicle.move_through(2);
  vehicle.reboot();
  vehicle.drain();
  ASSERT_THAT(vehicle.terminal->ledger.numbers(), ElementsAre(1, 2));
  EXPECT_GT(vehicle.terminal->ledger.billed[0].second.first_tag, 24h);
}

TEST(Spool, SaysWhatABackupLacksThatIsOlderThanItKeeps) {
  Vehicle vehicle;
  vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(); });
  const Ledger backup = vehicle.terminal->ledger;
  vehicle.persist(false, [&] { vehicle.move_through(3), vehicle.drain(); });
  vehicle.terminal->clock += 2h;
  vehicle.persist(false, [&] { vehicle.move_through(4), vehicle.drain(); });
  vehicle.terminal->restore(backup);
  vehicle.persist(true, [&] { vehicle.drain(); });
  EXPECT_THAT(vehicle.terminal->ledger.numbers(), ElementsAre(1, 4));
  EXPECT_THAT(vehicle.troubles, ElementsAre(HasSubstr("lacks 2 messages")));

  vehicle.terminal->known_as.federation = 1;
  EXPECT_THAT([&] { vehicle.reboot(); }, ThrowsMessage<ClientError>(HasSubstr("restored from this one")));
  vehicle.terminal->known_as.origin = 1s;
  EXPECT_THAT([&] { vehicle.reboot(); }, ThrowsMessage<ClientError>(HasSubstr("another federation")));
}

TEST(Spool, AnOldCopyOfItSendsNothing) {
  Vehicle vehicle;
  vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(), vehicle.move_through(2); });
  const auto copy = vehicle.power.synced;
  vehicle.drain();
  vehicle.spool.reset();
  vehicle.power.synced = copy;
  EXPECT_THAT([&] { vehicle.reboot(); }, ThrowsMessage<ClientError>(HasSubstr("old copy")));
}

TEST(Spool, SetsAsideAMoveThatIsDamaged) {
  Vehicle vehicle;
  vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(), vehicle.move_through(2); });
  const Bytes marked = to_bytes(Move{0x4141414141414141});
  vehicle.spool->add({&marked, 1});
  vehicle.move_through(4);
  vehicle.spool.reset();
  for (auto& [name, content] : vehicle.power.synced) {
    for (std::size_t at = 0; (at = content.find("AAAAAAAA")) != std::string::npos;) content[at + 3] = 'B';
  }
  vehicle.persist(true, [&] { vehicle.drain(); });
  EXPECT_THAT(vehicle.terminal->ledger.numbers(), ElementsAre(1, 2, 4));
  const auto flush = [&] { vehicle.spool->flush(0s); };
  EXPECT_THROW(vehicle.spool->discard(1), ClientError);
  EXPECT_THAT(flush, ThrowsMessage<MessageRefused>(HasSubstr("damaged")));
  vehicle.spool->discard(3);
  flush();
}

}  // namespace
}  // namespace tw::client::spool_test
