#include "node/controls.hpp"

#include "node/black_box.hpp"
#include "node/logging.hpp"
#include "node/worker_thread.hpp"
#include "os/system_clock.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {
namespace {

constexpr Duration glance = std::chrono::milliseconds{10};
constexpr Duration longest_patience = std::chrono::seconds{5};

}  // namespace

Controls::Controls(const folder::DataFolder& folder, std::map<std::uint32_t, WorkerThread>& workers,
                   const Holdings& holdings, const BlackBox& black_box, Restart restart)
    : folder_(folder),
      workers_(workers),
      holdings_(holdings),
      black_box_(black_box),
      restart_(std::move(restart)),
      process_(os::wall_time().count()),
      drained_(folder.drained()) {
  if (drained_) spdlog::info("this node is drained, until `tagwarden drain {} --undo`", folder.node_name());
}

std::optional<protocol::NodeStatus> Controls::answer(const protocol::Question& question) {
  if (const auto* asked = std::get_if<protocol::GetNode>(&question)) return status(*asked);
  if (const auto* drain = std::get_if<protocol::Drain>(&question)) {
    folder_.set_drained(drain->drained);
    drained_ = drain->drained;
    spdlog::info(drain->drained ? "drained by an operator" : "no longer drained");
    for (auto& [number, worker] : workers_) worker.set_drained(drain->drained);
    return without_copies();
  }
  if (const auto* vouch = std::get_if<protocol::Vouch>(&question)) {
    if (vouch->process != process_) throw Error("it has started again, perhaps on another disk");
    for (const ShardId shard : vouch->shards) {
      const std::optional<std::uint32_t> worker = holdings_.worker_of(shard);
      if (!worker) continue;
      spdlog::warn("shard {}: an operator vouches for this disk", shard);
      workers_.at(*worker).vouch(shard);
    }
    return without_copies();
  }
  if (const auto* promise = std::get_if<protocol::Promise>(&question)) {
    const bool is_news = promise->level > allowed_levels().lowest;
    folder_.promise(promise->level);
    if (is_news) spdlog::info("it will never again run below level {}", promise->level);
    return without_copies();
  }
  const auto* restart = std::get_if<protocol::Restart>(&question);
  if (restart == nullptr) return std::nullopt;
  if (restart->process == process_) restart_(*restart);
  return without_copies();
}

protocol::NodeStatus Controls::without_copies() const {
  return {.process = process_,
          .uptime = std::chrono::steady_clock::now() - started_,
          .drained = drained_,
          .build = {own_build().version, allowed_levels()}};
}

protocol::NodeStatus Controls::status(const protocol::GetNode& asked) const {
  const auto deadline =
      std::chrono::steady_clock::now() + std::clamp(asked.patience, Duration{}, longest_patience);
  std::map<ShardId, protocol::ShardStatus> told;
  // One thread at a time would let a stuck one use up the others' time.
  std::vector<std::future<decltype(told)>> answers;
  answers.reserve(workers_.size());
  for (auto& [number, worker] : workers_) answers.push_back(worker.ask_status(asked.brief));
  auto answer = answers.begin();
  for (const auto& [number, worker] : workers_) {
    const auto ready = [&](Duration wait) { return answer->wait_for(wait) == std::future_status::ready; };
    while (!ready(glance) && !worker.ended() && std::chrono::steady_clock::now() < deadline) continue;
    if (ready({})) told.merge(answer->get());
    ++answer;
  }
  protocol::NodeStatus status = without_copies();
  for (const auto& [shard, which] : holdings_.all()) {
    if (!holdings_.worker_of(shard)) continue;
    protocol::CopyStatus& copy = status.copies.emplace_back(protocol::CopyStatus{.shard = shard});
    if (const auto found = told.find(shard); found != told.end()) copy.status = std::move(found->second);
    if (copy.status) copy.status->black_box_failure = black_box_.failure();
    // A copy goes on writing and syncing the file that it has open.
    if (std::error_code gone;
        copy.status &&
        (std::filesystem::is_empty(storage::present_path(folder_.log_path(shard)), gone) || gone))
      copy.status->damage = "its files are gone";
  }
  return status;
}

}  // namespace tw::node
