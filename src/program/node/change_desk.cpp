#include "node/change_desk.hpp"

#include "change/node_folder.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {

void withdraw_from(const change::Order& order, const std::filesystem::path& folder, const std::string& node) {
  const OfferedFiles offered{folder};
  folder::write_file(offered.path_of(change::export_name(order)), {});
  if (order.nodes.at(0).name == node) {
    folder::store(offered.path_of(change::verdict_name(order)),
                  change::Verdict{.obstacles = {node + " did not stop for it"}}, order.id);
  }
  std::filesystem::remove(folder / folder::changing_file);
}

std::filesystem::path ChangeDesk::path() const { return storage::present_path(folder_.path()); }

void ChangeDesk::foresee() const {
  const folder::FolderView now{path()};  // Copies may have moved.
  change::require_room_for_archive(now);
  folder::store(OfferedFiles{path()}.path_of(change::foreseen_name),
                change::read_folder(now, {}, nullptr, true), change::export_seed);
}

void ChangeDesk::prepare(const protocol::PrepareChange& asked, ByteView signed_order) {
  const std::lock_guard lock{mutex_};
  if (pending_ && pending_->order.id != asked.id) throw Error("another apply is under way");
  if (asked.withdraws) return withdraw();
  if (!pending_) {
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
    pending_ = std::move(pending);
  }
  until_ = std::chrono::steady_clock::now() + protocol::change_lease;
}

void ChangeDesk::withdraw() {
  if (is_prepared()) withdraw_from(std::exchange(pending_, {}).value().order, path(), folder_.node_name());
}

void ChangeDesk::expire() {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (lock && std::chrono::steady_clock::now() > until_) withdraw();
}

void ChangeDesk::give_up() try {
  const std::lock_guard lock{mutex_};
  withdraw();
} catch (const std::exception& error) {
  station_.warn(fmt::format("its next start withdraws from the change: {}", error.what()));
}

bool ChangeDesk::begin() {
  const std::lock_guard lock{mutex_};
  if (!pending_) return false;
  if (std::exchange(pending_->stage, PendingChange::Stage::stopped) == PendingChange::Stage::prepared) {
    try {
      folder::store(path() / folder::changing_file, *pending_, 0);
    } catch (const std::exception& error) {
      station_.warn(fmt::format("it starts again without the change: {}", error.what()));
    }
  }
  return true;
}

bool ChangeDesk::shows_stop(const std::string& file) {
  const std::lock_guard lock{mutex_};
  return pending_ && is_prepared() &&
         (file == change::export_name(pending_->order) || file == change::verdict_name(pending_->order));
}

}  // namespace tw::node
