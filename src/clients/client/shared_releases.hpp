#pragma once

#include <mutex>

#include "client/hub.hpp"
#include "history/releases.hpp"

namespace tw::client {

/// The timed subscriptions of one client thread share their files, since a vehicle makes one for each seat.
class SharedReleases {
 public:
  explicit SharedReleases(const std::filesystem::path& data) : writer_(data / "releases" / "clients") {}

  static std::shared_ptr<SharedReleases> of(Hub& hub, const std::filesystem::path& data) {
    return hub.run([&] {
      std::weak_ptr<SharedReleases>& known = hub.thread().releases[data];
      std::shared_ptr<SharedReleases> shared = known.lock();
      if (!shared) known = shared = std::make_shared<SharedReleases>(data);
      return shared;
    });
  }

  void record(const history::ReleaseSample& release) {
    const std::scoped_lock lock(mutex_);
    writer_.record(release);
  }

 private:
  std::mutex mutex_;
  history::ReleaseWriter writer_;
};

}  // namespace tw::client
