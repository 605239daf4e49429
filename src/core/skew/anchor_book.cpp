#include "skew/anchor_book.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw::skew {
namespace {

using history::Anchor;
using history::AnchorMark;

/// For each source. A time that slews makes an anchor each second, and a message may wait for days.
constexpr std::size_t most_anchors = 256;

/// The last position whose key is at most `value`, or else the first.
template <class Item, class Key>
std::size_t last_at_most(const std::vector<Item>& items, Key Item::*key, Key value) {
  if (items.back().*key <= value) return items.size() - 1;
  return std::ranges::upper_bound(items.begin() + 1, items.end(), value, {}, key) - items.begin() - 1;
}

/// Makes `earlier` stand for both. No message looks younger for it.
void merge(Anchor& earlier, const Anchor& later) {
  std::vector<history::HostSetting> shared;
  for (const auto& [boot, least] : earlier.hosts) {
    const auto other = std::ranges::find(later.hosts, boot, &history::HostSetting::boot);
    if (other != later.hosts.end()) shared.push_back({boot, std::max(least, other->least)});
  }
  earlier.hosts = std::move(shared);
  earlier.agreed = false;
  earlier.inherited_through = std::max(earlier.inherited_through, later.inherited_through);
  earlier.inherited_lead = std::max(earlier.inherited_lead, later.inherited_lead);
  earlier.ahead_of_peers = std::max(earlier.ahead_of_peers, later.ahead_of_peers);
  earlier.after = std::min(earlier.after, later.after);
  earlier.through = std::max(earlier.through, later.through);
}

/// The further back, the more numbers share one anchor.
void thin_out(std::vector<Anchor>& anchors) {
  const auto coarseness = [&](std::size_t first) {
    return static_cast<double>(anchors[first + 2].number - anchors[first].number) /
           static_cast<double>(anchors.back().number - anchors[first].number);
  };
  while (anchors.size() > most_anchors) {
    std::size_t finest = 1;  // Number 0 has no host to share.
    for (std::size_t first = 2; first + 2 < anchors.size(); ++first) {
      if (coarseness(first) < coarseness(finest)) finest = first;
    }
    merge(anchors[finest], anchors[finest + 1]);
    anchors.erase(anchors.begin() + static_cast<std::ptrdiff_t>(finest) + 1);
  }
}

}  // namespace

AnchorBook::AnchorBook(const ShardSpec& shard)
    : sources_(shard.inbound.size() + 1),
      channels_(shard.all_channels(), {.source = static_cast<std::uint32_t>(shard.inbound.size())}) {
  for (std::uint32_t link = 0; link < shard.inbound.size(); ++link) {
    const InboundLinkSpec& spec = shard.inbound[link];
    for (Marks& marks : std::span{channels_}.subspan(spec.first_channel, spec.imports.size()))
      marks.source = link;
  }
  for (const FederateSpec& federate : shard.federates) {
    if (shard.types[federate.type].kind != abi::Kind::sink) continue;
    for (const InputSpec& input : federate.inputs) {
      Marks& marks = channels_[input.channel];
      if (!std::exchange(marks.feeds_sink, true)) to_sinks_.push_back(input.channel);
      sources_[marks.source].feeds_sink = true;
    }
  }
  clear();
}

// Number 0 is for what a release without anchors has logged. Its tags are all that there is to go by.
void AnchorBook::clear() {
  for (std::uint32_t link = 0; link < sources_.size(); ++link)
    sources_[link].anchors = {{.agreed = true, .link = link + 1 < sources_.size() ? link : none}};
  for (const Channel channel : to_sinks_) {
    channels_[channel].last = {channel};
    channels_[channel].earlier.clear();
  }
}

AnchorBook::Source& AnchorBook::source_of(std::uint32_t link) {
  if (link == none) return sources_.back();
  if (link + 1 >= sources_.size()) throw Error("the log has an anchor for a link that the shard lacks");
  return sources_[link];
}

AnchorBook::Marks& AnchorBook::marks_of(Channel channel) {
  if (channel >= channels_.size()) throw Error("the log has an anchor for a channel that the shard lacks");
  return channels_[channel];
}

std::uint32_t AnchorBook::link_of(Channel channel) const {
  return sources_[channels_[channel].source].anchors.back().link;
}

std::uint64_t AnchorBook::add(Anchor anchor) {
  if (std::exchange(anchor.goes_on_from_log, false)) {
    for (Source& source : sources_) {
      for (Anchor& earlier : source.anchors) earlier.agreed = false;
    }
  }
  std::vector<Anchor>& anchors = source_of(anchor.link).anchors;
  if (anchors.back().through == forever) anchors.back().through = anchor.after;
  anchor.number = anchors.back().number + 1;
  return anchors.emplace_back(std::move(anchor)).number;
}

void AnchorBook::add(const history::Lead& lead) {
  Source& source = lead.channel == none ? source_of(lead.link) : sources_[marks_of(lead.channel).source];
  Anchor& old = source.anchors.front();
  old.inherited_through = std::max(old.inherited_through, lead.through);
  old.inherited_lead = forever;
}

void AnchorBook::add(const AnchorMark& mark) {
  Marks& marks = marks_of(mark.channel);
  if (marks.last.from < mark.from) marks.earlier.push_back(marks.last);
  marks.last = mark;
}

std::size_t AnchorBook::position_of(const AnchorMark& mark) const {
  return last_at_most(sources_[channels_[mark.channel].source].anchors, &Anchor::number, mark.anchor);
}

AnchorBook::Found AnchorBook::find(Channel channel, Time tag) const {
  const Marks& marks = channels_[channel];
  const AnchorMark& mark = marks.last.from <= tag
                               ? marks.last
                               : marks.earlier[last_at_most(marks.earlier, &AnchorMark::from, tag)];
  return {sources_[marks.source].anchors[position_of(mark)], marks.source, mark.early};
}

const Anchor& AnchorBook::of_entry(Index entry) const {
  return own()[last_at_most(sources_.back().anchors, &Anchor::entry, entry)];
}

std::vector<AnchorMark> AnchorBook::latest_changes() const {
  std::vector<AnchorMark> changes;
  for (const Channel channel : to_sinks_) {
    if (!channels_[channel].earlier.empty()) changes.push_back(channels_[channel].last);
  }
  return changes;
}

void AnchorBook::forget_before(Channel channel, Time tag) {
  auto& [last, earlier, source, feeds_sink] = channels_[channel];
  const std::size_t done = last.from <= tag ? earlier.size() : last_at_most(earlier, &AnchorMark::from, tag);
  earlier.erase(earlier.begin(), earlier.begin() + static_cast<std::ptrdiff_t>(done));
  (earlier.empty() ? last : earlier.front()).from = Time::min();
}

void AnchorBook::prune(Index first_entry) {
  std::vector<std::vector<bool>> needed;
  needed.reserve(sources_.size());
  for (const Source& source : sources_) needed.emplace_back(source.anchors.size()).back() = true;
  for (const Channel channel : to_sinks_) {
    const Marks& marks = channels_[channel];
    const auto need = [&](const AnchorMark& mark) { needed[marks.source][position_of(mark)] = true; };
    need(marks.last);
    std::ranges::for_each(marks.earlier, need);
  }
  const Index oldest = of_entry(first_entry).entry;
  for (std::size_t source = 0; source < sources_.size(); ++source) {
    std::vector<Anchor> kept;
    for (std::size_t at = 0; Anchor & anchor : sources_[source].anchors) {
      if (needed[source][at++] || (anchor.link == none && anchor.entry >= oldest))
        kept.push_back(std::move(anchor));
    }
    thin_out(kept);
    sources_[source].anchors = std::move(kept);
  }
  for (const Channel channel : to_sinks_) {
    Marks& marks = channels_[channel];
    const auto meaning = [&](const AnchorMark& mark) {
      return std::pair{position_of(mark), mark.early / early_grain};
    };
    marks.earlier.erase(std::ranges::unique(marks.earlier, {}, meaning).begin(), marks.earlier.end());
  }
}

void AnchorBook::save(history::Checkpoint& checkpoint) const {
  for (const Source& source : sources_) {
    if (source.feeds_sink || &source == &sources_.back())
      std::ranges::copy(source.anchors, std::back_inserter(checkpoint.anchors));
  }
  for (const Channel channel : to_sinks_) {
    std::ranges::copy(channels_[channel].earlier, std::back_inserter(checkpoint.anchor_marks));
    checkpoint.anchor_marks.push_back(channels_[channel].last);
  }
}

void AnchorBook::restore(const history::Checkpoint& checkpoint) {
  clear();
  for (const Anchor& anchor : checkpoint.anchors) source_of(anchor.link).anchors.clear();
  for (const Anchor& anchor : checkpoint.anchors) source_of(anchor.link).anchors.push_back(anchor);
  for (const AnchorMark& mark : checkpoint.anchor_marks) add(mark);
  for (const history::Lead& lead : checkpoint.leads) add(lead);
}

}  // namespace tw::skew
