#include "audit/tenure_check.hpp"

namespace tw::audit {

TenureCheck::TenureCheck(Scene& scene)
    : scene_(scene), pools_(scene.wiring.spec()), members_(scene.wiring.federates()) {
  for (std::uint32_t federate = 0; federate < members_.size(); ++federate) {
    if (is_seated(federate))
      members_[federate] = {.tenure = history::Tenure::never_held(federate), .vacant = true};
  }
}

void TenureCheck::restore(const history::Snapshot& snapshot) {
  const history::Tenure tenure = snapshot.tenure.value_or(history::Tenure{});
  members_[snapshot.federate] = {tenure, snapshot.floor, snapshot.is_vacant(), scene_.clock,
                                 snapshot.is_vacant() ? tenure.last : tenure.last_before};
}

void TenureCheck::on(const history::Tenure& tenure) {
  const std::uint32_t federate = tenure.federate;
  Member& member = members_[federate];
  const auto flag = [&](Tag tag, std::string_view fault) {
    scene_.flag(Promise::content, "{} signed {} at {}, {}", scene_.name(federate),
                tenure.is_on() ? "on" : "off", to_text(tag), fault);
  };
  const bool goes_on = member.tenure.is_on() && tenure.first == member.tenure.first;
  // A port's presence, which comes first, has taken its floor just past the tag.
  const Tag slack_for_presence =
      is_port(federate) ? (tenure.is_on() ? tenure.first : tenure.last).next() : Tag{};
  if (tenure.is_epilogue) {
    if (tenure.holder != member.tenure.holder) flag(tenure.last, "in the epilogue of another holder");
    member.signed_off_at = scene_.clock;
  }
  if (!tenure.is_on() && !tenure.is_epilogue) {
    if (!goes_on) flag(tenure.last, "though it had not signed on");
    if (std::max(tenure.last, slack_for_presence) < member.floor)
      flag(tenure.last, "before its last message or step");
    member.signed_off_at = scene_.clock;
  } else if (goes_on && is_port(federate) && is_seated(federate)) {
    if (tenure.holder != member.tenure.holder) flag(tenure.first, "as another holder of the same tenure");
  } else if (!member.vacant) {
    flag(tenure.first, "though its last tenure was not over");
  } else if (std::max(tenure.first, slack_for_presence) < member.floor || tenure.first.time < ceiling_) {
    flag(tenure.first, "where it had promised to be silent, or had let a message pass");
  }
  if (member.tenure.is_epilogue && tenure.is_on()) member.vacated_at = member.tenure.last_held();
  member.tenure = tenure;
  member.vacant = is_port(federate) && !tenure.is_on();
  if (is_port(federate)) member.floor = std::max(member.floor, tenure.floor());
  if (is_seated(federate)) changed_.insert(federate);
}

void TenureCheck::on(const history::Emit& emit, std::uint32_t writer) {
  if (!is_port(writer) || emit.channel != scene_.wiring.federate(writer).outputs[0].first_channel) return;
  const Member& port = members_[writer];
  if (!port.vacant && emit.tag >= port.tenure.first) return;
  scene_.flag(Promise::content, "{} emitted at {}, when it was signed off", scene_.name(writer),
              to_text(emit.tag));
}

bool TenureCheck::on(const history::Step& step) {
  if (!is_port(step.federate) && !is_seated(step.federate)) return false;
  Member& member = members_[step.federate];
  member.floor = std::max(member.floor, step.tag.next());
  if (is_port(step.federate)) return false;
  if (member.vacant || step.tag < member.tenure.first || step.tag > member.tenure.last) {
    scene_.flag(Promise::order, "{} processed {}, when its seat was vacant", scene_.name(step.federate),
                to_text(step.tag));
  }
  if (step.tag != member.tenure.last) return false;
  const bool has_replies =
      std::ranges::any_of(scene_.wiring.type(step.federate).inputs, &abi::PortInfo::reply);
  if (has_replies && !step.second_phase) return false;
  member.vacated_at = step.tag;
  return member.vacant = true;
}

void TenureCheck::pass_by(const Receiver& to, Tag sent) {
  Member& member = members_[to.federate];
  if (member.vacant) member.floor = std::max(member.floor, sent.next());
  drop_message(to, to.delay.apply(sent));
}

void TenureCheck::drop_message(const Receiver& to, Tag due) {
  const Member& member = members_[to.federate];
  const bool is_answer =
      !member.vacant && due >= std::max(member.tenure.first, to.delay.apply(member.tenure.first_sent()));
  if (is_answer || due <= to.delay.apply(vacated_at(to))) ++drops_[{to.federate, to.input}].made;
}

void TenureCheck::drop_actions(std::uint32_t federate, std::size_t at_least) {
  drops_[{federate, none}].made = at_least;
}

void TenureCheck::on(const history::Dropped& dropped) {
  drops_[{dropped.federate, dropped.input}].recorded += dropped.count;
}

std::uint64_t TenureCheck::missed_by_spares() const {
  std::uint64_t total = 0;
  for (const auto& [spare, count] : missed_) total += count;
  return total;
}

void TenureCheck::compare_drops() {
  for (const auto& [place, drops] : std::exchange(drops_, {})) {
    // The log has only the actions that were stamped.
    const bool are_actions = place.second == none;
    if (are_actions ? drops.recorded >= drops.made : drops.recorded == drops.made) continue;
    scene_.flag(Promise::delivery, "{} dropped {} {} after a sign-off, and recorded {}",
                scene_.name(place.first), drops.made, are_actions ? "actions" : "messages", drops.recorded);
  }
}

void TenureCheck::on_handled(const history::Tardy& verdict) {
  if (!is_seated(verdict.federate) || verdict.intended > members_[verdict.federate].vacated_at) return;
  const Member& member = members_[verdict.federate];
  if (!member.vacant && member.tenure.is_epilogue && is_from_seat_mate(verdict.federate, verdict.input))
    return;
  scene_.flag(Promise::content, "{} handled a past holder's tardy message for {}",
              scene_.name(verdict.federate), to_text(verdict.intended));
}

void TenureCheck::end_entry(std::span<const std::uint8_t> known) {
  for (const std::uint32_t federate : std::exchange(changed_, {})) {
    const history::Tenure& own = members_[federate].tenure;
    const SeatMembers* seat = pools_.seat_of(federate);
    for (const std::uint32_t other : seat->all()) {
      const history::Tenure& its = members_[other].tenure;
      // Ports have no part in an epilogue.
      if (known[other] == 0 ||
          (own.is_epilogue && is_port(other) && own.holder == its.holder && !its.is_on()) ||
          std::tie(own.first, own.last, own.holder) == std::tie(its.first, its.last, its.holder))
        continue;
      scene_.flag(Promise::content, "{} and {} are in one seat, but not in one tenure", scene_.name(federate),
                  scene_.name(other));
    }
    if (!own.is_on() || seat->ports.empty() || federate != seat->ports.front()) continue;
    for (const SeatMembers& other : pools_.by_name().at(scene_.wiring.federate(federate).seat.value().pool)) {
      const history::Tenure& its = members_[other.ports.front()].tenure;
      if (&other == seat || known[other.ports.front()] == 0 || !its.is_on() || its.holder != own.holder)
        continue;
      scene_.flag(Promise::content, "{} holds both {} and {}", own.holder, scene_.name(federate),
                  scene_.name(its.federate));
    }
  }
}

bool TenureCheck::is_long_silent(const history::Timeout& timeout, std::span<const std::uint8_t> known) const {
  const FederateSpec& reader = scene_.wiring.federate(timeout.federate);
  const std::uint32_t sender = scene_.wiring.route(reader.inputs[timeout.input].channel).writer;
  const auto progress_of = [&](std::uint32_t port) {
    return known[port] == 0 ? Time::min() : members_[port].floor.time;
  };
  return pools_.is_long_silent(scene_.wiring.spec(), sender, timeout.event.time, progress_of);
}

}  // namespace tw::audit
