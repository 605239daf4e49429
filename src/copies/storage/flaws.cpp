#include "storage/flaws.hpp"

#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

std::vector<Flaw> find_in(SegmentReader& reader, const Place& place) {
  const bool has_header = place.from.offset > 0 || reader.read_header();
  reader.go_to(place);
  reader.set_limit(place.until.offset);
  std::vector<Flaw> flaws;
  while (reader.position() < place.until.index) {
    if (reader.try_next()) continue;
    const SeekPoint from = reader.point();
    if (!reader.skip_damage() || reader.position() > place.until.index) reader.go_to(place.until);
    flaws.push_back({place.file,
                     from.offset,
                     {.first = from.index,
                      .last = reader.position() - 1,
                      .bytes = reader.point().offset - from.offset,
                      .text = reader.damage_at(from.index).what()}});
  }
  if (!has_header && flaws.empty()) {
    flaws.push_back({.file = place.file,
                     .damage = {.first = place.from.index,
                                .last = place.from.index - 1,
                                .text = reader.damaged_header(place.last).what()}});
  }
  return flaws;
}

}  // namespace

std::vector<Flaw> find_flaws(Disk& disk, std::uint64_t log_id, const Place& place) {
  try {
    SegmentReader reader{disk, log_id, place.file, place.stretch_bytes()};
    return find_in(reader, place);
  } catch (const Damaged& missing) {
    return {{.file = place.file,
             .damage = {.first = place.from.index, .last = place.until.index - 1, .text = missing.what()}}};
  }
}

}  // namespace tw::storage
