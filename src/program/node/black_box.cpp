#include "node/black_box.hpp"

#include <boost/asio/post.hpp>

#include "black_box/recorder.hpp"
#include "folder/files.hpp"
#include "node/logging.hpp"
#include "os/priority.hpp"
#include "os/system_clock.hpp"

namespace tw::node {
namespace {

constexpr Duration between_recordings = std::chrono::milliseconds{250};
/// So that a recorder which is catching up leaves the disk to the commits.
constexpr Duration between_portions = std::chrono::milliseconds{2};
constexpr std::chrono::seconds stuck_recording{10};

void become_background(const char* name) {
  ::pthread_setname_np(::pthread_self(), name);
  os::make_nicer(5);
}

std::optional<storage::Position> commit_as_leader(const protocol::NodeStatus& node, ShardId shard) {
  for (const auto& [id, status] : node.copies) {
    if (id == shard && status && status->role == "leader")
      return storage::Position{status->term, status->committed};
  }
  return std::nullopt;
}

/// Only the change could tell which of the last entries counted.
void finish_last_generation(const folder::FolderView& folder, BlackBoxSpec spec, Duration now) try {
  if (folder.identity().generation == 0) return;
  const std::filesystem::path path =
      folder::earlier_generation(folder.path(), folder.identity().generation - 1);
  if (!std::filesystem::exists(path / folder::end_file)) return;
  const auto end = folder::load<protocol::GenerationEnd>(path / folder::end_file, 0);
  std::vector<storage::Position> ends;
  ends.reserve(end.logs.size());
  for (const protocol::GenerationEnd::Log& log : end.logs) ends.push_back({log.term, log.last});
  // A relative path would count from the old folder.
  spec.folder = std::filesystem::absolute(black_box::box_of(folder, spec)).parent_path();
  const folder::FolderView ended{path};
  black_box::FreshEntries none_fresh;
  black_box::Recorder recorder{ended, [&](ShardId /*shard*/) -> auto& {return none_fresh;
}
};  // namespace
recorder.set(spec, true);
recorder.finish_generation(ends, now);
if (const std::string failure = recorder.failure(now); !failure.empty()) throw Error("it {}", failure);
}  // namespace tw::node
catch (const std::exception& error) {
  spdlog::warn("the black box may lack the last steps before the change: {}", error.what());
}

}  // namespace

BlackBox::BlackBox(const folder::FolderView& folder, const Holdings& holdings,
                   std::function<protocol::NodeStatus()> status)
    : folder_(folder),
      holdings_(holdings),
      desk_(black_box::Desk::Node{
          folder, [this] { return settings().spec; },
          [status = std::move(status)](ShardId shard) { return commit_as_leader(status(), shard); },
          leaving_.get_token(), [this] { return holdings_.held().empty(); }}) {
  boost::asio::post(answerer_, [] { become_background("history"); });
}

BlackBox::~BlackBox() { leaving_.request_stop(); }

void BlackBox::start() {
  if (const std::vector<const ShardSpec*> shards = holdings_.expected(); !shards.empty())
    settings_.spec = shards.front()->retention.black_box;
  recorded_ = std::async(std::launch::async, [this] { record(); });
}

void BlackBox::set(std::uint64_t version, const BlackBoxSpec& spec) {
  const std::scoped_lock lock{mutex_};
  if (version > settings_.version) settings_ = {version, spec};
  changed_.notify_all();
}

black_box::FreshEntries& BlackBox::fresh_entries(ShardId shard) {
  const std::scoped_lock lock{mutex_};
  return fresh_[shard];
}

BlackBox::Settings BlackBox::settings() const {
  const std::scoped_lock lock{mutex_};
  return settings_;
}

std::string BlackBox::failure() const {
  const std::scoped_lock lock{mutex_};
  if (busy_since_ && os::read_clock(CLOCK_MONOTONIC) > *busy_since_ + stuck_recording)
    return fmt::format("has waited for a disk for over {} s", stuck_recording.count());
  return failure_;
}

void BlackBox::record() {
  become_background("black-box");
  black_box::Recorder recorder{folder_, std::bind_front(&BlackBox::fresh_entries, this)};
  const std::stop_token leaving = leaving_.get_token();
  bool has_looked_back = false;
  while (true) {
    const Settings wanted = settings();
    const Duration now = os::read_clock(CLOCK_MONOTONIC);
    if (wanted.version && !std::exchange(has_looked_back, true) && !wanted.spec.federates.empty())
      finish_last_generation(folder_, wanted.spec, now);
    recorder.set(wanted.spec, wanted.version.has_value());
    if (leaving.stop_requested()) return recorder.finish(holdings_.held(), now);
    const bool more = recorder.poll(holdings_.held(), now);
    std::string failure = recorder.failure(now);
    if (!failure.empty() && failure != failure_) spdlog::warn("the black box {}", failure);

    std::unique_lock lock{mutex_};
    failure_.swap(failure);
    busy_since_.reset();
    changed_.wait_for(lock, leaving, more ? between_portions : between_recordings, [] { return false; });
    if (wanted.spec.federates.empty())
      changed_.wait(lock, leaving, [this] { return !settings_.spec.federates.empty(); });
    busy_since_ = os::read_clock(CLOCK_MONOTONIC);
  }
}

void BlackBox::ask(Bytes request, std::function<void(std::shared_future<Bytes>)> take) {
  boost::asio::post(answerer_, [this, request = std::move(request), take = std::move(take)] {
    if (leaving_.stop_requested()) return;
    std::packaged_task<Bytes()> reply{[&] { return desk_.answer(from_bytes<black_box::Request>(request)); }};
    reply();
    take(reply.get_future().share());
  });
}

bool BlackBox::finish(Duration patience) {
  leaving_.request_stop();
  const auto end = std::chrono::steady_clock::now() + patience;
  const auto is_done = [end](const std::future<void>& work) {
    return !work.valid() || work.wait_until(end) == std::future_status::ready;
  };
  const auto idle = std::make_shared<std::promise<void>>();
  const std::future<void> answered = idle->get_future();
  boost::asio::post(answerer_, [idle] { idle->set_value(); });
  return is_done(recorded_) && is_done(answered);
}

}  // namespace tw::node
