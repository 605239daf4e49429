#include "replication/vacancy.hpp"

#include "base/error.hpp"

namespace tw::replication {

Duration Vacating::silence_of(CopyId copy) const {
  return local_.now() - std::max(local_.heard_at(copy), began_);
}

bool Vacating::is_on_both_disks(CopyId copy) const {
  const std::optional<Places>& stored = stored_by_[third_beside(local_.settings().self, copy)];
  return !local_.is_saving_starts() && stored && (*stored)[copy] == local_.places()[copy];
}

void Vacating::poll(std::optional<Partner> partner) {
  if (!partner || local_.settings().copies != movable_copies) return;
  const CopyId absent = third_beside(local_.settings().self, partner->id);
  const auto stage = [&] { return local_.places()[absent].stage; };
  if (stage() == Place::Stage::open && silence_of(absent) >= local_.settings().vacate_after) close(absent);
  if (stage() == Place::Stage::closing) finish_closing(absent, *partner);
  if (!is_on_both_disks(absent) && !local_.is_saving_starts()) tell(partner->id);
}

void Vacating::close(CopyId copy) {
  Place place = local_.places()[copy];
  place.stage = Place::Stage::closing;
  local_.save_place(copy, place);
}

void Vacating::evict(CopyId copy) {
  if (!local_.is_closed(copy)) close(copy);
  kept_out_until_[copy] = local_.now() + local_.settings().vacate_after;
}

void Vacating::finish_closing(CopyId copy, Partner partner) {
  const storage::Log& log = local_.log();
  Place place = local_.places()[copy];
  if (!closure_ || closure_->place != place) closure_ = {place, log.last()};
  // With an entry of this term on both disks, the log that was shut out can never be ahead of either.
  if (!is_on_both_disks(copy) || std::min(log.synced(), partner.synced) < closure_->last ||
      log.term_at(local_.committed()) != local_.term())
    return;
  place.stage = Place::Stage::vacant;
  local_.save_place(copy, place);
}

void Vacating::tell(CopyId partner) {
  if (!local_.has_come(told_at_ + local_.settings().heartbeat)) return;
  local_.send(partner, Census{.term = local_.term(), .places = local_.places()});
  told_at_ = local_.now();
}

std::optional<Vacancy> Vacating::vacancy() const {
  for (const CopyId peer : local_.peers()) {
    if (local_.places()[peer].stage == Place::Stage::vacant && is_on_both_disks(peer))
      return Vacancy{peer, silence_of(peer)};
  }
  return std::nullopt;
}

void Vacating::name_holder(Holder holder) {
  const std::optional<Vacancy> vacant = vacancy();
  invariant(vacant.has_value(), "only a vacant place gets another holder");
  const StartNumber start = naming_above(local_.places()[vacant->copy].start, local_.term());
  local_.save_place(vacant->copy, {start, Place::Stage::vacant, holder});
  began_ = local_.now();
  kept_out_until_[vacant->copy] = long_ago;
}

}  // namespace tw::replication
