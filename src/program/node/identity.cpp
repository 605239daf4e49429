#include "node/identity.hpp"

#include "base/error.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {

std::filesystem::path identity_of(const Options& options) {
  const std::filesystem::path keys =
      options.keys.empty() ? trust::keys_beside(options.cluster) : options.keys;
  // A folder with a file missing is a mistake to report, and no reason to go without.
  if (options.keys.empty() && !std::filesystem::exists(storage::present_path(keys))) return {};
  return trust::identity_file(keys, trust::node_holder(options.name));
}

std::shared_ptr<trust::Credentials> load_credentials(const Options& options) {
  const std::filesystem::path file = identity_of(options);
  if (file.empty()) return nullptr;
  auto credentials = std::make_shared<trust::Credentials>(file);
  const std::string label = credentials->holder().label();
  if (label != trust::node_holder(options.name).label())
    throw Error("{} is the identity of {}, not of node {}", file.string(), label, options.name);
  return credentials;
}

}  // namespace tw::node
