#include "launch/last_file.hpp"

#include <sys/wait.h>

#include <csignal>

#include "folder/packed_file.hpp"
#include "launch/node_process.hpp"
#include "storage/sealed.hpp"

namespace tw::launch {
namespace {

constexpr const char* last_file_name = "last-file";

}  // namespace

std::uint64_t meaning_of(Federation federation, const folder::ModuleList& modules) {
  std::uint64_t sum = 0;
  const auto cover = [&](const auto& part) { sum = storage::checksum(to_bytes(part), sum); };
  const auto cover_without_places = [&](auto& parts) {
    for (auto& part : parts) part.location = {};
    cover(parts);
  };
  cover(federation.name);
  cover(modules.first);
  cover_without_places(federation.federates);
  cover_without_places(federation.connections);
  cover_without_places(federation.budgets);
  cover_without_places(federation.together);
  cover_without_places(federation.apart);
  cover_without_places(federation.subscribers);
  cover(federation.retention);
  return sum;
}

std::optional<std::uint64_t> recall_file(const std::filesystem::path& data) {
  if (!exists(data / last_file_name)) return std::nullopt;
  return folder::load<std::uint64_t>(data / last_file_name, 0);
}

void remember_file(const std::filesystem::path& data, std::uint64_t meaning) {
  folder::store(data / last_file_name, meaning, 0);
}

FileApplier::~FileApplier() {
  if (!running()) return;
  ::kill(process_, SIGKILL);
  ::waitpid(process_, nullptr, 0);
}

void FileApplier::start(const std::filesystem::path& file, const std::filesystem::path& cluster_file,
                        std::uint64_t meaning) {
  data_ = cluster_file.parent_path();
  meaning_ = meaning;
  // The file fits the plan, so only an edit such as a time limit's takes the stop.
  process_ = spawn_self({"apply", "--cluster=" + cluster_file.string(), "--trial=0s", "--stop", "--", file},
                        STDERR_FILENO, STDOUT_FILENO);
}

bool FileApplier::poll() {
  int status = 0;
  if (!running() || ::waitpid(process_, &status, WNOHANG) == 0) return true;
  process_ = 0;
  if (status == 0) remember_file(data_, meaning_);
  return status == 0;
}

}  // namespace tw::launch
