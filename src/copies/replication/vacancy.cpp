#include "replication/vacancy.hpp"

#include "base/error.hpp"

namespace tw::replication {
namespace {

bool is_among(const Vacating::Partners& partners, CopyId copy) {
  return std::ranges::count(partners, copy, &Vacating::Partner::id) > 0;
}

}  // namespace

Vacating::Vacating(Local& local) : local_(local) {
  for (Peer& peer : peers_) peer.expected_since = local.now();
}

Duration Vacating::silence_of(CopyId copy) const {
  return local_.now() - std::max(local_.heard_at(copy), peers_[copy].expected_since);
}

bool Vacating::has_stored(CopyId peer, CopyId copy) const {
  const std::optional<Places>& stored = peers_[peer].stored;
  return peer != copy && stored && (*stored)[copy] == local_.places()[copy];
}

bool Vacating::is_vacant(CopyId copy) const {
  const auto has_it = [&](CopyId peer) { return has_stored(peer, copy); };
  return local_.places()[copy].stage == Place::Stage::vacant &&
         std::cmp_greater_equal(std::ranges::count_if(local_.peers(), has_it),
                                local_.settings().supporters());
}

// Among five, a follower may have missed a whole move.
bool Vacating::is_to_be_told(CopyId partner, const Partners& partners) const {
  return std::ranges::any_of(local_.peers(), [&](CopyId copy) {
    return copy != partner && !has_stored(partner, copy) &&
           (local_.settings().has_peers_to_spare() || !is_among(partners, copy));
  });
}

void Vacating::poll(const Partners& partners) {
  const Settings& settings = local_.settings();
  if (partners.size() < settings.supporters()) return;
  for (const CopyId copy : local_.peers()) {
    if (is_among(partners, copy)) continue;
    const auto stage = [&] { return local_.places()[copy].stage; };
    if (stage() == Place::Stage::open && !settings.has_peers_to_spare() &&
        silence_of(copy) >= settings.vacate_after)
      close(copy);
    if (stage() == Place::Stage::closing) finish_closing(copy, partners);
  }
  if (local_.is_saving_starts()) return;
  for (const Partner partner : partners) {
    if (is_to_be_told(partner.id, partners)) tell(partner.id);
  }
}

void Vacating::close(CopyId copy) {
  Place place = local_.places()[copy];
  place.stage = Place::Stage::closing;
  local_.save_place(copy, place);
}

void Vacating::evict(CopyId copy) {
  if (!local_.is_closed(copy)) close(copy);
  peers_[copy].kept_out_until = local_.now() + local_.settings().vacate_after;
}

void Vacating::finish_closing(CopyId copy, const Partners& partners) {
  const storage::Log& log = local_.log();
  Place place = local_.places()[copy];
  std::optional<Closure>& closure = peers_[copy].closure;
  if (!closure || closure->place != place) closure = {place, log.last()};
  const auto is_ready = [&](Partner partner) {
    return has_stored(partner.id, copy) && partner.synced >= closure->last;
  };
  // With an entry of this term on those disks, the log that was shut out can never be ahead of any.
  if (local_.is_saving_starts() || log.synced() < closure->last ||
      std::cmp_less(std::ranges::count_if(partners, is_ready), local_.settings().supporters()) ||
      log.term_at(local_.committed()) != local_.term())
    return;
  place.stage = Place::Stage::vacant;
  local_.save_place(copy, place);
}

void Vacating::tell(CopyId partner) {
  if (!local_.has_come(peers_[partner].told_at + local_.settings().heartbeat)) return;
  local_.send(partner, Census{.term = local_.term(), .places = local_.places()});
  peers_[partner].told_at = local_.now();
}

std::vector<Absence> Vacating::absences(const Partners& partners) const {
  const Settings& settings = local_.settings();
  const bool may_evict = settings.has_peers_to_spare() && partners.size() >= settings.supporters();
  std::vector<Absence> all;
  for (const CopyId copy : local_.peers()) {
    const bool vacant = is_vacant(copy) && !local_.is_saving_starts();
    if (vacant || (may_evict && !is_among(partners, copy))) all.push_back({copy, silence_of(copy), vacant});
  }
  return all;
}

void Vacating::name_holder(CopyId copy, Holder holder) {
  invariant(is_vacant(copy), "only a vacant place gets another holder");
  const StartNumber start = naming_above(local_.places()[copy].start, local_.term());
  local_.save_place(copy, {start, Place::Stage::vacant, holder});
  peers_[copy] = {.expected_since = local_.now()};
}

}  // namespace tw::replication
