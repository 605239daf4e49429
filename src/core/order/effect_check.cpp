#include "order/effect_check.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "order/binding.hpp"
#include "order/leaving.hpp"

namespace tw::order {

Member* EffectCheck::rerun(std::uint32_t federate) {
  if (federate >= state_.members.size()) return nullptr;
  Member& member = state_.members[federate];
  if (member.type->logs_state && !member.instance && !has_code_of(state_, federate)) return nullptr;
  return member.health == Health::sound && member.type->kind == abi::Kind::federate ? &member : nullptr;
}

void EffectCheck::operator()(const history::Step& step) {
  end_batch();
  if (const Member* member = rerun(step.federate)) {
    step_ = step;
    logged_ = {member->maxwait, member->ended};
  }
}

void EffectCheck::stepped(const abi::Effects& effects) {
  if (const Member* member = rerun(step_.federate))
    done_ = {member->maxwait, member->ended, effects.request_stop};
}

void EffectCheck::operator()(const history::MaxwaitChange& change) {
  if (change.federate == step_.federate) logged_.maxwait = change.maxwait;
}

void EffectCheck::operator()(const history::EndOfStream& end) {
  if (end.federate == step_.federate) logged_.ended = true;
}

void EffectCheck::operator()(const history::StopRequest& request) {
  if (request.federate == step_.federate) logged_.requests_stop = true;
}

void EffectCheck::finish_step() {
  const std::uint32_t federate = std::exchange(step_.federate, none);
  const Member* member = rerun(federate);
  if (member == nullptr) return;
  const auto compare = [&](bool done, bool logged, std::string_view deed) {
    if (done != logged)
      differs(federate, step_.tag, fmt::format(fmt::runtime(done ? "it would {}" : "it would not {}"), deed));
  };
  compare(done_.requests_stop, logged_.requests_stop, "request a stop");
  compare(done_.ended, logged_.ended, "end its stream");
  // Earlier formats have the change that a first phase makes in another place.
  if (member->type->reply_inputs == 0 && done_.maxwait != logged_.maxwait)
    differs(federate, step_.tag, "it would have another maxwait");
}

void EffectCheck::operator()(const history::Tardy& tardy) {
  finish_handler();
  Member* member = rerun(tardy.federate);
  if (member == nullptr || !member->latecomers.holds(tardy.input)) return;
  const Input& input = member->inputs[tardy.input];
  if (!has_reader(state_, tardy.federate, input, tardy.intended)) return;
  require_instance(state_, tardy.federate);
  const auto& message = member->latecomers.front(tardy.input);
  const abi::TardyEvent event{input.port, input.slot, tardy.intended, tardy.delivered, message.payload};
  const auto failure = state_.attempt(tardy.federate, [&] { handlers_.handle_tardy(tardy.federate, event); });
  if (failure) return differs(tardy.federate, tardy.intended, "its tardy handler failed: " + failure->reason);
  tardy_ = tardy;
  stamps_ = 0;
}

void EffectCheck::operator()(const history::Stamp& stamp) {
  if (stamp.federate != tardy_.federate) return;
  const abi::Effects& effects = handlers_.effects();
  const std::size_t place = stamps_++;
  if (place >= effects.writes.size() || effects.writes[place].port != stamp.action ||
      !std::ranges::equal(effects.payload(effects.writes[place]), stamp.payload))
    differs(tardy_.federate, tardy_.intended, "its tardy handler schedules other actions");
}

void EffectCheck::finish_handler() {
  const std::uint32_t federate = std::exchange(tardy_.federate, none);
  if (federate != none && stamps_ < handlers_.effects().writes.size())
    differs(federate, tardy_.intended, "its tardy handler schedules more actions");
}

void EffectCheck::end_batch() {
  finish_handler();
  finish_step();
}

void EffectCheck::differs(std::uint32_t federate, Tag tag, std::string_view how) {
  if (state_.members[federate].health != Health::broken)
    state_.mark_broken(federate, tag, {fmt::format("it replays differently: {}", how)});
}

}  // namespace tw::order
