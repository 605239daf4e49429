// tagwarden/c.h against real nodes. tests/install/c_test.py builds C programs with the packages.

#include "c/description.hpp"
#include "clients/seats_fixture.hpp"
#include "tagwarden/c.h"

namespace tw::test {
namespace {

struct CCharge {
  std::int64_t amount = 0;
  struct {
    bool present;
    tw_text value;
  } note{};
};

struct CMove {
  std::int64_t amount = 0;
  struct {
    bool present;
    std::int64_t value;
  } first_tag{};
};

struct CStatement {
  std::int64_t total;
  tw_text signs;
};

template <class T>
const char* c_type() {
  static const std::string text = c::description_text({schema_of<T>(), {}});
  return text.c_str();
}

template <class T, void (*Close)(T*)>
struct Owned {
  Owned() = default;
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { Close(it); }
  T* it = nullptr;
};

void must(tw_status status) {
  if (status != TW_OK) throw std::runtime_error(tw_error());
}

MATCHER_P2(Fails, status, text, "") {
  *result_listener << tw_error();
  return arg == status && std::string_view{tw_error()}.find(text) != std::string_view::npos;
}

class CCalls : public Seats {
 protected:
  void start_and_connect(std::string_view federation) {
    launch(3, federation);
    for (const std::string& address : addresses_) listed_.push_back(address.c_str());
    listed_.push_back(nullptr);
    options_.addresses = listed_.data();
    must(tw_connect(&options_, &client_.it));
  }

  tw_port* open_port(const char* name, const char* session = nullptr) {
    const tw_publisher_options options{.size = sizeof options, .session = session};
    tw_publisher_close(std::exchange(publisher_.it, nullptr));
    must(tw_publisher_open(client_.it, &options, &publisher_.it));
    tw_port* port = nullptr;
    must(tw_port_open(publisher_.it, name, c_type<Charge>(), &port));
    return port;
  }

  void open_books() {
    const tw_subscription_options options{
        .size = sizeof options, .durable = "books", .type = c_type<Balance>()};
    tw_subscription_close(std::exchange(books_.it, nullptr));
    must(tw_subscribe(client_.it, &options, &books_.it));
  }

  Balance next_balance() {
    Balance balance;
    tw_received received{};
    must(tw_next(books_.it, long_enough.count(), &balance, sizeof balance, &received));
    EXPECT_STREQ(received.source, "ledger.balance");
    return balance;
  }

  std::vector<const char*> listed_;
  tw_client_options options_{.size = sizeof options_, .timeout = long_enough.count()};
  Owned<tw_client, tw_client_close> client_;
  Owned<tw_publisher, tw_publisher_close> publisher_;
  Owned<tw_subscription, tw_subscription_close> books_;
};

TEST_F(CCalls, EachChargeIsBookedOnceThroughACrashAndRestartsOfTheProgram) {
  start_and_connect(two_ledgers);
  for (std::int64_t last = 100; last <= 300; last += 100) {
    tw_port* const gate = open_port("gate", "till");
    std::uint64_t number = 0;
    must(tw_saved_earlier(gate, &number));
    for (CCharge charge{static_cast<std::int64_t>(number) + 1, {true, {"paid", 4}}}; charge.amount <= last;
         ++charge.amount) {
      must(tw_publish(gate, &charge, sizeof charge, nullptr, &number));
      if (charge.amount == 150) nodes_[0]->signal(SIGKILL);
    }
    must(tw_publisher_flush(publisher_.it));
    std::uint64_t saved = 0;
    must(tw_saved(publisher_.it, &saved));
    EXPECT_EQ(saved, number);

    open_books();
    for (std::int64_t amount = last - 99; amount <= last; ++amount)
      ASSERT_EQ(next_balance().total, amount * (amount + 1) / 2);
    Balance none;
    EXPECT_EQ(tw_next(books_.it, 0, &none, sizeof none, nullptr), TW_NOTHING);
    must(tw_acknowledge(books_.it));
    must(tw_subscription_flush(books_.it));
  }
}

TEST_F(CCalls, AWrongArgumentIsAnErrorThatLosesNothing) {
  start_and_connect(two_ledgers);
  tw_port* const gate = open_port("gate");
  open_books();
  const CCharge charge{5};
  must(tw_publish(gate, &charge, sizeof charge, nullptr, nullptr));

  EXPECT_THAT(tw_publish(nullptr, &charge, sizeof charge, nullptr, nullptr), Fails(TW_BAD_ARGUMENT, "port"));
  EXPECT_THAT(tw_publish(gate, &charge, 8, nullptr, nullptr), Fails(TW_BAD_ARGUMENT, "has 8 bytes"));
  const CCharge torn{6, {true, {nullptr, 3}}};
  EXPECT_THAT(tw_try_publish(gate, &torn, sizeof torn, nullptr, nullptr), Fails(TW_BAD_ARGUMENT, "NULL"));
  EXPECT_THAT(tw_sign_off(gate, 0), Fails(TW_BAD_ARGUMENT, "TW_PARKED"));
  tw_port* port = nullptr;
  EXPECT_THAT(tw_port_open(publisher_.it, "nowhere", c_type<Charge>(), &port), Fails(TW_FAILED, "nowhere"));
  EXPECT_THAT(tw_port_open(publisher_.it, "gate", c_type<Statement>(), &port), Fails(TW_FAILED, "Statement"));
  EXPECT_THAT(tw_port_open(publisher_.it, "gate", "Charge", &port), Fails(TW_BAD_ARGUMENT, "types --c"));
  EXPECT_EQ(port, nullptr);
  Balance balance;
  EXPECT_THAT(tw_next(books_.it, TW_FOREVER, &balance, 1, nullptr), Fails(TW_BAD_ARGUMENT, "Balance"));
  EXPECT_THAT(tw_next(books_.it, -1, &balance, sizeof balance, nullptr), Fails(TW_BAD_ARGUMENT, "wait"));

  must(tw_publish(gate, &charge, sizeof charge, nullptr, nullptr));
  EXPECT_EQ(next_balance().total, 5);
  EXPECT_EQ(next_balance().total, 10);
}

TEST(COptions, AreRefusedUnlessThisReleaseKnowsAllThatIsSet) {
  const std::array<const char*, 2> addresses{"no port", nullptr};
  struct {
    tw_client_options known;
    std::int64_t later;
  } options{{.addresses = addresses.data()}, 1};
  tw_client* client = nullptr;
  EXPECT_THAT(tw_connect(&options.known, &client), Fails(TW_BAD_ARGUMENT, "size is 0"));
  options.known.size = sizeof options;
  EXPECT_THAT(tw_connect(&options.known, &client), Fails(TW_BAD_ARGUMENT, "does not have"));
  options.later = 0;
  EXPECT_THAT(tw_connect(&options.known, &client), Fails(TW_FAILED, "no port"));
  EXPECT_THAT(tw_connect(nullptr, &client), Fails(TW_BAD_ARGUMENT, "options"));
  EXPECT_EQ(client, nullptr);
}

struct Cab {
  std::int64_t obeyed = -1;
  std::atomic<int> stops = 0;
  tw_status nested_call = TW_OK;
  Owned<tw_roamer, tw_roamer_close> roamer;
};

TEST_F(CCalls, ARoamerObeysTheStrictestSeatAndSendsNoneOfABadPeriod) {
  start_and_connect(terminal());
  Cab cab;
  const tw_roamer_options options{
      .size = sizeof options,
      .holder = "AGV-1",
      .commands = "shift.so_far",
      .command_type = c_type<Statement>(),
      .command_size = sizeof(CStatement),
      .period = 10 * TW_MS,
      .deadline = long_enough.count(),
      .context = &cab,
      .is_stricter =
          [](void*, const void* one, const void* than) {
            return static_cast<const CStatement*>(one)->total < static_cast<const CStatement*>(than)->total;
          },
      .obey =
          [](void* context, const void* command) {
            Cab& self = *static_cast<Cab*>(context);
            EXPECT_STREQ(static_cast<const CStatement*>(command)->signs.data, "AGV-1");
            self.obeyed = static_cast<const CStatement*>(command)->total;
            self.nested_call = tw_roamer_stay_in(self.roamer.it, nullptr, TW_LEFT);
          },
      .fail_safe = [](void* context) { ++static_cast<Cab*>(context)->stops; },
      .has_own_watchdog = true};
  must(tw_roamer_open(client_.it, &options, &cab.roamer.it));
  tw_roamer* const roamer = cab.roamer.it;
  tw_reading reading{};
  must(tw_roamer_port(roamer, "moves", c_type<Charge>(), &reading.port));
  const auto reading_of = [&](const CCharge* charge) {
    std::int64_t now = 0;
    must(tw_now(client_.it, &now));
    const tw_tag next{std::max(reading.next.time + 1, now + 150 * TW_MS), 0};
    return tw_reading{reading.port, charge, sizeof *charge, reading.next, next};
  };
  const auto drive_until = [&](const std::function<bool()>& done) {
    await("the roamer", [&] {
      reading = reading_of(nullptr);
      must(tw_roamer_publish(roamer, &reading, 1));
      must(tw_roamer_poll(roamer));
      return done();
    });
  };
  const auto enter = [&](std::array<const char*, 3> pools, const char* pool) {
    must(tw_roamer_stay_in(roamer, pools.data(), TW_LEFT));
    bool counts = false;
    drive_until([&] { return tw_roamer_counts(roamer, pool, &counts) == TW_OK && counts; });
  };

  enter({"near[0]"}, "near[0]");
  const CCharge lost{100};
  std::array period{reading_of(&lost), reading_of(&lost)};
  period[1].port = 7;
  EXPECT_THAT(tw_roamer_publish(roamer, period.data(), period.size()), Fails(TW_BAD_ARGUMENT, "no port 7"));
  const CCharge charge{5};
  reading = reading_of(&charge);
  must(tw_roamer_publish(roamer, &reading, 1));
  drive_until([&] { return cab.obeyed > 0; });
  EXPECT_EQ(cab.obeyed, 5);
  EXPECT_EQ(cab.nested_call, TW_BAD_ARGUMENT);

  enter({"near[0]", "near[1]"}, "near[1]");
  EXPECT_EQ(cab.obeyed, 0);
  EXPECT_EQ(cab.stops, 0);
  EXPECT_TRUE(tw_roamer_stop(roamer, long_enough.count()));
  EXPECT_GT(cab.stops, 0);
}

TEST_F(CCalls, ASpoolTakesAllOfABatchOrNone) {
  start_and_connect(R"(
    ingress.moves = { tags = "client" }
    federate = { meter = { type = "Meter" }, ledger = { type = "Ledger" } }
    connect = [{ from = "moves", to = "meter" }, { from = "meter", to = "ledger" }]
    subscriber.books.from = "ledger.balance")");
  const std::string file = folder_ / "moves.spool";
  const tw_spool_options options{
      .size = sizeof options, .file = file.c_str(), .port = "moves", .type = c_type<Move>()};
  const std::array moves{CMove{1}, CMove{2}, CMove{3}};
  for (std::uint64_t taken = 3; taken <= 6; taken += 3) {
    Owned<tw_spool, tw_spool_close> spool;
    must(tw_spool_open(&options_, &options, &spool.it));
    tw_spool* second = nullptr;
    EXPECT_THAT(tw_spool_open(&options_, &options, &second), Fails(TW_FAILED, "in use"));
    EXPECT_EQ(tw_spool_publish(spool.it, moves.data(), sizeof moves, 1, nullptr), TW_BAD_ARGUMENT);
    std::uint64_t last = 0;
    must(tw_spool_publish(spool.it, moves.data(), sizeof(CMove), moves.size(), &last));
    EXPECT_EQ(last, taken);
    if (taken == 3) continue;
    must(tw_spool_sign_off(spool.it, TW_PARKED));
    must(tw_spool_flush(spool.it, long_enough.count()));
    must(tw_spool_unsaved(spool.it, &last));
    EXPECT_EQ(last, 0U);
  }
  open_books();
  for (const std::int64_t total : {1, 3, 6, 7, 9, 12}) EXPECT_EQ(next_balance().total, total);
}

}  // namespace
}  // namespace tw::test
