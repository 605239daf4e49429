#include "order/binder.hpp"

#include "base/facts.hpp"
#include "order/snapshot.hpp"

namespace tw::order {
namespace {

/// A later leader's clock may be behind this one's, and its tardy handlers' actions are stamped by that.
constexpr Duration spans_linger = std::chrono::seconds{1};

}  // namespace

void Binder::take_over() {
  while (!state_.stood_in.empty()) relieve_stand_in(*state_.stood_in.begin());
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    if (!has_schedule(state_.spec, state_.spec.federates[federate])) continue;
    warm_up(state_, federate);
    review(federate);
    if (state_.codes != nullptr) bind_to_first(federate);
  }
  for (const CodeId module : scheduled_modules(state_)) introduce(module);
}

void Binder::relieve_stand_in(std::uint32_t federate) {
  const Member& member = state_.members[federate];
  state_.stood_in.erase(federate);
  if (member.health != Health::sound || !member.instance) return;
  if (const auto failure = park(state_, federate))
    return state_.mark_broken(federate, member.floor, *failure);
  recorder_.note(saved_whole(state_, federate, state_.logged[federate].value()));
}

void Binder::bind_to_first(std::uint32_t federate) {
  const Member& member = state_.members[federate];
  const history::Schedule& schedule = state_.schedules[federate];
  if (schedule.spans.empty() && schedule.current.module != unknown_code) return;
  for (history::Rebind& span : schedule.as_rebinds(federate)) {
    if (span.binding.module != unknown_code) continue;
    span.binding.module = state_.codes->first(member.type->info->name);
    rebind(span);
  }
  if (member.may_switch && schedule.current.module == unknown_code && member.health == Health::sound &&
      !member.quarantined)
    prepare(federate, member.floor);
}

void Binder::rebind(const history::Rebind& note) {
  history::Schedule& schedule = state_.schedules[note.federate];
  const history::Schedule before = schedule;
  schedule.apply(note);
  if (schedule == before) return;
  introduce(note.binding.module);
  recorder_.note(note);
  review(note.federate);
  if (waiting_.erase(note.federate) > 0) wake(note.federate);
}

void Binder::introduce(CodeId module) {
  if (state_.codes == nullptr || std::ranges::count(state_.digests, module, &CodeDigest::code) > 0) return;
  if (const std::optional<CodeDigest> digest = state_.codes->digest_of(module)) {
    recorder_.note(*digest);
    learn(state_, *digest);
  }
}

void Binder::review(std::uint32_t federate) {
  Member& member = state_.members[federate];
  member.may_switch = member.type->kind == abi::Kind::federate &&
                      (!member.instance || !state_.schedules[federate].spans.empty());
}

void Binder::wake(std::uint32_t federate) {
  state_.members[federate].awaits_code = false;
  agenda_[federate] = true;
}

bool Binder::prepare(std::uint32_t federate, Tag tag) {
  if (is_ready_for(state_, federate, tag.time)) return true;
  Member& member = state_.members[federate];
  const history::Binding& binding = binding_at(state_, federate, tag.time);
  const FoundType found = find_type(state_, federate, binding.module);
  if (found.is_absent()) {
    waiting_[federate] = {binding.module, tag.time};
    member.awaits_code = true;
    return false;
  }
  states_.save(federate);  // Its unsaved steps could not be made again in another binding.
  if (member.quarantined) return false;
  const std::optional<Failure> failure =
      found.misfit ? found.misfit : switch_to({federate, binding}, *found.type);
  review(federate);
  if (state_.voids(federate, failure)) return false;
  if (failure) dispatch_.quarantine(federate, tag, *failure);
  return !failure;
}

std::optional<Failure> Binder::switch_to(history::Switch note, const abi::Type& type) {
  const std::uint32_t federate = note.federate;
  history::Schedule& schedule = state_.schedules[federate];
  if (auto failure = compare_facts(note, type)) return failure;
  if (auto failure = park(state_, federate)) return failure;
  const bool is_news = note.binding != schedule.current || !note.state_facts.empty();
  const std::optional<SavedState>& state = state_.logged[federate];
  note.afresh = !state;
  std::optional<history::Saved> saved;
  if (is_news && state) saved = saved_whole(state_, federate, *state);
  if (auto failure = start_instance(state_, federate, type, note.binding)) return failure;
  if (auto failure = state_.members[federate].type->logs_state ? note_state(state_, federate) : std::nullopt)
    return failure;
  if (memory_suspect && !state_.is_throwaway) return std::nullopt;
  compared_.insert(&type);
  if (saved) recorder_.note(*saved);
  if (is_news) recorder_.note(note);
  schedule.switch_to(note.binding);
  if (!note.state_facts.empty())
    state_.state_facts[state_.spec.federates[federate].type] = std::move(note.state_facts);
  return std::nullopt;
}

std::optional<Failure> Binder::compare_facts(history::Switch& note, const abi::Type& type) const {
  if (compared_.contains(&type)) return std::nullopt;
  const std::uint32_t position = state_.spec.federates[note.federate].type;
  const Facts& planned = state_.spec.planned_facts(position);
  const std::span<const Fact> first = about_state(planned);
  const Facts earlier = with_other_subjects(state_.state_facts[position], {first.begin(), first.end()});
  const std::span<const Fact> own = about_state(facts_of(type));
  if (const auto found = contradiction(earlier, own)) {
    return Failure{.reason = *found + ". That takes a higher state_version, and a change",
                   .occasion = Occasion::load};
  }
  if (const auto found = contradiction_in_ports(planned, facts_of(type)))
    return Failure{fmt::format("it would misread messages or parameters: {}. That takes a change", *found)};
  if (Facts all = with_other_subjects(earlier, {own.begin(), own.end()}); all != state_.state_facts[position])
    note.state_facts = std::move(all);
  return std::nullopt;
}

bool Binder::can_begin(std::uint32_t federate, Tag first) {
  return !find_type(state_, federate, binding_at(state_, federate, first.time).module).is_absent();
}

void Binder::begin(std::uint32_t federate) {
  const Member& member = state_.members[federate];
  review(federate);
  if (waiting_.erase(federate) > 0) wake(federate);
  if (!member.may_switch || member.health != Health::sound || member.quarantined ||
      !prepare(federate, member.floor))
    return;
  try {
    const SavedState first =
        state_.logged[federate] ? *state_.logged[federate] : save_instance(state_, federate);
    if (!memory_suspect && recorder_.batch().size() + first.bytes.size() <= history::batch_bytes_with_states)
      recorder_.note(saved_whole(state_, federate, first));
  } catch (const SaveFailed& failure) {
    dispatch_.quarantine(federate, member.floor, failure.failure());
  }
}

void Binder::tidy(std::uint32_t federate) {
  const Member& member = state_.members[federate];
  if (!member.may_switch || member.quarantined || member.awaits_code || member.health != Health::sound)
    return;
  history::Schedule& schedule = state_.schedules[federate];
  const Time next = next_time(state_, federate, recorder_.now() - spans_linger);
  schedule.drop_before(next);
  if (schedule.spans.size() <= 1) prepare(federate, std::max(member.floor, Tag{next}));
  review(federate);
}

void Binder::drop_spans(std::uint32_t sink, Time before) {
  history::Schedule& schedule = state_.schedules[sink];
  schedule.drop_before(before);
  if (schedule.spans.size() == 1) schedule.switch_to(history::Binding{schedule.last()});
}

bool Binder::look_for_modules() {
  return std::erase_if(waiting_, [this](const auto& each) {
           if (state_.codes->find(each.second.module).catalog == nullptr) return false;
           wake(each.first);
           return true;
         }) > 0;
}

}  // namespace tw::order
