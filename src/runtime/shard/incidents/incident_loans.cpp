#include "shard/incidents/incident_loans.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Together these keep a loan under 13 MB/s.
constexpr std::size_t bytes_per_answer = 128 * std::size_t{1024};
constexpr Duration between_questions = 10ms;

constexpr Duration resend_after = 1s;
/// The lender may be a little behind with its own pages, or still borrowing them.
constexpr int passes = 3;
constexpr Duration between_passes = 2s;

}  // namespace

EntrySet to_set(const std::vector<history::EntryRange>& ranges) {
  EntrySet set;
  for (const auto [first, last] : ranges) set += entries(first, last);
  return set;
}

std::vector<history::EntryRange> to_ranges(const EntrySet& set) {
  std::vector<history::EntryRange> ranges;
  for (const auto& range : set) ranges.push_back({boost::icl::first(range), boost::icl::last(range)});
  return ranges;
}

Lent lend(const Borrow& question, storage::Log& pages) {
  const EntrySet missing = to_set(question.missing);
  Lent answer{.asked_page = question.page, .next_page = std::max(question.page, pages.first())};
  for (std::size_t bytes = 0; answer.next_page <= pages.last() && bytes < bytes_per_answer;
       ++answer.next_page) {
    const std::optional<storage::Entry> entry = pages.read(answer.next_page);
    if (!entry) break;
    bytes += entry->payload->size();
    auto page = history::read_page(*entry->payload);
    for (history::Excerpt& excerpt : page.excerpts) {
      // The borrower may have the entry itself, and lack only the word that those before it were calm.
      if (boost::icl::intersects(missing, entries(excerpt.covers_from(), excerpt.index)))
        answer.excerpts.push_back(std::move(excerpt));
    }
  }
  answer.finished = answer.next_page > pages.last();
  return answer;
}

void Lender::start_over() {
  page_ = 0;
  passes_left_ = passes;
  asked_ = false;
  ask_at_ = Duration::min();
}

std::optional<Index> Lender::poll(Duration now) {
  if (passes_left_ == 0 || now < ask_at_) return std::nullopt;
  ask_at_ = now + resend_after;
  asked_ = true;
  return page_;
}

void Lender::on_answer(const Lent& answer, Duration now) {
  if (passes_left_ == 0 || answer.asked_page != page_ || !std::exchange(asked_, false)) return;
  page_ = answer.finished ? 0 : answer.next_page;
  passes_left_ -= answer.finished ? 1 : 0;
  ask_at_ = now + (answer.finished ? between_passes : between_questions);
}

}  // namespace tw::shard
