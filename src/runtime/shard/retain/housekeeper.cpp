#include "shard/retain/housekeeper.hpp"

namespace tw::shard {

void Housekeeper::inspect(Duration now, Index committed) {
  due_at_ = now + between_trims;
  // A later entry can still be lost, and the one before it may need an older round.
  trim_as_of_ = std::min(committed, log_.synced());
  if (!std::exchange(disk_full_, log_.disk_full()) && disk_full_)
    observer_.warn(spec_, "its disk is full, so this copy saves nothing more until there is room");
  if (!std::exchange(at_quota_, room_.at_quota()) && at_quota_)
    observer_.warn(spec_, room_.describe_quota() + ", so new ingress is refused; nothing saved is dropped");
}

void Housekeeper::take(const history::ShardSettings& settings) {
  if (!std::exchange(knows_settings_, true) || settings.version > settings_version_)
    observer_.black_box_set(settings.version,
                            settings.shared ? settings.shared->black_box : spec_.retention.black_box);
  if (settings.version <= settings_version_ || !settings.shared) return;
  settings_version_ = settings.version;
  incidents_kept_for_ = settings.shared->incidents;
  expect(settings.shared->digests);
  room_.set_limits(*settings.shared);
  observer_.settings_changed(spec_, *settings.shared);
}

void Housekeeper::expect(std::span<const CodeDigest> digests) {
  if (codes_ == nullptr) return;
  for (const CodeDigest& digest : digests) codes_->expect(digest);
}

void Housekeeper::trim(const IncidentKeeper& incidents, Rebuilder& rebuilder) {
  const Round* round = trim_as_of_ ? rounds_.as_of(log_, *trim_as_of_) : nullptr;
  if (round == nullptr) return;
  has_recent_round_ |= trim_as_of_ >= std::min(last_at_start_, log_.last());
  trim_as_of_.reset();
  take(round->checkpoint.settings);
  modules_ = round->checkpoint.modules;
  expect(round->checkpoint.digests);
  // Starting again from newer snapshots is quicker than replaying up to them.
  if (const std::optional<Index> next = rebuilder.next(); next && *next < round->replay_from())
    rebuilder.abandon();
  needed_from_ = std::min(round->needed_from(), incidents.needed_from());
  trimmer_.trim(*round, incidents.needed_from(), clock_.local());
}

}  // namespace tw::shard
