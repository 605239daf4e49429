#include "storage/sim/write_log.hpp"

#include "storage/log_reader.hpp"
#include "storage/open_log.hpp"
#include "storage/waiter.hpp"

namespace tw::storage {

std::vector<Entry> read_log(const std::filesystem::path& directory) {
  std::vector<Entry> entries;
  LogReader reader{directory};
  while (auto entry = reader.next()) entries.push_back(std::move(*entry));
  return entries;
}

void write_log(const std::filesystem::path& directory, std::span<const Entry> entries, Term term_before) {
  Waiter waiter;
  const auto log = open_log(directory, {.wake = waiter.wake()});
  log->restart_after(entries.empty() ? 0 : entries.front().index - 1, term_before);
  for (const Entry& entry : entries) {
    if (entry.index != log->last() + 1) throw Error("entry {} does not follow {}", entry.index, log->last());
    log->append(entry);
  }
  waiter.until_synced(*log);
}

}  // namespace tw::storage
