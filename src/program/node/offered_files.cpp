#include "node/offered_files.hpp"

#include <fstream>

#include "change/order.hpp"
#include "folder/files.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {

std::filesystem::path OfferedFiles::directory() const {
  std::filesystem::path path = storage::present_path(folder_) / folder::offered_directory;
  if (!std::filesystem::exists(path)) storage::make_directory(path);
  return path;
}

std::filesystem::path OfferedFiles::path_of(const std::string& name) const {
  const auto is_plain = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '-'; };
  if (name.empty() || !std::ranges::all_of(name, is_plain)) throw Error("no file has such a name");
  return directory() / name;
}

protocol::FilePiece OfferedFiles::read(const protocol::Download& asked) const {
  std::ifstream file{path_of(asked.name), std::ios::binary | std::ios::ate};
  if (!file) return {};
  // The reader acts on it, so a power cut must not take it back. Its writer may have yet to sync the name.
  if (asked.offset == 0 && asked.name.starts_with(change::offered_prefix))
    storage::open_disk(directory())->sync_names();
  const std::uint64_t size = file.tellg();
  const std::uint64_t offset = std::min(asked.offset, size);
  Bytes piece(std::min(size - offset, protocol::file_piece_bytes));
  if (!file.seekg(static_cast<std::streamoff>(offset))
           .read(reinterpret_cast<char*>(piece.data()), std::ssize(piece)))
    throw Error("cannot read {}", asked.name);
  return {size, std::move(piece)};
}

void OfferedFiles::remove_all(std::string_view prefix) const {
  for (const auto& entry : std::filesystem::directory_iterator{directory()}) {
    if (entry.path().filename().string().starts_with(prefix)) std::filesystem::remove(entry);
  }
}

}  // namespace tw::node
