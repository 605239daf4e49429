#include "audit/hold_check.hpp"

#include <algorithm>
#include <utility>

namespace tw::audit {
namespace {

/// It takes a hold one such length to count as lasting, and the leader one more to look.
constexpr Duration on_record_within = 2 * history::lasting_hold + history::hold_tolerance;

}  // namespace

HoldCheck::HoldCheck(Scene& scene) : scene_(scene) {
  for (const FederateSpec& federate : scene.wiring.spec().federates)
    federates_.push_back({federate.maxwait, federate.maxwait.initial});
}

void HoldCheck::restore(const history::Snapshot& snapshot) {
  const Maxwait range =
      snapshot.settings ? snapshot.settings->maxwait : scene_.wiring.federate(snapshot.federate).maxwait;
  federates_[snapshot.federate] = {
      range, snapshot.maxwait, scene_.clock, scene_.clock, {scene_.clock, forever}};
}

void HoldCheck::on(const history::Step& step, bool ticked, Time first_message) {
  Waits& waits = federates_[step.federate];
  const Time last_active = std::exchange(waits.last_active, scene_.clock);
  waits.last_tag = step.tag;
  if (!step.second_phase)
    waits.first_event = ticked ? Time::min() : first_message == forever ? last_active : first_message;
  const std::optional<history::Overrun> overrun = std::exchange(overrun_, std::nullopt);
  const Time limit = later_by(step.tag.time, maxwait_of(step.federate, shift_.value_or(forever)));
  if (scene_.clock <= later_by(limit, history::hold_tolerance)) return;
  if (overrun && overrun->federate == step.federate && overrun->tag == step.tag)
    return expect_on_record(step.federate, step.tag.time, std::max(waits.first_event, last_active));
  if (scene_.wiring.kind(step.federate) == abi::Kind::ingress) return;

  // An event that itself came late is held from its arrival, and one that a lower maxwait made late from
  // then.
  const Time due = std::max(
      limit,
      later_by(std::max(waits.first_event, waits.lowered.excuses_until(step.tag)), history::clock_grain));
  if (scene_.clock <= later_by(due, history::hold_tolerance)) return;
  scene_.flag(Promise::hold, "{} held {} for {} past its maxwait, and recorded no overrun",
              scene_.name(step.federate), to_text(step.tag), to_text(scene_.clock - due));
}

bool HoldCheck::is_on_record(std::uint32_t federate) const {
  return std::ranges::binary_search(holding_, federate);
}

void HoldCheck::expect_on_record(std::uint32_t federate, Time tag, Time since) {
  const Time due = std::max({later_by(tag, maxwait_of(federate, shift_.value_or(forever))), since,
                             federates_[federate].lowered.excuses_until(Tag{tag}), watched_since_});
  if (sealed_ <= later_by(due, on_record_within) || is_on_record(federate)) return;
  scene_.flag(Promise::hold, "{} had held {} for {} past its maxwait, with no overrun on record meanwhile",
              scene_.name(federate), to_text(tag), to_text(sealed_ - due));
}

bool HoldCheck::finish(std::uint32_t federate, Time tag, Time since) {
  const Waits& waits = federates_[federate];
  expect_on_record(federate, tag, std::max(since, waits.last_active));
  return is_on_record(federate) && later_by(tag, waits.maxwait) < sealed_;
}

void HoldCheck::on(const history::Holding& holding) {
  watched_since_ = std::min(watched_since_, scene_.clock);
  holding_.clear();
  for (const history::Hold& hold : holding.holds)
    holding_.push_back(Wiring::known(hold.overrun.federate, federates_.size()));
}

void HoldCheck::on(const history::Resume& /*resume*/) {
  interrupt();
  shift_ = Duration{};
}

void HoldCheck::interrupt() {
  shift_.reset();
  holding_.clear();
  watched_since_ = forever;
}

void HoldCheck::on(const history::Timeout& timeout, bool still_silent, bool long_silent) {
  const Receiver& to = scene_.wiring.receiver(timeout.federate, timeout.input);
  const Duration wait = std::min(maxwait_of(to.federate, shift_.value_or(-forever)),
                                 scene_.wiring.federate(to.federate).inputs[to.input].absent_after);
  const bool starts_tag = to.reply && timeout.until == timeout.event;
  const bool is_dropped = long_silent && federates_[to.federate].range.is_derived();
  if (wait == forever ||
      scene_.latest() <
          later_by(timeout.event.time, (starts_tag && still_silent) || is_dropped ? Duration{} : wait)) {
    scene_.flag(Promise::hold, "{} timed out {} when its clock read {}, but it waits {}", scene_.name(to),
                to_text(timeout.event), to_text(scene_.clock), to_text(wait));
  }
  if (timeout.until != timeout.event.next() && !starts_tag) {
    scene_.flag(Promise::hold, "{} timed out {}, but was closed up to {}", scene_.name(to),
                to_text(timeout.event), to_text(timeout.until));
  }
}

void HoldCheck::on(const history::Tenure& tenure) {
  Waits& waits = federates_[tenure.federate];
  if (tenure.is_on()) waits.maxwait = waits.range.initial;
  waits.last_active = scene_.clock;
}

Duration HoldCheck::maxwait_of(std::uint32_t federate, Duration shift) const {
  return shifted(federates_[federate].maxwait, federates_[federate].range.share_of(shift));
}

void HoldCheck::on(const history::Bearing& bearing) {
  const Duration before = std::exchange(shift_, bearing.shift).value_or(forever);
  if (bearing.shift >= before) return;
  for (std::uint32_t federate = 0; federate < federates_.size(); ++federate) {
    const Maxwait& maxwait = federates_[federate].range;
    if (maxwait.share_of(bearing.shift) < maxwait.share_of(before))
      federates_[federate].lowered.lower(earliest_tag, maxwait_of(federate, before), scene_.clock);
  }
}

void HoldCheck::on(const history::MaxwaitChange& change) {
  const Maxwait& range = federates_[change.federate].range;
  if (change.maxwait < range.least || change.maxwait > range.most) {
    scene_.flag(Promise::hold, "{} changed its maxwait to {}, outside {} to {}", scene_.name(change.federate),
                to_text(change.maxwait), to_text(range.least), to_text(range.most));
  }
  Waits& waits = federates_[change.federate];
  if (change.maxwait < waits.maxwait) waits.lowered.lower(waits.last_tag, waits.maxwait, scene_.clock);
  waits.maxwait = std::max(change.maxwait, Duration{});
}

void HoldCheck::on(const history::NewSettings& settings) {
  Waits& waits = federates_[settings.federate];
  const Duration before = maxwait_of(settings.federate, shift_.value_or(forever));
  waits.maxwait = settings.maxwait.in_place_of(waits.range, waits.maxwait);
  waits.range = settings.maxwait;
  if (maxwait_of(settings.federate, shift_.value_or(-forever)) < before)
    waits.lowered.lower(earliest_tag, before, scene_.clock);
}

}  // namespace tw::audit
