#include "shard/settings/settings_desk.hpp"

#include <fmt/core.h>

#include "base/growth.hpp"

namespace tw::shard {

void SettingsDesk::expire() {
  if (open_ && parts_.copy.monotonic() >= open_->until) open_.reset();
}

protocol::Reply SettingsDesk::propose(const protocol::ProposeSettings& asked) {
  constexpr Duration longest_lead = std::chrono::minutes{1};
  expire();
  if (edition_.version == asked.based_on + 1 && edition_.author == asked.author) return protocol::Decided{};
  if (edition_.version != asked.based_on) {
    return protocol::Refused{
        .reason =
            fmt::format("another apply has made version {} of the settings meanwhile", edition_.version)};
  }
  if (open_ && open_->author != asked.author)
    return protocol::Refused{.reason = "another apply is under way"};
  const Duration lead = std::clamp(asked.lead, Duration{}, longest_lead);
  open_ = {next_, asked.author, parts_.copy.monotonic() + lead / 2};
  ++next_.serial;
  // The last tag may be still ahead, and its params must get their turn.
  const Time now = parts_.engine.now();
  return protocol::Proposed{open_->proposal, std::max(now, edition_.last_common_tag) + lead, now};
}

void SettingsDesk::tell_of_names() {
  parts_.after_commit([&observer = parts_.observer, all = tables_.claims] { observer.names_decided(all); });
}

protocol::Reply SettingsDesk::decide(const protocol::DecideSettings& asked) {
  expire();
  const history::Edition& wanted = asked.edition;
  if (wanted.version == edition_.version && wanted.author == edition_.author) return protocol::Decided{};
  if (!open_ || open_->proposal != asked.proposal)
    return protocol::Refused{.temporary = true, .reason = "the proposal has lapsed"};
  open_.reset();
  std::size_t bytes = 0;
  for (const history::EditionPart& part : wanted.parts) bytes += part.packed.size();
  if (wanted.version != edition_.version + 1 || bytes > history::most_edition_bytes ||
      !std::ranges::is_sorted(wanted.parts, {}, &history::EditionPart::shard))
    return protocol::Refused{.reason = "those settings are malformed"};
  if (!asked.claim.types.empty()) {
    if (asked.claims_seen != tables_.claims.size())
      return protocol::Refused{.reason = "another apply has brought new enumerators meanwhile"};
    parts_.note(asked.claim);
    tables_.apply(asked.claim);
    tell_of_names();
  }
  parts_.note(edition_ = wanted);
  return protocol::Decided{};
}

std::optional<SettingsAnswer> SettingsDesk::answer(ShardId shard, const SettingsQuestion& question) {
  expire();
  const bool is_news = edition_.version > question.version;
  if (!is_news && !question.holds && !question.doubt && tables_.level <= question.level) return std::nullopt;
  SettingsAnswer answer{question.version, edition_.version, open_ ? open_->proposal : next_};
  const auto part = std::ranges::lower_bound(edition_.parts, shard, {}, &history::EditionPart::shard);
  if (is_news && part != edition_.parts.end() && part->shard == shard) answer.packed = part->packed;
  if (is_news) answer.shared = edition_.shared;
  answer.fields = claimed_fields(tables_.claims);
  answer.doubt = question.doubt;
  answer.level = tables_.level;
  return answer;
}

}  // namespace tw::shard
