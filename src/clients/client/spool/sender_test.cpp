// A spool against a model of a shard, with a power cut before and after each sync and each request.

#include "client/spool/sender.hpp"

#include <random>

#include "client/spool/vehicle_fixture.hpp"

namespace tw::client::spool_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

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
    // Only the session of the last sign-off stays open. A restore brings back any unused one that was closed
    // after the backup.
    EXPECT_EQ(vehicle.terminal->ledger.counts.erase(vehicle.terminal->session), 1);
    for (const auto& [session, count] : vehicle.terminal->ledger.counts) {
      EXPECT_TRUE(vehicle.backup.counts.contains(session));
      EXPECT_EQ(count.messages, 0);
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

/// Moves and signs, amid failures of the disk and the radio, restarts, and restores of any earlier state.
class RandomLife {
 public:
  explicit RandomLife(unsigned seed) : random_(seed) {
    terminal_.known_as.client_tags = pick(2) == 0;
    terminal_.has_own_port = pick(2) == 0;
    vehicle_.boot();
  }

  void step() {
    try {
      switch (pick(12)) {
        case 0:
        case 1:
        case 2:
          return publish();
        case 3:
        case 4:
          return sign(static_cast<Sign>(pick(3)));
        case 5:
          return restore();
        case 6:
          return restart();
        case 7:
          return check();
        case 8:
          vehicle_.power.failures = {vehicle_.power.points + 1 + static_cast<int>(pick(30))};
          return;
        default:
          work();
      }
    } catch (const ClientError&) {
      ASSERT_FALSE(vehicle_.power.failures.empty());
    }
    backups_.push_back(terminal_.ledger);
  }

  void check() {
    vehicle_.power.failures.clear();
    while (work()) backups_.push_back(terminal_.ledger);
    vehicle_.spool->flush(0s);
    ASSERT_EQ(terminal_.ledger.told, asked_);
    ASSERT_EQ(vehicle_.spool->unsaved(), 0);
    ASSERT_THAT(vehicle_.troubles, testing::IsEmpty());
  }

 private:
  std::size_t pick(std::size_t choices) { return random_() % choices; }

  void note(Sign sign) {
    if (sign == sign_) return;
    if (std::exchange(sign_, sign) != Sign::on) asked_.push_back(word_for(Sign::on));
    if (sign != Sign::on) asked_.push_back(word_for(sign));
  }

  void publish() {
    const Bytes payload = to_bytes(Move{++moves_});
    vehicle_.spool->add({&payload, 1});
    note(Sign::on);
    asked_.push_back(std::to_string(moves_));
  }

  void sign(Sign sign) {
    vehicle_.spool->want(sign);
    note(sign);
  }

  bool work() {
    if (!std::exchange(is_attached_, false)) vehicle_.spool->attach(vehicle_.terminal);
    const bool has_more = vehicle_.spool->work();
    is_attached_ = true;
    return has_more;
  }

  void restore() {
    const bool is_idle = sign_ != Sign::on && terminal_.ledger.told == asked_;
    terminal_.keeps_id_when_restored = pick(2) == 0;
    terminal_.restore(backups_[pick(backups_.size())]);
    // With no session open, it does not notice until it is next called.
    is_attached_ = is_attached_ && is_idle && terminal_.keeps_id_when_restored;
    if (is_attached_) sign(sign_);
  }

  void restart() {
    vehicle_.power.failures.clear();
    is_attached_ = false;
    pick(2) == 0 ? vehicle_.boot() : vehicle_.start();
  }

  std::mt19937 random_;
  Vehicle vehicle_;
  Terminal& terminal_ = *vehicle_.terminal;
  std::vector<Ledger> backups_{Ledger{}};
  std::vector<std::string> asked_{word_for(Sign::on)};
  Sign sign_ = Sign::on;
  std::int64_t moves_ = 0;
  bool is_attached_ = false;
};

TEST(Spool, AfterEachFlushTheFederationHasJustWhatWasAsked) {
  for (unsigned seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomLife life{seed};
    for (int step = 0; step < 100 && !HasFailure(); ++step) life.step();
    life.check();
  }
}

TEST(Spool, ParksAgainAndSaysWhatIsLackingThoughAllIsPruned) {
  Vehicle vehicle;
  Terminal& terminal = *vehicle.terminal;
  vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(); });
  const Ledger backup = terminal.ledger;
  vehicle.persist(false,
                  [&] { vehicle.move_through(3), vehicle.spool->want(Sign::parked), vehicle.drain(); });
  terminal.clock += 2h;
  vehicle.drain();
  terminal.keeps_id_when_restored = true;
  terminal.restore(backup);
  terminal.clock += 2min;
  vehicle.drain();
  EXPECT_THAT(terminal.ledger.told, ElementsAre("on", "1", "parked"));
  EXPECT_THAT(vehicle.troubles, ElementsAre(HasSubstr("lacks 2 messages")));
}

TEST(Spool, SendsAllAgainIfFoldersArePutBackJustAsAShiftBegins) {
  Vehicle vehicle;
  Terminal& terminal = *vehicle.terminal;
  vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(); });
  const Ledger copy = terminal.ledger;
  vehicle.persist(false,
                  [&] { vehicle.move_through(3), vehicle.spool->want(Sign::parked), vehicle.drain(); });
  terminal.put_back_at_next_session = copy;
  vehicle.persist(true, [&] { vehicle.move_through(4), vehicle.drain(); });
  EXPECT_THAT(terminal.ledger.told, ElementsAre("on", "1", "2", "3", "parked", "on", "4"));
}

TEST(Spool, ParksAPortThatAChangeHasAddedAnew) {
  Vehicle vehicle;
  vehicle.terminal->has_own_port = true;
  vehicle.persist(true, [&] { vehicle.spool->want(Sign::parked), vehicle.drain(); });
  vehicle.terminal->ledger.sign = Sign::on;
  vehicle.persist(true, [&] { vehicle.drain(); });
  EXPECT_EQ(vehicle.terminal->ledger.sign, Sign::parked);
}

TEST(Spool, ConfirmsNoSignOnToAStampedPortThatItHasBeenForcedOff) {
  Vehicle vehicle;
  vehicle.terminal->known_as.client_tags = false;
  vehicle.persist(true, [&] { vehicle.move_through(1), vehicle.drain(); });
  vehicle.terminal->ledger.sign = Sign::forced;
  vehicle.spool->want(Sign::on);
  EXPECT_THROW(vehicle.drain(), MessageRefused);
  EXPECT_THROW(vehicle.spool->flush(0s), Unavailable);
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

TEST(Spool, MovesBeforeTheFirstConnectionOfABootGetTheirTrueTimesWhateverTheHostsClockSays) {
  for (const Duration error : {Duration{-8s}, Duration{1h}}) {
    Vehicle vehicle;
    Terminal& terminal = *vehicle.terminal;
    vehicle.persist(true, [&] { vehicle.drain(); });
    vehicle.wall_time = [&] { return terminal.known_as.origin + terminal.clock + error; };
    vehicle.boot();
    const Time first_made = terminal.clock += 10s;
    vehicle.move_through(1);
    // The clock is put right, and the program starts again, before there is a connection.
    vehicle.wall_time = [&] { return terminal.known_as.origin + terminal.clock; };
    vehicle.start();
    const Time second_made = terminal.clock += 1s;
    vehicle.move_through(2);
    terminal.clock += 20s;
    vehicle.spool->attach(vehicle.terminal);
    vehicle.drain();
    ASSERT_THAT(terminal.ledger.numbers(), ElementsAre(1, 2));
    EXPECT_EQ(terminal.ledger.billed[0].first, Tag{first_made});
    EXPECT_EQ(terminal.ledger.billed[0].second.first_tag, std::nullopt);
    EXPECT_EQ(terminal.ledger.billed[1].first, Tag{second_made});
  }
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
