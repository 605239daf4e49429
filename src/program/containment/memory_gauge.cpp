#include "containment/memory_gauge.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <limits>
#include <optional>

#include "storage/descriptor.hpp"

namespace tw::containment {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kibibyte = 1024;

/// A file of the kernel's, with a name and a number on each line.
class Figures {
 public:
  explicit Figures(const fs::path& path, std::int64_t unit = 1) : unit_(unit) {
    if (const storage::Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)})
      std::ignore = ::read(file.get(), text_.data(), text_.size() - 1);
  }

  [[nodiscard]] std::optional<std::int64_t> find(std::string_view name) const {
    std::string_view rest{text_.data()};
    while (!rest.starts_with(name)) {
      const std::size_t end = rest.find('\n');
      if (end == std::string_view::npos) return std::nullopt;
      rest.remove_prefix(end + 1);
    }
    rest.remove_prefix(std::min(rest.find_first_not_of(" \t", name.size()), rest.size()));
    std::int64_t number = 0;
    if (std::from_chars(rest.begin(), rest.end(), number).ec != std::errc{}) return std::nullopt;
    return number * unit_;
  }

  std::int64_t operator[](std::string_view name) const { return find(name).value_or(0); }

 private:
  std::int64_t unit_;
  std::array<char, 4096> text_{};
};

std::optional<std::int64_t> own_limit(int resource) {
  rlimit limit{};
  if (::getrlimit(resource, &limit) != 0 || limit.rlim_cur > std::numeric_limits<std::int64_t>::max())
    return std::nullopt;
  return static_cast<std::int64_t>(limit.rlim_cur);
}

}  // namespace

MemoryGauge::MemoryGauge(const fs::path& root)
    : status_(root / "proc/self/status"), host_(root / "proc/meminfo") {
  std::ifstream memberships{root / "proc/self/cgroup"};
  for (std::string line; std::getline(memberships, line);) {
    for (const auto& [mark, mount] : {std::pair<std::string_view, fs::path>{"::", "sys/fs/cgroup"},
                                      {":memory:", "sys/fs/cgroup/memory"}}) {
      const std::size_t at = line.find(mark);
      if (at == std::string::npos) continue;
      // A container may see its own group at the top, and nothing under its full name.
      for (fs::path group = fs::path{line.substr(at + mark.size())}.relative_path();;
           group = group.parent_path()) {
        const fs::path folder = root / mount / group;
        groups_.push_back({folder / "memory.max", folder / "memory.stat"});
        if (group.empty()) break;
      }
    }
  }
}

std::int64_t MemoryGauge::held() const { return Figures{status_, kibibyte}["RssAnon:"]; }

std::int64_t MemoryGauge::room() const {
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  const auto heed = [&least](std::optional<std::int64_t> limit, std::int64_t used) {
    if (limit) least = std::min(least, *limit - used);
  };
  const Figures host{host_, kibibyte};
  heed(host.find("MemAvailable:"), -host["SwapFree:"]);
  for (const Group& group : groups_) {
    // The pages of files do not count, since the kernel takes them back before it kills.
    const Figures stat{group.stat};
    heed(Figures{group.max}.find(""), stat["anon "] + stat["shmem "]);
    heed(stat.find("hierarchical_memory_limit "), stat["total_rss "] + stat["total_shmem "]);
  }
  const Figures own{status_, kibibyte};
  heed(own_limit(RLIMIT_RSS), own["VmRSS:"]);
  heed(own_limit(RLIMIT_DATA), own["VmData:"]);
  heed(own_limit(RLIMIT_AS), own["VmSize:"]);
  return least;
}

std::int64_t MemoryGauge::room_for_child(std::int64_t resident) const {
  const std::optional<std::int64_t> limit = own_limit(RLIMIT_RSS);  // The kernel enforces the others.
  return limit ? std::min(room(), *limit - resident) : room();
}

}  // namespace tw::containment
