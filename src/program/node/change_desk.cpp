#include "node/change_desk.hpp"

#include "change/node_folder.hpp"
#include "shard/retain/room.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {

using change::PendingChange;

ChangeDesk::Held::Held(PendingChange change, const std::string& node, const net::Station& station)
    : pending(std::move(change)),
      peers(pending.order, station.nodes.get()->cluster(), station.credentials),
      watch(peers, pending.order, pending.order.position_of(node),
            {std::chrono::milliseconds{200}, std::chrono::milliseconds{200}}) {}

ChangeDesk::ChangeDesk(const folder::DataFolder& folder, const net::Station& station,
                       containment::Legacy& legacy, std::uint64_t resumptions)
    : folder_(folder), station_(station), legacy_(legacy), resumptions_(resumptions) {
  try {
    change::release_all_room(path());
    const std::filesystem::path prepared = path() / folder::changing_file;
    const bool was_prepared = exists(prepared);
    if (!was_prepared && !exists(withdrawn_order())) return;
    auto pending = folder::load<PendingChange>(was_prepared ? prepared : withdrawn_order(), 0);
    const bool is_outdated = pending.order.before != folder.identity();
    held_.emplace(std::move(pending), folder.node_name(), station).has_withdrawn = !was_prepared;
    is_outdated ? forget() : withdraw();
  } catch (const std::exception& error) {
    station.warn(fmt::format("it cannot take up the last order for a change: {}", error.what()));
  }
}

std::filesystem::path ChangeDesk::path() const { return storage::present_path(folder_.path()); }

std::filesystem::path ChangeDesk::withdrawn_order() const {
  return path() / folder::offered_directory / change::withdrawn_order_name;
}

void ChangeDesk::foresee() const {
  const folder::FolderView now{path()};  // Copies may have moved.
  change::require_room_for_archive(now);
  folder::store(OfferedFiles{path()}.path_of(change::foreseen_name),
                change::read_folder(now, {}, nullptr, true), change::export_seed);
}

void ChangeDesk::hold_room(const protocol::HoldRoom& asked) {
  const std::lock_guard lock{mutex_};
  if (has_stopped()) throw Error("another apply is under way");
  if (asked.bytes.empty()) return change::release_room(path(), asked.id);
  leases_[asked.id] = std::chrono::steady_clock::now() + protocol::change_lease;
  // Its shards must still be able to log the stop.
  change::hold_room(path(), asked.id, asked.bytes, shard::Room::last_reserve);
}

void ChangeDesk::prepare(const protocol::PrepareChange& asked, ByteView signed_order) {
  const std::lock_guard lock{mutex_};
  const bool is_held = held_ && held_->pending.order.id == asked.id;
  if (!is_held && (is_prepared() || has_stopped())) throw Error("another apply is under way");
  if (asked.withdraws) {
    if (is_held && !has_stopped()) forget();  // `apply` has told no node to exit.
    return;
  }
  if (!is_prepared() && !has_stopped()) {
    if (signed_order.empty()) throw Error("the change has lapsed");
    PendingChange pending{.order = folder::unpack<change::Order>(
                              trust::open_operators_file(station_.credentials.get(), signed_order),
                              change::order_seed, "the change")};
    if (pending.order.before != folder_.identity())
      throw Error("that change is for another federation or generation");
    const OfferedFiles offered{path()};
    if (offered.has(change::export_name(pending.order))) throw Error("that change has ended");
    // `apply` has heard from every node in this generation, so none still needs an earlier verdict.
    offered.remove_all(change::offered_prefix);
    folder::store(path() / folder::changing_file, pending, 0);
    legacy_.set_change(token_of(pending.order, resumptions_));
    held_.emplace(std::move(pending), folder_.node_name(), station_);
  }
  leases_[asked.id] = std::chrono::steady_clock::now() + protocol::change_lease;
}

void ChangeDesk::withdraw() {
  if (!is_prepared()) return;
  change::withdraw_from(held_->pending.order, path(), folder_.node_name());
  folder::store(withdrawn_order(), held_->pending, 0);
  std::filesystem::remove(path() / folder::changing_file);
  held_->has_withdrawn = true;
}

void ChangeDesk::forget() {
  withdraw();
  std::filesystem::remove(withdrawn_order());
  held_.reset();
}

void ChangeDesk::stop() {
  held_->pending.stage = PendingChange::Stage::stopped;
  try {
    folder::store(path() / folder::changing_file, held_->pending, 0);
    std::filesystem::remove(withdrawn_order());
  } catch (const std::exception& error) {
    station_.warn(fmt::format("it starts again without the change: {}", error.what()));
  }
}

bool ChangeDesk::review() {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock || has_stopped()) return false;
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(leases_, [&](const auto& lease) {
    if (now > lease.second) change::release_room(path(), lease.first);
    return now > lease.second;
  });
  if (!held_) return false;

  held_->peers.turn({});
  const change::Standing own{.has_withdrawn = held_->has_withdrawn};
  const std::optional<change::Verdict> verdict = held_->watch.verdict(own);
  if (verdict && verdict->kind == change::Verdict::Kind::refused) {
    forget();
  } else if (verdict || held_->watch.has_any_stopped()) {
    stop();
  } else if (!leases_.contains(held_->pending.order.id)) {
    withdraw();
  }
  return has_stopped();
}

bool ChangeDesk::exit(bool for_change) {
  const std::lock_guard lock{mutex_};
  try {
    if (!for_change) withdraw();
  } catch (const std::exception& error) {
    station_.warn(fmt::format("its next start withdraws from the change: {}", error.what()));
  }
  if (for_change && held_ && !has_stopped()) stop();
  return has_stopped();
}

}  // namespace tw::node
