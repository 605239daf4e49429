#include "simulation/release_check.hpp"

#include "apply/billing.hpp"
#include "base/overloaded.hpp"

namespace tw::simulation {
namespace {

using Offer = ReleaseDiary::Offer;

class ReleaseCheck {
 public:
  ReleaseCheck(World& world, const History& deciders) : world_(world) {
    for (const Written& written : deciders.entries) {
      history::scan_batch(*written.entry.payload, [&](const history::Edition& edition) {
        const auto offer = std::ranges::find(world.diary.offers, to_bytes(edition), &Offer::edition);
        if (offer != world.diary.offers.end()) return void(decided_[edition.version] = &*offer);
        world.outcome.fail("releases", "nobody asked for version {} as it was decided", edition.version);
      });
    }
  }

  /// What `apply` says of its confirmation is true.
  void check_reports() {
    using Kind = apply::Outcome::Kind;
    for (const auto& [author, run] : world_.diary.applies) {
      if (!run.outcome || run.outcome->kind == Kind::unknown) continue;
      const bool is_confirmed = run.outcome->is_decided() || run.outcome->kind == Kind::not_running;
      const Time said = is_confirmed ? run.outcome->from.value_or(forever) : forever;
      Time logged = forever;
      for (const auto& [version, offer] : decided_) {
        if (offer->author == author && offer->kind == Offer::Kind::confirmation) logged = offer->from;
      }
      if (said != logged) {
        world_.outcome.fail("releases", "apply {} said that it is in force from {}, and the decider has {}",
                            author, to_text(said), to_text(logged));
      }
    }
  }

  void check_calls() {
    for (const Devices::Call& call : world_.devices.calls) {
      // A tardy handler has the binding of the federate's next tag, which may be any later one.
      std::vector<Time> tags{call.tag};
      for (const auto& [version, offer] : decided_) {
        if (call.is_tardy_handler && offer->from > call.tag) tags.push_back(offer->from);
      }
      const auto explains = [&](Time tag) { return may_run(call.federate, tag, call.release, 0); };
      if (std::ranges::none_of(tags, explains)) fail(call.federate, call.tag, call.release, "");
      if (call.release != Release{})
        world_.count(billing_[call.federate] ? "releases: calls priced in billing"
                                             : "releases: calls priced outside billing");
    }
  }

  /// Outside billing, a shard that has heard of a version keeps to it.
  void check_log(const ShardSpec& shard, const History& history) {
    std::uint64_t heard = 0;
    std::vector<Release> running(shard.federates.size());
    std::vector<Time> stepped(shard.federates.size(), Time::min());
    const Overloaded visit{
        [&](const history::ShardSettings& settings) {
          heard = settings.version;
          if (settings.hold) check_holders(shard, *settings.hold);
        },
        [&](const history::Switch& note) {
          const Bytes& params = note.binding.params_or(shard.federates[note.federate].params);
          running[note.federate] = {note.binding.module, from_bytes<std::uint32_t>(params)};
        },
        [&](const history::Step& step) {
          const FederateSpec& federate = shard.federates[step.federate];
          // The microsteps of one time stay together.
          if (std::exchange(stepped[step.federate], step.tag.time) == step.tag.time ||
              shard.types[federate.type].kind != abi::Kind::federate)
            return;
          if (!may_run(federate.id, step.tag.time, running[step.federate], heard))
            fail(federate.id, step.tag.time, running[step.federate],
                 fmt::format(", after version {}", heard));
        }};
    for (const Written& written : history.entries) history::scan_batch(*written.entry.payload, visit);
  }

 private:
  [[nodiscard]] Release in_file(const Offer& offer, FederateId id) const {
    return world_.diary.applies.at(offer.author).file[id];
  }

  /// A trial that follows on from another of its `apply` fills any gap, and so does the confirmation.
  [[nodiscard]] Time first_tag_of(std::uint64_t author) const {
    for (const auto& [version, offer] : decided_) {
      if (offer->author == author && offer->kind != Offer::Kind::other) return offer->from;
    }
    return forever;
  }

  /// What the versions give that tag, as far as a shard that has `heard` of one may know.
  [[nodiscard]] std::set<Release> releases_for(FederateId id, Time tag, std::uint64_t heard) const {
    std::set<Release> confirmed{Release{}};
    std::set<Release> tried;
    for (const auto& [version, offer] : decided_) {
      const bool is_known = billing_[id] || version <= heard;
      if (is_known) tried.clear();
      if (offer->kind == Offer::Kind::confirmation && tag >= offer->from) {
        if (is_known) confirmed.clear();
        confirmed.insert(in_file(*offer, id));
      }
      if (billing_[id] || offer->kind == Offer::Kind::other || tag < first_tag_of(offer->author)) continue;
      if (offer->kind == Offer::Kind::confirmation) confirmed.insert(in_file(*offer, id));
      if (offer->kind == Offer::Kind::trial && tag < offer->until) tried.insert(in_file(*offer, id));
    }
    confirmed.merge(tried);
    return confirmed;
  }

  /// A mend keeps the tariff of the tag, unless it brings one.
  [[nodiscard]] bool may_run(FederateId id, Time tag, Release release, std::uint64_t heard) const {
    std::set<Release> allowed = releases_for(id, tag, heard);
    for (const ReleaseDiary::Mend& mend : world_.diary.mends) {
      if (mend.federate != id) continue;
      for (const Release& before : std::set{allowed})
        allowed.insert({mend.module, mend.tariff.value_or(before.tariff)});
    }
    return allowed.contains(release);
  }

  void check_holders(const ShardSpec& shard, const history::SettingsHold& hold) {
    for (const std::uint32_t federate : hold.federates) {
      if (billing_[shard.federates[federate].id]) continue;
      world_.outcome.fail("holders", "{} is outside billing, and waits for a decision",
                          shard.federates[federate].name);
    }
  }

  void fail(FederateId id, Time tag, Release release, const std::string& when) {
    world_.outcome.fail(billing_[id] ? "billing" : "trials", "f{} ran {} with the module {} and tariff {}{}",
                        id, to_text(tag), release.module, release.tariff, when);
  }

  World& world_;
  std::vector<bool> billing_ = apply::find_billing(world_.cluster.plan());
  std::map<std::uint64_t, const Offer*> decided_;  // By version.
};

}  // namespace

void check_releases(World& world, const std::vector<History>& histories) {
  ReleaseCheck check{world, histories[world.cluster.decider()]};
  check.check_reports();
  check.check_calls();
  for (const ShardSpec& shard : world.shards()) check.check_log(shard, histories[shard.id]);
}

}  // namespace tw::simulation
