#pragma once

// `tagwarden change`. Each call throws Error, and may be repeated after a crash.

#include <optional>

#include "change/carry.hpp"
#include "change/coverage.hpp"
#include "change/node_folder.hpp"
#include "config/load.hpp"
#include "protocol/directory.hpp"

namespace tw::change {

struct Options {
  std::filesystem::path federation;
  std::filesystem::path cluster;  // Empty: the stored one, reshaped by the next three.
  std::optional<std::uint32_t> nodes;
  std::optional<std::uint32_t> copies;
  std::optional<std::uint32_t> threads;
  std::vector<std::filesystem::path> old_modules;
  std::vector<std::string> without;  // Nodes whose folders are lost.
  Drops drops;
  bool dry_run = false;
  Progress progress = [](const std::string&) {};
  bool is_applied = false;  // By `apply --stop`. The nodes have stopped for it, even if it alters nothing.
  std::vector<std::string> keepers{};  // Of such a change, as in its Order.
  bool is_current = false;             // For an export, as in it.
};

/// The whole change, where `data` holds every node's folder. One that was cut short is finished first.
Review change_in_place(const std::filesystem::path& data, const Options& options);
/// Thaws the folders, and forgets a change in place that has touched none. Returns how many were frozen.
std::size_t cancel(const std::filesystem::path& path);

// Where each host has its own folder: these two, and then `install`.

void export_folder(const std::filesystem::path& folder, const std::filesystem::path& file,
                   const Options& options);

struct Combined {
  Review review;
  folder::Identity identity;                  // After the change, if it was made.
  std::vector<Index> starts{};                // Of each new log, after what it was given.
  std::map<std::string, RoomNeeded> rooms{};  // By node, for `apply --stop`.
};
Combined combine(const std::vector<std::filesystem::path>& exports, const std::filesystem::path& pack,
                 const Options& options);
/// The same, for exports that are at hand and a plan that is made.
Combined combine(std::vector<Export> exports, const config::Prepared& after,
                 const std::filesystem::path& pack, const Options& options);

/// A backup, whose shards are read with the help of the new plan's code.
struct Backup {
  Export saved;  // Without its shards.
  std::function<std::vector<SavedShard>(const Plan& before, const abi::Catalog& code)> read_shards;
};

/// Makes a new federation that goes on from there. With a `pack` it writes that, for `install`, and otherwise
/// every node's folder in `data`.
Combined restore(Backup backup, const std::filesystem::path& data, const std::filesystem::path& pack,
                 const Options& options);

/// Its cluster gains the added nodes, and marks the retired ones.
Plan with_nodes_in_force(Plan plan, const NodeList& list);

/// By the plan that they carry.
Coverage coverage_of(const std::vector<Export>& exports);

/// By the copy of each shard that ends last, which is the one that the change goes by.
protocol::GenerationEnd end_of(const std::vector<Export>& exports);

}  // namespace tw::change
