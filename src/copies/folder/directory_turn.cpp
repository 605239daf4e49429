#include "folder/directory_turn.hpp"

#include <algorithm>
#include <thread>

#include "base/error.hpp"
#include "folder/data_folder.hpp"
#include "storage/directory_lock.hpp"

namespace tw::folder {

namespace fs = std::filesystem;

storage::Descriptor take_turn_in(const fs::path& directory,
                                 const std::function<void(const std::string&)>& say) {
  for (bool first = true;; first = false) {
    if (std::optional<storage::Descriptor> lock = storage::try_directory_lock(directory))
      return std::move(*lock);
    if (is_in_use(directory) || std::ranges::any_of(fs::directory_iterator{directory}, is_in_use))
      throw Error("{} is in use by another `tagwarden up` or change", directory.string());
    if (first && say) say(fmt::format("waiting for the command that uses {} to end", directory.string()));
    std::this_thread::sleep_for(std::chrono::milliseconds{20});
  }
}

}  // namespace tw::folder
