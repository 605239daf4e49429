#include "cli/look_back.hpp"

#include <list>

#include "audit/describe.hpp"
#include "audit/stored_history.hpp"
#include "black_box/playback.hpp"
#include "change/stand_in.hpp"
#include "cli/black_boxes.hpp"
#include "cli/stored_options.hpp"
#include "config/load.hpp"
#include "config/select.hpp"
#include "folder/archive.hpp"
#include "folder/kept_code.hpp"
#include "model/member_name.hpp"
#include "module/load.hpp"
#include "os/locale.hpp"
#include "plan/lookup.hpp"

namespace tw::cli {
namespace {

/// Reruns and lists the shards of one plan.
class Viewer {
 public:
  struct Shard {
    replay::ShardReplay replay;
    std::optional<replay::Decisions> decisions{};
    std::optional<audit::Listing> listing{};

    void feed(const storage::Entry& entry) {
      replay.feed(entry);
      if (listing) listing->feed(entry);
    }
  };

  Viewer(const PastOptions& options, const Look& look, const Plan& plan, const std::vector<bool>& named,
         WallTime origin, abi::Catalog modules, folder::KeptCode::Options code)
      : options_(options),
        look_(look),
        graph_(plan),
        catalog_(std::move(modules)),
        filter_{look.kinds, named, origin, options.span, options.vehicle} {
    for (FederateId id = 0; id < graph_.size() && !options.vehicle.empty(); ++id) {
      const FederateSpec& federate = graph_.federate(id);
      if (!federate.is_in_pool() && key_of(federate.name) != options.vehicle) filter_.federates[id] = false;
    }
    if (!options.modules.empty()) return;
    for (const ShardSpec& shard : plan.shards)
      std::ranges::copy(change::stand_ins(shard.types).types, std::back_inserter(catalog_.types));
    code.warn = remark;
    kept_.emplace(abi::Catalog{}, std::move(code));
  }

  [[nodiscard]] black_box::Members wanted_in(const ShardSpec& shard) const {
    return black_box::members_of(shard, filter_.federates);
  }

  Shard& add(const ShardSpec& spec, const black_box::Members& federates) {
    const bool lists_decisions = look_.kinds.contains("decision");
    std::vector<bool> rerun(graph_.size());
    for (const std::uint32_t federate : federates)
      rerun[spec.federates[federate].id] = look_.compares || lists_decisions;
    const replay::Scope scope{options_.span.from - *filter_.origin, options_.span.to - *filter_.origin,
                              options_.vehicle};
    Shard& shard =
        *shards_.emplace_back(new Shard{{spec, catalog_, rerun, scope, kept_ ? &*kept_ : nullptr}});
    if (look_.kinds.empty()) return shard;
    shard.listing.emplace(graph_, spec, filter_, [this, id = spec.id](const audit::Listing::Json& line) {
      look_.list(id, *filter_.origin + Time{line.at("clock_ns").get<Time::rep>()}, line);
    });
    if (!lists_decisions) return shard;
    replay::Decisions& decisions = shard.decisions.emplace(spec, scope, look_.compares);
    shard.replay.show_to(decisions);
    shard.listing->take_decisions_from(std::bind_front(&replay::Decisions::take, &decisions));
    return shard;
  }

  replay::Outcome finish() {
    replay::Outcome outcome;
    for (const auto& shard : shards_) outcome.add(shard->replay.finish());
    return outcome;
  }

 private:
  const PastOptions& options_;
  const Look& look_;
  audit::Graph graph_;
  abi::Catalog catalog_;
  audit::Listing::Filter filter_;
  std::optional<folder::KeptCode> kept_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

void read_one_by_one(audit::StoredHistory& history, const std::map<ShardId, Viewer::Shard*>& shards) {
  for (const auto& [id, shard] : shards) {
    Index whole = 0;
    Index last = 0;
    history.read(id, [&, to = shard](ShardId, const storage::Entry& entry) {
      to->feed(entry);
      whole += entry.thin ? 0 : 1;
      last = entry.index;
    });
    if (last == 0) {
      remark(fmt::format("these folders have none of shard {}'s history", id));
    } else if (whole != last) {
      remark(fmt::format("shard {}'s first {} entries have been trimmed", id, last - whole));
    }
  }
}

replay::Outcome look_in_logs(const PastOptions& options, const Look& look, const abi::Catalog& modules) {
  audit::StoredHistory history{options.folders, false};
  const Plan& plan = history.plan();
  const std::vector<folder::FolderView> folders = folder::find_folders(options.folders);
  folder::KeptCode::Options code;
  for (const folder::FolderView& view : folders)
    code.folders.push_back(folder::keeper_of(view).value_or(view.path()));
  Viewer viewer{options,
                look,
                plan,
                choose_federates(plan, options.federates),
                WallTime{folders.front().identity().origin_ns},
                modules,
                std::move(code)};
  std::map<ShardId, Viewer::Shard*> shards;
  for (const ShardSpec& spec : plan.shards) {
    const black_box::Members wanted = viewer.wanted_in(spec);
    Viewer::Shard* shard = wanted.empty() ? nullptr : &viewer.add(spec, wanted);
    if (shard != nullptr && (shard->replay.wanted() || !look.compares)) {
      shards[spec.id] = shard;
    } else {
      history.pass_over(spec.id);
    }
  }
  if (look.compares) {
    if (shards.empty()) throw Error("there is nothing to rerun: sinks and ingress ports are not replayed");
    const audit::Violations damage =
        history.finish([&](ShardId shard, const storage::Entry& entry) { shards.at(shard)->feed(entry); });
    if (damage.count > 0) throw Error("{}", audit::to_text(damage.first.front()));
  } else {
    read_one_by_one(history, shards);
  }
  std::ranges::for_each(history.damage(), remark);
  return viewer.finish();
}

/// Goes through black boxes, generation by generation, with all shards in step.
class BlackBoxReview {
 public:
  BlackBoxReview(const PastOptions& options, const Look& look, const abi::Catalog& modules, BlackBoxes& boxes)
      : options_(options), look_(look), modules_(modules), boxes_(boxes), marks_(boxes.marks()) {}

  replay::Outcome run() {
    for (const BlackBoxes::Generation& generation : boxes_.generations()) review(generation);
    for (const auto& [pattern, refusal] : refusals_) {
      if (!matched_.contains(pattern)) throw Error("{}", refusal);
    }
    list_marks_through(forever);
    return outcome_;
  }

 private:
  struct Track {
    black_box::Playback playback;
    black_box::Playback::Listener listener;
  };

  /// A pattern need not fit every generation.
  std::vector<bool> named_in(const Plan& plan) {
    const std::vector<std::string> names = plan::federate_names(plan);
    std::vector<bool> named(names.size(), options_.federates.empty());
    for (const std::string& pattern : options_.federates) {
      try {
        for (const std::uint32_t id : config::select(names, pattern)) named[id] = true;
        matched_.insert(pattern);
      } catch (const Error& error) {
        refusals_[pattern] = error.what();
      }
    }
    return named;
  }

  void review(const BlackBoxes::Generation& generation) {
    const Plan plan = boxes_.plan_of(generation);
    const WallTime origin{generation.identity.origin_ns};
    Viewer viewer{options_, look_, plan, named_in(plan), origin, modules_, boxes_.code_of(generation)};
    // Folders just end, unless more was asked of them.
    const bool goes_on = &generation == &boxes_.generations().back() &&
                         (options_.folders.empty() || options_.span.to != forever);
    std::list<Track> tracks;
    for (const ShardSpec& spec : plan.shards) {
      black_box::Playback::Wanted wanted{
          .blocks = {generation.identity, spec.id, options_.span, viewer.wanted_in(spec), options_.vehicle},
          .are_named = !options_.federates.empty(),
          .began = std::max(origin, reached_),
          .ended = goes_on ? forever : WallTime{}};
      if (wanted.blocks.federates.empty()) continue;
      std::ranges::copy_if(
          wanted.blocks.federates, std::back_inserter(wanted.regardless),
          [&](std::uint32_t one) { return options_.vehicle.empty() || !spec.federates[one].is_in_pool(); });
      black_box::Playback playback{generation.sources, std::move(wanted),
                                   [this](const std::string& text) { boxes_.warn(text); }};
      Viewer::Shard& shard = viewer.add(spec, playback.federates());
      tracks.push_back({std::move(playback),
                        {[&shard](const storage::Entry& entry) { shard.feed(entry); },
                         [&shard](const black_box::Members& some) { shard.replay.leave_out(some); },
                         [this, &spec](const black_box::Lack& lack) { tell_of(spec, lack); }}});
    }
    play(tracks);
    outcome_.add(viewer.finish());
  }

  void play(std::list<Track>& tracks) {
    std::optional<WallTime> ended;
    std::list<Track> played;
    while (!tracks.empty()) {
      const auto track =
          std::ranges::min_element(tracks, {}, [](const Track& each) { return each.playback.reached(); });
      const WallTime reached = track->playback.reached();
      list_marks_through(reached);
      if (track->playback.play(track->listener)) continue;
      if (track->playback.has_recorded()) ended = std::min(ended.value_or(forever), reached);
      played.splice(played.end(), tracks, track);
    }
    reached_ = ended.value_or(reached_);
    for (const Track& track : played) track.playback.ran_until(reached_, track.listener);
  }

  void list_marks_through(WallTime time) {
    for (; !marks_.empty() && marks_.begin()->at <= time; marks_.erase(marks_.begin())) {
      const auto& [at, note] = *marks_.begin();
      if (look_.kinds.contains("mark") && options_.span.contains(at))
        look_.list(none, at, {{"kind", "mark"}, {"time", wall_text(at)}, {"note", note}});
    }
  }

  void tell_of(const ShardSpec& spec, const black_box::Lack& lack) {
    using Json = audit::Listing::Json;
    const auto [from, to] = lack.span;
    Json line{{"kind", "lack"},
              {"time", wall_text(from)},
              {"until", to == forever ? Json() : Json(wall_text(to))},
              {"shard", spec.id}};
    for (const std::uint32_t federate : lack.federates)
      line["federates"].push_back(spec.federates[federate].name);
    look_.list(spec.id, from, line);
    const std::string what = lack.federates.empty() ? fmt::format("shard {}", spec.id)
                                                    : spec.federates[lack.federates.front()].name +
                                                          (lack.federates.size() > 1 ? " and others" : "");
    remark(fmt::format("there is no record of {} from {} {}", what, wall_text(from),
                       to == forever ? "on" : "to " + wall_text(to)));
  }

  const PastOptions& options_;
  const Look& look_;
  const abi::Catalog& modules_;
  BlackBoxes& boxes_;
  std::set<black_box::Mark> marks_;
  std::set<std::string> matched_;
  std::map<std::string, std::string> refusals_;
  WallTime reached_{};  // By the generations so far.
  replay::Outcome outcome_;
};

}  // namespace

void PastOptions::add_to(CLI::App& command) {
  CLI::Option* stored =
      command
          .add_option("folders", folders, "A node's data folder or black box, or a folder that holds several")
          ->type_name("DIR");
  add_federates(command, federates);
  command.add_option("--vehicle", vehicle, "Only the seats that it held, and the members with that key")
      ->type_name("NAME");
  CLI::Option* from =
      add_wall_time(command, "--from", "Such as 14:03:05, 2027-01-08T14:03:05Z or '10min ago'",
                    [this](WallTime time) { span.from = time; });
  CLI::Option* to = add_wall_time(command, "--to", "Likewise", [this](WallTime time) { span.to = time; });
  add_wall_time(command, "--at", "From a second before this to a second after it", [this](WallTime time) {
    span = WallSpan{time, time}.widened(std::chrono::seconds{1});
  })->excludes(from, to);
  command
      .add_option("--module", modules,
                  "A shared module or Python file to run in place of the code that ran; may be repeated")
      ->allow_extra_args(false)
      ->type_name("FILE");
  connect.add_to(command, "30s", "How long to wait for each answer");
  stored->excludes("--cluster", "--connect");
}

replay::Outcome look_back(const PastOptions& options, const Look& look) {
  if (options.span.to < options.span.from) throw Error("--to is before --from");
  const abi::Catalog modules = module::load_all(config::declared_modules(options.modules));
  os::keep_c_locale();
  std::vector<black_box::Source> sources =
      options.folders.empty() ? black_boxes_of(options.connect) : black_boxes_in(options.folders);
  if (sources.empty()) return look_in_logs(options, look, modules);
  BlackBoxes boxes{std::move(sources)};
  return BlackBoxReview{options, look, modules, boxes}.run();
}

}  // namespace tw::cli
