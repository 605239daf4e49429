// A change while a client is out of touch: nothing that is owed goes unlisted, and no `complete` federate is
// brought a tag that it has passed.

#include "change/simulated.hpp"
#include "config/load.hpp"
#include "protocol/client_frames.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Account : Federate {
  struct State {
    std::vector<Time> ticks;
  };
  WideInput<std::uint64_t> charges{this, "charges"};
  Timer tick{this, "tick", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& state, Tag tag) { state.ticks.push_back(tag.time); });
    react.on(charges).run([](const Event<std::uint64_t>&) {});
  }
};

template <bool AtOnce>
struct Biller : Federate {
  static constexpr auto type_name = "Biller";
  struct State {};
  Input<std::uint64_t> charge{this, "charge"};
  Output<std::uint64_t> bill{this, "bill"};
  Timer hourly{this, "hourly", {.offset = 1h, .period = 1h}};

  void declare(Reactions<State>& react) const {
    react.on(hourly).writes(bill).run([](Writer<std::uint64_t> out) { out.set(1); });
    if constexpr (AtOnce) {
      react.on(charge).writes(bill).run([](Writer<std::uint64_t> out) { out.set(1); });
    } else {
      react.on(charge).run([](const Event<std::uint64_t>&) {});
    }
  }
};

struct Tariff : Federate {
  struct Params {
    std::uint64_t cents = 0;
  };
  struct State {
    std::uint64_t total = 0;
  };
  WideInput<std::uint64_t> moves{this, "moves"};
  Output<std::uint64_t> moved{this, "moved"};

  void declare(Reactions<State, Params>& react) const {
    react.on(moves).writes(moved).run([](State& state, const Params& params, Writer<std::uint64_t> out) {
      state.total += params.cents;
      out.set(1);
    });
  }
};

struct Meter : Federate {
  struct State {
    std::vector<Time> fines;
  };
  Input<std::uint64_t> pose{this, "pose"};
  Timer overstay{this, "overstay", {}};

  void declare(Reactions<State>& react) const {
    react.on(overstay).run([](State& state, Tag tag) { state.fines.push_back(tag.time); });
    react.on(pose).run([](const Event<std::uint64_t>&) {});
  }
};

struct Archive : Federate {
  struct State {
    std::vector<std::uint64_t> sizes;
  };
  WideInput<std::string> scans{this, "scans"};

  void declare(Reactions<State>& react) const {
    react.on(scans).run(
        [](State& state, const Event<std::string>& scan) { state.sizes.push_back(scan->size()); });
  }
};

const std::string truck = "[ingress.truck]\ntags = 'client'\n";

std::string wire(std::string_view from, std::string_view to) {
  return fmt::format("[[connect]]\nfrom = '{}'\nto = '{}'\n", from, to);
}

std::string account(std::string_view name, std::string_view settings, std::string_view from = "truck") {
  return fmt::format("[federate.{}]\ntype = 'Account'\n{}\n", name, settings) + wire(from, name);
}

class Laggards : public testing::Test {
 protected:
  void start(const std::string& file) {
    cluster_ = std::make_unique<sim::Cluster>(plan(file, code_, 2), code_);
    cluster_->start_all();
    cluster_->run_until(500ms);
  }

  static Plan plan(const std::string& file, const abi::Catalog& code, std::uint32_t nodes = 3) {
    return config::prepare_text(file, code, config::local_cluster(nodes)).plan;
  }

  change::Review review(const std::string& file, const change::Drops& drops = {}) {
    return carry(*cluster_, code_, plan(file, code_), code_, drops).review;
  }

  void promise(const std::string& port, Tag progress, const std::string& session = "") {
    publish(port, {{.progress = progress}}, session);
  }

  void publish(const std::string& port, std::vector<protocol::PublishItem> items,
               const std::string& session = "") {
    const Placement place = cluster_->find(port);
    const auto client =
        cluster_->connect(place.shard, cluster_->leader_of(place.shard).value(), [](const auto& reply) {
          if (const auto* refused = reply ? std::get_if<protocol::Refused>(&*reply) : nullptr)
            ADD_FAILURE() << refused->reason;
        });
    cluster_->request(
        client, protocol::OpenSession{session.empty() ? fmt::format("~{:032}", place.federate) : session});
    cluster_->run_for(50ms);
    for (protocol::PublishItem& item : items) item.federate = place.federate;
    cluster_->request(client, protocol::publish_of(1, items));
    cluster_->run_for(50ms);
    cluster_->disconnect(client);
    cluster_->run_for(10ms);
  }

  /// The copies, as if that federate's shard alone had paused in that stretch.
  void add_gap(std::vector<change::SavedShard>& copies, const std::string& name, const history::Gap& gap) {
    for (change::SavedShard& copy : copies) {
      if (copy.id == cluster_->find(name).shard) copy.tables.gaps.push_back(gap);
    }
  }

  /// The next generation, which resumes at 3 s.
  void go_on(const Plan& next, const change::Carried& carried) {
    if (carried.seeds.empty()) throw Error("{}", to_text(carried.review));
    cluster_ = start_after_change(next, code_, carried, 2'500ms, 3s);
    cluster_->run_until(3s);
  }

  template <class Type>
  typename Type::State state_of(const std::string& name) {
    const change::Atlas atlas{cluster_->plan()};
    return from_bytes<typename Type::State>(
        change::settle(atlas, read_copies(*cluster_, code_)).snapshot(atlas, atlas.find(name)).state);
  }

  abi::Catalog code_ = catalog_of<Account, Biller<false>, Tariff, Meter, Archive>();
  std::unique_ptr<sim::Cluster> cluster_;
};

TEST_F(Laggards, ASendersNewReactionsDoNotReachAFederateThatTrustedTheOldOnes) {
  const std::string file = truck + "[federate.biller]\ntype = 'Biller'\n" + wire("truck", "biller") +
                           account("ledger", "complete = true", "biller");
  const abi::Catalog at_once = catalog_of<Account, Biller<true>>();
  start(file);
  expect_clean_stop(*cluster_, 1s);
  EXPECT_THAT(review(file).obstacles, IsEmpty());
  EXPECT_THAT(carry(*cluster_, code_, plan(file, at_once), at_once).review.obstacles,
              ElementsAre(testing::AllOf(HasSubstr("truck may still send at 0s"), HasSubstr("to ledger"))));

  start(file);
  promise("truck", Tag{2s});
  expect_clean_stop(*cluster_, 1s);
  EXPECT_THAT(carry(*cluster_, code_, plan(file, at_once), at_once).review.obstacles, IsEmpty());
}

TEST_F(Laggards, AFederateThatHasTimedAClientOutIsNotMadeComplete) {
  start(truck + account("ledger", "maxwait = '5ms'"));
  expect_clean_stop(*cluster_, 1s);
  EXPECT_THAT(review(truck + account("ledger", "complete = true")).obstacles,
              ElementsAre(HasSubstr("truck may still send at 0s")));
}

TEST_F(Laggards, ANewCompleteFederateIsNotBroughtHalfATagFromBeforeTheStop) {
  const std::string file = truck + "[ingress.rebate]\ntags = 'client'\n" +
                           account("other", "maxwait = '5ms'") + wire("rebate", "other");
  start(file);
  promise("rebate", Tag{2s});
  expect_clean_stop(*cluster_, 1s);
  const std::string invoicer = account("invoicer", "complete = true", "rebate");
  EXPECT_THAT(review(file + invoicer).obstacles, IsEmpty());
  EXPECT_THAT(review(file + invoicer + wire("truck", "invoicer")).obstacles,
              ElementsAre(HasSubstr("to invoicer")));
}

TEST_F(Laggards, WhatANewDelayedConnectionLacksIsALossToACompleteFederate) {
  const std::string file = "[ingress.meter]\n[federate.idle]\ntype = 'Biller'\n" + wire("meter", "idle") +
                           "[ingress.gate]\n" + account("ledger", "complete = true", "gate");
  const std::string delay = "after = '100ms'\n";
  start(file);
  expect_clean_stop(*cluster_, 1s);
  const change::Drops slots{.slots = {"ledger"}};
  EXPECT_FALSE(review(file + wire("meter", "ledger"), slots).refused());
  EXPECT_FALSE(review(file + wire("idle", "ledger") + delay, slots).refused()) << "it has made no step";
  EXPECT_FALSE(review(file + account("glance", "maxwait = '5ms'", "meter") + delay).refused());

  const std::map<std::string, std::string> additions{{"ledger", wire("meter", "ledger")},
                                                     {"audit", account("audit", "complete = true", "meter")}};
  for (const auto& [name, addition] : additions) {
    const std::string edited = fmt::format("{}{}{}", file, addition, delay);
    EXPECT_THAT(
        to_text(review(edited, slots)),
        testing::AllOf(HasSubstr("messages for " + name), HasSubstr("last 100ms"), HasSubstr("Refused")));
    EXPECT_FALSE(review(edited, {.messages = {name}, .slots = {"ledger"}}).refused());
  }
}

TEST_F(Laggards, TicksThatAChangedTimerOwesAreALoss) {
  start(truck + account("rent", "complete = true"));
  ASSERT_FALSE(cluster_->stop_at({1s}, 1s));
  EXPECT_FALSE(review(truck + account("rent", "complete = true")).refused());
  for (const char* edit : {"period = '50ms'", "offset = '30ms'"}) {
    const std::string file = truck + account("rent", fmt::format("complete = true\ntimers.tick.{}", edit));
    EXPECT_THAT(to_text(review(file)),
                testing::AllOf(HasSubstr("11 messages for rent"), HasSubstr("Refused")));
    EXPECT_FALSE(review(file, {.messages = {"rent"}}).refused());
  }
}

TEST_F(Laggards, AnotherShardsPauseTakesNoOwedTick) {
  const std::string file =
      truck + account("rent", "complete = true\npin = 0") + account("other", "maxwait = '5ms'\npin = 1");
  start(file);
  ASSERT_FALSE(cluster_->stop_at({1s}, 1s));
  std::vector<change::SavedShard> copies = read_copies(*cluster_, code_);
  add_gap(copies, "other", {250ms, 750ms});
  const Plan next = plan(file, code_);
  const change::Carried carried = changes::carry(cluster_->plan(), copies, next, code_);
  ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
  cluster_ = start_after_change(next, code_, carried, 2'500ms, 3s);
  cluster_->run_until(3s);
  promise("truck", Tag{5s});
  expect_clean_stop(*cluster_, 3'550ms);

  const change::Atlas atlas{next};
  const auto state = from_bytes<Account::State>(
      change::settle(atlas, read_copies(*cluster_, code_)).snapshot(atlas, atlas.find("rent")).state);
  EXPECT_EQ(std::ranges::count_if(state.ticks, [](Time tick) { return tick <= 1s; }), 11);
}

TEST_F(Laggards, OwedTicksBehindPausesThatDifferAreALoss) {
  const std::string file =
      truck + account("rent", "complete = true\npin = 0") + account("other", "complete = true\npin = 1");
  start(file);
  ASSERT_FALSE(cluster_->stop_at({1s}, 1s));
  const auto losses = [&](const history::Gap& rents, const history::Gap& others) {
    std::vector<change::SavedShard> copies = read_copies(*cluster_, code_);
    add_gap(copies, "rent", rents);
    add_gap(copies, "other", others);
    return changes::carry(cluster_->plan(), copies, plan(file, code_), code_).review.losses;
  };
  EXPECT_THAT(losses({250ms, 750ms}, {250ms, 760ms}), IsEmpty());
  EXPECT_THAT(losses({250ms, 450ms}, {250ms, 750ms}),
              ElementsAre(testing::Field(&change::Loss::messages, 3U)));
}

TEST_F(Laggards, APortsSessionsAndPromisesAreALoss) {
  const std::string stays = truck + account("ledger", "maxwait = '5ms'");
  std::string file = stays;
  for (const char* port : {"named", "ahead", "ended", "behind"})
    file += fmt::format("[ingress.{}]\ntags = 'client'\n", port) + wire(port, "ledger");
  start(file);
  promise("named", Tag{100ms}, "monday");
  promise("ahead", Tag{1min});
  promise("ended", Tag::never());
  promise("behind", Tag{100ms});
  expect_clean_stop(*cluster_, 2s);
  std::vector<std::string> lost;
  for (const change::Loss& loss : review(stays, {.slots = {"ledger"}}).losses) lost.push_back(loss.name);
  EXPECT_THAT(lost, ElementsAre("named", "ahead", "ended"));
}

TEST_F(Laggards, ABacklogThatNoEntryCouldHoldIsCarriedWhole) {
  const std::string file = truck + "[ingress.gate]\n[federate.archive]\ntype = 'Archive'\ncomplete = true\n" +
                           wire("gate", "archive") + wire("truck", "archive");
  cluster_ = std::make_unique<sim::Cluster>(plan(file, code_, 1), code_);
  cluster_->start_all();
  cluster_->run_until(500ms);
  expect_clean_stop(*cluster_, 1s);
  std::vector<change::SavedShard> copies = read_copies(*cluster_, code_);
  const Placement place = cluster_->find("archive");
  auto& queue = change::queue_of(copies.at(place.shard).federates.at(place.federate), 0);
  std::vector<std::uint64_t> sizes(130);
  std::iota(sizes.begin(), sizes.end(), 1U << 20U);
  for (const std::uint64_t size : sizes) queue.push_back({Tag{Time{size}}, to_bytes(std::string(size, 'x'))});
  const Plan next = plan(file + "[subscriber.scans]\nfrom = 'gate'\n", code_, 1);
  go_on(next, changes::carry(cluster_->plan(), std::move(copies), next, code_));
  cluster_->run_for(1s);
  cluster_->lose_power(0);
  cluster_->start_all();
  cluster_->run_for(2s);
  promise("truck", Tag{1min});
  expect_clean_stop(*cluster_, 8s);
  EXPECT_EQ(state_of<Archive>("archive").sizes, sizes);
}

TEST_F(Laggards, AFormerSpareTicksAgainIfItsSingleTickIsPutOff) {
  const auto file = [](const char* offset) {
    return fmt::format("[ingress.pose]\n[federate.meter]\ntype = 'Meter'\ntimers.overstay.offset = '{}'\n",
                       offset) +
           wire("pose", "meter");
  };
  start(file("700ms"));
  expect_clean_stop(*cluster_, 1s);
  std::vector<change::SavedShard> copies = read_copies(*cluster_, code_);
  const Placement place = cluster_->find("meter");
  for (change::SavedShard& copy : copies) {
    if (copy.id == place.shard) copy.federates.at(place.federate).tenure = {.first = Tag{100ms}};
  }
  const Plan next = plan(file("4s"), code_);
  go_on(next, changes::carry(cluster_->plan(), copies, next, code_));
  expect_clean_stop(*cluster_, 5s);
  EXPECT_THAT(state_of<Meter>("meter").fines, ElementsAre(700ms, 4'100ms));
}

TEST_F(Laggards, ASpareThatAChangePutInUseCountsItsSingleTickFromThen) {
  const auto file = [](bool is_spare, const char* offset) {
    return fmt::format(R"([ingress.pose]
                          [federate.meter]
                          type = "Meter"
                          rows = [{{ name = "a", spare = false }}, {{ name = "b", spare = {} }}]
                          key = "name"
                          spare = {{ column = "spare" }}
                          timers.overstay.offset = "{}"
                          )",
                       is_spare, offset) +
           wire("pose", "meter");
  };
  const auto change_at = [&](Time stop, const std::string& text) {
    expect_clean_stop(*cluster_, stop);
    const Plan next = plan(text, code_);
    const change::Carried carried =
        changes::carry(cluster_->plan(), read_copies(*cluster_, code_), next, code_);
    ASSERT_FALSE(carried.seeds.empty()) << to_text(carried.review);
    cluster_ = start_after_change(next, code_, carried, stop + 1'500ms, stop + 2s);
    cluster_->run_until(stop + 2s);
  };
  start(file(true, "7s"));
  change_at(1s, file(false, "7s"));
  change_at(4s, file(false, "8s"));
  expect_clean_stop(*cluster_, 10s);
  EXPECT_THAT(state_of<Meter>("meter[b]").fines, ElementsAre(9s));
}

TEST_F(Laggards, AForecastNamesTheClientsThatMustGetPastTheStop) {
  const auto file = [](int cents) {
    return truck + "[ingress.crane]\ntags = 'client'\n" + account("books", "complete = true", "crane") +
           fmt::format("[federate.ledger]\ntype = 'Tariff'\ncomplete = true\nparams.cents = {}\n", cents) +
           wire("truck", "ledger");
  };
  const std::string guest = "[ingress.guest]\ntags = 'client'\n" + wire("guest", "ledger");
  start(file(100));
  const change::Atlas atlas{cluster_->plan()};
  const auto needed_for = [&](const std::string& next) {
    std::vector<change::SavedShard> copies = read_copies(*cluster_, code_);
    for (change::SavedShard& copy : copies) copy.tables.stop = change::no_stop_yet;
    return changes::carry(cluster_->plan(), std::move(copies), plan(next, code_), code_).review.needed_ports;
  };
  const std::set<FederateId> needed = needed_for(file(250) + guest);
  EXPECT_TRUE(needed.contains(atlas.find("truck")));
  EXPECT_FALSE(needed.contains(atlas.find("crane")));
  EXPECT_THAT(needed_for(file(250)), IsEmpty());
  EXPECT_THAT(needed_for(file(100) + account("audit", "complete = true", "crane")),
              ElementsAre(atlas.find("crane")));
  EXPECT_THAT(needed_for(file(100) + wire("crane", "ledger")), ElementsAre(atlas.find("crane")));
}

/// A vehicle signs on at about 2 s, and a stop follows soon.
class Overstays : public Laggards {
 protected:
  static std::string zone(Duration allowed) {
    return fmt::format(R"(ingress.pose = {{ count = 1 }}
                          federate.meter = {{ type = "Meter", count = 1, timers.overstay.offset = "{}" }}
                          pool.zone.federates = ["pose", "meter"]
                          connect = [{{ from = "pose", to = "meter" }}])",
                       to_text(allowed));
  }

  /// Each counts from the sign-on.
  std::vector<Duration> fines(Duration allowed_before, Duration allowed) {
    start(zone(allowed_before));
    cluster_->run_until(2s);
    const ShardId shard = cluster_->find("meter[0]").shard;
    const auto client = cluster_->connect(shard, cluster_->leader_of(shard).value(), [](const auto&) {});
    cluster_->request(client, protocol::OpenSession{"AGV-1"});
    cluster_->run_for(50ms);
    cluster_->request(client, protocol::TakeSeat{"zone", "AGV-1"});
    cluster_->run_for(50ms);
    expect_clean_stop(*cluster_, 2'400ms);
    const Time signed_on = cluster_->records<history::Tenure>(shard).at(0).first.time;
    const Plan next = plan(zone(allowed), code_);
    go_on(next, carry(*cluster_, code_, next, code_));
    expect_clean_stop(*cluster_, 6s);
    std::vector<Duration> all = state_of<Meter>("meter[0]").fines;
    for (Duration& fine : all) fine -= signed_on;
    return all;
  }
};

TEST_F(Overstays, AnEditedSingleTickStillCountsFromTheSignOn) {
  EXPECT_THAT(fines(1'500ms, 2s), ElementsAre(2s));
}

TEST_F(Overstays, ATenureHasItsSingleTickOnlyOnce) { EXPECT_THAT(fines(100ms, 3s), ElementsAre(100ms)); }

/// The truck has saved a move, for which `first` waits on a silent crane. `second` reads `first`.
class Backlogs : public Laggards {
 protected:
  Backlogs() {
    start(tariffs(""));
    publish("truck", {{0, to_bytes(std::uint64_t{1}), Tag{700ms}}, {.progress = Tag{1min}}});
    cluster_->stop_at({1s}, 1s);
  }

  static std::string tariffs(std::string_view raised) {
    std::string file = truck + "[ingress.crane]\ntags = 'client'\n";
    for (const char* name : {"first", "second", "prompt"})
      file += fmt::format("[federate.{}]\ntype = 'Tariff'\nparams.cents = {}\n", name,
                          name == raised ? 250 : 100);
    return file + wire("truck", "first") + wire("crane", "first") + wire("first", "second") +
           wire("truck", "prompt");
  }

  /// Once the crane has spoken.
  std::vector<std::uint64_t> totals_after(const std::string& file, const change::Drops& drops = {}) {
    const Plan next = plan(file, code_);
    go_on(next, carry(*cluster_, code_, next, code_, drops));
    promise("crane", Tag{1min});
    expect_clean_stop(*cluster_, 3'550ms);
    std::vector<std::uint64_t> totals;
    for (const char* name : {"first", "second", "prompt"}) totals.push_back(state_of<Tariff>(name).total);
    return totals;
  }
};

TEST_F(Backlogs, AreNotPricedAnewWhereTheyWait) {
  EXPECT_THAT(review(tariffs("first")).kept.earlier_bindings, ElementsAre("first"));
  EXPECT_THAT(totals_after(tariffs("first")), ElementsAre(100, 100, 100));
}

TEST_F(Backlogs, AreNotPricedAnewFurtherDown) {
  EXPECT_THAT(totals_after(tariffs("second")), ElementsAre(100, 100, 100));
}

TEST_F(Backlogs, ThatASenderHasYetToPassOnAreALossIfItsConnectionGoes) {
  const auto rewired = [](std::string_view from, std::string_view to) {
    std::string file = tariffs("");
    return file.replace(file.find(wire(from, to)), wire(from, to).size(),
                        "[ingress.gate]\n" + wire("gate", to));
  };
  EXPECT_THAT(to_text(review(rewired("first", "second"), {.slots = {"second"}})),
              testing::AllOf(HasSubstr("messages for second"), HasSubstr("Refused")));
  EXPECT_FALSE(review(rewired("first", "second"), {.messages = {"second"}, .slots = {"second"}}).refused());
  EXPECT_FALSE(review(rewired("truck", "prompt"), {.slots = {"prompt"}}).refused());
}

TEST_F(Backlogs, DoNotHoldUpNewParamsForAFederateThatHasNone) {
  EXPECT_THAT(totals_after(tariffs("prompt")), ElementsAre(100, 100, 100));
}

TEST_F(Backlogs, GetNewParamsIfTheirFederateIsNamed) {
  EXPECT_THAT(totals_after(tariffs("first"), {.backlog = {"first"}}), ElementsAre(250, 100, 100));
}

}  // namespace
}  // namespace tw::changes
