#include "change/cut_restore.hpp"

#include "change/files.hpp"
#include "folder/packed_file.hpp"

namespace tw::change {
namespace {

bool holds_cut_restore(const std::filesystem::path& data) {
  const std::filesystem::path pack = data / pack_in_progress;
  if (!std::filesystem::exists(pack)) return false;
  // A change leaves some node's folder at every moment.
  if (std::ranges::none_of(std::filesystem::directory_iterator{data},
                           [](const auto& entry) { return folder::is_data_folder(entry); }))
    return true;
  if (!std::filesystem::exists(pack / manifest_file)) return false;
  const auto manifest = folder::load<Manifest>(pack / manifest_file, manifest_seed);
  // An earlier release may have founded another federation beside the pack.
  return manifest.exported.empty() && !folder::is_data_folder(data / manifest.nodes.back()) &&
         folder::find_folders({data}).front().identity() == manifest.after;
}

}  // namespace

void refuse_cut_restore(const std::filesystem::path& data) {
  if (holds_cut_restore(data))
    throw Error("a restore into {} was cut short. Move that folder away, and run `tagwarden restore` again",
                data.string());
}

}  // namespace tw::change
