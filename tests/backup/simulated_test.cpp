// Backups of random federations under random faults. TAGWARDEN_SEEDS runs more, and TAGWARDEN_FIRST_SEED
// repeats a failure.

#include "backup/restore.hpp"
#include "backup/take.hpp"
#include "base/scratch_directory.hpp"
#include "change/random.hpp"
#include "link/messages.hpp"
#include "model/session_homes.hpp"
#include "order/settings.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes {
namespace {

struct BackupDied {};

/// Its requests reach the shards one by one, in any order, and some come again much later.
class SlowOperator final : public apply::Leaders {
 public:
  SlowOperator(sim::Cluster& cluster, Dice& dice) : cluster_(cluster), dice_(dice) {}

  std::optional<std::string> back_up(std::uint64_t bytes_per_second, Duration patience = 30s) {
    backup::Writer file{path()};
    backup::Head head;
    auto trouble =
        backup::take(*this, head, file,
                     {.shards = cluster_.plan().shards,
                      .patience = patience,
                      .bytes_per_second = bytes_per_second,
                      .draw = [this] { return dice_.bits(); },
                      .fetch_code = [](CodeId) { return std::vector<folder::CodeBundle::File>(1); },
                      .progress = [this](const std::string& line) { said += line + '\n'; }});
    if (!trouble) file.finish();
    return trouble;
  }

  [[nodiscard]] change::Carried restore(const Plan& plan, const abi::Catalog& code) const {
    backup::Reader file{path()};
    auto shards = backup::read_shards(
        file, cluster_.plan(), [&] { return code; }, nullptr, [](const std::string&) {});
    return changes::carry(cluster_.plan(), std::move(shards), plan, code, change::From::backup);
  }

  std::function<void(const protocol::Request&)> before_asking = [](const protocol::Request&) {};
  std::string said;
  std::size_t bytes_read = 0;

 private:
  [[nodiscard]] std::filesystem::path path() const { return scratch_.path() / "backup"; }

  Replies ask(const Requests& requests, Duration patience) override {
    Replies replies;
    for (std::vector<std::pair<ShardId, protocol::Request>> left{requests.begin(), requests.end()};
         !left.empty(); left.pop_back()) {
      std::swap(left.back(), left[dice_.below(left.size())]);
      const auto& [shard, request] = left.back();
      before_asking(request);
      cluster_.run_for(
          1ms *
          dice_.below(std::holds_alternative<protocol::CutShard>(request) && dice_.one_in(2) ? 120 : 10));
      const std::optional<NodeId> leader = cluster_.leader_of(shard);
      if (!leader) continue;
      if (const auto* cut = std::get_if<protocol::CutShard>(&request); cut != nullptr && dice_.one_in(4))
        cluster_.ask(shard, *leader, protocol::CutShard{cut->backup}, 5ms);
      std::optional<protocol::Reply> reply =
          cluster_.ask(shard, *leader, request, std::min<Duration>(patience, 100ms));
      if (reply && std::holds_alternative<protocol::LogPiece>(*reply)) bytes_read += to_bytes(*reply).size();
      if (reply && !std::holds_alternative<protocol::NotLeader>(*reply))
        replies.emplace(shard, std::move(*reply));
    }
    return replies;
  }
  void sleep(Duration span) override { cluster_.run_for(span); }
  Duration monotonic() override { return cluster_.now(); }

  sim::Cluster& cluster_;
  Dice& dice_;
  ScratchDirectory scratch_{"/dev/shm"};
};

/// Takes one node out for a while, at some of the backup's requests.
class Gremlin {
 public:
  Gremlin(sim::Cluster& cluster, Dice& dice) : cluster_(cluster), dice_(dice) {}

  void operator()(const protocol::Request& /*next*/) {
    if (left_ == 0 || cluster_.now() < quiet_from_ || !dice_.one_in(6)) return;
    --left_;
    const NodeId node = dice_.below(cluster_.plan().cluster.nodes.size());
    const std::uint32_t kind = dice_.below(3);
    kind == 0 ? cluster_.isolate(node) : kind == 1 ? cluster_.kill(node) : cluster_.lose_power(node);
    const Duration span = 1ms * dice_.below(400);
    cluster_.timeline.after(
        span, [&cluster = cluster_, kind, node] { kind == 0 ? cluster.heal() : cluster.start(node); });
    quiet_from_ = cluster_.now() + span + 1ms;
    if (dice_.one_in(2)) cluster_.run_for(span + 1ms * dice_.below(30));
  }

 private:
  sim::Cluster& cluster_;
  Dice& dice_;
  int left_ = 2;
  Time quiet_from_{};
};

std::vector<std::string> tagged_ports(const Federation& federation) {
  std::vector<std::string> names;
  for (const FederateDecl& federate : federation.federates) {
    if (federation.types[federate.type].kind == abi::Kind::ingress && federate.ingress.client_tags)
      names.push_back(federate.name);
  }
  return names;
}

/// Sends the request within a session of its own. `heard` gets the replies, if the port has a leader.
void ask_of_port(
    sim::Cluster& cluster, const std::string& port, const protocol::Request& request,
    sim::ReplyHandler heard = [](const auto&) {}) {
  const ShardId shard = cluster.find(port).shard;
  const std::optional<NodeId> leader = cluster.leader_of(shard);
  if (!leader) return;
  const shard::ClientId client = cluster.connect(shard, *leader, std::move(heard));
  cluster.request(client, protocol::OpenSession{fmt::format("~{:032}", client), client});
  cluster.request(client, request);
  cluster.request(client, protocol::CloseSession{});
}

void publish(sim::Cluster& cluster, const std::string& port, std::optional<Tag> message, Tag progress) {
  protocol::PublishItem item{cluster.find(port).federate, std::nullopt, message, progress};
  if (message) item.payload = to_bytes(std::uint64_t{7});
  ask_of_port(cluster, port, protocol::Publish{1, 1, to_bytes(item)});
}

void keep_promising_silence(sim::Cluster& cluster, const std::string& port) {
  publish(cluster, port, std::nullopt, Tag{std::max(cluster.now(), Time{})});
  cluster.timeline.after(4ms, [&cluster, port] { keep_promising_silence(cluster, port); });
}

void await_leaders(sim::Cluster& cluster) {
  const auto is_led = [&](const ShardSpec& shard) { return cluster.leader_of(shard.id).has_value(); };
  for (int tries = 0; tries < 500 && !std::ranges::all_of(cluster.plan().shards, is_led); ++tries)
    cluster.run_for(10ms);
}

/// It keeps no replay window, so the backup has only what is kept for it.
std::unique_ptr<sim::Cluster> start_original(Sample& sample, Dice& dice) {
  sample.federation.retention.replay_window = {};
  auto cluster =
      std::make_unique<sim::Cluster>(place(sample.federation, dice).value(), sample.catalog, dice.bits());
  cluster->options.snapshot_interval = 20ms;
  cluster->start_all();
  for (const std::string& port : tagged_ports(sample.federation)) keep_promising_silence(*cluster, port);
  cluster->run_until(1ms * dice.below(300));
  return cluster;
}

// Without timeouts the inputs decide everything. After the restore each client sends at the first tag that
// its port takes, which a receiver would have passed if it had used a frontier from after the cut.
TEST(RandomBackup, ARestoredFederationEndsInTheSameStatesAsOneThatNeverFailed) {
  for_each_seed(
      [](std::uint64_t seed) {
        Sample sample = random_federation::generate(seed, {.timeouts = false});
        SCOPED_TRACE(random_federation::describe(sample.federation));
        Dice dice{seed};
        const auto original = start_original(sample, dice);
        SlowOperator keeper{*original, dice};
        keeper.before_asking = Gremlin{*original, dice};
        ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
        const Plan plan = place(sample.federation, dice).value();
        const change::Carried carried = keeper.restore(plan, sample.catalog);
        ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);

        const Time cut = carried.review.stop.time;
        const Time end = cut + 100ms;
        const auto restored = start_after_change(plan, sample.catalog, carried, cut + 1ms, cut, Tag{end});
        Cluster one_node = config::local_cluster(1);
        one_node.copies = 1;
        sim::Cluster unharmed{plan::make_plan(sample.federation, one_node).plan.value(), sample.catalog};
        unharmed.options.stop_at = Tag{end};
        unharmed.start_all();
        await_leaders(*restored);
        await_leaders(unharmed);
        for (const std::string& port : tagged_ports(sample.federation)) {
          const auto first = std::make_shared<std::optional<Tag>>();
          ask_of_port(*restored, port, protocol::GetProgress{{restored->find(port).federate}},
                      [first](const auto& reply) {
                        if (const auto* told = reply ? std::get_if<protocol::PortProgress>(&*reply) : nullptr)
                          *first = told->tags.at(0);
                      });
          for (int tries = 0; tries < 100 && !*first; ++tries) restored->run_for(10ms);
          ASSERT_TRUE(*first);
          for (sim::Cluster* cluster : {restored.get(), &unharmed})
            publish(*cluster, port, *first, Tag{end + 1s});
        }
        for (sim::Cluster* cluster : {restored.get(), &unharmed}) {
          cluster->run_until(std::max(cluster->now(), end));
          expect_clean_stop(*cluster, end);
        }
        EXPECT_EQ(final_states(*restored, sample.catalog), final_states(unharmed, sample.catalog));
      },
      50);
}

TEST(RandomBackup, OneWithTimeoutsKeepsThePromisesAfterARestore) {
  for_each_seed([](std::uint64_t seed) {
    Sample sample = random_federation::generate(seed, {.tagged_ingress = false});
    SCOPED_TRACE(random_federation::describe(sample.federation));
    Dice dice{seed};
    const auto original = start_original(sample, dice);
    SlowOperator keeper{*original, dice};
    keeper.before_asking = Gremlin{*original, dice};
    ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
    const Plan plan = place(sample.federation, dice).value();
    const change::Carried carried = keeper.restore(plan, sample.catalog);
    ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
    const Time start = original->now() + 1s;
    const auto restored = start_after_change(plan, sample.catalog, carried, start, start, Tag{start + 100ms});
    restored->run_for(100ms);
    expect_clean_stop(*restored, start + 100ms);
  });
}

struct Till : Federate {
  struct State {
    std::int64_t total = 100;
  };

  Input<std::int64_t> amount{this, "amount"};
  Timer fee{this, "fee", {.period = 1ms}};

  void declare(Reactions<State>& react) const {
    react.on(fee).run([](State& state) { ++state.total; });
    react.on(amount).run([](State& state, const Event<std::int64_t>& got) { state.total += *got; });
  }
};

TEST(BackupOfASeat, ThatWasTakenSinceItsLastSnapshotAndHasMadeNoStepHasTheInitialState) {
  const abi::Catalog code = catalog_of<Till>();
  sim::Cluster original{R"(
ingress.amounts = { count = 1, tags = "client" }
federate.till = { type = "Till", count = 1, complete = true }
connect = [{ from = "amounts", to = "till" }]
pool.tills.federates = ["amounts", "till"]
)",
                        code, 1, 1};
  original.options.snapshot_interval = 5s;
  original.start_all();
  await_leaders(original);
  const Placement till = original.find("till[0]");
  while (original.records<history::RoundDone>(till.shard).empty()) original.run_for(100ms);
  ask_of_port(original, "amounts[0]", protocol::TakeSeat{"tills", "AGV-1"});
  original.run_for(200ms);
  Dice dice{1};
  SlowOperator keeper{original, dice};
  ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
  ASSERT_THAT(original.records<history::RoundDone>(till.shard), testing::SizeIs(1));
  const change::Carried carried = keeper.restore(original.plan(), code);
  ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
  std::map<std::uint32_t, history::Snapshot> sown;
  for (const change::SeedEntry& entry : carried.seeds.at(till.shard))
    history::scan_batch(entry.batch,
                        [&](const history::Snapshot& snapshot) { sown[snapshot.federate] = snapshot; });
  EXPECT_EQ(sown[till.federate].tenure.value().holder, "AGV-1");
  EXPECT_EQ(sown[till.federate].state, to_bytes(Till::State{}));
}

TEST(BackupOfATimer, MakesUpItsTicksFromTheBackupToTheRestore) {
  const abi::Catalog code = catalog_of<Till>();
  sim::Cluster original{R"(
ingress.amounts.count = 2
federate.till = { type = "Till", count = 2, complete = true }
connect = [{ from = "amounts", to = "till" }]
apart = [{ federates = "till" }]
)",
                        code, 2, 1};
  const Time end = 2s;
  original.options.stop_at = Tag{end};
  original.start_all();
  original.run_until(200ms);
  Dice dice{1};
  SlowOperator keeper{original, dice};
  ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
  const change::Carried carried = keeper.restore(original.plan(), code);
  const Time start = end - 100ms;
  ASSERT_LT(carried.review.stop.time, start - 500ms);
  const auto restored = start_after_change(original.plan(), code, carried, start, start, Tag{end});
  for (sim::Cluster* cluster : {restored.get(), &original}) {
    cluster->run_until(std::max(cluster->now(), end));
    expect_clean_stop(*cluster, end);
  }
  EXPECT_EQ(final_states(*restored, code), final_states(original, code));
}

/// The session's home and its port are in different shards.
class BackupOfASession : public testing::Test {
 protected:
  BackupOfASession() {
    original_.start_all();
    original_.run_until(1s);
  }

  /// As a publisher does at each connection. A `birth` of 0 is what a change leaves.
  void open(std::uint64_t epoch, std::uint64_t birth) {
    original_.ask(home_, protocol::OpenSession{.name = "night", .holder = 1, .epoch = epoch});
    client_ = original_.connect(port_.shard, original_.leader_of(port_.shard).value(), [](const auto&) {});
    original_.request(client_,
                      protocol::OpenSession{.name = "night", .holder = 1, .epoch = epoch, .birth = birth});
    original_.run_for(20ms);
  }

  void save() {
    original_.request(
        client_,
        protocol::Publish{1, 1, to_bytes(protocol::PublishItem{port_.federate, to_bytes(std::int64_t{7})})});
    original_.run_for(20ms);
  }

  enum class When : std::uint8_t { before_any_cut, after_the_homes_cut };

  std::size_t sessions_kept(When when, const std::function<void()>& act) {
    Dice dice{1};
    SlowOperator keeper{original_, dice};
    keeper.before_asking = [&, is_first = true](const protocol::Request& next) mutable {
      const auto* asked = std::get_if<protocol::CutShard>(&next);
      if (asked == nullptr || asked->stage != protocol::CutShard::Stage::cut ||
          !std::exchange(is_first, false))
        return;
      if (when == When::after_the_homes_cut) original_.ask(home_, next);
      act();
    };
    EXPECT_EQ(keeper.back_up(500'000), std::nullopt);
    said_ = keeper.said;
    return keeper.restore(original_.plan(), code_).review.kept.sessions;
  }

  const abi::Catalog code_ = catalog_of<Till>();
  sim::Cluster original_{R"(
ingress.amounts.count = 2
federate.till = { type = "Till", count = 2 }
connect = [{ from = "amounts", to = "till" }]
apart = [{ federates = "amounts" }]
)",
                         code_, 2, 1};
  const ShardId home_ = home_of_session("night", session_homes(original_.plan())).value();
  const Placement port_ =
      original_.find(original_.find("amounts[0]").shard == home_ ? "amounts[1]" : "amounts[0]");
  shard::ClientId client_ = 0;
  std::string said_;
};

TEST_F(BackupOfASession, ThatBeganAfterItsHomeWasCutKeepsItsCount) {
  const auto begin = [&] {
    open(5, 5);
    save();
  };
  EXPECT_EQ(sessions_kept(When::after_the_homes_cut, begin), 1);
}

TEST_F(BackupOfASession, ThatReconnectedJustBeforeTheCutKeepsItsCount) {
  open(5, 5);
  save();
  EXPECT_EQ(sessions_kept(When::before_any_cut, [&] { open(6, 5); }), 1);
}

TEST_F(BackupOfASession, ThatGotItsBirthAfterItsHomeWasCutKeepsItsCount) {
  open(0, 0);
  save();
  EXPECT_EQ(sessions_kept(When::after_the_homes_cut, [&] { open(6, 6); }), 1);
}

TEST_F(BackupOfASession, WhoseClosingBrokeOffGivesTheNextOfItsNameNoCount) {
  open(5, 5);
  save();
  const shard::ClientId closer =
      original_.connect(home_, original_.leader_of(home_).value(), [](const auto&) {});
  original_.request(closer, protocol::OpenSession{.name = "night", .holder = 1, .epoch = 5});
  original_.request(closer, protocol::CloseSession{});
  original_.run_for(20ms);
  const auto begin_again = [&] {
    original_.ask(home_, protocol::OpenSession{.name = "night", .holder = 2, .epoch = 6});
  };
  EXPECT_EQ(sessions_kept(When::before_any_cut, begin_again), 0);
}

TEST_F(BackupOfASession, ThatIsClosedAfterItsHomeWasCutKeepsItsCountAndThenCloses) {
  open(5, 5);
  save();
  bool is_closed = false;
  const auto close = [&] {
    const shard::ClientId closer =
        original_.connect(home_, original_.leader_of(home_).value(), [&](const auto& reply) {
          is_closed |= reply && std::holds_alternative<protocol::SessionClosed>(*reply);
        });
    original_.request(closer, protocol::OpenSession{.name = "night", .holder = 1, .epoch = 5});
    original_.request(closer, protocol::CloseSession{});
    original_.run_for(20ms);
    if (is_closed) original_.request(client_, protocol::CloseSession{});
    original_.run_for(20ms);
  };
  EXPECT_EQ(sessions_kept(When::after_the_homes_cut, close), 1);
  EXPECT_TRUE(is_closed);
}

TEST_F(BackupOfASession, WhoseClosingCannotWaitAnyLongerSpoilsTheCut) {
  open(5, 5);
  save();
  const auto close = [&] {
    original_.request(client_, protocol::CloseSession{});
    original_.run_for(4s);
    EXPECT_TRUE(original_.records<history::Session>(port_.shard).back().closed);
  };
  EXPECT_EQ(sessions_kept(When::after_the_homes_cut, close), 0);
  EXPECT_THAT(said_, testing::HasSubstr("a session was closed; trying again"));
}

TEST_F(BackupOfASession, WhoseCloserReconnectsAfterTheHomeHasForgottenItKeepsNoCount) {
  open(5, 5);
  save();
  const shard::ClientId closer =
      original_.connect(home_, original_.leader_of(home_).value(), [](const auto&) {});
  original_.request(closer, protocol::OpenSession{.name = "night", .holder = 1, .epoch = 5});
  original_.request(closer, protocol::CloseSession{});
  original_.run_for(20ms);
  const auto reconnect = [&] {
    original_.ask(port_.shard, protocol::OpenSession{.name = "night", .holder = 1, .epoch = 5, .birth = 5});
  };
  EXPECT_EQ(sessions_kept(When::before_any_cut, reconnect), 0);
}

class BackupOfAChain : public testing::Test {
 protected:
  /// The first random federation whose first shard ticks and has a receiver.
  BackupOfAChain() {
    const auto is_fit = [&] {
      original_->run_for(2s);
      return !original_->plan().shards[0].outbound.empty() && original_->history(0).front().index > 100;
    };
    std::uint64_t seed = 0;
    do {
      sample_ = random_federation::generate(++seed, {.tagged_ingress = false});
      original_ = start_original(sample_, dice_);
    } while (!is_fit());
  }

  Index first_entry() { return original_->history(0).front().index; }

  bool marks_parcels() {
    bool marks = false;
    original_->wiretap = [&](ByteView frame) {
      if (shard::Envelope::unpack(frame).kind == shard::Envelope::Kind::parcel)
        marks |= link::unpack_parcel(frame).backup != 0;
    };
    original_->run_for(500ms);
    original_->wiretap = nullptr;
    return marks;
  }

  Dice dice_{1};
  Sample sample_;
  std::unique_ptr<sim::Cluster> original_;
};

TEST_F(BackupOfAChain, ThatDiesLeavesNothingHeld) {
  SlowOperator keeper{*original_, dice_};
  keeper.before_asking = [](const protocol::Request& next) {
    if (std::get<protocol::CutShard>(next).stage == protocol::CutShard::Stage::confirm) throw BackupDied{};
  };
  EXPECT_THROW(keeper.back_up(500'000), BackupDied);
  const Index last_then = original_->history(0).back().index;
  original_->run_for(5s);
  EXPECT_TRUE(marks_parcels());
  EXPECT_LT(first_entry(), last_then);
  original_->run_for(protocol::backup_lease - 4s);
  EXPECT_FALSE(marks_parcels());
  EXPECT_GT(first_entry(), last_then);
}

TEST_F(BackupOfAChain, KeepsItsCutForLongerThanALeaseAndLetsGoAtTheEnd) {
  SlowOperator keeper{*original_, dice_};
  ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
  // A backup's size depends on where its cut falls between snapshots, so one rate may not be slow enough.
  Duration taken{};
  const std::uint64_t rate = keeper.bytes_read / 60;
  for (std::uint64_t slower = 1; slower <= 4 && taken <= protocol::backup_lease; slower *= 2) {
    const Time began = original_->now();
    ASSERT_EQ(keeper.back_up(rate / slower), std::nullopt);
    taken = original_->now() - began;
  }
  EXPECT_GT(taken, protocol::backup_lease);
  EXPECT_THAT(keeper.said, testing::Not(testing::HasSubstr("trying again")));
  const Index last_then = original_->history(0).back().index;
  original_->run_for(3s);
  EXPECT_FALSE(marks_parcels());
  EXPECT_GT(first_entry(), last_then);
}

TEST_F(BackupOfAChain, BeginsAgainIfLateRequestsCutANewLeader) {
  using Stage = protocol::CutShard::Stage;
  SlowOperator keeper{*original_, dice_};
  keeper.before_asking = [this, is_first = true](const protocol::Request& next) mutable {
    const auto* asked = std::get_if<protocol::CutShard>(&next);
    if (asked == nullptr || asked->stage != Stage::confirm || !std::exchange(is_first, false)) return;
    const NodeId leader = original_->leader_of(0).value();
    original_->kill(leader);
    original_->start(leader);
    original_->run_for(3s);
    for (const ShardSpec& shard : original_->plan().shards) {
      for (const Stage stage : {Stage::prepare, Stage::cut})
        original_->ask(shard.id, protocol::CutShard{asked->backup, stage});
    }
  };
  ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
  EXPECT_THAT(keeper.said, testing::StartsWith("shard 0 has a new leader; trying again"));
}

TEST_F(BackupOfAChain, BeginsAgainIfOnlySomeShardsHaveNewSettings) {
  // The other shards hear of them only when they next ask the decider.
  ShardId decider = 0;
  std::optional<protocol::Proposed> proposed;
  for (; !proposed; ++decider) {
    const protocol::Reply reply = original_->ask(decider, protocol::ProposeSettings{1, 0, 10s}).value();
    if (const auto* its = std::get_if<protocol::Proposed>(&reply)) proposed = *its;
  }
  const history::Edition edition{1, 1, {}, order::shared_settings_of(original_->plan())};
  original_->ask(decider - 1, protocol::DecideSettings{proposed->proposal, edition});
  SlowOperator keeper{*original_, dice_};
  ASSERT_EQ(keeper.back_up(500'000), std::nullopt);
  EXPECT_THAT(keeper.said, testing::HasSubstr("has other settings than shard 0; trying again"));
}

TEST_F(BackupOfAChain, GivesUpOnAShardThatIsDown) {
  for (const WorkerAddress copy : original_->plan().shards[0].copies) original_->kill(copy.node);
  EXPECT_EQ(SlowOperator(*original_, dice_).back_up(500'000, 1s), "shard 0 has no leader within reach");
}

}  // namespace
}  // namespace tw::changes
