#pragma once

// A node restarts itself when a federate fails, which may be while its files are being edited. It must not
// stay down for that, so each process leaves the next what it was started with.

#include "base/code_id.hpp"
#include "folder/data_folder.hpp"

namespace tw::node {

struct LastStart {
  struct File {
    std::string name;  // As in module::Files.
    std::string path;
  };
  struct Module {
    CodeId id = unknown_code;
    std::vector<File> files;
  };

  Cluster cluster;
  std::vector<Module> modules;
  std::vector<Duration> time_limits;  // As in Code.
};

std::vector<LastStart::Module> modules_of(const abi::Catalog& catalog);

/// Each comes from its own files if those are unchanged, or else from the folder's copy. Throws Error, unless
/// there is a `leave_out` to hear of one that fails.
abi::Catalog load_again(std::span<const LastStart::Module> modules, const std::filesystem::path& folder,
                        const std::function<void(const std::exception&)>& leave_out = nullptr);

}  // namespace tw::node
