#include "shard/serve/backup_desk.hpp"

namespace tw::shard {
namespace {

/// Copying and encrypting this much takes the worker under 0.1 ms.
constexpr std::size_t log_piece_bytes = std::size_t{64} << 10U;
constexpr std::size_t log_piece_parts = 128;
/// A backup that dies must not use up a closer's patience.
constexpr Duration longest_wait_to_close = std::chrono::seconds{3};

}  // namespace

BackupDesk::BackupDesk(const LeaderParts& parts, Links& links, Trimmer& trimmer,
                       const SettingsKeeper& settings, Index epoch)
    : parts_(parts), links_(links), trimmer_(trimmer), settings_(settings), epoch_(epoch) {
  links.before_marked_parcel = [this](std::uint64_t backup) { cut_once(backup); };
}

void BackupDesk::refuse(ClientId client, std::string reason) const {
  reply(parts_.network, client, protocol::Refused{.temporary = true, .reason = std::move(reason)});
}

void BackupDesk::serve(ClientId client, const protocol::CutShard& asked) {
  using Stage = protocol::CutShard::Stage;
  if (asked.stage == Stage::prepare && asked.backup != backup_) prepare(asked.backup);
  if (asked.backup != backup_) return refuse(client, "it has a new leader, or another backup has begun");
  lapses_at_ = parts_.copy.monotonic() + protocol::backup_lease;
  trimmer_.keep_for(backup_, cut_.first);
  if (asked.stage == Stage::prepare) cut_.prepared_after = parts_.gate.sealed();
  if (asked.stage == Stage::cut) cut_once(asked.backup);
  if (under_way_ != nullptr) return refuse(client, under_way_);
  if (asked.stage != Stage::confirm) return reply(parts_.network, client, cut_);
  links_.exports().mark_parcels(0);
  allow_closings();
  parts_.after_fresh_commit([&network = parts_.network, client, cut = cut_] { reply(network, client, cut); });
}

// Acknowledgements carry no mark, so later receipts could count what a receiver took after its cut.
void BackupDesk::prepare(std::uint64_t backup) {
  forget();
  backup_ = backup;
  closings_wait_until_ = forever;
  cut_ = {.epoch = epoch_,
          .prepared_at = parts_.engine.now(),
          .prepared_after = parts_.gate.sealed(),
          .round = parts_.gate.round(),
          .first = parts_.gate.needed_from(),
          .receipts = parts_.tables.outbound};
}

void BackupDesk::cut_once(std::uint64_t backup) {
  if (backup != backup_ || cut_.last != 0) return;
  cut_.last = parts_.gate.sealed();
  cut_.cut_at = parts_.engine.now();
  cut_.furthest = parts_.engine.furthest();
  cut_.settings_version = parts_.tables.settings.version;
  if (under_way_ == nullptr) under_way_ = what_is_under_way();
  links_.exports().mark_parcels(backup);
}

const char* BackupDesk::what_is_under_way() const {
  if (parts_.state.stop) return "the federation is being stopped";
  return settings_.is_changing() ? "settings or code are being applied" : nullptr;
}

void BackupDesk::forget() {
  backup_ = 0;
  lapses_at_ = forever;
  under_way_ = nullptr;
  links_.exports().mark_parcels(0);
  allow_closings();
}

void BackupDesk::close_session(ClientId client, std::function<void()> close) {
  if (!closings_wait_until_ || !named_.contains(client)) return close();
  closings_wait_until_ = std::min(*closings_wait_until_, parts_.copy.monotonic() + longest_wait_to_close);
  closings_[client] = std::move(close);
}

void BackupDesk::allow_closings() {
  closings_wait_until_.reset();
  for (const auto& [client, close] : std::exchange(closings_, {})) close();
}

bool BackupDesk::review() {
  const Duration now = parts_.copy.monotonic();
  const bool had_closings = !closings_.empty();
  if (had_closings && now >= closings_wait_until_) {
    under_way_ = "the cut took so long that a session was closed";
    allow_closings();
  }
  if (now >= lapses_at_) forget();
  return had_closings && closings_.empty();
}

void BackupDesk::serve(ClientId client, const protocol::KeepLog& asked) {
  if (!asked.from && asked.backup == backup_) forget();
  trimmer_.keep_for(asked.backup, asked.from);
  reply(parts_.network, client, protocol::LogPiece{});
}

void BackupDesk::serve(ClientId client, const protocol::ReadLog& asked) {
  if (asked.index < parts_.log.first() || asked.through > parts_.gate.released())
    return refuse(client, "its leader no longer has the entries of the cut");
  protocol::LogPiece piece;
  std::size_t room = log_piece_bytes;
  std::uint64_t offset = asked.offset;
  for (Index index = asked.index; index <= asked.through && room > 0 && piece.parts.size() < log_piece_parts;
       ++index) {
    const std::optional<storage::Entry> entry = parts_.log.read(index);
    if (!entry) break;
    // Another copy may have thinned it otherwise.
    if (offset > entry->payload->size()) return refuse(client, "an entry changed while it was being read");
    const ByteView rest = ByteView{*entry->payload}.subspan(std::exchange(offset, 0));
    const ByteView part = rest.first(std::min(rest.size(), room));
    piece.parts.push_back({entry->term, entry->thin, rest.size() - part.size(), copy_of(part)});
    room -= part.size();
  }
  reply(parts_.network, client, std::move(piece));
}

}  // namespace tw::shard
