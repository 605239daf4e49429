#include "storage/read_ahead.hpp"

#include "storage/segment_reader.hpp"

namespace tw::storage {

std::optional<Entry> ReadAhead::read(Index index, Index through) {
  Window* window = window_with(index);
  if (!window) {
    fetch(index, through);
    return std::nullopt;
  }
  window->used_at = ++uses_;
  const Index next = window->last() + 1;
  const bool past_half = index - window->first() >= window->entries.size() / 2;
  if (past_half && next <= through && !window_with(next)) fetch(next, through);
  return window->entries[index - window->first()];
}

ReadAhead::Window* ReadAhead::window_with(Index index) {
  const auto found = std::ranges::find_if(
      windows_, [&](const Window& window) { return window.first() <= index && index <= window.last(); });
  return found == windows_.end() ? nullptr : &*found;
}

// A reader who is turned away hears of the fetches that are under way, and asks again.
void ReadAhead::fetch(Index index, Index through) {
  if (fetching_.size() >= options_.read_ahead_windows || std::ranges::count(fetching_, index) > 0) return;
  fetching_.push_back(index);
  background_.post(Lane::read, [this, index, through, cuts = cuts_] {
    background_.report(Fetched{index, cuts, load(index, through)});
  });
}

std::vector<Entry> ReadAhead::load(Index index, Index through) const {
  std::vector<Entry> entries;
  const auto place = catalog_.locate(index);
  if (!place) return entries;
  try {
    SegmentReader reader{disk_, log_id_, place->file, options_.read_ahead_bytes};
    reader.go_to(*place);
    const Index last = std::min(through, place->last);
    for (std::uint64_t bytes = 0; index + entries.size() <= last && bytes < options_.read_ahead_bytes;) {
      entries.push_back(reader.read(index + entries.size()).to_entry());
      bytes += cached_bytes(entries.back());
    }
  } catch (const Damaged&) {
    // A file that was trimmed, cut or thinned meanwhile may already hold something else.
    const auto now = catalog_.locate(index);
    if (now && now->file == place->file) throw;
  }
  return entries;
}

void ReadAhead::accept(std::vector<Fetched> fetched) {
  if (fetched.empty()) return;
  const std::uint64_t before = uses_;
  for (Fetched& each : fetched) {
    std::erase(fetching_, each.first);
    if (each.cuts != cuts_ || each.entries.empty()) continue;
    Window& window = windows_.emplace_back(Window{std::move(each.entries), 0, ++uses_});
    for (const Entry& entry : window.entries) window.bytes += cached_bytes(entry);
  }

  std::ranges::sort(windows_, std::greater{}, &Window::used_at);
  const std::uint64_t budget = options_.read_ahead_windows * options_.read_ahead_bytes;
  std::uint64_t bytes = 0;
  std::size_t kept = 0;
  for (const Window& window : windows_) {
    bytes += window.bytes;
    if (window.used_at <= before && (bytes > budget || kept >= options_.read_ahead_windows)) break;
    ++kept;
  }
  windows_.resize(kept);
}

void ReadAhead::forget_after(Index index) {
  ++cuts_;
  std::erase_if(windows_, [&](const Window& window) { return window.last() > index; });
}

void ReadAhead::forget_before(Index index) {
  std::erase_if(windows_, [&](const Window& window) { return window.last() < index; });
}

}  // namespace tw::storage
