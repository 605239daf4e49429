#pragma once

#include <cstdint>

namespace tw::replication::sim {

enum class Backups : std::uint8_t { untouched, tried_out };

/// With `quick`, a place is given up within an ordinary fault, and often given to another machine. With
/// `filled_first`, that machine has some of the committed entries already.
enum class Repairs : std::uint8_t { usual, quick, filled_first };

enum class Heirs : std::uint8_t { off, on };

/// With `stay_up`, most faults end only a process, so its boot mark meets whatever disk comes next. One copy
/// may be at a third site, and an operator vouches for running copies.
enum class Hosts : std::uint8_t { lose_power, stay_up };

/// With `five`, one disk may be empty while another is old or empty.
enum class Copies : std::uint8_t { two_or_three, five };

struct Tally {
  std::uint64_t committed_under_faults = 0;
  std::uint64_t restores_from_benches = 0;
  std::uint64_t refills = 0;
  std::uint64_t replacements = 0;  // This and the next are what refusals made the operator do.
  std::uint64_t vouches = 0;
  std::uint64_t swaps_under_a_mark = 0;
  std::uint64_t vacancies = 0;
  std::uint64_t moves = 0;
  std::uint64_t heirs_requests = 0;  // For a vote.
};

/// Runs one shard through faults chosen by `seed`, then ends them and waits for it to recover. Throws Error
/// at any violation.
Tally run_random_faults(std::uint64_t seed, Backups backups, Repairs repairs, Heirs heirs,
                        Hosts hosts = Hosts::lose_power, Copies copies = Copies::two_or_three);

}  // namespace tw::replication::sim
