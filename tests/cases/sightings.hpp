#pragma once

// What a Probe of the cases' module was given.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/text.hpp"

namespace tw::cases {

using namespace std::chrono_literals;
using Lines = std::vector<std::string>;

struct Sighting {
  std::uint32_t slot = 0;
  Tag tag;
  Duration lag{};
  std::string text;
};
using Sightings = std::vector<Sighting>;

/// The line of a federation file that tells the probes where to write.
inline std::string probes_write_to(const std::filesystem::path& folder) {
  return fmt::format("params.folder = '{}'\n", folder.string());
}

/// In the order of delivery. A sink may be given a message again after a crash, so exact repeats are left
/// out.
inline Sightings read_sightings(const std::filesystem::path& path) {
  Sightings all;
  std::set<std::tuple<std::uint32_t, Tag, std::string>> known;
  std::ifstream file{path};
  Sighting next;
  std::int64_t time = 0;
  std::int64_t lag = 0;
  while (file >> next.slot >> time >> next.tag.microstep >> lag && std::getline(file.ignore(), next.text) &&
         !file.eof()) {
    next.tag.time = Time{time};
    next.lag = Duration{lag};
    if (known.emplace(next.slot, next.tag, next.text).second) all.push_back(next);
  }
  return all;
}

inline std::string line(Tag tag, const std::string& text) { return to_text(tag) + ": " + text; }

/// Such as "100ms: 2 ?".
inline Lines lines(const Sightings& sightings) {
  Lines all;
  for (const Sighting& sighting : sightings) all.push_back(line(sighting.tag, sighting.text));
  return all;
}

inline Lines texts(const Sightings& sightings) {
  Lines all;
  for (const Sighting& sighting : sightings) all.push_back(sighting.text);
  return all;
}

/// The lines of a federate that sees 1, 2, 3... up to `last`, one in each period.
inline Lines counting(int last, Duration period, Time first = {}) {
  Lines all;
  for (int n = 0; n < last; ++n) all.push_back(line({first + n * period}, std::to_string(n + 1)));
  return all;
}

inline Sightings between(Sightings sightings, Time first, Time last) {
  std::erase_if(sightings,
                [&](const Sighting& seen) { return seen.tag.time < first || seen.tag.time > last; });
  return sightings;
}

}  // namespace tw::cases
