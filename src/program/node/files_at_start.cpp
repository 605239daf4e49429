#include "node/files_at_start.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <set>
#include <sstream>

#include "folder/files.hpp"
#include "module/source.hpp"

namespace tw::node {
namespace {

// A module may lie in a vast folder.
constexpr std::size_t most_entries_seen = 5000;
constexpr std::size_t most_bytes_of_one_file = std::size_t{4} << 20U;
constexpr std::size_t most_bytes_of_all_files = std::size_t{32} << 20U;
constexpr std::size_t most_files_held_open = 500;
constexpr const char* files_wanted_variable = "TAGWARDEN_FILES_WANTED";

std::vector<std::filesystem::directory_entry> first_entries_of(const std::filesystem::path& folder,
                                                               std::size_t most) {
  std::vector<std::filesystem::directory_entry> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator next{folder, error};
       !error && next != end(next) && entries.size() < most; next.increment(error))
    entries.push_back(*next);
  return entries;
}

/// Nearest first. It leaves out hidden folders and those of nodes.
std::vector<std::filesystem::path> files_below(std::set<std::filesystem::path> known) {
  std::vector<std::filesystem::path> files;
  std::size_t seen = 0;
  for (std::deque folders(known.begin(), known.end()); !folders.empty(); folders.pop_front()) {
    for (const auto& entry : first_entries_of(folders.front(), most_entries_seen - seen)) {
      ++seen;
      std::error_code error;
      if (entry.is_regular_file(error)) files.push_back(entry);
      if (entry.is_directory(error) && !entry.path().filename().string().starts_with('.') &&
          !std::filesystem::exists(entry.path() / folder::label_file, error) && known.insert(entry).second)
        folders.push_back(entry);
    }
  }
  return files;
}

/// As `_files_at_start.py` reads it.
void write_paths_and_contents(const std::vector<std::filesystem::path>& files, int target) {
  std::size_t written = 0;
  for (const std::filesystem::path& path : files) {
    std::error_code error;
    const std::uintmax_t size = std::filesystem::file_size(path, error);
    if (error || size > most_bytes_of_one_file || written + size > most_bytes_of_all_files) continue;
    const std::ifstream file{path, std::ios::binary};
    if (!file) continue;
    std::ostringstream content;
    content << file.rdbuf();
    Bytes entry;
    encode(entry, path.string());
    encode(entry, content.str());
    if (::write(target, entry.data(), entry.size()) != std::ssize(entry)) return;
    written += entry.size();
  }
}

[[noreturn]] void run_reader(const std::set<std::filesystem::path>& folders, int target) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, "tw-read-files");
  // It may be stuck for good, so it must not share the lock that the next node waits for.
  ::dup2(target, STDOUT_FILENO);
  ::closefrom(STDERR_FILENO);
  write_paths_and_contents(files_below(folders), STDOUT_FILENO);
  std::_Exit(0);
}

}  // namespace

FilesAtStart::FilesAtStart(std::span<const LastStart::Module> modules, const std::filesystem::path& folder) {
  std::set<std::filesystem::path> copies;
  std::set<std::filesystem::path> python_folders;
  for (const LastStart::Module& each : modules) {
    copies.insert(folder / folder::code_directory / code_name(each.id));
    if (each.files.at(0).name != module::python_name) continue;
    for (const LastStart::File& file : each.files)
      python_folders.insert(std::filesystem::path{file.path}.parent_path());
  }
  for (const std::filesystem::path& path : files_below(copies)) {
    storage::Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
    if (file && code_.size() < most_files_held_open)
      code_.emplace(path.lexically_relative(folder), std::move(file));
  }
  if (python_folders.empty()) return;
  for_python_ = storage::Descriptor{::memfd_create("files-at-start", MFD_CLOEXEC)};
  if (for_python_) reader_ = ::fork();
  if (reader_ == 0) run_reader(python_folders, for_python_.get());
}

void FilesAtStart::reap_reader() {
  if (reader_ > 0 && ::waitpid(reader_, nullptr, WNOHANG) != 0) reader_ = -1;
}

std::string FilesAtStart::path_of(const storage::Descriptor& file) const {
  return fmt::format("/proc/{}/fd/{}", keeper_, file.get());
}

void FilesAtStart::tell_python(bool in_place_of_todays) const {
  if (!for_python_) return;
  ::setenv("TAGWARDEN_FILES_AT_START", path_of(for_python_).c_str(), 1);
  ::setenv(files_wanted_variable, in_place_of_todays ? "earlier" : "today's", 1);
}

bool FilesAtStart::python_has_missed_one() {
  const char* const wanted = std::getenv(files_wanted_variable);
  return wanted != nullptr && std::string_view{wanted} == "missed";
}

void FilesAtStart::copy_code_to(const std::filesystem::path& folder) const {
  for (const auto& [path, file] : code_) {
    std::filesystem::create_directories((folder / path).parent_path());
    std::filesystem::copy_file(path_of(file), folder / path);
  }
}

}  // namespace tw::node
