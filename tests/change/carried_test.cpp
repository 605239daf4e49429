// Each kind of saved thing, through a change of the simulated relay.

#include <numeric>

#include "change/simulated.hpp"
#include "config/load.hpp"
#include "link/messages.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/old_lease.hpp"
#include "recovery/relay.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::changes {
namespace {

using recovery::outside;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Adds up what clients send, and notes when it started.
struct Till : Federate {
  struct State {
    std::uint64_t total = 0;
    std::vector<Time> started;
  };
  WideInput<std::uint64_t> coins{this, "coins"};
  Timer start{this, "start", {}};
  Timer tick{this, "tick", {.period = 10ms}};

  void declare(Reactions<State>& react) const {
    react.on(start).run([](State& state, Tag tag) { state.started.push_back(tag.time); });
    react.on(tick).run([](State&) {});
    react.on(coins).run([](State& state, const Event<std::uint64_t>& coin) { state.total += *coin; });
  }
};

struct Alarm : Federate {
  struct State {};
  Timer start{this, "start", {}};
  Action<std::uint32_t> ring{this, "ring"};

  void declare(Reactions<State>& react) const {
    react.on(start).writes(ring).run([](Scheduler<std::uint32_t> later) { later.after(1h, 0); });
    react.on(ring).run([](State&) {});
  }
};

struct Drain : Sink {
  Input<std::uint64_t> count{this, "count"};

  void declare(Deliveries& deliver) const {
    deliver.on(count, [](const Delivery<std::uint64_t>& /*count*/) {});
  }
};

class Carried : public testing::Test {
 protected:
  Plan plan(const std::string& file, std::uint32_t nodes) const {
    return config::prepare_text(file, code_, config::local_cluster(nodes)).plan;
  }

  void start(const std::string& file) { start(plan(file, 3)); }

  void start(const Plan& planned) {
    outside = {};
    cluster_ = std::make_unique<sim::Cluster>(planned, code_);
    cluster_->options.snapshot_interval = 100ms;
    cluster_->start_all();
  }

  change::Review review(const std::string& file, const change::Drops& drops = {}) {
    return carry(*cluster_, code_, plan(file, 4), code_, drops).review;
  }

  /// The nodes start half a second before the timers.
  change::Review change_to(const std::string& file, Time resume, const change::Drops& drops = {}) {
    const Plan next = plan(file, cluster_->plan().cluster.nodes.size() + 1);
    const change::Carried carried = carry(*cluster_, code_, next, code_, drops);
    if (carried.seeds.empty()) throw Error("{}", to_text(carried.review));
    cluster_ = start_after_change(next, code_, carried, resume - 500ms, resume);
    cluster_->run_until(resume + 100ms);
    return carried.review;
  }

  static void expect_sums(std::size_t ticks) {
    ASSERT_EQ(outside.sums.size(), ticks);
    std::uint64_t count = 0;
    for (const auto& [tag, sum] : outside.sums) ASSERT_EQ(sum, (++count, count * (count + 1) / 2));
    EXPECT_EQ(outside.contradictions, 0U);
  }

  /// What a durable subscriber of the adder is sent. It acknowledges that many.
  std::vector<std::uint64_t> read(const std::string& name, std::size_t acknowledged) {
    std::vector<protocol::Message> messages;
    const ShardId shard = cluster_->find(read_from_).shard;
    const auto client = cluster_->connect(shard, cluster_->leader_of(shard).value(), [&](const auto& reply) {
      if (const auto* more = reply ? std::get_if<protocol::Messages>(&*reply) : nullptr)
        messages.insert(messages.end(), more->messages.begin(), more->messages.end());
    });
    cluster_->request(client, protocol::Subscribe{.durable = name});
    cluster_->run_for(100ms);
    if (acknowledged > 0)
      cluster_->request(client, protocol::Acknowledge{messages.at(acknowledged - 1).after});
    cluster_->run_for(50ms);
    cluster_->disconnect(client);
    cluster_->run_for(10ms);
    std::vector<std::uint64_t> sums(messages.size());
    std::ranges::transform(messages, sums.begin(),
                           [](const auto& each) { return from_bytes<std::uint64_t>(each.payload); });
    return sums;
  }

  std::string read_from_ = "adder";

  /// Sends one coin at each of those tags, then promises silence up to `progress`. Returns what the session
  /// had before.
  protocol::SessionOpened pay(const std::string& port, const std::vector<Time>& tags, Time progress) {
    const Placement place = cluster_->find(port);
    std::optional<protocol::SessionOpened> opened;
    const auto client =
        cluster_->connect(place.shard, cluster_->leader_of(place.shard).value(), [&](const auto& reply) {
          if (const auto* news = reply ? std::get_if<protocol::SessionOpened>(&*reply) : nullptr)
            opened = *news;
          if (const auto* refused = reply ? std::get_if<protocol::Refused>(&*reply) : nullptr)
            ADD_FAILURE() << refused->reason;
        });
    cluster_->request(client, protocol::OpenSession{"purse"});
    cluster_->run_for(50ms);
    std::vector<protocol::PublishItem> items;
    items.reserve(tags.size() + 1);
    for (const Time tag : tags) items.push_back({place.federate, to_bytes(std::uint64_t{1}), Tag{tag}});
    items.push_back({.federate = place.federate, .progress = Tag{progress}});
    cluster_->request(client, protocol::publish_of(opened.value().saved + 1, items));
    cluster_->run_for(50ms);
    cluster_->disconnect(client);
    cluster_->run_for(10ms);
    return opened.value();
  }

  Till::State till(const std::string& name) {
    const change::Atlas atlas{cluster_->plan()};
    return from_bytes<Till::State>(
        change::settle(atlas, read_copies(*cluster_, code_)).snapshot(atlas, atlas.find(name)).state);
  }

  abi::Catalog code_ =
      catalog_of<recovery::Counter, recovery::Adder, recovery::Recorder, Till, Alarm, Drain>();
  std::unique_ptr<sim::Cluster> cluster_;
};

std::string tills(const std::string& settings = "", const std::string& more = "") {
  return fmt::format(R"(
    ingress.front = {{ tags = "client", pin = 1 }}
    federate.till = {{ type = "Till", pin = 0 {} }}
    [[connect]]
    from = "front"
    to = "till"
    {})",
                     settings, more);
}

TEST_F(Carried, ARunThatWasKilledIsRefused) {
  start(recovery::relay_file());
  cluster_->run_until(1s);
  const change::Review refused = review(recovery::relay_file());
  EXPECT_TRUE(refused.refused());
  EXPECT_THAT(to_text(refused), HasSubstr("does not end in a stop"));
}

TEST_F(Carried, OneOldDiskIsOutvotedAndTwoEmptyOnesAreRefused) {
  start(recovery::relay_file());
  expect_clean_stop(*cluster_, 500ms);
  read_copies(*cluster_, code_);
  const sim::Volumes old = cluster_->host(0).back_up();
  cluster_->options.resume_at = 2s;
  cluster_->start_all();
  expect_clean_stop(*cluster_, 2'500ms);
  cluster_->kill(0);
  cluster_->host(0).put_back(old);
  EXPECT_EQ(review(recovery::relay_file()).stop, Tag{2'500ms});
  cluster_->host(1).wipe();
  cluster_->host(2).wipe();
  EXPECT_THAT(to_text(review(recovery::relay_file())), HasSubstr("1 of the 3 copies"));
}

TEST_F(Carried, DurableSubscribersKeepTheirOwnPlaces) {
  const std::string both = "subscriber.ahead.from = \"adder.sum\"\nsubscriber.behind.from = \"adder.sum\"\n";
  start(recovery::relay_file(both));
  expect_clean_stop(*cluster_, 500ms);
  read("ahead", 40);
  read("behind", 3);
  EXPECT_THAT(to_text(review(recovery::relay_file())), HasSubstr("48 messages for behind"));

  change_to(recovery::relay_file(both + "subscriber.fresh.from = \"adder.sum\"\n"), 5s);
  expect_clean_stop(*cluster_, 5'500ms);
  change_to(recovery::relay_file(both + "subscriber.fresh.from = \"adder.sum\"\n"), 10s);
  expect_clean_stop(*cluster_, 10'500ms);
  expect_sums(153);
  std::vector<std::uint64_t> sums(153);
  std::iota(sums.begin(), sums.end(), 1);
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  for (const auto& [name, had] : std::map<std::string, int>{{"ahead", 40}, {"behind", 3}, {"fresh", 51}})
    EXPECT_EQ(read(name, 0), std::vector(sums.begin() + had, sums.end())) << name;
}

TEST_F(Carried, SubscribersOfOverlappingPartsOfABankKeepTheirOwnPlaces) {
  const std::string file = R"(
    federate.counter = { type = "Counter", count = 3 }
    federate.adder = { type = "Adder", count = 3 }
    connect = [{ from = "counter.count", to = "adder.count" }]
    together = [{ federates = ["counter[0]", "counter[1]", "counter[2]", "adder[0]", "adder[1]", "adder[2]"] }]
    subscriber = { all.from = "adder.sum", low.from = "adder[0, 1].sum", high.from = "adder[1, 2].sum" })";
  read_from_ = "adder[0]";
  start(file);
  expect_clean_stop(*cluster_, 500ms);
  std::map<std::string, std::vector<std::uint64_t>> owed;
  const auto acknowledge = [&](const std::string& name, int count) {
    owed[name] = read(name, count);
    owed[name].erase(owed[name].begin(), owed[name].begin() + count);
  };
  acknowledge("all", 100);
  acknowledge("low", 7);
  acknowledge("high", 99);
  ASSERT_EQ(owed["all"].size(), 53U);
  for (const std::uint64_t round : {1, 2}) {
    change_to(file, round * 5s);
    expect_clean_stop(*cluster_, round * 5s + 500ms);
    for (auto& [name, sums] : owed) {
      for (std::uint64_t count = round * 51 + 1; count <= round * 51 + 51; ++count)
        sums.insert(sums.end(), name == "all" ? 3 : 2, count * (count + 1) / 2);
      EXPECT_THAT(read(name, 0), testing::UnorderedElementsAreArray(sums)) << name;
      acknowledge(name, 25);
    }
  }
}

TEST_F(Carried, ASinkGetsWhatItCouldNotTakeBefore) {
  start(recovery::relay_file());
  cluster_->run_until(200ms);
  outside.recorder_throws = true;
  ASSERT_FALSE(cluster_->stop_at({500ms}, 1s));
  outside.recorder_throws = false;
  EXPECT_GE(change_to(recovery::relay_file(), 5s).kept.sink_messages, 30U);
  expect_clean_stop(*cluster_, 5'500ms);
  expect_sums(102);
}

TEST_F(Carried, ASinkIsNotOwedWhatOnlyItsNeighbourLacks) {
  const std::string file = R"(
    federate.counter.type = "Counter"
    federate.recorder.type = "Recorder"
    federate.sound.type = "Drain"
    connect = [{ from = "counter.count", to = "recorder", together = true },
               { from = "counter.count", to = "sound", together = true }])";
  start(file);
  cluster_->run_until(205ms);
  outside.recorder_throws = true;
  ASSERT_FALSE(cluster_->stop_at({500ms}, 1s));
  EXPECT_EQ(review(file).kept.sink_messages, 51 - outside.sums.size());
}

TEST_F(Carried, ActionsAndSubscribersMessagesInAnotherUnitAreALoss) {
  const auto in_unit = [this](const std::string& unit) {
    Plan planned =
        plan(recovery::relay_file("federate.alarm.type = 'Alarm'\nsubscriber.books.from = 'adder.sum'\n"), 3);
    for (ShardSpec& shard : planned.shards)
      shard.facts.assign(shard.types.size(), {{"ring", " unit", unit}, {"sum", " unit", unit}});
    return planned;
  };
  start(in_unit("1/1000 s"));
  expect_clean_stop(*cluster_, 500ms);
  const std::string text = to_text(carry(*cluster_, code_, in_unit("1/1 s"), code_).review);
  EXPECT_THAT(text, HasSubstr("its action ring is gone, or has another type"));
  EXPECT_THAT(text, HasSubstr("51 messages for books"));
}

TEST_F(Carried, AQuarantinedFederateWaitsForItsReleaseAndMissesNothing) {
  start(recovery::relay_file());
  outside.adder_throws_at = 27;
  ASSERT_FALSE(cluster_->stop_at({500ms}, 1s));
  outside.adder_throws_at = 0;

  outside.adder_bias = 1;
  EXPECT_THAT(to_text(review(recovery::relay_file())),
              HasSubstr("the state of adder: it replays differently"));
  outside.adder_bias = 0;
  EXPECT_EQ(change_to(recovery::relay_file(), 5s).kept.quarantined, 1U);
  expect_sums(26);
  cluster_->ask(cluster_->find("adder").shard, protocol::Release{cluster_->find("adder").federate});
  expect_clean_stop(*cluster_, 5'500ms);
  expect_sums(102);
}

TEST_F(Carried, WhatLeftUnderALeaseAndWasLostIsNotSentTwice) {
  // With one copy and no lease, the recorder keeps what the adder loses.
  std::string file = recovery::relay_file();
  file.insert(file.find("type = \"Recorder\""), "pin = 2\ncopies = 1\n");
  const Plan planned = plan(file, 3);
  start(planned);
  cluster_->run_until(545ms);
  recovery::lose_power_under_leases(*cluster_, 10ms);
  recovery::mark_as_uncommitted(*cluster_, planned.shards[planned.placements.back().shard]);
  expect_sums(56);
  cluster_->run_until(2s);
  outside.adder_throws_at = 56;
  cluster_->start_all();
  ASSERT_FALSE(cluster_->stop_at({3s}, 1s));
  outside.adder_throws_at = 0;
  EXPECT_THAT(to_text(review(file)), HasSubstr("adder has yet to make again what it sent at 550ms"));

  cluster_->start_all();
  cluster_->run_for(1s);
  cluster_->ask(cluster_->find("adder").shard, protocol::Release{cluster_->find("adder").federate});
  expect_clean_stop(*cluster_, cluster_->now() + 500ms);
  change_to(file, 10s);
  expect_clean_stop(*cluster_, 10'500ms);
  expect_sums(outside.sums.size());
  EXPECT_THAT(cluster_->records<history::Tardy>(cluster_->find("recorder").shard), IsEmpty());
}

TEST_F(Carried, MessagesBeyondTheStopReachOldAndNewReceiversEvenIfTheyHadNotLeft) {
  start(tills());
  cluster_->run_until(1s);
  pay("front", {1s, 20s}, 21s);
  expect_clean_stop(*cluster_, 2s);
  cluster_->out_of_reach = cluster_->find("till").shard;
  pay("front", {22s, 23s}, 30s);

  change_to(tills("",
                  "[federate.audit]\ntype = \"Till\"\ncomplete = true\n[[connect]]\nfrom = \"front\"\nto = "
                  "\"audit\""),
            19s);
  const protocol::SessionOpened session = pay("front", {}, 31s);
  EXPECT_EQ(session.saved, 6U);
  expect_clean_stop(*cluster_, 24s);
  EXPECT_EQ(till("till").total, 4U);
  EXPECT_EQ(till("audit").total, 3U);
  EXPECT_THAT(till("till").started, ElementsAre(0s));
  EXPECT_THAT(till("audit").started, ElementsAre(19s));
}

TEST_F(Carried, AFederateThatWaitsForAParkedClientGoesOnWaitingAndMissesNothing) {
  const std::string file = tills(", complete = true", R"([ingress.parked]
    tags = "client"
    [[connect]]
    from = "parked"
    to = "till")");
  start(file);
  cluster_->run_until(1s);
  pay("parked", {100ms}, 500ms);
  pay("front", {200ms, 1s, 1'500ms}, 30s);
  ASSERT_FALSE(cluster_->stop_at({2s}, 1s));
  EXPECT_EQ(change_to(file, 5s).kept.queued_messages, 2U);
  EXPECT_THAT(waits(*cluster_), HasSubstr("till holds 500ms for parked"));

  pay("parked", {600ms}, 30s);
  expect_clean_stop(*cluster_, 6s);
  EXPECT_THAT(cluster_->records<history::Tardy>(cluster_->find("till").shard), IsEmpty());
  EXPECT_EQ(till("till").total, 5U);
}

TEST_F(Carried, AMessageThatHadNotArrivedInTimeIsTardyOnce) {
  start(tills(", maxwait = \"5ms\""));
  cluster_->run_until(1s);
  cluster_->out_of_reach = cluster_->find("till").shard;
  pay("front", {1s, 1'100ms}, 30s);
  ASSERT_FALSE(cluster_->stop_at({2s}, 1s));
  change_to(tills(", maxwait = \"5ms\""), 5s);
  expect_clean_stop(*cluster_, 6s);
  std::vector<Time> tardy;
  for (const history::Tardy& each : cluster_->records<history::Tardy>(cluster_->find("till").shard))
    tardy.push_back(each.intended.time);
  EXPECT_THAT(tardy, ElementsAre(1s, 1'100ms));
  EXPECT_EQ(till("till").total, 0U);
}

TEST_F(Carried, MessagesThatWereOvertakenAreTardyOnce) {
  const std::string file = R"(
    federate.counter = { type = "Counter", pin = 1 }
    federate.till = { type = "Till", pin = 0, maxwait = "5ms" }
    connect = [{ from = "counter.count", to = "till" }])";
  start(file);
  const ShardId shard = cluster_->find("till").shard;
  cluster_->run_until(1s);
  cluster_->out_of_reach = shard;
  cluster_->run_until(3s);
  cluster_->out_of_reach.reset();
  // Cut it off again as soon as fresh messages have passed the old ones.
  cluster_->wiretap = [&](ByteView frame) {
    if (shard::Envelope::unpack(frame).kind == shard::Envelope::Kind::parcel &&
        link::unpack_parcel(frame).repays)
      cluster_->out_of_reach = shard;
  };
  cluster_->run_until(4s);
  ASSERT_FALSE(cluster_->stop_at({4'500ms}, 1s));
  const std::vector<history::Overtaken> notes = cluster_->records<history::Overtaken>(shard);
  ASSERT_FALSE(notes.empty() || notes.back().ranges.empty());
  std::vector<history::Tardy> tardy = cluster_->records<history::Tardy>(shard);

  change_to(file, 10s);
  expect_clean_stop(*cluster_, 10'500ms);
  std::ranges::copy(cluster_->records<history::Tardy>(cluster_->find("till").shard),
                    std::back_inserter(tardy));
  std::uint64_t total = till("till").total;
  for (const history::Tardy& each : tardy) total += each.intended.time / 10ms + 1;
  EXPECT_EQ(total, 502 * 503 / 2);
}

TEST_F(Carried, MessagesThatWereOvertakenAndRepaidJustBeforeAStopAreNotTardyAgain) {
  const std::string file = R"(
    federate.counter = { type = "Counter", pin = 1, timers.tick.period = "300ms" }
    federate.till = { type = "Till", pin = 0, maxwait = "5ms" }
    connect = [{ from = "counter.count", to = "till" }])";
  start(file);
  const ShardId shard = cluster_->find("till").shard;
  cluster_->run_until(1s);
  cluster_->attend_stops();
  cluster_->propose_stop({2'095ms});
  cluster_->run_for(200ms);
  cluster_->out_of_reach = shard;
  cluster_->run_until(4s);
  cluster_->out_of_reach.reset();
  expect_clean_stop(*cluster_, 2'095ms);
  ASSERT_FALSE(cluster_->records<history::Overtaken>(shard).empty());

  change_to(file, 10s);
  expect_clean_stop(*cluster_, 10'500ms);
  EXPECT_EQ(cluster_->records<history::Tardy>(cluster_->find("till").shard).size(), 0U);
}

TEST_F(Carried, NothingIsDroppedUnlessItIsNamed) {
  start(tills());
  cluster_->run_until(1s);
  pay("front", {20s}, 21s);
  expect_clean_stop(*cluster_, 2s);
  const std::string other = recovery::relay_file();
  EXPECT_THAT(to_text(review(other)),
              testing::AllOf(HasSubstr("--drop-state 'till'"), HasSubstr("--drop-messages 'till'")));
  EXPECT_TRUE(review(other, {.state = {"till"}}).refused());
  EXPECT_TRUE(review(other, {.messages = {"till"}}).refused());
  EXPECT_TRUE(review(other, {{"till"}, {"till"}}).refused());
  EXPECT_FALSE(review(other, {{"till", "front"}, {"till"}}).refused());
  EXPECT_THROW(review(other, {.state = {"tills"}}), Error);
  EXPECT_THROW(review(other, {.state = {"*"}}), Error);
}

TEST_F(Carried, ACompleteFederateIsNotWiredToAPortThatIsBehindIt) {
  const std::string side =
      "[ingress.side]\ntags = \"client\"\n[federate.other]\ntype = \"Till\"\nmaxwait = \"1ms\"\n"
      "[[connect]]\nfrom = \"side\"\nto = \"other\"\n";
  const std::string wired = tills(", complete = true", side + "[[connect]]\nfrom = \"side\"\nto = \"till\"");
  start(tills(", complete = true", side));
  cluster_->run_until(1s);
  pay("front", {}, 30s);
  expect_clean_stop(*cluster_, 2s);
  EXPECT_THAT(review(wired).obstacles, ElementsAre(HasSubstr("side may still send at 0s")));
  cluster_->options.resume_at = 3s;
  cluster_->start_all();
  cluster_->run_until(4s);
  pay("side", {}, 30s);
  expect_clean_stop(*cluster_, 5s);
  EXPECT_THAT(review(wired).obstacles, IsEmpty());
}

}  // namespace
}  // namespace tw::changes
