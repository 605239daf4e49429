#include "storage/read_ahead.hpp"

#include "storage/segment_reader.hpp"

namespace tw::storage {

std::optional<Entry> ReadAhead::read(Index index, Index through) {
  Window* window = window_with(index);
  if (!window) {
    const auto under_way = std::ranges::find(fetching_, index, &Fetch::first);
    if (under_way != fetching_.end()) under_way->awaited = true;
    fetch(index, through, options_.read_ahead_bytes);
    return std::nullopt;
  }
  window->used_at = ++uses_;
  const Index next = window->last() + 1;
  const bool past_half = index - window->first() >= window->entries.size() / 2;
  if (past_half && next <= through && !window_with(next)) fetch(next, through, window->next_bytes);
  return window->entries[index - window->first()];
}

ReadAhead::Window* ReadAhead::window_with(Index index) {
  const auto found = std::ranges::find_if(
      windows_, [&](const Window& window) { return window.first() <= index && index <= window.last(); });
  return found == windows_.end() ? nullptr : &*found;
}

// A reader who is turned away hears of the fetches that are under way, and asks again.
void ReadAhead::fetch(Index index, Index through, std::uint64_t bytes) {
  if (fetching_.size() >= options_.read_ahead_windows ||
      std::ranges::count(fetching_, index, &Fetch::first) > 0)
    return;
  fetching_.push_back({index, bytes, appended_});
  background_.post(JobLane::read, [this, index, through, bytes, cuts = cuts_] {
    background_.report(Fetched{index, cuts, load(index, through, bytes)});
  });
}

std::uint64_t ReadAhead::usual_most() const {
  return options_.read_ahead_bytes * std::max<std::size_t>(options_.read_ahead_windows / 2, 1);
}

// One sync writes any amount. So a reader catches up only if each of its waits for the disk brings more than
// the log grew by meanwhile.
std::uint64_t ReadAhead::bytes_after(const Fetch& done) const {
  if (!done.awaited) return std::max(done.bytes / 2, options_.read_ahead_bytes);
  const bool outpaced = done.bytes < 2 * (appended_ - done.appended_before);
  return std::min(done.bytes * 2, outpaced ? 4 * usual_most() : std::max(done.bytes, usual_most()));
}

std::vector<Entry> ReadAhead::load(Index index, Index through, std::uint64_t most_bytes) const {
  std::vector<Entry> entries;
  for (std::uint64_t bytes = 0; index <= through && bytes < most_bytes;) {
    const auto place = catalog_.locate(index);
    if (!place) break;
    try {
      SegmentReader reader{disk_, log_id_, place->file, std::min(most_bytes - bytes, usual_most())};
      reader.go_to(*place);
      for (; index <= std::min(through, place->last) && bytes < most_bytes; ++index) {
        entries.push_back(reader.read(index).to_entry());
        bytes += cached_bytes(entries.back());
      }
    } catch (const Damaged&) {
      background_.report(find_flaws(disk_, log_id_, catalog_.locate(index).value_or(*place)));
      break;
    }
  }
  return entries;
}

void ReadAhead::accept(std::vector<Fetched> fetched) {
  if (fetched.empty()) return;
  const std::uint64_t before = uses_;
  for (Fetched& each : fetched) {
    const auto done = std::ranges::find(fetching_, each.first, &Fetch::first);
    const std::uint64_t next_bytes = bytes_after(*done);
    // A fetch that had to be larger must not push out the window that its reader is still in.
    const std::uint64_t excess = done->bytes - std::min(done->bytes, usual_most());
    fetching_.erase(done);
    if (each.cuts != cuts_ || each.entries.empty()) continue;
    Window& window = windows_.emplace_back(Window{std::move(each.entries), 0, ++uses_, next_bytes});
    for (const Entry& entry : window.entries) window.bytes += cached_bytes(entry);
    window.bytes -= std::min(excess, window.bytes - std::min(window.bytes, usual_most()));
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
