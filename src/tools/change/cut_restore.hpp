#pragma once

#include <filesystem>

namespace tw::change {

/// A change or a restore on one machine keeps its pack here, beside the nodes' folders, until it has ended.
inline constexpr const char* pack_in_progress = "change.pack";

/// Throws Error if a restore into `data` ended before it had made every node's folder.
void refuse_cut_restore(const std::filesystem::path& data);

}  // namespace tw::change
