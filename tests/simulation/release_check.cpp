#include "simulation/release_check.hpp"

#include "apply/billing.hpp"
#include "base/overloaded.hpp"

namespace tw::simulation {
namespace {

using Offer = ReleaseDiary::Offer;
using Versions = std::set<std::uint64_t>;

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
    for (const auto& [version, offer] : decided_) every_version_.insert(version);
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

  /// A deposed leader may make steps that nobody ever sees, with a release that is no longer the latest.
  void check_calls() {
    for (const Devices::Call& call : world_.devices.calls) {
      const bool is_final = billing_[call.federate] &&
                            apply::type_of(world_.cluster.plan(), call.federate).kind == abi::Kind::sink;
      judge(call.federate, call.tag, call.release, is_final ? every_version_ : Versions{});
    }
  }

  /// A replay has shown that each step was made by the release that the log names.
  void check_log(const ShardSpec& shard, const History& history) {
    struct Member {
      Release running;
      Time stepped = Time::min();
      std::set<std::pair<Release, Versions>> handlers;  // The tardy ones since its last step.
    };
    std::vector<Member> members(shard.federates.size());
    Versions heard;
    const Overloaded visit{
        [&](const history::ShardSettings& settings) {
          heard.insert({settings.version, last_confirmation_by(settings.version)});
          if (settings.hold) check_holders(shard, *settings.hold);
        },
        [&](const history::Switch& note) {
          const Bytes& params = note.binding.params_or(shard.federates[note.federate].params);
          members[note.federate].running = {note.binding.module, from_bytes<std::uint32_t>(params)};
        },
        [&](const history::Stamp& stamp) {
          members[stamp.federate].handlers.emplace(members[stamp.federate].running, heard);
        },
        [&](const history::Step& step) {
          const FederateSpec& federate = shard.federates[step.federate];
          Member& member = members[step.federate];
          // The microsteps of one time stay together, whatever the shard hears meanwhile.
          const bool goes_on = member.stepped == step.tag.time;
          for (const auto& [release, known] : std::exchange(member.handlers, {}))
            judge_handler(federate.id, member.stepped + Duration{goes_on ? 0 : 1}, release,
                          goes_on ? Versions{} : known);
          member.stepped = step.tag.time;
          if (shard.types[federate.type].kind != abi::Kind::federate || (goes_on && !billing_[federate.id]))
            return;
          judge(federate.id, step.tag.time, member.running, billing_[federate.id] ? every_version_ : heard);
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

  /// A version tells a shard of this one too, but of none before it.
  [[nodiscard]] std::uint64_t last_confirmation_by(std::uint64_t heard) const {
    std::uint64_t last = 0;
    for (const auto& [version, offer] : decided_) {
      if (version <= heard && offer->kind == Offer::Kind::confirmation) last = version;
    }
    return last;
  }

  /// What that tag may run with, in a shard that has `heard` of those versions and maybe of others.
  [[nodiscard]] std::set<Release> releases_for(FederateId id, Time tag, const Versions& heard) const {
    std::set<Release> confirmed{Release{}};
    std::set<Release> tried;
    for (const auto& [version, offer] : decided_) {
      const bool is_known = heard.contains(version);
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
  [[nodiscard]] bool may_run(FederateId id, Time tag, Release release, const Versions& heard) const {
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

  void judge(FederateId id, Time tag, Release release, const Versions& heard) {
    if (release != Release{})
      world_.count(billing_[id] ? "releases: calls priced in billing"
                                : "releases: calls priced outside billing");
    if (may_run(id, tag, release, heard)) return;
    world_.outcome.fail(billing_[id] ? "billing" : "trials",
                        "f{} ran {} with the module {} and tariff {}, knowing of the versions [{}]", id,
                        to_text(tag), release.module, release.tariff, fmt::join(heard, ", "));
  }

  /// A tardy handler has the binding of the federate's next tag, which is that one or any later.
  void judge_handler(FederateId id, Time tag, Release release, const Versions& known) {
    const Versions& heard = billing_[id] ? every_version_ : known;
    const auto comes_later = [&](const auto& each) {
      return each.second->from > tag && may_run(id, each.second->from, release, heard);
    };
    if (std::ranges::none_of(decided_, comes_later)) judge(id, tag, release, heard);
  }

  World& world_;
  std::vector<bool> billing_ = apply::find_billing(world_.cluster.plan());
  std::map<std::uint64_t, const Offer*> decided_;  // By version.
  Versions every_version_;
};

}  // namespace

void check_releases(World& world, const std::vector<History>& histories) {
  ReleaseCheck check{world, histories[world.cluster.decider()]};
  check.check_reports();
  check.check_calls();
  for (const ShardSpec& shard : world.shards()) check.check_log(shard, histories[shard.id]);
}

}  // namespace tw::simulation
