#pragma once

// Moves what a stopped federation has saved into the shards of another plan. It does no I/O of its own.

#include <set>

#include "change/review.hpp"
#include "change/seed.hpp"
#include "change/standstill.hpp"

namespace tw::change {

/// What the user has agreed to: patterns of federates as they were, or durable subscribers' names.
struct Drops {
  std::vector<std::string> state;
  std::vector<std::string> messages;
  std::vector<std::string> slots;      // These keep their states although their slots shift.
  std::vector<std::string> same_rows;  // These have no key, and their rows were edited but not moved.
  std::vector<std::string> backlog;    // These may do work from before the stop with other params or code.
  std::vector<std::string> names{};    // These may leave their names to other members.

  static constexpr std::size_t format_4_fields = 5;
};

/// A backup has one copy of each shard. It is carried even to the same plan, and so is the stop of an
/// `apply`.
enum class From : std::uint8_t { stop, backup, apply };

struct Modules {
  std::vector<TypeCode> confirmed;  // Before the change. The caller need give only the first ones.
  std::vector<TypeCode> after;
  std::function<bool(CodeId)> is_at_hand = [](CodeId) { return true; };
  std::map<std::string, std::vector<TypeCode>> on_devices{};  // By node, where known: what they last ran.
};

struct Carried {
  Review review;
  std::vector<Seed> seeds;     // By new shard. There are none if it is refused, or changes nothing.
  std::set<CodeId> modules{};  // Those that the new schedules name.
};

/// `copies` are of the shards of `stored`, and `code` is the module of `after`. `carried_pieces` has a count
/// for each of its shards, or is empty. Throws Error if a drop names nothing.
Carried carry(const Plan& stored, std::vector<SavedShard> copies, const Plan& after, const abi::Catalog& code,
              const Drops& drops, Shelf& shelf, const std::vector<Index>& carried_pieces = {},
              From from = From::stop, Modules modules = {});

}  // namespace tw::change
