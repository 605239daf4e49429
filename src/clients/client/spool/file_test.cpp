// A spool's file on a disk that fails, fills or damages it, and the files of earlier releases.

#include <xxhash.h>

#include <numeric>

#include "client/spool/vehicle_fixture.hpp"

namespace tw::client::spool_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string content_of(const std::filesystem::path& file) {
  return (std::ostringstream{} << std::ifstream{file}.rdbuf()).str();
}

std::vector<std::int64_t> one_to(std::uint64_t last) {
  std::vector<std::int64_t> all(last);
  std::iota(all.begin(), all.end(), 1);
  return all;
}

void put_aboard(Vehicle& vehicle, const std::string& content) {
  vehicle.spool.reset();
  vehicle.power.synced = {{vehicle.folder / "spool", content}};
  vehicle.power.restore(vehicle.folder);
}

/// Each move must be billed once and in order, or be set aside. Returns how many were set aside.
std::size_t account_for_all(Vehicle& vehicle, std::int64_t last) {
  vehicle.drain();
  std::vector<std::int64_t> expected = one_to(last);
  while (true) {
    try {
      vehicle.spool->flush(0s);
      EXPECT_EQ(vehicle.terminal->ledger.numbers(), expected);
      return last - expected.size();
    } catch (const MessageRefused& refused) {
      vehicle.spool->discard(refused.number);
      std::erase(expected, static_cast<std::int64_t>(refused.number));
    }
  }
}

class DamagedSpool : public testing::Test {
 protected:
  DamagedSpool() {
    vehicle_.persist(true, [&] { vehicle_.move_through(5), vehicle_.drain(), vehicle_.move_through(50); });
    vehicle_.spool->want(Sign::parked);
    vehicle_.move_through(100);
    vehicle_.spool.reset();
    vehicle_.backup = vehicle_.terminal->ledger;
    sound_ = content_of(vehicle_.folder / "spool");
  }

  std::size_t set_aside_from(const std::string& damaged) {
    put_aboard(vehicle_, damaged);
    vehicle_.terminal->ledger = vehicle_.backup;
    vehicle_.reboot();
    EXPECT_EQ(vehicle_.spool->taken(), 100);
    vehicle_.move_through(101);
    const std::size_t count = account_for_all(vehicle_, 101);
    EXPECT_EQ(std::ranges::count(vehicle_.terminal->ledger.told, "parked"), 1);
    return count;
  }

  static constexpr std::size_t page = 4096;
  Vehicle vehicle_;
  std::string sound_;
};

TEST_F(DamagedSpool, AFlippedBitCostsOneMoveAtMostAndIsTold) {
  // The number of the format is the one thing that cannot be told from a later release's.
  const auto is_format = [](std::size_t at) { return at >= 60 && at < 64; };
  for (std::size_t at = 0; at < sound_.size() && !HasFailure(); ++at) {
    const bool is_in_header = at < 120 || at % page < 16;
    if (is_format(at) || !(is_in_header || (at % 13 == 0 && sound_[at] != 0))) continue;
    SCOPED_TRACE(at);
    std::string damaged = sound_;
    damaged[at] = static_cast<char>(damaged[at] ^ (1U << ((at + at / page) % 8)));
    EXPECT_NO_THROW(EXPECT_LE(set_aside_from(damaged), 1));
  }
}

TEST_F(DamagedSpool, AZeroedPageCostsOnlyTheMovesInIt) {
  std::size_t in_all = 0;
  for (std::size_t at = 0; at < sound_.size() && !HasFailure(); at += page) {
    SCOPED_TRACE(at);
    EXPECT_NO_THROW(in_all += set_aside_from(std::string{sound_}.replace(at, page, page, '\0')));
  }
  EXPECT_LE(in_all, 95);
}

TEST(SpoolFile, APublishThatThrowsTakesNothing) {
  const int points = [] {
    Vehicle vehicle;
    vehicle.boot();
    const int before = vehicle.power.points;
    vehicle.move_through(1);
    return vehicle.power.points - before;
  }();
  ASSERT_GE(points, 6);
  for (int point = 1; point <= points; ++point) {
    for (const bool fails_again : {false, true}) {
      SCOPED_TRACE(point);
      Vehicle vehicle;
      vehicle.persist(true, [&] { vehicle.move_through(1); });
      for (int more = 0; more < (fails_again ? 100 : 1); ++more)
        vehicle.power.failures.insert(vehicle.power.points + point + more);
      EXPECT_THROW(vehicle.move_through(2), ClientError);
      vehicle.power.failures.clear();
      EXPECT_EQ(vehicle.spool->taken(), 1);
      vehicle.start();
      EXPECT_EQ(vehicle.spool->taken(), 1);
    }
  }
}

TEST(SpoolFile, NeedsNoTemporaryFolderHoweverOftenItParksInAnOutage) {
  Vehicle vehicle;
  vehicle.reboot();
  for (std::int64_t shift = 1; shift <= 150; ++shift) {
    vehicle.move_through(5 * shift);
    vehicle.spool->want(Sign::parked);
  }
  EXPECT_EQ(account_for_all(vehicle, 750), 0U);
}

TEST(SpoolFile, OnAFullDiskItSendsAllAndParksAndThenMakesRoom) {
  for (const int moves_in_shift : {3, 10'000}) {
    Vehicle vehicle;
    vehicle.power.free_bytes = 300'000;
    vehicle.reboot();
    const auto fill = [&] {
      for (std::int64_t move = 1;; ++move) {
        vehicle.move_through(move);
        if (move % moves_in_shift == 0) vehicle.spool->want(Sign::parked);
      }
    };
    EXPECT_THAT(fill, ThrowsMessage<ClientError>(HasSubstr("full")));
    vehicle.power.free_bytes = 0;
    vehicle.start();
    vehicle.spool->want(Sign::parked);
    vehicle.spool->attach(vehicle.terminal);
    vehicle.drain();
    const auto taken = static_cast<std::int64_t>(vehicle.confirmed);
    ASSERT_GT(taken, 300);
    EXPECT_EQ(vehicle.terminal->ledger.numbers(), one_to(taken));
    EXPECT_EQ(vehicle.terminal->ledger.sign, Sign::parked);
    vehicle.terminal->clock += 2h;
    vehicle.drain();
    vehicle.move_through(taken + 200);
    EXPECT_EQ(account_for_all(vehicle, taken + 200), 0);
  }
}

Facts counted_in(const std::string& unit) { return {{"message", ".number unit", unit}}; }

Facts enum_of(const std::vector<std::string>& names) {
  Facts facts;
  facts.reserve(names.size());
  for (const std::string& name : names)
    facts.push_back({"message", ".number value " + std::to_string(facts.size() + 1), name});
  return facts;
}

/// What is billed of the moves 1, 2 and 3, which were taken before a change, and 4, which came after it.
std::vector<std::int64_t> billed_across(const Facts& before, const Facts& after, bool is_typed) {
  Vehicle vehicle;
  const auto change_to = [&](const Facts& facts) {
    vehicle.terminal->known_as.facts = facts;
    if (is_typed) vehicle.facts = facts;
    vehicle.reboot();
  };
  change_to(before);
  vehicle.move_through(3);
  change_to(after);
  vehicle.move_through(4);
  vehicle.reboot();
  vehicle.drain();
  EXPECT_EQ(vehicle.terminal->ledger.billed.size() + vehicle.troubles.size(), 4);
  EXPECT_THAT(vehicle.troubles, testing::Each(HasSubstr("is set aside")));
  return vehicle.terminal->ledger.numbers();
}

TEST(SpoolFile, ItsMovesKeepTheirMeaningUnderOtherUnitsOrEnumerators) {
  const Facts kinds = enum_of({"lift", "drop", "shift"});
  EXPECT_THAT(billed_across(counted_in("1/1 s"), counted_in("1/1000 s"), true),
              ElementsAre(1000, 2000, 3000, 4));
  EXPECT_THAT(billed_across(kinds, enum_of({"lift", "scrap", "drop", "shift"}), true),
              ElementsAre(1, 3, 4, 4));
}

TEST(SpoolFile, SetsAsideOnlyTheMovesWhoseMeaningIsLostOrInDoubt) {
  const Facts kinds = enum_of({"lift", "drop", "shift"});
  EXPECT_THAT(billed_across(counted_in("1/2 s"), counted_in("1/1 s"), true), ElementsAre(1, 4));
  EXPECT_THAT(billed_across(kinds, enum_of({"lift", "shift"}), true), ElementsAre(1, 2, 4));
  EXPECT_THAT(billed_across(kinds, enum_of({"lift", "drop", "scrap", "move"}), true), ElementsAre(1, 2, 4));
  // A program that gives bare numbers may have known of the change, or not.
  EXPECT_THAT(billed_across(kinds, enum_of({"lift", "shift", "drop"}), false), ElementsAre(1, 4));
  EXPECT_THAT(billed_across(counted_in("1/1 s"), counted_in("1/1000 s"), false), ElementsAre(4));
}

TEST(SpoolFile, SendsItsMovesThoughAnEnumeratorIsRenamed) {
  for (const bool is_typed : {false, true}) {
    Vehicle vehicle;
    const auto name_it = [&](const std::string& name) {
      vehicle.terminal->known_as.facts = {{"message", ".number value 2", name}};
      if (is_typed) vehicle.facts = vehicle.terminal->known_as.facts;
    };
    name_it("drop");
    vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(), vehicle.move_through(3); });
    name_it("set_down");
    vehicle.reboot();
    EXPECT_EQ(account_for_all(vehicle, 3), 0);
  }
}

/// Gives the vehicle that file of format 1, and the terminal those counts for its sessions.
void take_over(Vehicle& vehicle, const std::string& name, const std::vector<std::int64_t>& counts) {
  put_aboard(vehicle, content_of(std::filesystem::path{SPOOLS_OF_FORMAT_1} / name));
  vehicle.terminal->clock = 150min;
  Ledger& ledger = vehicle.terminal->ledger;
  Database{vehicle.folder / "spool"}.run("SELECT name FROM sessions ORDER BY rowid", {},
                                         [&](Database::Row row) {
                                           const std::int64_t count = counts.at(ledger.counts.size());
                                           ledger.counts[row.text(0)] = {count, count};
                                           return true;
                                         });
}

TEST(SpoolOfFormat1, SendsJustWhatTheFederationLacks) {
  using Told = std::vector<std::string>;
  const std::map<std::vector<std::int64_t>, Told> cases{
      {{4, 3}, {"on", "9", "parked"}},
      {{4, 2}, {"on", "8", "9", "parked"}},
      {{4, 0}, {"on", "6", "7", "8", "9", "parked"}},
      {{3, 0}, {"on", "5", "6", "7", "8", "9", "parked"}},
      {{1, 0}, {"on", "3", "5", "6", "7", "8", "9", "parked"}}};
  for (const auto& [counts, told] : cases) {
    Vehicle vehicle;
    take_over(vehicle, "at-work.spool", counts);
    vehicle.start();
    vehicle.start();
    EXPECT_EQ(vehicle.spool->taken(), 9);
    EXPECT_EQ(vehicle.spool->unsaved(), 3);
    vehicle.spool->attach(vehicle.terminal);
    vehicle.drain();
    EXPECT_EQ(vehicle.terminal->ledger.told, told);
    EXPECT_EQ(vehicle.troubles.size(), counts[0] == 1 ? 1 : 0);
    EXPECT_THAT([&] { vehicle.spool->flush(0s); }, ThrowsMessage<MessageRefused>(HasSubstr("message 4")));
    EXPECT_EQ(vehicle.spool->discard(4), to_bytes(Move{0x4141414142414141}));
    vehicle.spool->flush(0s);
  }
}

TEST(SpoolOfFormat1, ParksAgainOnlyIfTheFederationHasGoneBack) {
  for (const std::int64_t count : {2, 1}) {
    Vehicle vehicle;
    take_over(vehicle, "parked.spool", {count});
    vehicle.persist(true, [&] { vehicle.drain(); });
    EXPECT_EQ(vehicle.terminal->ledger.told,
              (count == 2 ? std::vector<std::string>{} : std::vector<std::string>{"on", "2", "parked"}));
  }
}

TEST(SpoolOfFormat1, IsLeftAsItWasIfItCannotBeWrittenAnew) {
  Vehicle vehicle;
  take_over(vehicle, "at-work.spool", {4, 2});
  const std::string before = content_of(vehicle.folder / "spool");
  vehicle.power.free_bytes = 20'000;
  EXPECT_THAT([&] { vehicle.start(); }, ThrowsMessage<ClientError>(HasSubstr("room for a copy")));
  EXPECT_EQ(content_of(vehicle.folder / "spool"), before);
}

/// As format 1 would have taken them, after move 9.
void take_over_with_moves_through(Vehicle& vehicle, std::int64_t last) {
  take_over(vehicle, "at-work.spool", {4, 2});
  Database old{vehicle.folder / "spool"};
  old.lock();
  old.atomically([&] {
    for (std::int64_t number = 10; number <= last; ++number) {
      const Bytes payload = to_bytes(Move{number});
      old.run("INSERT INTO messages (made, payload, checksum) VALUES (0, ?, ?)",
              {payload, static_cast<std::int64_t>(XXH3_64bits_withSeed(payload.data(), payload.size(), 0))});
    }
  });
}

void expect_moves_8_through(Vehicle& vehicle, std::int64_t last) {
  vehicle.spool->attach(vehicle.terminal);
  vehicle.drain();
  const std::vector<std::int64_t> all = one_to(last);
  EXPECT_EQ(vehicle.terminal->ledger.numbers(), std::vector(all.begin() + 7, all.end()));
  EXPECT_EQ(vehicle.terminal->ledger.sign, Sign::parked);
}

TEST(SpoolOfFormat1, NeedsNoRoomForACopy) {
  Vehicle vehicle;
  take_over_with_moves_through(vehicle, 30'000);
  vehicle.power.free_bytes = std::filesystem::file_size(vehicle.folder / "spool") * 2 / 3;
  vehicle.start();
  expect_moves_8_through(vehicle, 30'000);
}

TEST(SpoolOfFormat1, ItsMigrationGoesOnAfterAPowerCut) {
  bool was_cut = true;
  for (int point = 1; was_cut; ++point) {
    SCOPED_TRACE(point);
    Vehicle vehicle;
    take_over_with_moves_through(vehicle, 1'500);
    vehicle.power.cuts = {vehicle.power.points + point};
    try {
      vehicle.start();
    } catch (const ClientError& error) {
      ASSERT_TRUE(vehicle.power.is_cut) << error.what();
    }
    was_cut = vehicle.power.is_cut;
    vehicle.power.cuts.clear();
    vehicle.boot();
    expect_moves_8_through(vehicle, 1'500);
  }
}

TEST(SpoolOfFormat1, LosesNoMoveToADamagedCounter) {
  Vehicle vehicle;
  take_over(vehicle, "at-work.spool", {4, 2});
  const Ledger ledger = vehicle.terminal->ledger;
  const std::string sound = content_of(vehicle.folder / "spool");
  const std::int64_t end = 4096 * Database{vehicle.folder / "spool"}.number(
                                      "SELECT rootpage FROM sqlite_schema WHERE name = 'sqlite_sequence'");
  // The page's kind, its count of rows, and the counter.
  for (const std::int64_t at : {end - 4096, end - 4092, end - 1}) {
    for (unsigned bit = 0; bit < 8; ++bit) {
      SCOPED_TRACE(testing::Message() << "byte " << at << ", bit " << bit);
      std::string damaged = sound;
      damaged[at] = static_cast<char>(damaged[at] ^ (1U << bit));
      put_aboard(vehicle, damaged);
      vehicle.terminal->ledger = ledger;
      vehicle.persist(true, [&] { vehicle.drain(); });
      EXPECT_THAT(vehicle.terminal->ledger.told, ElementsAre("on", "8", "9", "parked"));
    }
  }
}

TEST(SpoolOfFormat1, IsRefusedIfItsMovesCannotBeFoundOrPlaced) {
  for (const std::string_view damage :
       {"ALTER TABLE messages RENAME TO lost", "UPDATE messages SET place = 2 WHERE number = 8"}) {
    SCOPED_TRACE(damage);
    Vehicle vehicle;
    take_over(vehicle, "at-work.spool", {4, 2});
    Database{vehicle.folder / "spool"}.run(damage);
    // A disk would not have kept the indexes in step. The last page is one's.
    std::string damaged = content_of(vehicle.folder / "spool");
    put_aboard(vehicle, damaged.replace(damaged.size() - 4096, 4096, 4096, '\0'));
    EXPECT_THROW(vehicle.start(), ClientError);
    EXPECT_TRUE(content_of(vehicle.folder / "spool") == damaged);
  }
}

TEST(SpoolOfFormat1, NeedsNoneOfItsIndexes) {
  for (const std::string_view index : {"by_place", "by_saving"}) {
    Vehicle vehicle;
    take_over(vehicle, "at-work.spool", {4, 2});
    const std::int64_t page = Database{vehicle.folder / "spool"}.number(
        "SELECT rootpage FROM sqlite_schema WHERE name = ?", {index});
    put_aboard(vehicle, content_of(vehicle.folder / "spool").replace((page - 1) * 4096, 4096, 4096, '\0'));
    vehicle.persist(true, [&] { vehicle.drain(); });
    EXPECT_THAT(vehicle.terminal->ledger.told, ElementsAre("on", "8", "9", "parked"));
  }
}

}  // namespace
}  // namespace tw::client::spool_test
