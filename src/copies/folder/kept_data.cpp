#include "folder/kept_data.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "folder/data_folder.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view applied_data = "read-applied";
constexpr std::string_view data_until = "read-until-";
constexpr std::size_t most_earlier_data = 32;

void rename_data(const fs::path& kept, std::string_view from, std::string_view to) {
  const std::unique_ptr<storage::Disk> disk = storage::open_disk(kept);
  disk->rename(std::string{from}, std::string{to});
  disk->sync_names();
}

/// A file that is missing does not count, since a crash may have come before it was written.
bool has_other_data(const fs::path& folder, const module::Data& data) {
  return std::ranges::any_of(fs::recursive_directory_iterator{folder}, [&](const fs::directory_entry& entry) {
    const auto found = data.find(entry.path().lexically_relative(folder));
    return entry.is_regular_file() && (found == data.end() || found->second != module::content_of(entry));
  });
}

}  // namespace

void write_kept_file(const fs::path& to, ByteView content) {
  storage::make_directory(to.parent_path());
  storage::write_atomically(*storage::open_disk(to.parent_path()), to.filename(), content);
}

EarlierData earlier_data(const fs::path& kept) {
  EarlierData all;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator{kept, missing}) {
    const std::string name = entry.path().filename();
    Time::rep until = 0;
    if (name.starts_with(data_until) &&
        std::from_chars(name.data() + data_until.size(), name.data() + name.size(), until).ec == std::errc{})
      all[Time{until}] = entry.path();
  }
  return all;
}

void keep_data(const fs::path& kept, const module::Data& data, Time now, bool is_own) {
  const std::string_view present = is_own ? module::data_directory : applied_data;
  for (const std::string_view last : {module::data_directory, applied_data}) {
    if (!fs::exists(kept / last)) continue;
    if (has_other_data(kept / last, data)) {
      rename_data(kept, last, fmt::format("{}{}", data_until, now.count()));
    } else if (last != present) {
      rename_data(kept, last, present);
    }
  }
  for (const auto& [name, content] : data) {
    if (!fs::exists(kept / present / name)) write_kept_file(kept / present / name, content);
  }
  for (EarlierData all = earlier_data(kept); all.size() > most_earlier_data; all.erase(all.begin()))
    fs::remove_all(all.begin()->second);
}

void unpin_data(const fs::path& kept) {
  if (fs::exists(kept / module::data_directory)) rename_data(kept, module::data_directory, applied_data);
}

}  // namespace tw::folder
