#include "simulation/history_checks.hpp"

#include "audit/listing.hpp"
#include "audit/verifier.hpp"
#include "base/overloaded.hpp"
#include "shard/recover/replayer.hpp"
#include "simulation/release_check.hpp"
#include "simulation/rider.hpp"

namespace tw::simulation {
namespace {

void verify(World& world, const std::vector<History>& histories, bool stopped) {
  audit::Verifier verifier{world.cluster.plan()};
  for (const ShardSpec& shard : world.shards()) {
    for (const Written& written : histories[shard.id].entries) verifier.feed(shard.id, written.entry);
  }
  const audit::Findings findings = verifier.finish(stopped);
  for (const audit::Violation& violation : findings.violations.first) {
    world.outcome.fail(fmt::format("P{} verifier", static_cast<int>(violation.promise)),
                       "shard {}, entry {}: {}", violation.shard, violation.entry, violation.text);
  }
  world.count("checked: deliveries, by the verifier", findings.messages_checked());
}

/// No snapshot is loaded, so this shows that every recovery went on from the right state.
void replay(World& world, const ShardSpec& shard, const History& history) {
  Devices unused{.timeline = &world.cluster.timeline};
  sim::Modules modules;
  for (CodeId module = sim::first_module; module <= world.devices.last_module; ++module)
    modules.kept[module] = attach(world.scenario, unused, module);
  sim::Code code{modules, world.cluster.timeline, {}};
  storage::SimShelf shelf;
  shard::Replayer replayer{shard, code.catalog(), shelf, std::vector(shard.federates.size(), true), 1, &code};
  try {
    for (const Written& written : history.entries) replayer.feed(written.entry);
  } catch (const Error& error) {
    world.outcome.fail("P1 replay", "shard {}, entry {}: {}", shard.id, replayer.next(), error.what());
  }
  for (const auto& [federate, how] : replayer.state().broken)
    world.outcome.fail("P1 replay", "{} at {}: {}", shard.federates[federate].name, to_text(how.tag),
                       how.reason);
  world.count("checked: steps replayed", replayer.replay().steps_rerun());
}

/// Calls `use` with each message that the entry has for a sink.
template <class Use>
void scan_deliveries(const ShardSpec& shard, const Written& written, Use use) {
  history::scan_batch(*written.entry.payload, [&](const history::Effect& effect) {
    const FederateSpec& sink = shard.federates[effect.federate];
    const InputSpec& input = sink.inputs[effect.input];
    use(sink, Devices::Delivery{sink.id, input.port, input.slot, effect.tag, effect.tardy,
                                fingerprint(effect.payload)});
  });
}

void check_contents(World& world) {
  const auto id_of = [](const Devices::Delivery& given) {
    return std::tie(given.sink, given.port, given.slot, given.tag);
  };
  const Devices::Delivery* before = nullptr;
  for (const auto& [delivery, time] : world.devices.deliveries) {
    if (before != nullptr && id_of(*before) == id_of(delivery) && before->content != delivery.content)
      world.outcome.fail("P5 contents", "f{} got two different messages for {}", delivery.sink,
                         to_text(delivery.tag));
    before = &delivery;
  }
}

/// For each sink, the last entry that a cut has covered.
std::map<FederateId, Index> find_cuts(const ShardSpec& shard, const History& history) {
  std::map<FederateId, Index> cuts;
  for (const Written& written : history.entries) {
    history::scan_batch(*written.entry.payload, [&](const history::Cut& cut) {
      if (cut.reader.kind == history::ReaderId::Kind::sink)
        cuts[shard.federates[cut.reader.position].id] = cut.through;
    });
  }
  return cuts;
}

/// The sink has been given a later message, so it must have been told.
void check_gap(World& world, const FederateSpec& sink, const std::vector<Tag>& missed) {
  const auto [first, end] = world.devices.gaps.equal_range(sink.id);
  for (const Tag tag : missed) {
    if (std::none_of(first, end,
                     [tag](const auto& gap) { return gap.second.first <= tag && tag <= gap.second.last; }))
      world.outcome.fail("P2 sinks", "{} was not told that it missed {}", sink.name, to_text(tag));
  }
  world.count("checked: messages in the gaps of sinks", missed.size());
}

void check_sinks(World& world, const std::vector<History>& histories, bool stopped) {
  std::map<Devices::Delivery, Time> unexplained = world.devices.deliveries;
  for (const ShardSpec& shard : world.shards()) {
    std::map<FederateId, Index> cuts = find_cuts(shard, histories[shard.id]);
    std::map<FederateId, std::vector<Tag>> missed;
    for (const Written& written : histories[shard.id].entries) {
      scan_deliveries(shard, written, [&](const FederateSpec& sink, const Devices::Delivery& delivery) {
        const auto given = unexplained.extract(delivery);
        if (!given && sink.allowance.gaps && written.entry.index <= cuts[sink.id])
          return missed[sink.id].push_back(delivery.tag);
        if (given && missed.contains(sink.id)) check_gap(world, sink, missed.extract(sink.id).mapped());
        if (!given && stopped)
          world.outcome.fail("P2 sinks", "{} never got its message for {}", sink.name, to_text(delivery.tag));
        if (!given || given.mapped() >= written.safe_at) return;
        world.outcome.fail("release", "{} got its message for {} before it was safe", sink.name,
                           to_text(delivery.tag));
      });
    }
  }
  for (const auto& [delivery, time] : unexplained) {
    world.outcome.fail("P5 sinks", "at {}, f{} got a message for {} that the history lacks", to_text(time),
                       delivery.sink, to_text(delivery.tag));
  }
  world.count("checked: messages to sinks", world.devices.deliveries.size());
  world.count("reached: messages given to a sink again", world.devices.repeated_deliveries);
}

void check_notes(World& world, const ShardSpec& shard, const History& history) {
  std::uint64_t timeouts = 0;
  std::uint64_t tardies = 0;
  std::uint64_t overtaken = 0;
  bool overtaken_arrive = false;
  std::map<std::uint32_t, std::size_t> open_ranges;  // By link.
  const auto count_if_lacking = [&](const char* what) {
    world.count(what, std::ranges::any_of(open_ranges, [](auto link) { return link.second > 0; }) ? 1 : 0);
  };
  const Overloaded visit{
      [&](const history::Quarantine& note) {
        const FederateSpec& federate = shard.federates[note.federate];
        world.count("reached: quarantines");
        if (!world.devices.have_thrown.contains(federate.id) || !note.reason.ends_with("an injected failure"))
          world.outcome.fail("quarantine", "{} at {}: {}", federate.name, to_text(note.tag), note.reason);
      },
      [&](const history::Switch& note) {
        world.count("code: federates that moved to other code", note.afresh ? 0 : 1);
      },
      [&](const history::Saved&) { world.count("code: states logged with steps or moves"); },
      [&](const history::Timeout&) { ++timeouts; },
      [&](const history::Tardy&) { ++tardies; },
      [&](const history::Overtaken& note) {
        overtaken_arrive = note.arriving;
        const bool opens = std::exchange(open_ranges[note.link], note.ranges.size()) < note.ranges.size();
        world.count("overtaking: ranges", opens ? 1 : 0);
        world.count("overtaking: ranges beside another", opens && note.ranges.size() > 1 ? 1 : 0);
      },
      [&](const history::Arrive&) { overtaken += overtaken_arrive ? 1 : 0; },
      [&](const history::LinkPosition&) { overtaken_arrive = false; },
      [&](const history::Checkpoint&) { count_if_lacking("overtaking: checkpoints with a range"); },
      [&](const history::Move& move) { world.count(fmt::format("moves: {}", move.cause_text())); },
      [&](const history::Skip&) { world.count("reached: timers that skipped"); },
      [&](const history::Gap&) { world.count("reached: gaps after a stop"); },
      [&](const history::Resume& resume) {
        count_if_lacking("overtaking: takeovers with a range");
        world.count(resume.node == shard.copies[0].node ? "reached: takeovers by the planned node"
                                                        : "reached: takeovers by another node");
      },
      [&](const history::RoundDone& round) {
        world.count("reached: rounds of snapshots");
        world.count("reached: stragglers", round.stragglers.size());
      }};
  for (const Written& written : history.entries) history::scan_batch(*written.entry.payload, visit);
  world.count("reached: timeouts", timeouts);
  world.count("reached: tardy messages", tardies);
  world.count("overtaking: messages overtaken", overtaken);
}

}  // namespace

void check_histories(World& world, const std::vector<History>& histories, bool stopped) {
  verify(world, histories, stopped);
  check_contents(world);
  check_releases(world, histories);
  check_sinks(world, histories, stopped);
  for (const ShardSpec& shard : world.shards()) {
    replay(world, shard, histories[shard.id]);
    check_notes(world, shard, histories[shard.id]);
    if (!world.scenario.fleet) continue;
    check_fresh_starts(world, shard, histories[shard.id]);
    check_last_steps(world, shard, histories[shard.id]);
    check_late_for_past_holders(world, shard, histories[shard.id], stopped);
  }
}

void print_histories(const World& world, const std::vector<History>& histories) {
  const audit::Graph graph{world.cluster.plan()};
  const audit::Listing::Filter all{{audit::record_kinds().begin(), audit::record_kinds().end()},
                                   std::vector(graph.size(), true)};
  for (const ShardSpec& shard : world.shards()) {
    audit::Listing listing{graph, shard, all, [](const auto& record) { fmt::print("{}\n", record.dump()); }};
    for (const Written& written : histories[shard.id].entries) listing.feed(written.entry);
  }
}

}  // namespace tw::simulation
