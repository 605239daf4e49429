// A fleet's table is edited between runs, and each member keeps what is its own.

#include "change/misfits.hpp"
#include "change/simulated.hpp"
#include "change/successor.hpp"
#include "folder/pack.hpp"
#include "protocol/client_frames.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Carrier : Federate {
  struct State {
    std::uint32_t born_as = 0;
    std::uint32_t index = 0;
    std::uint64_t loaded = 0;
    std::uint64_t told = 0;
  };
  struct Params {
    std::uint64_t size = 0;
  };
  Input<std::uint64_t> load{this, "load"};
  Input<std::uint64_t> receipt{this, "receipt"};
  Output<std::uint64_t> total{this, "total"};

  [[nodiscard]] static State initial(const Self& self) { return {self.index}; }

  void declare(Reactions<State, Params>& react) const {
    react.on(load).writes(total).run(
        [](State& state, Context self, const Event<std::uint64_t>& more, Writer<std::uint64_t> out) {
          state.index = self.index();
          out.set(state.loaded += *more);
        });
    react.on(receipt).run([](State& state, const Event<std::uint64_t>& sum) { state.told = *sum; });
  }
};

/// Keeps each carrier's total by slot, and answers on the slot of the same number.
struct Office : Federate {
  struct State {
    std::vector<std::uint64_t> totals;
    std::vector<std::uint32_t> last_order;
  };
  WideInput<std::uint64_t> totals{this, "totals"};
  WideOutput<std::uint64_t> receipts{this, "receipts"};
  Timer look{this, "look", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on(totals).run(
        [](State& state, const Event<std::uint64_t>& total) { state.last_order.push_back(total.slot); });
    react.on(look).reads(totals).writes(receipts).run(
        [](State& state, WideReading<std::uint64_t> seen, WideWriter<std::uint64_t> out) {
          state.totals.resize(seen.size());
          for (std::uint32_t slot = 0; slot < seen.size(); ++slot) {
            if (seen[slot].present()) out.set(slot, state.totals[slot] = seen[slot].value());
          }
        });
  }
};

/// Each letter is a row.
std::string fleet(std::string_view names, bool keyed = true) {
  std::string rows;
  for (const char name : names)
    rows += fmt::format("{{ name = '{}', size = {} }},", name, static_cast<int>(name));
  return fmt::format(R"(
    ingress.gate = {{ rows = [{0}], tags = "client" {1} }}
    federate.carrier = {{ type = "Carrier", rows = [{0}], params.size.column = "size" {1} }}
    federate.office.type = "Office"
    connect = [{{ from = "gate", to = "carrier.load" }}, {{ from = "carrier", to = "office" }},
               {{ from = "office", to = "carrier.receipt", after = "1ms" }}])",
                     rows, keyed ? ", key = 'name'" : "");
}

class Fleet : public testing::Test {
 protected:
  void start(const std::string& file) {
    cluster_ = std::make_unique<sim::Cluster>(
        config::prepare_text(file, code_, config::local_cluster(3)).plan, code_);
    cluster_->start_all();
    cluster_->run_until(500ms);
  }

  Plan next_plan(const std::string& file) {
    const Plan& before = cluster_->plan();
    config::LoadedFederation loaded =
        config::parse_federation(file, code_, before.cluster, "federation.toml", &before);
    if (loaded.federation) change::keep_slots(change::Atlas{before}, *loaded.federation);
    return config::prepare(std::move(loaded), before.cluster).plan;
  }

  std::string review(const std::string& file, const change::Drops& drops = {}) {
    return to_text(carry(*cluster_, code_, next_plan(file), code_, drops).review);
  }

  void change_to(const std::string& file, Time resume, const change::Drops& drops = {}) {
    const Plan next = next_plan(file);
    const change::Carried carried = carry(*cluster_, code_, next, code_, drops);
    if (carried.seeds.empty()) throw Error("{}", to_text(carried.review));
    cluster_ = start_after_change(next, code_, carried, resume - 500ms, resume);
    cluster_->run_until(resume);
    EXPECT_THAT(
        change::fit_of(
            next,
            config::parse_federation(file, code_, next.cluster, "federation.toml", &next).federation.value())
            .misfits,
        testing::IsEmpty());
    EXPECT_EQ(folder::fingerprint(next_plan(file)), folder::fingerprint(next));
  }

  /// Loads that much at each tag, and promises silence up to `progress`. Returns how many messages the port
  /// had from its session.
  std::uint64_t load(const std::string& key, std::uint64_t amount, const std::vector<Time>& tags,
                     Time progress) {
    const Placement place = cluster_->find("gate[" + key + "]");
    std::optional<protocol::SessionOpened> opened;
    const auto client =
        cluster_->connect(place.shard, cluster_->leader_of(place.shard).value(), [&](const auto& reply) {
          if (const auto* news = reply ? std::get_if<protocol::SessionOpened>(&*reply) : nullptr)
            opened = *news;
          if (const auto* refused = reply ? std::get_if<protocol::Refused>(&*reply) : nullptr)
            ADD_FAILURE() << refused->reason;
        });
    cluster_->request(client, protocol::OpenSession{"dock"});
    cluster_->run_for(30ms);
    std::vector<protocol::PublishItem> items;
    items.reserve(tags.size() + 1);
    for (const Time tag : tags) items.push_back({place.federate, to_bytes(amount), Tag{tag}});
    items.push_back({.federate = place.federate, .progress = Tag{progress}});
    cluster_->request(client, protocol::publish_of(opened.value().saved + 1, items));
    cluster_->run_for(30ms);
    cluster_->disconnect(client);
    cluster_->run_for(10ms);
    const auto port =
        std::ranges::find(opened.value().ports, place.federate, &protocol::SavedItems::federate);
    return port == opened.value().ports.end() ? 0 : port->items;
  }

  template <class T>
  typename T::State state(const std::string& name) {
    const change::Atlas atlas{cluster_->plan()};
    return from_bytes<typename T::State>(
        change::settle(atlas, read_copies(*cluster_, code_)).snapshot(atlas, atlas.find(name)).state);
  }

  /// Its index at birth and now, its load, and what the office last told it.
  std::vector<std::uint64_t> carrier(const std::string& key) {
    const Carrier::State saved = state<Carrier>("carrier[" + key + "]");
    return {saved.born_as, saved.index, saved.loaded, saved.told};
  }

  /// Three carriers take 1, 10 and 100. The first and the last have as much again waiting for 4 s.
  void run_three(const std::vector<std::string>& keys) {
    load(keys[0], 1, {1s, 4s}, 5s);
    load(keys[1], 10, {1s}, 5s);
    load(keys[2], 100, {1s, 2s, 4s}, 5s);
    expect_clean_stop(*cluster_, 2'050ms);
  }

  abi::Catalog code_ = catalog_of<Carrier, Office>();
  std::unique_ptr<sim::Cluster> cluster_;
};

TEST_F(Fleet, RowsAreDeletedSortedAndInserted) {
  start(fleet("abc"));
  run_three({"a", "b", "c"});
  EXPECT_THAT(review(fleet("cxa")), testing::AllOf(HasSubstr("would be lost, unless asked for by name (2):"),
                                                   HasSubstr("the state of carrier[b]: it is removed"),
                                                   HasSubstr("the state of gate[b]: it is removed")));
  change_to(fleet("cxa"), 3s, {.state = {"carrier[b]", "gate[b]"}});
  EXPECT_EQ(load("x", 1000, {4s}, 9s), 0U);
  EXPECT_EQ(load("c", 0, {}, 9s), load("a", 0, {}, 9s) + 1);
  expect_clean_stop(*cluster_, 4'050ms);

  EXPECT_THAT(carrier("a"), ElementsAre(0, 0, 2, 2));
  EXPECT_THAT(carrier("c"), ElementsAre(2, 2, 300, 300));
  EXPECT_THAT(carrier("x"), ElementsAre(3, 3, 1000, 1000));
  EXPECT_THAT(state<Office>("office").totals, ElementsAre(2, 10, 300, 1000));
  EXPECT_THAT(state<Office>("office").last_order, ElementsAre(0, 1, 2, 2, 2, 3, 0));

  // The last slot and index are not given again either.
  change_to(fleet("ac"), 5s, {.state = {"carrier[x]", "gate[x]"}});
  expect_clean_stop(*cluster_, 5'550ms);
  change_to(fleet("abc"), 7s);
  load("b", 7, {8s}, 9s);
  expect_clean_stop(*cluster_, 8'050ms);
  EXPECT_THAT(carrier("b"), ElementsAre(4, 4, 7, 7));
  EXPECT_THAT(state<Office>("office").totals, ElementsAre(2, 10, 300, 1000, 7));
}

TEST_F(Fleet, AKeyMovesToAnotherColumnOnlyIfThatIsNamed) {
  const auto keyed_by = [](std::string_view column) {
    return fmt::format(R"(
      ingress.gate = {{ rows = [{0}], key = "{1}" }}
      federate.carrier = {{ type = "Carrier", rows = [{0}], key = "{1}", optional = ["receipt"] }}
      connect = [{{ from = "gate", to = "carrier.load" }}])",
                       "{ bay = 1, serial = 2, berth = 1 }, { bay = 2, serial = 1, berth = 2 }", column);
  };
  start(keyed_by("bay"));
  expect_clean_stop(*cluster_, 1s);
  EXPECT_THAT(review(keyed_by("serial")),
              testing::AllOf(HasSubstr("the key of carrier is now another column"), HasSubstr("Refused")));
  EXPECT_THAT(review(keyed_by("berth"), {.same_rows = {"gate", "carrier"}}),
              testing::Not(HasSubstr("Refused")));

  Plan of_format_3 = cluster_->plan();
  for (ShardSpec& shard : of_format_3.shards) {
    for (FederateSpec& federate : shard.federates) federate.row.key_column = 0;
  }
  cluster_ = std::make_unique<sim::Cluster>(of_format_3, code_);
  cluster_->start_all();
  expect_clean_stop(*cluster_, 1s);
  EXPECT_THAT(review(keyed_by("serial")), HasSubstr("the key of carrier is now another column"));
}

TEST_F(Fleet, WithoutAKeyMovedRowsAreRefusedAndAdoptingOneLosesNothing) {
  start(fleet("abc", false));
  run_three({"0", "1", "2"});
  for (const std::string& file : {fleet("ac", false), fleet("cba", false), fleet("cba")}) {
    EXPECT_THAT(review(file, {.state = {"carrier[2]"}, .messages = {"carrier[2]"}}),
                testing::AllOf(HasSubstr("the table of carrier was edited before it had a key"),
                               HasSubstr("Refused")));
  }
  EXPECT_THAT(review(fleet("abcd", false)), testing::Not(HasSubstr("Refused")));
  EXPECT_THAT(review(fleet("abc")), HasSubstr("carrier[b]: from carrier[1]"));

  change_to(fleet("abc"), 3s);
  EXPECT_EQ(load("c", 0, {}, 9s), load("b", 0, {}, 9s) + 2);
  expect_clean_stop(*cluster_, 4'050ms);
  EXPECT_THAT(carrier("a"), ElementsAre(0, 0, 2, 2));
  EXPECT_THAT(carrier("b"), ElementsAre(1, 1, 10, 10));
  EXPECT_THAT(carrier("c"), ElementsAre(2, 2, 300, 300));
  EXPECT_THAT(review(fleet("abc", false)), HasSubstr("carrier has lost its key"));
}

TEST_F(Fleet, WithoutAKeyAnEditedRowKeepsItsMemberOnlyIfThatIsNamed) {
  start(fleet("abc", false));
  run_three({"0", "1", "2"});
  EXPECT_THAT(review(fleet("axy", false), {.same_rows = {"gate", "carrier[1]"}}),
              testing::AllOf(HasSubstr("the row of carrier[2] differs"), HasSubstr("Refused")));

  change_to(fleet("axy", false), 3s, {.same_rows = {"gate", "carrier"}});
  expect_clean_stop(*cluster_, 4'050ms);
  EXPECT_THAT(carrier("1"), ElementsAre(1, 1, 10, 10));
  EXPECT_THAT(carrier("2"), ElementsAre(2, 2, 300, 300));
}

TEST_F(Fleet, AMessageIsNeverGivenAgainUnderAnotherId) {
  start(fleet("abc", false) + "\nsubscriber.books.from = 'carrier[1]'");
  run_three({"0", "1", "2"});
  EXPECT_THAT(review(fleet("abc") + "\nsubscriber.books.from = 'carrier[b]'"),
              HasSubstr("1 messages for books"));
}

TEST_F(Fleet, AStateIsNotKeptUnaskedWhereSlotsShift) {
  const auto file = [](const char* senders) {
    return fmt::format(R"(ingress.gate.count = 2
      federate = {{ office.type = "Office", spare.type = "Office" }}
      connect = [{{ from = "gate", to = "spare" }}, {{ from = "gate[{}]", to = "office" }}])",
                       senders);
  };
  start(file("0, 1"));
  expect_clean_stop(*cluster_, 1s);
  EXPECT_THAT(review(file("1")),
              testing::AllOf(HasSubstr("the state of office: its slots shift"), HasSubstr("Refused")));
  EXPECT_THAT(review(file("1"), {.slots = {"office"}}), HasSubstr("2 states"));
  EXPECT_THAT(review(file("0")), HasSubstr("the state of office: its slots shift"));
  EXPECT_THAT(review(file("0"), {.slots = {"office"}}), HasSubstr("2 states"));
}

}  // namespace
}  // namespace tw::changes
