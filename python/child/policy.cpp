#include "child/policy.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>

namespace tw::python {
namespace {

namespace fs = std::filesystem;

/// What libraries read to learn about the machine, some of them as they are imported.
constexpr auto system_places = std::to_array<const char*>(
    {"/usr/share/zoneinfo", "/usr/lib/os-release", "/etc/mime.types", "/etc/ssl/certs/ca-certificates.crt",
     "/proc", "/sys", "/dev/null", "/dev/zero", "/dev/urandom", "/dev/random"});

/// Where it leads, through links and "..". Empty if that cannot be told.
fs::path resolved(const fs::path& path) {
  std::error_code unknown;
  const fs::path real = fs::weakly_canonical(path, unknown);
  return real.has_filename() ? real : real.parent_path();
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return !folder.empty() && std::ranges::mismatch(folder, path).in1 == folder.end();
}

bool is_within_any(const fs::path& path, const auto& folders) {
  return std::ranges::any_of(folders, [&](const fs::path& folder) { return is_within(path, folder); });
}

bool is_present(const fs::path& path) {
  std::error_code unknown;
  return fs::exists(path, unknown);
}

std::string shown(const fs::path& path, const fs::path& real) {
  return (real.empty() ? path : real).string();
}

}  // namespace

Policy::Policy(const module::Setup& setup, const std::vector<std::string>& installed)
    : home_(resolved(setup.home)), main_(resolved(setup.main)) {
  for (const std::string& folder : installed) installed_.insert(installed_.end(), {folder, resolved(folder)});
  if (!setup.declared) return;
  declared_ = {home_};
  for (const std::string& file : *setup.declared) {
    for (fs::path name = file; !name.empty(); name = name.parent_path())
      declared_->insert(resolved(home_ / name));
  }
}

/// A package's file may be a link to anywhere, as Debian's and uv's are.
bool Policy::is_installed(const Path& path, const Path& real) const {
  return is_within_any(real, installed_) ||
         (std::ranges::count(path, "..") == 0 && is_within_any(path, installed_));
}

Policy::Refusal Policy::check_read(const Path& path) const {
  const fs::path real = resolved(path);
  if (real == main_ || is_installed(path, real) || is_within_any(real, made_)) return {};
  if (is_within(real, home_) || (declared_ && name_in_home(path))) {
    std::error_code absent;
    const bool is_empty_folder = fs::is_directory(real, absent) && fs::is_empty(real, absent);
    if (!declared_ || declared_->contains(real) || !is_present(real) || is_empty_folder) return {};
    return "it may not read " + path.lexically_normal().string() +
           ", which is no part of its module: add it to `files` in the federation file";
  }
  if (declared_ && declared_->contains(real)) return {};
  if (is_within_any(real, system_places) && real.filename() != "environ") return {};
  return "it may not read " + shown(path, real) +
         ", which is no part of its module: put it beside the module, name it in `files`, and find it from "
         "__file__ or by a relative path. A sink may read such a file in `open`";
}

Policy::Refusal Policy::check_change(const Path& path) const {
  const fs::path real = resolved(path);
  const fs::path entry = resolved(path.parent_path()) / path.filename();  // It may be a link.
  const auto is_modules = [&](const fs::path& each) {
    return is_within(each, main_.parent_path()) || (declared_ && declared_->contains(each));
  };
  if ((!is_modules(real) && !is_modules(entry.lexically_normal())) || is_installed(path, real)) return {};
  return "it may not write " + shown(path, real) + ", which is in its module's folder";
}

Policy::Refusal Policy::check_open(const Path& path, int flags) {
  const int access = flags & O_ACCMODE;
  if (access != O_RDONLY || (flags & (O_CREAT | O_TRUNC)) != 0) {
    if (Refusal refusal = check_change(path)) return refusal;
    if ((flags & O_TMPFILE) == O_TMPFILE) return {};
    const bool is_new = (flags & O_EXCL) != 0 && !is_present(path);
    std::error_code unknown;
    // Python's own temporary files are first announced under the name of their folder.
    if ((is_new || (flags & O_TRUNC) != 0) && !fs::is_directory(path, unknown))
      made_.push_back(resolved(path));
    if (access == O_WRONLY || (flags & (O_EXCL | O_TRUNC)) != 0) return {};
  }
  return check_read(path);
}

Policy::Refusal Policy::check_new_folder(const Path& path) {
  if (is_present(path)) return {};
  Refusal refusal = check_change(path);
  if (!refusal) made_.push_back(resolved(path));
  return refusal;
}

std::optional<std::string> Policy::name_in_home(const Path& path) const {
  const fs::path plain = path.lexically_normal();
  if (!is_within(plain, home_)) return std::nullopt;
  return plain.lexically_relative(home_);
}

}  // namespace tw::python
