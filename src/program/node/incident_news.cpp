#include "node/incident_news.hpp"

#include "folder/incident_logs.hpp"
#include "history/carried_piece.hpp"

namespace tw::node {
namespace {

constexpr Index pages_back = 1000;
constexpr std::size_t bytes_per_answer = std::size_t{512} << 10U;

}  // namespace

protocol::IncidentNews IncidentNewsReader::read(protocol::PageCursor cursor) {
  protocol::IncidentNews news{.next = cursor};
  try {
    storage::LogReader& pages =
        readers_.try_emplace(cursor.shard, folder::incident_log_path(folder_, cursor.shard)).first->second;
    pages.refresh();
    // A cursor past the end is from a log that has since been replaced.
    const Index asked = cursor.page > pages.last() + 1 ? 0 : cursor.page;
    const Index start = std::max({asked, pages.first(), std::max(pages.last(), pages_back) - pages_back});
    if (pages.position() != start) pages.seek(start);
    news.skipped = start > std::max(asked, pages.first());
    for (std::size_t bytes = 0; bytes < bytes_per_answer;) {
      const std::optional<storage::Entry> entry = pages.next();
      if (!entry) break;
      bytes += entry->payload->size();
      auto page = history::read_page(*entry->payload);
      std::erase_if(page.excerpts, history::is_carried_piece);
      std::ranges::move(page.excerpts, std::back_inserter(news.excerpts));
    }
    news.next.page = pages.position();
    news.more = pages.position() <= pages.last();
  } catch (const Error&) {
    readers_.erase(cursor.shard);
  }
  return news;
}

}  // namespace tw::node
