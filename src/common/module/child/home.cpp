#include "module/child/home.hpp"

#include <sys/file.h>
#include <fstream>
#include <ranges>

namespace tw::module {
namespace {

namespace fs = std::filesystem;

}  // namespace

Home::Home(Source source, Origin origin) : source_(std::move(source)) {
  const fs::path kept = source_.main().parent_path();
  const auto has = [&](std::string_view folder) { return fs::exists(kept / folder); };
  if (origin == Origin::author || has(own_data) || has(given_directory) || has(data_directory)) {
    const fs::path home = scratch_.emplace().path() / companions;
    fs::create_directory(home);
    // Of two files with one name, the later counts.
    if (origin == Origin::kept && has(data_directory))
      fs::copy(kept / data_directory, home, fs::copy_options::recursive);
    copy(std::string{python_name}, scratch_->path() / python_name);
    for (const std::string_view place : {given_directory, own_data, companions}) {
      for (const std::string& name : std::views::keys(source_.files)) {
        if (name.starts_with(place)) copy(name, home / name.substr(place.size()));
      }
    }
  }
  folder_.reset(::opendir((scratch_ ? scratch_->path() : kept).c_str()));
  if (!folder_) throw Error("cannot open {}: {}", kept.string(), std::strerror(errno));
  if (scratch_) ::flock(::dirfd(folder_.get()), LOCK_SH);  // systemd-tmpfiles then leaves it alone.
}

Setup Home::setup() const {
  const fs::path folder = fs::read_symlink(fmt::format("/proc/self/fd/{}", ::dirfd(folder_.get())));
  const fs::path home = (folder / companions).parent_path();
  return {.main = folder / python_name,
          .home = fs::exists(home) ? home : folder,
          .is_scratch = scratch_.has_value()};
}

bool Home::reconsider(const Loaded& loaded) {
  if (is_settled_) return false;
  const std::size_t before = withheld_.size();
  const auto withhold = [&](const std::string& name) {
    if (source_.files.contains(std::string{given_directory} + name)) withheld_.insert(name);
  };
  std::ranges::for_each(loaded.imported, withhold);
  for (const std::string& name : loaded.opened) {
    if (source_.has_own_data() && !is_python(name)) withhold(name);
  }
  if (withheld_.size() > before) return true;
  is_settled_ = true;
  if (loaded.failure.empty() || withheld_.empty()) return false;
  after_top_level();
  withheld_.clear();
  return true;
}

std::shared_ptr<Home> Home::for_another_child(const std::shared_ptr<Home>& first) {
  if (first->withheld_.empty()) return first;
  auto second = std::make_shared<Home>(first->source_, Origin::kept);
  second->withheld_ = first->withheld_;
  second->is_settled_ = true;
  return second;
}

void Home::before_top_level() const {
  for (const std::string& name : withheld_) {
    // A folder that holds nothing else goes with it.
    std::error_code not_empty;
    for (fs::path path = name; !path.empty(); path = path.parent_path())
      fs::remove(fs::path{setup().home} / path, not_empty);
  }
}

void Home::after_top_level() const {
  for (const std::string& name : withheld_)
    copy(std::string{given_directory} + name, fs::path{setup().home} / name);
}

void Home::copy(const std::string& name, const fs::path& to) const {
  const Bytes content = source_.read(name);
  fs::create_directories(to.parent_path());
  std::ofstream file{to, std::ios::binary};
  if (!file.write(reinterpret_cast<const char*>(content.data()), std::ssize(content)).flush())
    throw Error("cannot write {}: {}", to.string(), std::strerror(errno));
}

}  // namespace tw::module
