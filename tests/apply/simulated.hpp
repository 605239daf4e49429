#pragma once

// `apply` against a simulated cluster.

#include "apply/deployment.hpp"
#include "apply/mending.hpp"
#include "apply/module/later.hpp"
#include "apply/spares.hpp"
#include "apply/terminal_file.hpp"
#include "change/live_settings.hpp"
#include "change/misfits.hpp"
#include "change/simulated.hpp"
#include "config/load.hpp"

namespace tw::terminal {

using Kind = apply::Outcome::Kind;

struct ApplyDied {};

inline abi::Catalog terminal_code() { return catalog_of<Meter, Account, Ledger, Guard, Siren, Office>(); }

inline constexpr CodeId first_code = sim::first_module;

template <int Version>
sim::Module later_code() {
  return {first_code + Version,
          catalog_of<Meter, LaterAccount<Version>, Ledger, LaterGuard<Version>, Siren, Office>()};
}

/// The runtime logs the states of such a type with its steps.
class PassedOffAsPython final : public abi::Type {
 public:
  explicit PassedOffAsPython(std::shared_ptr<const abi::Type> type) : type_(std::move(type)) {
    info_.python = true;
  }
  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return type_->create(identity);
  }

 private:
  std::shared_ptr<const abi::Type> type_;
  abi::TypeInfo info_ = type_->info();
};

inline abi::Catalog in_language(abi::Catalog code, bool python) {
  for (auto& type : code.types) {
    if (python) type = std::make_shared<PassedOffAsPython>(type);
  }
  return code;
}

class Terminal : public sim::Cluster, private apply::Leaders, private apply::HarmWatch {
 public:
  static constexpr NodeId nodes = 4;

  explicit Terminal(std::uint64_t seed = 1, std::uint32_t copies = 3, const File& file = {},
                    bool python = false, NodeId size = nodes)
      : sim::Cluster(file.text(), in_language(terminal_code(), python), size, copies, seed), python_(python) {
    options.snapshot_interval = 100ms;
    start_all();
    run_until(500ms);
  }

  using sim::Cluster::ask;

  [[nodiscard]] change::Fit fit(const std::string& text) const {
    return change::fit_of(plan(), config::parse_federation(text, in_language(terminal_code(), python_),
                                                           plan().cluster, "f.toml", &plan())
                                      .federation.value());
  }

  std::optional<history::Edition> edition() { return coordinator_.read_edition(); }

  apply::InForce in_force() {
    std::optional<apply::InForce> read =
        coordinator_.read_in_force(code_of({first_code, terminal_code()}).modules);
    if (!read) throw ApplyDied{};
    return std::move(*read);
  }

  apply::Edit edit_bringing(const sim::Module& module) {
    return {plan(), in_force(), fit(File{}.text()).plan, code_of(module)};
  }
  apply::Edit edit_for(const File& file) { return {plan(), in_force(), fit(file.text()).plan}; }

  apply::Outcome apply(const apply::Edit& edit) { return apply(edit.confirmation()); }
  apply::Outcome apply(const apply::Draft& draft) { return coordinator_.apply(draft, ++authors_); }
  /// Each federate keeps its module.
  apply::Outcome apply(const File& file) {
    const Plan wanted = fit(file.text()).plan;
    apply::SpareEdit spares{plan(), in_force(), wanted};
    const apply::Outcome begun = spares.make(coordinator_, ++authors_);
    return begun.kind == Kind::in_force ? apply(apply::Edit{plan(), spares.in_force(), wanted}) : begun;
  }

  /// Every running node but `missed` is given the module first.
  apply::Outcome deploy(const sim::Module& module, const File& file = {}, NodeId missed = none) {
    const apply::Edit edit{plan(), in_force(), fit(file.text()).plan, code_of(module)};
    bring(module, missed);
    return apply::deploy(plan(), edit, coordinator_, *this, ++authors_);
  }

  /// Mends whichever federates are stuck, with the params of the `file` if there is one. Returns their
  /// number.
  std::size_t mend(const sim::Module& module, const std::optional<File>& file = {}) {
    bring(module, none);
    const Plan wanted = fit(file.value_or(File{}).text()).plan;
    apply::Cures cures;
    for (const auto& [shard, each] : quarantines()) {
      const FederateId id = plan().shards[shard].federates[each.federate].id;
      cures[id].module = module.id;
      if (file) cures[id].params = apply::spec_of(wanted, id).params;
    }
    const apply::Mends mends = apply::mend(plan(), cures, *this, 2s);
    EXPECT_THAT(mends.unconfirmed, testing::IsEmpty());
    run_for(500ms);
    return mends.spans.size();
  }

  /// The margins that the guard has had, in turn. It must have made each decision once.
  std::vector<std::int32_t> margins_of(std::string_view guard) {
    std::vector<std::int32_t> margins;
    for (std::int64_t count = 0; const auto& [tag, decision] : output_of<Decision>(guard)) {
      EXPECT_EQ(decision.number, ++count);
      if (margins.empty() || margins.back() != decision.margin) margins.push_back(decision.margin);
    }
    return margins;
  }

  /// `apply` dies just before its next request of that kind.
  template <class Request>
  void die_before() {
    before_asking = [](const protocol::Request& request) {
      if (!std::holds_alternative<Request>(request)) return;
      throw ApplyDied{};
    };
  }

  /// What the federate's only output has had, as far as that is logged.
  template <class Value>
  std::map<Time, Value> output_of(std::string_view federate) {
    const Placement place = find(federate);
    const Channel channel = plan().shards[place.shard].federates[place.federate].outputs[0].first_channel;
    std::map<Time, Value> values;
    for (const storage::Entry& entry : history(place.shard)) {
      history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
        if (emit.channel == channel) values[emit.tag.time] = from_bytes<Value>(emit.payload);
      });
    }
    return values;
  }

  Decision last_decision() { return output_of<Decision>("guard[1]").rbegin()->second; }

  protocol::ShardStatus status_of(ShardId shard) {
    return std::get<protocol::ShardStatus>(ask(shard, protocol::GetStatus{}).value());
  }

  /// Stops, and expects every statement, with one price for all accounts and exact totals. Returns the first
  /// tag of each run of one price.
  std::map<Time, std::int64_t> stop_and_read_prices() {
    const Time end = std::chrono::ceil<std::chrono::seconds>(now() + 500ms);
    changes::expect_clean_stop(*this, end);
    std::map<Time, std::int64_t> prices;
    std::int64_t total = 0;
    Time expected{};
    for (const auto& [tag, bills] : output_of<std::vector<Bill>>("ledger")) {
      EXPECT_EQ(tag, std::exchange(expected, tag + 20ms));
      const std::int64_t price = bills.at(0).price;
      if (prices.empty() || prices.rbegin()->second != price) prices[tag] = price;
      total += price;
      for (const Bill& bill : bills)
        EXPECT_EQ(std::pair(bill.price, bill.total), std::pair(price, total)) << "at " << to_text(tag);
      if (testing::Test::HasFailure()) break;
    }
    EXPECT_EQ(expected, end + 20ms);
    for (const ShardSpec& shard : plan().shards)
      EXPECT_THAT(status_of(shard.id).quarantined, testing::IsEmpty());
    return prices;
  }

  void release_casualties() override {
    for (const auto& [shard, each] : quarantines()) {
      ask(shard, protocol::Release{each.federate});
      run_for(100ms);
    }
  }

  Duration trial = 300ms;
  bool overlook_quarantines = false;
  std::optional<std::string> harm_in_all;  // What the second trial finds.
  std::function<void(const protocol::Request&)> before_asking;
  std::function<void()> while_all_are_watched;
  std::function<bool()> loses_reply;

 private:
  static apply::Code code_of(const sim::Module& module) {
    apply::Code code{.digests = {sim::digest_for(module.id)}};
    for (const auto& type : module.catalog.types) code.modules.push_back({type->info().name, module.id});
    return code;
  }

  void bring(const sim::Module& module, NodeId missed) {
    for (NodeId node = 0; node < plan().cluster.nodes.size(); ++node) {
      if (node != missed && host(node).running())
        ship({module.id, in_language(module.catalog, python_)}, node);
    }
  }

  Replies ask(const Requests& requests, Duration patience) override {
    if (before_asking && !requests.empty()) before_asking(requests.begin()->second);
    const auto replies = std::make_shared<std::map<ShardId, std::optional<protocol::Reply>>>();
    std::vector<shard::ClientId> clients;
    for (const auto& [shard, question] : requests) {
      const std::optional<NodeId> leader = leader_of(shard);
      if (!leader) continue;
      const auto hear = [replies, id = shard](const auto& reply) { replies->try_emplace(id, reply); };
      request(clients.emplace_back(connect(shard, *leader, hear)), question);
    }
    for (const Time limit = now() + patience; replies->size() < clients.size() && now() < limit;)
      run_for(1ms);
    for (const shard::ClientId client : clients) disconnect(client);
    Replies heard;
    for (const auto& [shard, reply] : *replies) {
      if (reply && !std::holds_alternative<protocol::NotLeader>(*reply) && !(loses_reply && loses_reply()))
        heard.emplace(shard, *reply);
    }
    return heard;
  }

  std::vector<std::pair<ShardId, history::Quarantine>> quarantines() {
    std::vector<std::pair<ShardId, history::Quarantine>> all;
    for (const ShardSpec& shard : plan().shards) {
      const std::optional<NodeId> leader = leader_of(shard.id);
      const auto reply = leader ? ask(shard.id, *leader, protocol::GetStatus{}, 10ms) : std::nullopt;
      const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
      if (status == nullptr) continue;
      for (const history::Quarantine& each : status->quarantined) all.emplace_back(shard.id, each);
    }
    return all;
  }
  Duration length(const std::vector<FederateId>& /*witnesses*/) override { return trial; }
  std::optional<std::string> watch(const std::string& what, const std::vector<FederateId>& /*witnesses*/,
                                   Time from) override {
    const bool has_all = what.starts_with("all");
    if (has_all && while_all_are_watched) while_all_are_watched();
    const std::optional<std::string> failure = find_failure({}, from);
    return has_all && harm_in_all ? harm_in_all : failure;
  }
  std::optional<std::string> find_failure(const std::vector<FederateId>& /*federates*/, Time from) override {
    run_for(trial);
    for (const auto& [shard, each] : quarantines()) {
      if (each.tag.time >= from && !overlook_quarantines) return each.reason;
    }
    return std::nullopt;
  }
  void sleep(Duration span) override { run_for(span); }
  Duration monotonic() override { return now(); }

  bool python_;
  apply::Coordinator coordinator_{plan(), *this, 2s};
  std::uint64_t authors_ = 0;
};

/// The meter's first tick at or after that time.
inline Time first_tick_from(Time time) { return (time + 20ms - 1ns) / 20ms * 20ms; }

}  // namespace tw::terminal
