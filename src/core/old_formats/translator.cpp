#include "old_formats/translator.hpp"

#include "order/binding.hpp"

namespace tw::old_formats {
namespace {

namespace old = history::old;

old::ShardSettings settings_in_checkpoint(history::RawNote note) {
  history::Checkpoint tables;
  old::ShardSettings settings;
  for_each_stored_field(tables, note.format(), [&]<class Field>(Field& field) {
    if constexpr (std::is_same_v<Field, history::ShardSettings>) {
      history::take_packed(note.body, settings, note.format());
    } else {
      history::take_packed(note.body, field, note.format());
    }
  });
  return settings;
}

/// Those that make `had` give each tag what `wanted` does.
std::vector<history::Rebind> rebinds_between(const history::Schedule& had, const history::Schedule& wanted,
                                             std::uint32_t federate) {
  return had.all() == wanted.all() ? std::vector<history::Rebind>{} : wanted.as_rebinds(federate);
}

/// Whether a node that was started with `own` ran the `applied` module in its place. The upper half of a name
/// stands for the program. New data did not bring back a replaced program, but did count for the applied one.
bool is_replaced(CodeId own, CodeId applied, const std::vector<CodeId>& replaced) {
  const auto has_its_program = [own](CodeId other) { return own >> 32U != 0 && own >> 32U == other >> 32U; };
  return std::ranges::count(replaced, own) > 0 ||
         (std::ranges::any_of(replaced, has_its_program) && !has_its_program(applied));
}

}  // namespace

class Translator::Pass {
 public:
  Pass(Translator& translator, const history::Reader& reader)
      : of_(translator), out_(translator.out_), reader_(reader) {}

  void operator()(const history::ClockReading& clock) { out_.clock(clock.now); }
  void operator()(const history::Emit& emit) { out_.emit(emit.channel, emit.tag, emit.payload); }
  void operator()(const history::Arrive& arrive) { out_.arrive(arrive.channel, arrive.tag, arrive.payload); }
  void operator()(const history::Effect& effect) {
    out_.effect(effect.federate, effect.input, effect.tardy, effect.tag, effect.payload);
  }
  void operator()(const auto& /*note*/) { copy(); }

  void operator()(const history::Resume& /*note*/) {
    copy();
    of_.has_begun_ = true;
    of_.has_ended_ = !raw().is_old();
  }
  // Thinning may have dropped the Resume.
  void operator()(const history::Rebind& /*note*/) { of_.has_ended_ = true; }
  void operator()(const history::Switch& /*note*/) { of_.has_ended_ = true; }

  void operator()(const history::Step& step) {
    if (of_.federates_.contains(step.federate)) {
      if (!step.second_phase) take_params(step.federate, step.tag.time, false);
      // Those formats let a federate lag behind its spans, as in the second phase of a tag.
      const history::Schedule& told = followed(step.federate).told;
      if (runs_steps(step.federate) && told.at(step.tag.time) != told.current)
        rebind({step.federate, step.tag.time, later_by(step.tag.time, Duration{1}), told.current});
    }
    out_.step(step.federate, step.tag, step.second_phase, step.consumed);
  }

  void operator()(const history::Tenure& tenure) {
    copy();
    if (tenure.is_on() && of_.federates_.contains(tenure.federate))
      take_params(tenure.federate, tenure.first.time, true);
  }

  void operator()(history::Snapshot snapshot) {
    if (!raw().is_old()) {
      of_.has_ended_ = true;
      return;
    }
    const bool is_known = of_.federates_.contains(snapshot.federate);
    Followed& federate = followed(snapshot.federate);
    federate.choice.restore(raw().as<old::Snapshot>());
    // A tardy handler took up params with no record of that.
    if (is_known && federate.choice.current() != federate.told.current) switch_over({snapshot.federate});
    snapshot.schedule = federate.told = federate.choice.schedule();
    out_.note(snapshot);
  }

  void operator()(const old::NewCode& note) {
    followed(note.federate).choice.take(note);
    switch_over({.federate = note.federate, .afresh = note.afresh, .state_facts = note.state_facts});
  }

  void operator()(const old::CodeSpans& note) {
    followed(note.federate).choice.take(note);
    tell_schedule(note.federate);
  }

  void operator()(const history::NewSettings& settings) {
    copy();
    if (!raw().is_old()) return;
    followed(settings.federate).choice.take(raw().as<old::NewSettings>());
    tell_schedule(settings.federate);
  }

  void operator()(const history::Quarantine& quarantine) {
    copy();
    of_.quarantined_[quarantine.federate] = quarantine;
  }

  void operator()(const history::Release& release) {
    const auto quarantine = of_.quarantined_.extract(release.federate);
    if (raw().is_old() && of_.federates_.contains(release.federate)) {
      followed(release.federate).choice.release(quarantine ? &quarantine.mapped() : nullptr);
      tell_schedule(release.federate);
    }
    copy();
  }

  void operator()(const history::ShardSettings& /*settings*/) {
    copy();
    if (raw().is_old()) take_applied(raw().as<old::ShardSettings>());
  }

  void operator()(const history::Checkpoint& tables) {
    copy();
    of_.quarantined_.clear();
    for (const history::Quarantine& each : tables.quarantined) of_.quarantined_[each.federate] = each;
    if (raw().is_old()) take_applied(settings_in_checkpoint(raw()));
  }

 private:
  [[nodiscard]] const history::RawNote& raw() const { return reader_.last_note(); }
  void copy() { out_.copy(raw()); }

  [[nodiscard]] bool runs_steps(std::uint32_t federate) const {
    return of_.spec_.types[of_.spec_.federates[federate].type].kind == abi::Kind::federate;
  }

  Followed& followed(std::uint32_t federate) {
    if (const auto found = of_.federates_.find(federate); found != of_.federates_.end()) return found->second;
    if (federate >= of_.spec_.federates.size()) throw DecodeError("a note is for no federate of the shard");
    return of_.federates_.emplace(federate, Followed{Choice{of_.spec_.federates[federate].params}})
        .first->second;
  }

  void take_applied(const old::ShardSettings& settings) {
    of_.has_begun_ = true;
    of_.applied_ = settings.shared ? settings.shared->code : old::AppliedCode{};
  }

  void rebind(const history::Rebind& note) {
    out_.note(note);
    followed(note.federate).told.apply(note);
  }

  void tell_schedule(std::uint32_t federate) {
    const Followed& its = followed(federate);
    for (const history::Rebind& note : rebinds_between(its.told, its.choice.schedule(), federate))
      rebind(note);
  }

  /// To what the federate has by now.
  void switch_over(history::Switch note) {
    Followed& federate = followed(note.federate);
    tell_schedule(note.federate);
    if (!runs_steps(note.federate)) return;
    note.binding = federate.choice.current();
    out_.note(note);
    federate.told.switch_to(note.binding);
  }

  void take_params(std::uint32_t federate, Time time, bool afresh) {
    if (followed(federate).choice.take_params_due_at(time))
      switch_over({.federate = federate, .afresh = afresh});
  }

  Translator& of_;
  history::Writer& out_;
  const history::Reader& reader_;
};

ByteView Translator::rewrite(ByteView records) {
  out_.clear();
  history::Reader reader{records};
  for (Pass pass{*this, reader}; !reader.done() && !has_ended_;) reader.next(pass);
  if (!has_ended_) return out_.view();
  // One leader has written the whole batch.
  federates_.clear();
  out_ = {};
  return records;
}

void Translator::give_sinks_applied_modules(const CodeStore& codes,
                                            std::vector<history::Rebind>& rebinds) const {
  for (std::uint32_t position = 0; position < spec_.federates.size(); ++position) {
    const FederateSpec& sink = spec_.federates[position];
    const abi::TypeInfo& type = spec_.types[sink.type];
    if (type.kind != abi::Kind::sink || !order::has_schedule(spec_, sink)) continue;
    const CodeId applied = module_of(applied_.types, type.name);
    if (applied == unknown_code || !is_replaced(codes.first(type.name), applied, applied_.replaced)) continue;
    history::Schedule schedule;
    if (const auto found = federates_.find(position); found != federates_.end())
      schedule = found->second.told;
    for (const history::Rebind& earlier : rebinds) {
      if (earlier.federate == position) schedule.apply(earlier);
    }
    for (history::Rebind& span : schedule.as_rebinds(position)) {
      if (span.binding.module != unknown_code) continue;
      span.binding.module = applied;
      rebinds.push_back(std::move(span));
    }
  }
}

std::vector<history::Rebind> Translator::finish(const CodeStore* codes) const {
  std::vector<history::Rebind> rebinds;
  for (const auto& [position, followed] : federates_) {
    const FederateSpec& federate = spec_.federates[position];
    const std::string& type = spec_.types[federate.type].name;
    if (!std::ranges::binary_search(applied_.tried_on, federate.id)) continue;
    Choice choice = followed.choice;
    if (choice.latest_code() == module_of(applied_.tried, type))
      choice.replace_latest_code(module_of(applied_.types, type));
    const auto tried = std::ranges::find(applied_.tried_params, federate.id, &old::TriedParams::federate);
    if (tried != applied_.tried_params.end()) choice.take(old::NewSettings{.params = tried->earlier});
    std::ranges::move(rebinds_between(followed.told, choice.schedule(), position),
                      std::back_inserter(rebinds));
  }
  if (codes != nullptr && !has_ended_) give_sinks_applied_modules(*codes, rebinds);
  return rebinds;
}

}  // namespace tw::old_formats
