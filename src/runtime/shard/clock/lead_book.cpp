#include "shard/clock/lead_book.hpp"

#include <algorithm>

namespace tw::shard {

using namespace std::chrono_literals;
using history::Lead;

Duration close_to(Duration lead) { return later_by(lead, lead / 16 + 1ms); }

bool LeadBook::add(Lead lead) {
  std::vector<Lead>& leads = leads_[{lead.link, lead.channel, lead.by == forever}];
  auto end = std::ranges::lower_bound(leads, lead.through, {}, &Lead::through);
  if (end != leads.end() && end->by >= lead.by) return false;
  if (end != leads.end() && end->through == lead.through) ++end;
  const auto merged = std::find_if(
      leads.begin(), end, [most = close_to(lead.by)](const Lead& earlier) { return earlier.by <= most; });
  if (merged != end) lead.by = std::max(lead.by, merged->by);
  leads.insert(leads.erase(merged, end), lead);
  last_affected_ = std::max(last_affected_, lead.through);
  return true;
}

Duration LeadBook::lead_of(Source source, Time made) const {
  const auto found = leads_.find(source);
  if (found == leads_.end()) return {};
  const auto lead = std::ranges::lower_bound(found->second, made, {}, &Lead::through);
  return lead == found->second.end() ? Duration{} : lead->by;
}

LeadBook::Found LeadBook::find(std::uint32_t link, std::uint32_t channel, Time made) const {
  return {std::max(lead_of({link, none, false}, made), lead_of({none, channel, false}, made)),
          lead_of({link, none, true}, made) == forever || lead_of({none, channel, true}, made) == forever};
}

std::vector<Lead> LeadBook::all() const {
  std::vector<Lead> all;
  for (const auto& [source, leads] : leads_) all.insert(all.end(), leads.begin(), leads.end());
  return all;
}

std::vector<Lead> LeadBook::of_own_channels() const {
  std::vector<Lead> own;
  for (auto source = leads_.lower_bound({none, none, false}); source != leads_.end(); ++source)
    own.insert(own.end(), source->second.begin(), source->second.end());
  return own;
}

}  // namespace tw::shard
