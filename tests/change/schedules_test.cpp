// Each move is billed by the release of its tag, whatever changes have come between.

#include "change/random.hpp"
#include "protocol/client_frames.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes::schedules {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Price {
  std::uint64_t price = 0;
};

/// Version 2 fails on the move "odd".
template <int Version>
struct Stage : Federate {
  static constexpr auto type_name = "Stage";
  using Params = Price;
  struct State {};
  Input<std::string> in{this, "in"};
  Output<std::string> out{this, "out"};

  void declare(Reactions<State, Params>& react) const {
    react.on(in).writes(out).run(
        [](const Params& params, const Event<std::string>& move, Writer<std::string> to) {
          if (Version == 2 && *move == "odd") throw std::runtime_error("a bug");
          to.set(fmt::format("{} {}/{}", *move, Version, params.price));
        });
  }
};

struct Display : Federate {
  struct State {};
  Input<std::string> in{this, "in"};
  Timer refresh{this, "refresh", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on(in).run([](const Event<std::string>&) {});
    react.on(refresh).run([](State&) {});
  }
};

std::set<std::string> printed;

template <int Version>
struct Printer : Sink {
  static constexpr auto type_name = "Printer";
  using Params = Price;
  Input<std::string> in{this, "in"};
  std::uint64_t price = 0;

  void open(const Params& params) { price = params.price; }
  void declare(Deliveries& deliver) {
    deliver.on(in, [this](const Delivery<std::string>& line) {
      printed.insert(fmt::format("{} {}/{}", *line, Version, price));
    });
  }
};

struct Barrier : Sink {
  Input<std::string> in{this, "in"};

  void declare(Deliveries& deliver) {
    deliver.on(in, [](const Delivery<std::string>&) {});
  }
  void fail_safe() {}
};

struct Scanner : Driver<std::string> {
  void run(Feed<std::string>& /*feed*/) {}
};

template <int Version>
abi::Catalog version() {
  return catalog_of<Stage<Version>, Printer<Version>, Display, Barrier, Scanner>();
}

struct Release {
  CodeId module = sim::first_module;
  std::uint64_t price = 5;
  std::string more{};

  [[nodiscard]] std::string bill(const std::string& move) const {
    return fmt::format("{0} {1}/{2} {1}/{2} {1}/{2}", move, module, price);
  }
};

/// The truck is silent through every stop, until a test has it report.
class Yard {
 public:
  explicit Yard(std::string more = {}, std::string truck = "tags = 'client'") : truck_(std::move(truck)) {
    printed.clear();
    cluster = std::make_unique<sim::Cluster>(plan({.more = std::move(more)}), codes_[1]);
    cluster->start_all();
    cluster->run_until(500ms);
  }

  void stop() {
    stopped_at = cluster->now() + 300ms;
    cluster->stop_at({stopped_at}, 1s);
    copies = read_copies(*cluster, codes_[1]);
  }

  void read_after_stop(const std::string& move) {
    const Placement ledger = cluster->find("ledger");
    for (change::SavedShard& copy : copies) {
      if (copy.id != ledger.shard) continue;
      change::queue_of(copy.federates.at(ledger.federate), 0)
          .push_back({Tag{stopped_at + 40ms}, to_bytes(move)});
    }
  }

  change::Carried carry(const Release& next, const change::Drops& drops = {}) {
    modules.after = modules_of(codes_[1], next.module).after;
    storage::SimShelf shelf;
    return change::carry(cluster->plan(), copies, plan(next), codes_[next.module], drops, shelf, {}, from,
                         modules);
  }

  void go_on(const Release& next, const change::Drops& drops = {}) {
    const change::Carried carried = carry(next, drops);
    if (carried.seeds.empty()) throw Error("{}", to_text(carried.review));
    modules.confirmed = modules.after;
    const Time now = cluster->now() + 100ms;
    cluster = start_after_change(plan(next), codes_[1], carried, now, now + 100ms);
    for (const CodeId module : carried.modules) cluster->ship({module, codes_[module]});
    cluster->run_for(1s);
  }

  void change_to(const Release& next) {
    stop();
    go_on(next);
  }

  /// It promises nothing beyond the last of them.
  void report(const std::map<Time, std::string>& moves) {
    const Placement truck = cluster->find("truck");
    std::vector<protocol::PublishItem> items;
    items.reserve(moves.size());
    for (const auto& [time, move] : moves) items.push_back({truck.federate, to_bytes(move), Tag{time}});
    const auto client =
        cluster->connect(truck.shard, cluster->leader_of(truck.shard).value(), [](const auto&) {});
    cluster->request(client, protocol::OpenSession{fmt::format("~{:032}", ++sessions_)});
    cluster->run_for(50ms);
    cluster->request(client, protocol::publish_of(1, items));
    cluster->run_for(1s);
    cluster->disconnect(client);
  }

  void edit_saved(std::string_view name, const std::function<void(history::Snapshot&)>& edit) {
    const Placement place = cluster->find(name);
    for (change::SavedShard& copy : copies) {
      if (copy.id == place.shard) edit(copy.federates.at(place.federate));
    }
  }

  history::Schedule& saved_schedule(change::SavedShard& copy, std::string_view name) const {
    return copy.federates.at(cluster->find(name).federate).schedule;
  }

  std::unique_ptr<sim::Cluster> cluster;
  std::vector<change::SavedShard> copies;
  Time stopped_at{};
  change::From from = change::From::apply;
  change::Modules modules = modules_of(version<1>());
  std::uint32_t nodes = 3;

 private:
  Plan plan(const Release& release) {
    const std::string file = fmt::format(
        R"(ingress.truck = {{ {2} }}
           federate.ledger = {{ type = "Stage", complete = true, params.price = {0} }}
           federate.invoice = {{ type = "Stage", params.price = {0} }}
           federate.printer = {{ type = "Printer", params.price = {0} }}
           [[connect]]
           from = "truck"
           to = "ledger"
           [[connect]]
           from = "ledger"
           to = "invoice"
           apart = true
           [[connect]]
           from = "invoice"
           to = "printer"
           {1})",
        release.price, release.more, truck_);
    return config::prepare_text(file, codes_[release.module], config::local_cluster(nodes)).plan;
  }

  std::map<CodeId, abi::Catalog> codes_{{1, version<1>()}, {2, version<2>()}, {3, version<3>()}};
  std::string truck_;
  int sessions_ = 0;
};

TEST(CarriedSchedules, GiveEachMoveTheReleaseOfItsTagThroughRandomChanges) {
  for_each_seed([](std::uint64_t seed) {
    Dice dice{seed};
    Yard yard;
    Release release;
    std::map<Time, std::string> unsent;
    std::set<std::string> due;
    const auto move_at = [&](Time time) { due.insert(release.bill(unsent[time] = to_text(time))); };
    for (int changes = 0; changes < 5; ++changes) {
      move_at(yard.cluster->now() - 100ms);
      if (dice.one_in(4)) yard.report(std::exchange(unsent, {}));
      if (dice.one_in(3)) {
        const NodeId node = dice.below(yard.nodes);
        yard.cluster->kill(node);
        yard.cluster->start(node);
        yard.cluster->run_for(2s);
      }
      yard.stop();
      move_at(yard.stopped_at);
      if (dice.one_in(2)) release.module = 1 + dice.below(3);
      if (dice.one_in(2)) release.price = 5 + dice.below(3);
      yard.nodes = 1 + dice.below(4);
      yard.go_on(release);
      move_at(yard.stopped_at + 1ns);
    }
    yard.report(unsent);
    EXPECT_EQ(printed, due);
    expect_no_violation(*yard.cluster, false);
  });
}

TEST(CarriedSchedules, KeepACommonTagThatIsAfterTheStop) {
  Yard yard;
  yard.stop();
  const Time common = yard.stopped_at + 500ms;
  for (change::SavedShard& copy : yard.copies) {
    if (copy.id == yard.cluster->find("ledger").shard)
      yard.saved_schedule(copy, "ledger").apply({0, common, forever, {2}});
  }
  yard.go_on({3, 7});
  yard.report({{common - 1ns, "A"}, {common, "B"}});
  EXPECT_THAT(printed, ElementsAre(Release{}.bill("A"), Release{3, 7}.bill("B")));
}

TEST(CarriedSchedules, RefuseWhatCannotWaitForACommonTagThatIsAfterTheStop) {
  const std::string newcomer = R"([federate.audit]
                                  type = "Stage"
                                  [[connect]]
                                  from = "invoice"
                                  to = "audit")";
  const auto obstacles = [&](Duration ahead, change::From from, bool alters_driver) {
    Yard yard{"", "driver = 'Scanner', pin = 0"};
    yard.from = from;
    yard.stop();
    std::ranges::find(yard.modules.confirmed, "Scanner", &TypeCode::type)->code = alters_driver ? 1 : 3;
    if (from == change::From::stop)
      yard.modules.on_devices[yard.cluster->plan().cluster.nodes[0].name] = yard.modules.confirmed;
    for (change::SavedShard& copy : yard.copies)
      copy.tables.edition.last_common_tag = yard.stopped_at + ahead;
    return yard.carry({3, 5, alters_driver ? "" : newcomer}).review.obstacles;
  };
  for (const change::From from : {change::From::stop, change::From::backup}) {
    EXPECT_THAT(obstacles(500ms, from, true), ElementsAre(HasSubstr("truck cannot wait for that tag")));
    EXPECT_THAT(obstacles(500ms, from, false), ElementsAre(HasSubstr("audit cannot wait for that tag")));
    EXPECT_THAT(obstacles(0ms, from, true), IsEmpty());
    EXPECT_THAT(obstacles(0ms, from, false), IsEmpty());
  }
}

TEST(CarriedSchedules, LetNoNewDriverSendATagThatItsLedgerStillBillsByTheEarlierRelease) {
  const auto obstacles = [](const std::string& truck, Duration booked, Duration promised = {}) {
    const std::string bookings = R"([ingress.bookings]
                                    driver = "Scanner"
                                    tags = "client"
                                    pin = 0
                                    [federate.diary]
                                    type = "Stage"
                                    [[connect]]
                                    from = "bookings"
                                    to = "diary")";
    Yard yard{bookings, "driver = 'Scanner', pin = 0" + truck};
    yard.stop();
    const Tag last{yard.stopped_at + booked};
    yard.edit_saved("diary", [&](history::Snapshot& saved) {
      change::queue_of(saved, 0).push_back({last, to_bytes(std::string{"A"})});
    });
    yard.edit_saved("bookings", [&](history::Snapshot& saved) { saved.floor = last.next(); });
    if (!truck.empty())
      yard.edit_saved("truck", [&](history::Snapshot& saved) { saved.floor = {yard.stopped_at + promised}; });
    for (change::SavedShard& copy : yard.copies) copy.last_sealed = yard.stopped_at + 50ms;
    return yard.carry({3, 5, bookings}).review.obstacles;
  };
  EXPECT_THAT(obstacles("", 8s), ElementsAre(HasSubstr("truck cannot wait for that tag")));
  EXPECT_THAT(obstacles("", 40ms), IsEmpty());
  const std::string own_tags = ", tags = 'client'";
  EXPECT_THAT(obstacles(own_tags, 40ms, 30ms), ElementsAre(HasSubstr("the new driver of truck may send")));
  EXPECT_THAT(obstacles(own_tags, 40ms, -100ms), ElementsAre(HasSubstr("the new driver of truck may send")));
  EXPECT_THAT(obstacles(own_tags, 8s, 9s), IsEmpty());
}

TEST(CarriedSchedules, CountAClientAsLateUntilItIsPastTheLastReadingOfAnAlteredDriver) {
  const std::string scale = R"([ingress.scale]
                               driver = "Scanner"
                               pin = 0
                               [federate.weights]
                               type = "Stage"
                               [[connect]]
                               from = "scale"
                               to = "weights")";
  const auto obstacles = [&](Duration promised, bool has_sent) {
    Yard yard{scale};
    yard.stop();
    const auto queue = [&](std::string_view name, Duration after) {
      yard.edit_saved(name, [&](history::Snapshot& saved) {
        change::queue_of(saved, 0).push_back({Tag{yard.stopped_at + after}, to_bytes(std::string{"A"})});
      });
    };
    queue("weights", 40ms);
    if (has_sent) queue("ledger", 20ms);
    yard.edit_saved("truck", [&](history::Snapshot& saved) { saved.floor = {yard.stopped_at + promised}; });
    yard.modules.is_at_hand = [](CodeId module) { return module != 1; };
    return yard.carry({3, 5, scale}).review.obstacles;
  };
  EXPECT_THAT(obstacles(30ms, false), ElementsAre(HasSubstr("truck may still send")));
  EXPECT_THAT(obstacles(50ms, true), ElementsAre(HasSubstr("truck may still send")));
  EXPECT_THAT(obstacles(50ms, false), IsEmpty());
}

TEST(CarriedSchedules, KeepAMendUntilAnotherReleaseComes) {
  Yard yard;
  yard.change_to({2});
  yard.report({{yard.stopped_at + 1ms, "odd"}});
  const Placement ledger = yard.cluster->find("ledger");
  yard.cluster->ship({3, version<3>()});
  ASSERT_TRUE(yard.cluster->ask(ledger.shard, protocol::Mend{{{ledger.federate, 3}}}));
  yard.cluster->run_for(1s);
  yard.change_to({2});
  const Time mended_until = yard.stopped_at + 1ms;
  yard.change_to({1});
  yard.report({{mended_until, "A"}, {yard.stopped_at + 1ms, "B"}});
  EXPECT_THAT(printed, ElementsAre("A 3/5 2/5 2/5", "B 1/5 1/5 1/5", "odd 3/5 2/5 2/5"));
}

TEST(CarriedSchedules, AreListedWithTheCodeThatChanges) {
  Yard yard;
  yard.from = change::From::stop;
  yard.stop();
  EXPECT_THAT(yard.carry({}).seeds, IsEmpty());
  const change::Review review = yard.carry({3}).review;
  EXPECT_THAT(to_text(review), HasSubstr("Stage: 0000000000000001 -> 0000000000000003"));
  EXPECT_THAT(review.kept.earlier_bindings, testing::UnorderedElementsAre("ledger", "invoice", "printer"));
}

TEST(CarriedSchedules, WhoseModuleIsLostAreRefusedUnlessEachStageIsNamed) {
  Yard yard;
  yard.stop();
  yard.modules.is_at_hand = [](CodeId module) { return module != 1; };
  EXPECT_THAT(yard.carry({3}).review.obstacles,
              ElementsAre(HasSubstr("the code 0000000000000001, which no node has")));
  yard.go_on({3}, {.backlog = {"ledger"}});
  yard.report({{1ms, "A"}});
  EXPECT_THAT(printed, ElementsAre(Release{3}.bill("A")));
}

TEST(CarriedSchedules, AreRefusedIfAnAlteredReaderMayTimeBillingOut) {
  const std::string display = R"([federate.display]
                                 type = "Display"
                                 maxwait = "10ms"
                                 [[connect]]
                                 from = "ledger"
                                 to = "display")";
  Yard yard{display};
  yard.stop();
  EXPECT_THAT(yard.carry({1, 7, display}).review.obstacles, IsEmpty());
  EXPECT_THAT(yard.carry({3, 5, display}).review.obstacles,
              ElementsAre(HasSubstr("--apply-to-backlog 'ledger'")));
}

TEST(CarriedSchedules, AreRefusedIfADeviceAfterBillingGetsOtherCodeToo) {
  const std::string barrier = R"([federate.barrier]
                                 type = "Barrier"
                                 pin = 0
                                 deadline = "1s"
                                 command_period = "1h"
                                 [[connect]]
                                 from = "ledger"
                                 to = "barrier")";
  Yard yard{barrier};
  yard.stop();
  EXPECT_THAT(yard.carry({1, 7, barrier}).review.obstacles, IsEmpty());
  EXPECT_THAT(yard.carry({3, 5, barrier}).review.obstacles,
              ElementsAre(HasSubstr("--apply-to-backlog 'ledger'")));
}

TEST(CarriedSchedules, BeginAfterTheLastReadingOfADriverThatIsAltered) {
  Yard yard{"", "driver = 'Scanner', pin = 0"};
  yard.stop();
  yard.modules.on_devices[yard.cluster->plan().cluster.nodes[0].name] = {{"Scanner", sim::first_module}};
  yard.read_after_stop("A");
  yard.modules.is_at_hand = [](CodeId module) { return module != 1; };
  EXPECT_THAT(yard.carry({3}).review.obstacles, ElementsAre(HasSubstr("--apply-to-backlog 'ledger'")));
  yard.modules.is_at_hand = [](CodeId) { return true; };
  yard.go_on({3});
  EXPECT_THAT(printed, ElementsAre(Release{}.bill("A")));
}

TEST(CarriedSchedules, GoByWhatADriverRanAndTakeAnUnknownOneForAltered) {
  // The driver's confirmed module is the wanted one in each case.
  const auto bill = [](std::optional<CodeId> ran) {
    Yard yard{"", "driver = 'Scanner', pin = 0"};
    yard.stop();
    yard.read_after_stop("A");
    if (ran) yard.modules.on_devices[yard.cluster->plan().cluster.nodes[0].name] = {{"Scanner", *ran}};
    yard.go_on({1, 7});
    return printed;
  };
  EXPECT_THAT(bill(1), ElementsAre(Release{1, 7}.bill("A")));
  EXPECT_THAT(bill(3), ElementsAre(Release{}.bill("A")));
  EXPECT_THAT(bill({}), ElementsAre(Release{}.bill("A")));
}

TEST(CarriedSchedules, NeverSendARestoredSinkToItsEarlierDestination) {
  Yard yard;
  yard.stop();
  yard.from = change::From::backup;
  EXPECT_THAT(yard.carry({3}).review.obstacles, IsEmpty());
  EXPECT_THAT(yard.carry({1, 7}).review.obstacles,
              ElementsAre(HasSubstr("Restore it with the files of that time")));
}

}  // namespace
}  // namespace tw::changes::schedules
