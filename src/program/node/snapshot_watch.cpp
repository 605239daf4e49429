#include "node/snapshot_watch.hpp"

#include <spdlog/spdlog.h>

#include <boost/interprocess/file_mapping.hpp>

namespace tw::node {

SnapshotWatch::SnapshotWatch(const std::filesystem::path& device) {
  namespace ipc = boost::interprocess;
  if (!std::filesystem::exists(device)) return;
  try {
    page_ = {ipc::file_mapping{device.c_str(), ipc::read_only}, ipc::read_only, 0,
             ipc::mapped_region::get_page_size()};
  } catch (const ipc::interprocess_exception& error) {
    spdlog::warn("cannot read {}, which tells when this machine goes back to a snapshot: {}", device.string(),
                 error.what());
  }
  first_marker_ = marker();
}

std::uint64_t SnapshotWatch::marker() const {
  constexpr std::size_t disruption_marker = 2;  // In words. See linux/vmclock-abi.h.
  const auto* words = static_cast<const volatile std::uint64_t*>(page_.get_address());
  return words == nullptr ? 0 : words[disruption_marker];
}

}  // namespace tw::node
