// Each federate keeps its schedule, and a change that alters it adds a span after the stop. Work from before
// the stop must not depend on whether some client happened to be silent then.

#include <ranges>

#include "change/compare.hpp"
#include "change/crossing.hpp"
#include "change/params.hpp"
#include "model/complete_readers.hpp"
#include "order/binding.hpp"

namespace tw::change {
namespace {

std::vector<FederateId> find_tagging_ports(const Crossing& crossing) {
  std::vector<FederateId> ports;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const history::Snapshot& heir = crossing.heir(is);
    if (crossing.after.federate(is).ingress.client_tags && !heir.ended && !heir.is_vacant())
      ports.push_back(is);
  }
  return ports;
}

/// The ports that may yet bring work for the earlier release, which has the tags before `from`.
std::vector<FederateId> find_late_ports(const Crossing& crossing, Time from) {
  const bool is_forecast = crossing.still.stop == no_stop_yet;
  std::set<FederateId> ports;
  for (const FederateId is : find_tagging_ports(crossing)) {
    const Tag floor = crossing.heir(is).floor;
    const Tag left = crossing.still.left_through(crossing.lineage.predecessor(is));
    if (floor <= left || (!is_forecast && from > left.time + Duration{1} && floor.time < from))
      ports.insert(is);
  }
  for (FederateId is = 0; is < crossing.after.size() && !is_forecast; ++is) {
    for (const history::InputSnapshot& input : crossing.heir(is).inputs) {
      const audit::Source& source = crossing.after.sources(is)[input.input];
      const auto is_between = [&](const history::QueuedMessage& message) {
        const Time sent = source.delay.sent_at(message.tag).time;
        return crossing.still.stop.time < sent && sent < from;
      };
      if (crossing.after.type(source.sender).kind == abi::Kind::ingress &&
          std::ranges::any_of(input.queue, is_between))
        ports.insert(source.sender);
    }
  }
  return {ports.begin(), ports.end()};
}

bool keeps_its_widths(const FederateSpec& old_spec, const FederateSpec& spec) {
  const auto width = [](const auto& output) { return output.width; };
  return std::ranges::equal(old_spec.outputs, spec.outputs, {}, width, width);
}

bool keeps_its_slots(const Crossing& crossing, FederateId was, FederateId is) {
  return std::ranges::equal(crossing.lineage.old_inputs(is),
                            std::views::iota(std::size_t{0}, crossing.before.sources(was).size())) &&
         keeps_its_widths(crossing.before.federate(was), crossing.after.federate(is));
}

/// Whether late work would take the same ways and slots as before. Clients may come and go behind the others.
bool keeps_its_place(const Crossing& crossing, FederateId was, FederateId is,
                     const std::vector<bool>& may_get_late_work) {
  const FederateSpec& old_spec = crossing.before.federate(was);
  const FederateSpec& spec = crossing.after.federate(is);
  std::vector<bool> survives(old_spec.inputs.size());
  for (std::uint32_t input = 0; input < spec.inputs.size(); ++input) {
    const std::uint32_t old_input = crossing.lineage.old_inputs(is)[input];
    if (old_input == none) {
      if (may_get_late_work[crossing.after.origin(is, input).federate]) return false;
    } else {
      if (old_spec.inputs[old_input].slot != spec.inputs[input].slot) return false;
      survives[old_input] = true;
    }
  }
  for (std::uint32_t input = 0; input < survives.size(); ++input) {
    const FederateId sender = crossing.before.origin(was, input).federate;
    if (!survives[input] && crossing.before.type(sender).kind == abi::Kind::federate) return false;
  }
  return keeps_its_widths(old_spec, spec);
}

/// Whether its earlier params and code would still understand its state and its ports.
bool can_go_back(const Crossing& crossing, FederateId was, FederateId is) {
  const abi::TypeInfo& old_type = crossing.before.type(was);
  const abi::TypeInfo& type = crossing.after.type(is);
  const bool may_have_param_for_each_slot =
      std::ranges::count(type.params.nodes, Schema::Kind::list, &Schema::Node::kind) > 0;
  return old_type.name == type.name && compare(old_type, type).empty() &&
         !contradiction(crossing.before.facts(was), crossing.after.facts(is)) &&
         (!may_have_param_for_each_slot || keeps_its_slots(crossing, was, is));
}

/// Work that comes late would then be tardy, and a tardy handler never goes back to an earlier binding.
bool may_go_on_without_its_senders(const FederateSpec& spec, const abi::TypeInfo& type) {
  const auto may_lapse = [](const InputSpec& input) { return input.absent_after != forever; };
  return type.kind == abi::Kind::federate &&
         spec.inputs.size() + spec.timers.size() + type.actions.size() > 1 &&
         (spec.maxwait.least != forever || std::ranges::any_of(spec.inputs, may_lapse));
}

/// It may be behind the confirmed one. Unknown if its node has exported nothing.
CodeId module_of_driver(const Crossing& crossing, const Modules& modules, FederateId was) {
  const NodeId node = crossing.before.shard(was).copies.front().node;
  const auto ran = modules.on_devices.find(crossing.before.plan().cluster.nodes[node].name);
  return ran == modules.on_devices.end() ? unknown_code
                                         : module_of(ran->second, crossing.before.type(was).name);
}

/// `had` gives the module of a driver as it was.
bool is_altered_driver(const Crossing& crossing, const Modules& modules, FederateId is,
                       const std::function<CodeId(FederateId)>& had) {
  const FederateId was = crossing.lineage.predecessor(is);
  const abi::TypeInfo& type = crossing.after.type(is);
  const CodeId module = module_of(modules.after, type.name);
  return type.kind == abi::Kind::ingress && module != unknown_code && was != none &&
         (module != had(was) || type.name != crossing.before.type(was).name ||
          crossing.after.federate(is).params != crossing.before.federate(was).params);
}

/// A driver publishes until its node exits, which is after the stop. For each that the change may alter, this
/// gives the time of the last such reading, which belongs to the earlier release.
std::map<FederateId, Time> find_readings_after_stop(const Crossing& crossing, const Modules& modules) {
  const auto ran = [&](FederateId was) { return module_of_driver(crossing, modules, was); };
  std::map<FederateId, Time> last;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    for (const history::InputSnapshot& input : crossing.heir(is).inputs) {
      const audit::Source& source = crossing.after.sources(is)[input.input];
      if (input.queue.empty() || !is_altered_driver(crossing, modules, source.sender, ran)) continue;
      const Time sent = source.delay.sent_at(input.queue.back().tag).time;
      if (sent > crossing.still.stop.time) last[source.sender] = std::max(last[source.sender], sent);
    }
  }
  return last;
}

/// The first tag of the latest release of billing.
Time last_common_tag(const Crossing& crossing) {
  Time from = history::at_once;
  for (const SavedShard& shard : crossing.still.shards)
    from = std::max(from, shard.tables.edition.last_common_tag);
  for (FederateId was = 0; was < crossing.before.size(); ++was) {
    const std::vector<history::Span>& spans = crossing.still.snapshot(crossing.before, was).schedule.spans;
    if (crossing.before.federate(was).complete && !spans.empty()) from = std::max(from, spans.back().from);
  }
  return from;
}

/// What a change means for the earlier work of one federate or sink.
struct Stage {
  std::string alteration;  // In words. Empty if it would do the same as before.
  bool has_say = false;    // Its senders may keep the earlier release only if it does.
  bool gets_the_new = false;
  CodeId lost_module = unknown_code;
};

/// Decides which stages keep the earlier release for earlier work. Half of each release would give a result
/// that neither gives.
class EarlierWork {
 public:
  EarlierWork(const Crossing& crossing, const Modules& modules, const std::set<std::string>& named,
              std::vector<FederateId> late_ports)
      : crossing_(crossing), modules_(modules), named_(named), late_ports_(std::move(late_ports)) {
    find_reach();
    for (FederateId is = 0; is < stages_.size(); ++is) {
      if (after_.type(is).kind != abi::Kind::ingress) stages_[is] = judge(is);
    }
    spread(&Stage::has_say, [&](FederateId id) { return senders(id); });
    spread(&Stage::gets_the_new, [&](FederateId id) {
      std::vector<FederateId> linked = stages_[id].has_say ? senders(id) : std::vector<FederateId>{};
      linked.insert(linked.end(), after_.receivers(id).begin(), after_.receivers(id).end());
      return linked;
    });
  }

  void give_schedules(Time from) const {
    for (FederateId is = 0; is < stages_.size(); ++is) {
      if (!order::has_schedule(after_.shard(is), after_.federate(is))) continue;
      history::Snapshot& heir = crossing_.heir(is);
      heir.schedule = {wanted(is)};
      const FederateId was = crossing_.lineage.predecessor(is);
      const bool is_altered = !stages_[is].alteration.empty();
      if (was == none || is_named(is) || (is_altered && stages_[is].gets_the_new)) continue;
      for (const history::Rebind& span : earlier(is).as_rebinds(heir.federate)) heir.schedule.apply(span);
      if (is_altered) heir.schedule.apply({heir.federate, from, forever, wanted(is)});
      heir.schedule.is_mended = !is_altered && saved(is).schedule.is_mended;
      if (heir.schedule.spans.empty()) continue;
      if (is_altered && is_reached_[is]) crossing_.review.kept.earlier_bindings.push_back(old_name(is));
      // Its first state comes from the binding of its first tag.
      if (saved(is).state_version == never_ran) {
        heir.state_version = never_ran;
        heir.state.clear();
      }
    }
  }

  void refuse_repricing() const {
    for (FederateId is = 0; is < stages_.size(); ++is) {
      if (has_backlog_[is] && is_repriced_unasked(is)) refuse_backlog(is);
    }
    // The other guards may have said the same of that client or federate.
    if (!crossing_.review.obstacles.empty()) return;
    std::vector<bool> reached(stages_.size());
    for (const FederateId port : late_ports_) {
      for (std::vector<FederateId> pending{port}; !pending.empty();) {
        const FederateId is = pending.back();
        pending.pop_back();
        if (reached[is] || !is_seen_[is]) continue;
        reached[is] = true;
        pending.insert(pending.end(), after_.receivers(is).begin(), after_.receivers(is).end());
        if (is_repriced_unasked(is)) refuse_late_work(port, is);
      }
    }
  }

  /// Call after `give_schedules`. What has no earlier binding would work with the others' until `from`. The
  /// nodes may be back at any time from `earliest` on, and timers and stamped ports then go on.
  void refuse_head_start(Time earliest, Time from) const {
    const bool is_gap_open =
        from > earliest &&
        find_waiter(std::views::iota(FederateId{0}, FederateId(stages_.size())), earliest) != none;
    for (FederateId is = 0; is < stages_.size(); ++is) {
      const bool is_new_driver =
          is_altered_driver(crossing_, modules_, is, [this](FederateId was) { return had(was); });
      if (is_new_driver && after_.federate(is).ingress.client_tags) {
        if (refuse_early_tags(is, from, is_gap_open)) return;
      } else if (is_gap_open && (is_new_driver || crossing_.lineage.predecessor(is) == none ||
                                 (stages_[is].gets_the_new && !is_named(is)))) {
        crossing_.review.obstacles.push_back(fmt::format(
            "the new release begins at {}, after the last common tag and the tags that altered drivers have "
            "used. "
            "{} cannot wait for that tag, so it would work with the release before. {}",
            to_text(from), after_.federate(is).name,
            crossing_.review.restores ? "Restore it with the files of that time"
                                      : "Stop after that tag, or change a driver that tags ahead by itself"));
        return;
      }
    }
  }

  /// The late ports, as they were, for each of which that would refuse the change.
  [[nodiscard]] std::set<FederateId> find_ports_in_the_way() const {
    std::vector<bool> leads_there(stages_.size());
    std::vector<FederateId> pending;
    for (FederateId is = 0; is < stages_.size(); ++is) {
      if (is_seen_[is] && is_repriced_unasked(is)) pending.push_back(is);
    }
    while (!pending.empty()) {
      const FederateId is = pending.back();
      pending.pop_back();
      if (leads_there[is]) continue;
      leads_there[is] = true;
      std::ranges::copy(senders(is), std::back_inserter(pending));
    }
    std::set<FederateId> ports;
    for (const FederateId port : late_ports_) {
      if (leads_there[port]) ports.insert(crossing_.lineage.predecessor(port));
    }
    return ports;
  }

 private:
  /// A backup does not say what its drivers ran, and must open with the files of its time.
  [[nodiscard]] CodeId had(FederateId driver) const {
    return crossing_.review.restores ? module_of(modules_.confirmed, before_.type(driver).name)
                                     : module_of_driver(crossing_, modules_, driver);
  }

  /// One that keeps an earlier binding at that time, or `none`.
  [[nodiscard]] FederateId find_waiter(const auto& among, Time time) const {
    const auto found = std::ranges::find_if(among, [&](FederateId is) {
      const std::vector<history::Span>& spans = crossing_.heir(is).schedule.spans;
      return !spans.empty() && spans.back().from > time;
    });
    return found == std::ranges::end(among) ? none : *found;
  }

  /// A driver that gives its own tags may go on from its last one, whenever it starts. Outside billing, those
  /// that the clock has passed are late in any case.
  [[nodiscard]] bool refuse_early_tags(FederateId driver, Time from, bool is_gap_open) const {
    history::Snapshot& port = crossing_.heir(driver);
    if (port.floor.microstep > 0 && port.floor.time + Duration{1} == from) port.floor = {from};
    if (port.ended || port.floor.time >= from || (complete_readers_[driver] == nullptr && !is_gap_open))
      return false;
    const std::vector<bool> is_fed = after_.descendants({driver});
    std::vector<FederateId> fed;
    for (FederateId is = 0; is < is_fed.size(); ++is) {
      if (is_fed[is]) fed.push_back(is);
    }
    const FederateId stage = find_waiter(fed, port.floor.time);
    if (stage == none) return false;
    crossing_.review.obstacles.push_back(
        fmt::format("the new driver of {} may send tags from {} on, and {} keeps its earlier code and params "
                    "until {}. {}",
                    after_.federate(driver).name, to_text(port.floor), old_name(stage), to_text(from),
                    way_out(stage, "Change that driver apart from that stage")));
    return true;
  }

  void find_reach() {
    std::vector<FederateId> complete;
    for (FederateId id = 0; id < after_.size(); ++id) {
      is_seen_[id] = is_seen_[id] && complete_readers_[id] != nullptr;
      if (is_seen_[id] && after_.federate(id).complete) complete.push_back(id);
    }
    // A release may move a charge to the stages after a `complete` federate.
    is_reached_ = after_.descendants(std::move(complete));
    for (FederateId id = 0; id < after_.size(); ++id)
      is_reached_[id] = is_reached_[id] || is_seen_[id] || has_backlog_[id];
  }

  [[nodiscard]] bool is_stage(FederateId id) const {
    return is_reached_[id] && after_.type(id).kind != abi::Kind::ingress;
  }

  [[nodiscard]] const std::string& old_name(FederateId is) const {
    return before_.federate(crossing_.lineage.predecessor(is)).name;
  }

  [[nodiscard]] bool is_named(FederateId is) const { return named_.contains(old_name(is)); }

  [[nodiscard]] const history::Snapshot& saved(FederateId is) const {
    return crossing_.still.snapshot(before_, crossing_.lineage.predecessor(is));
  }

  [[nodiscard]] history::Binding wanted(FederateId is) const {
    return {module_of(modules_.after, after_.type(is).name)};
  }

  /// Before format 6 no log named the module of a sink. A file with other code for its senders is of another
  /// release.
  [[nodiscard]] bool may_have_run_the_files_module(FederateId is) const {
    return after_.type(is).kind == abi::Kind::sink &&
           !(follows_other_code_[is] && order::has_schedule(after_.shard(is), after_.federate(is)));
  }

  [[nodiscard]] std::vector<FederateId> find_federates_with_other_code() const {
    std::vector<FederateId> found;
    for (FederateId is = 0; is < after_.size(); ++is) {
      if (after_.type(is).kind != abi::Kind::federate || crossing_.lineage.predecessor(is) == none) continue;
      const CodeId had = saved(is).schedule.last().module;
      if (had != unknown_code && had != wanted(is).module) found.push_back(is);
    }
    return found;
  }

  /// Its schedule, with the params put as the new plan has them.
  [[nodiscard]] history::Schedule earlier(FederateId is) const {
    const Placement place = before_.plan().placements[crossing_.lineage.predecessor(is)];
    const Bytes& stored = crossing_.stored.shards[place.shard].federates[place.federate].params;
    history::Schedule schedule{wanted(is)};
    for (history::Rebind& span : saved(is).schedule.as_rebinds(0)) {
      const bool is_the_files = span.binding.module == unknown_code && may_have_run_the_files_module(is);
      span.binding = history::Binding::of(is_the_files ? wanted(is).module : span.binding.module,
                                          span.binding.params_or(stored), after_.federate(is).params);
      schedule.apply(span);
    }
    return schedule;
  }

  [[nodiscard]] std::vector<FederateId> senders(FederateId id) const {
    std::vector<FederateId> all(after_.sources(id).size());
    std::ranges::transform(after_.sources(id), all.begin(), &audit::Source::sender);
    return all;
  }

  void spread(bool Stage::*mark, const std::function<std::vector<FederateId>(FederateId)>& neighbours) {
    std::vector<FederateId> pending;
    for (FederateId id = 0; id < stages_.size(); ++id) {
      if (is_stage(id) && stages_[id].*mark) pending.push_back(id);
    }
    while (!pending.empty()) {
      const FederateId id = pending.back();
      pending.pop_back();
      for (const FederateId next : neighbours(id)) {
        if (is_stage(next) && !std::exchange(stages_[next].*mark, true)) pending.push_back(next);
      }
    }
  }

  [[nodiscard]] std::string alteration_of(FederateId was, FederateId is) const {
    const abi::TypeInfo& type = after_.type(is);
    if (before_.type(was).name != type.name || !compare(before_.type(was), type).empty()) return "other code";
    const Bytes& params = after_.federate(is).params;
    const bool has_schedule = order::has_schedule(after_.shard(is), after_.federate(is));
    if (has_schedule != order::has_schedule(before_.shard(was), before_.federate(was))) return "other code";
    const history::Binding last =
        has_schedule ? earlier(is).last()
                     : history::Binding::of(wanted(is).module, before_.federate(was).params, params);
    // A file with the release that was mended does not undo the mend.
    const bool is_same_release = wanted(is).module == module_of(modules_.confirmed, type.name) &&
                                 params == before_.federate(was).params;
    if (last == wanted(is) || (saved(is).schedule.is_mended && is_same_release)) return {};
    if (last.params) {
      const ParamDifference first = params_differences(type.params, *last.params, params).front();
      return fmt::format("other params ({} {:.60} -> {:.60})", first.setting, first.before, first.after);
    }
    return last.module == unknown_code ? "code that is not known to be the same"
                                       : "other code than " + code_name(last.module);
  }

  /// Its shard has yet to hear how an `apply` ended, so its schedule may lack a span.
  [[nodiscard]] bool is_in_doubt(FederateId was) const {
    const Placement place = before_.plan().placements[was];
    const std::optional<history::SettingsHold>& hold =
        crossing_.still.shards[place.shard].tables.settings.hold;
    return hold && std::ranges::count(hold->federates, place.federate) > 0;
  }

  [[nodiscard]] bool can_keep_its_schedule(FederateId was, FederateId is) const {
    if (!order::has_schedule(before_.shard(was), before_.federate(was)) ||
        !order::has_schedule(after_.shard(is), after_.federate(is)) || !can_go_back(crossing_, was, is) ||
        is_in_doubt(was) || is_named(is))
      return false;
    const history::Binding last = earlier(is).last();
    if (last.module == unknown_code && wanted(is).module != unknown_code) return false;
    // A restored copy must not write to the destination that its file has replaced.
    if (crossing_.review.restores && after_.type(is).kind == abi::Kind::sink && last.params) return false;
    const bool may_miss_work = complete_readers_[is] == nullptr &&
                               std::ranges::any_of(senders(is), [&](FederateId id) { return is_stage(id); });
    return !may_miss_work || !may_go_on_without_its_senders(after_.federate(is), after_.type(is));
  }

  /// It has no schedule, so its senders cannot keep the earlier release either.
  [[nodiscard]] bool is_device_with_other_code(FederateId is) const {
    if (order::has_schedule(after_.shard(is), after_.federate(is))) return false;
    const CodeId named = saved(is).schedule.last().module;  // Only in data from before format 6.
    const CodeId had = named != unknown_code ? named : module_of(modules_.confirmed, after_.type(is).name);
    return had != unknown_code && had != wanted(is).module;
  }

  [[nodiscard]] CodeId find_lost_module(FederateId is) const {
    for (const history::Span& span : earlier(is).all()) {
      const CodeId module = span.binding.module;
      if (module != wanted(is).module && module != unknown_code && !modules_.is_at_hand(module))
        return module;
    }
    return unknown_code;
  }

  [[nodiscard]] Stage judge(FederateId is) const {
    const FederateId was = crossing_.lineage.predecessor(is);
    if (was == none) return {.has_say = true, .gets_the_new = true};
    Stage stage{alteration_of(was, is)};
    stage.lost_module = find_lost_module(is);
    const bool has_earlier_spans = earlier(is).all().size() > 1;
    if (stage.alteration.empty() &&
        (stage.lost_module != unknown_code || (has_earlier_spans && is_named(is))))
      stage.alteration = "its latest code and params";
    if (stage.alteration.empty() && is_in_doubt(was)) stage.alteration = "params that may be too new";
    const bool is_altered = !stage.alteration.empty();
    stage.gets_the_new =
        (is_altered && (stage.lost_module != unknown_code || !can_keep_its_schedule(was, is))) ||
        is_device_with_other_code(is) || !keeps_its_place(crossing_, was, is, is_reached_);
    // A reader that merely shares the module of several ledgers does not tie them together.
    stage.has_say = is_seen_[is] || stage.gets_the_new || earlier(is).last().params.has_value();
    return stage;
  }

  [[nodiscard]] bool is_repriced_unasked(FederateId is) const {
    if (stages_[is].alteration.empty() || !stages_[is].gets_the_new) return false;
    const bool takes_work = has_backlog_[is] || (!saved(is).ended && !saved(is).is_vacant());
    return takes_work && crossing_.heir(is).state_version != never_ran && !is_named(is);
  }

  [[nodiscard]] std::string way_out(FederateId is, std::string_view otherwise) const {
    if (const CodeId lost = stages_[is].lost_module; lost != unknown_code) {
      return fmt::format(
          "That work may belong to the code {}, which {}. To do it with the present code and params, give "
          "--apply-to-backlog '{}'",
          code_name(lost), crossing_.review.restores ? "this backup lacks" : "no node has in its code/",
          old_name(is));
    }
    return fmt::format("{}, or accept that with --apply-to-backlog '{}'",
                       crossing_.review.restores ? "Restore it with the files of that time" : otherwise,
                       old_name(is));
  }

  void refuse_backlog(FederateId is) const {
    crossing_.review.obstacles.push_back(fmt::format(
        "{} still has work from before the stop, or a sender has, and it would do that with {}, since it or "
        "a stage that is linked with it cannot keep the earlier ones. {}",
        old_name(is), stages_[is].alteration, way_out(is, "Let it catch up with the old files first")));
  }

  void refuse_late_work(FederateId port, FederateId is) const {
    crossing_.review.obstacles.push_back(fmt::format(
        "{} may still send work from before the stop, and {} would do that with other params or code, "
        "since it or a stage that is linked with it cannot keep the earlier ones. {}",
        after_.federate(port).name, old_name(is),
        way_out(is, after_.federate(port).ingress.client_tags
                        ? "First let the client sign off or promise progress beyond the stop"
                        : "Change its driver apart from that stage")));
  }

  const Crossing& crossing_;
  const Atlas& before_ = crossing_.before;
  const Atlas& after_ = crossing_.after;
  const Modules& modules_;
  const std::set<std::string>& named_;
  std::vector<FederateId> late_ports_;
  std::vector<const FederateSpec*> complete_readers_ = find_complete_readers(after_.plan());
  std::vector<bool> follows_other_code_ = after_.descendants(find_federates_with_other_code());
  std::vector<bool> has_backlog_ = find_backlogs(crossing_);
  std::vector<bool> is_seen_ = after_.descendants(late_ports_);  // Late work, by a `complete` federate.
  std::vector<bool> is_reached_;                                 // By either kind of work.
  std::vector<Stage> stages_ = std::vector<Stage>(after_.size());
};

}  // namespace

void carry_schedules(const Crossing& crossing, const Modules& modules, const std::set<std::string>& named) {
  // While the nodes run, any client may turn out to be behind the stop.
  if (!crossing.still.is_stuck.empty())
    crossing.review.needed_ports.merge(
        EarlierWork{crossing, modules, named, find_tagging_ports(crossing)}.find_ports_in_the_way());
  const std::map<FederateId, Time> last_readings = find_readings_after_stop(crossing, modules);
  Time earliest = crossing.still.stop.time + Duration{1};     // The clock has passed all that is before this.
  Time from = std::max(earliest, last_common_tag(crossing));  // All new bindings begin at one tag.
  for (const auto& [driver, last] : last_readings) {
    const FederateId was = crossing.lineage.predecessor(driver);
    const Time clock = crossing.before.federate(was).ingress.client_tags
                           ? crossing.still.shards[crossing.before.shard(was).id].last_sealed
                           : last;
    earliest = std::max(earliest, std::min(last, clock) + Duration{1});
    from = std::max(from, last + Duration{1});
  }
  std::vector<FederateId> late_ports = find_late_ports(crossing, from);
  std::ranges::copy(last_readings | std::views::keys, std::back_inserter(late_ports));
  const EarlierWork work{crossing, modules, named, std::move(late_ports)};
  work.refuse_repricing();
  work.give_schedules(from);
  if (crossing.still.stop != no_stop_yet && crossing.review.obstacles.empty())
    work.refuse_head_start(earliest, from);
}

}  // namespace tw::change
