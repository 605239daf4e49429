#include "black_box/desk.hpp"

#include <ranges>

#include "folder/code_bundle.hpp"
#include "folder/files.hpp"

namespace tw::black_box {
namespace {

/// Where a replay must start, to have the state of all but stragglers at that time, and the entry `needed`.
Index replay_start(storage::LogReader& log, Index last, Time time, Index needed) {
  const auto is_earlier = [&](Index index) {
    const storage::Entry entry = entry_at(log, index);
    return entry.thin || (index < needed && header_of(*entry.payload).sealed < time);
  };
  const auto entries = std::views::iota(log.first(), last);
  const auto reached = std::ranges::partition_point(entries, is_earlier);
  const Index round = header_of(*entry_at(log, reached == entries.end() ? last : *reached).payload).round;
  Index start = log.first();
  if (round >= start) {
    history::scan_batch(*entry_at(log, round).payload,
                        [&](const history::RoundDone& done) { start = std::max(start, done.checkpoint); });
  }
  return start;
}

constexpr Index no_entry = std::numeric_limits<Index>::max();

/// The oldest snapshot of the stragglers that have steps in the span.
Index needed_by_stragglers(const Offers& offers, WallSpan span) {
  Members stepped;
  Index needed = no_entry;
  for (const Offer& block : offers.blocks) {
    if (block.sealed.overlaps(span)) stepped = joined(stepped, block.stepped);
  }
  for (const Offer& block : offers.blocks) {
    for (const auto& [federate, snapshot] : block.stragglers) {
      if (std::ranges::binary_search(stepped, federate)) needed = std::min(needed, snapshot);
    }
  }
  return needed;
}

/// Returns false if the block has none of the wanted federates.
bool add_offer(const FindBlocks& asked, const StoredBlock& block, std::string file, Offers& offers) {
  const Label& label = block.label;
  Members choice = in_both(label.federates, asked.federates);
  if (choice.empty()) return false;
  if (offers.choices.empty() || offers.choices.back() != choice) offers.choices.push_back(std::move(choice));
  Members held;
  for (const HeldSeat& seat : label.seats) {
    if (!asked.vehicle.empty() && seat.holder == asked.vehicle) held.push_back(seat.federate);
  }
  offers.blocks.push_back({label.first, label.last, label.sealed,
                           static_cast<std::uint32_t>(offers.choices.size() - 1), std::move(held),
                           std::move(file), block.offset, in_both(label.stepped, asked.federates),
                           label.stragglers});
  return true;
}

}  // namespace

Bytes Desk::answer(const Request& request) {
  if (node_) box_ = box_of(node_->folder, node_->spec());
  const auto encoded_reply = [this](const auto& asked) { return to_bytes(reply(asked)); };
  // Logs are trimmed and cut, and files deleted, under a reader.
  constexpr int tries = 3;
  for (int attempt = 1;; ++attempt) {
    try {
      return std::visit(encoded_reply, request);
    } catch (const std::runtime_error&) {
      logs_.clear();
      if (attempt == tries) throw;
    }
  }
}

const Desk::Node* Desk::running(const folder::Identity& generation) const {
  return node_ && node_->folder.identity() == generation ? &*node_ : nullptr;
}

fs::path Desk::home_of_plan(const folder::Identity& generation) const {
  const Node* node = running(generation);
  return node != nullptr ? node->folder.path() : generation_path(box_, generation);
}

const ShardSpec& Desk::spec_of(const folder::Identity& generation, ShardId shard) {
  if (!plan_ || plan_->first != generation)
    plan_.emplace(generation, folder::read_plan(home_of_plan(generation), generation.plan_fingerprint));
  return plan_->second.shards.at(shard);
}

storage::LogReader& Desk::log_of(const Node& node, ShardId shard) {
  storage::LogReader& log = logs_.try_emplace(shard, node.folder.log_path(shard)).first->second;
  log.refresh();
  return log;
}

Contents Desk::reply(GetContents /*asked*/) const {
  Contents contents;
  if (node_) contents.generations.push_back(node_->folder.identity());
  for (const fs::path& generation : generations_in(box_)) {
    if (fs::exists(generation / identity_file))
      contents.generations.push_back(folder::load<folder::Identity>(generation / identity_file, 0));
  }
  for (const WallTime at : marks_in(box_))
    std::ranges::move(read_marks(box_, at), std::back_inserter(contents.marks));
  return contents;
}

Bytes Desk::reply(const GetPlan& asked) const {
  return folder::read_file(home_of_plan(asked.generation) / folder::plan_file);
}

std::optional<Bytes> Desk::reply(const GetCode& asked) const {
  const fs::path kept = generation_path(box_, asked.generation) / folder::bundle_name(asked.code);
  if (fs::exists(kept)) return folder::read_file(kept);
  return node_ ? pack_code(node_->folder, asked.code) : std::nullopt;
}

Offers Desk::reply(const FindBlocks& asked) {
  const auto offer_from = [&](Index needed) {
    Offers offers;
    offer_recorded(asked, needed, offers);
    if (const Node* node = running(asked.generation)) offer_logged(*node, asked, needed, offers);
    return offers;
  };
  Offers offers = offer_from(no_entry);
  if (const Index needed = needed_by_stragglers(offers, asked.span); needed != no_entry)
    offers = offer_from(needed);
  // They would be most of the reply.
  for (Offer& block : offers.blocks) block.stepped.clear();
  return offers;
}

void Desk::offer_recorded(const FindBlocks& asked, Index needed, Offers& offers) const {
  const std::vector<StepsFile> files =
      steps_in(shard_path(generation_path(box_, asked.generation), asked.shard));
  offers.has_recorded = !files.empty();
  auto file = std::ranges::find_if(
      files, [&](const StepsFile& each) { return each.from + two_rounds > asked.span.from; });
  if (file != files.begin()) --file;
  if (needed != no_entry) {
    // The round of that entry may begin in an earlier file.
    const auto after = std::ranges::upper_bound(files, needed, {}, &StepsFile::first);
    const WallTime round = after == files.begin() ? WallTime{} : std::prev(after)->from - two_rounds;
    while (file != files.begin() && file->from > round) --file;
  }
  std::ptrdiff_t last_round = 0;
  for (; file != files.end(); ++file) {
    const Labels labels = read_labels(file->path, block_seed(asked.generation, asked.shard));
    if (labels.has_damage) offers.damaged.push_back(file->path);
    for (const StoredBlock& block : labels.blocks) {
      if (!add_offer(asked, block, file->path.filename(), offers)) continue;
      if (block.label.sealed.from > asked.span.to) return;
      if (!block.label.starts_round || block.label.sealed.from > asked.span.from ||
          block.label.first > needed)
        continue;
      // This round's snapshots may come after the span has begun, but those of the last one do not.
      offers.blocks.erase(offers.blocks.begin(), offers.blocks.begin() + last_round);
      last_round = std::ssize(offers.blocks) - 1;
    }
  }
}

void Desk::offer_logged(const Node& node, const FindBlocks& asked, Index needed, Offers& offers) {
  const std::optional<storage::Position> committed = node.leads(asked.shard);
  if (!committed) return;
  storage::LogReader& log = log_of(node, asked.shard);
  const Index last = std::min(committed->index, log.last());
  // Otherwise the disk may still have entries that the leader has replaced.
  if (log.last_term() != committed->term || last < log.first()) return;

  const WallTime origin{asked.generation.origin_ns};
  Index next = replay_start(log, last, asked.span.from - origin, needed);
  for (const Offer& recorded : offers.blocks) {
    if (recorded.first > next || recorded.last < next || offers.choices[recorded.choice] != asked.federates)
      continue;
    if (recorded.sealed.to > asked.span.to) return;
    next = recorded.last + 1;
  }
  BlockMaker maker{spec_of(asked.generation, asked.shard), asked.federates, origin, most_block_bytes};
  std::deque<Block> blocks;
  const auto offer_all_but = [&](std::size_t left) {
    for (; blocks.size() > left; blocks.pop_front())
      add_offer(asked, {std::move(blocks.front().label)}, {}, offers);
  };
  for (; next <= last && (blocks.empty() || blocks.back().label.sealed.to <= asked.span.to); ++next) {
    if (node.leaving.stop_requested()) throw Error("it is leaving");
    maker.add(entry_at(log, next), blocks);
    offer_all_but(1);
  }
  offer_all_but(0);
  offers.reaches_present = next > last;
}

std::vector<Bytes> Desk::reply(const GetBlock& asked) {
  Sieve sieve{spec_of(asked.generation, asked.shard), asked.federates};
  std::vector<Bytes> batches;
  const auto add = [&](ByteView batch) { batches.push_back(std::move(sieve.sift(batch).batches.front())); };
  if (const Node* node = running(asked.generation); node != nullptr && asked.block.file.empty()) {
    storage::LogReader& log = log_of(*node, asked.shard);
    if (asked.block.first < log.first()) return {};
    for (Index index = asked.block.first; index <= asked.block.last; ++index) {
      const storage::Entry entry = entry_at(log, index);
      if (entry.thin) return {};
      add(*entry.payload);
    }
    return batches;
  }
  const fs::path file = shard_path(generation_path(box_, asked.generation), asked.shard) /
                        fs::path{asked.block.file}.filename();
  std::ranges::for_each(read_batches(file, asked.block.offset, block_seed(asked.generation, asked.shard)),
                        add);
  return batches;
}

std::optional<WallSpan> Desk::reply(const AddMark& asked) const {
  const BlackBoxSpec spec = node_ ? node_->spec() : BlackBoxSpec{};
  const bool records = !spec.federates.empty();
  // A node learns of the settings from its copies.
  if (!records && !(node_ && node_->is_standby())) throw Error("the federation has no [black_box]");
  if (records || fs::exists(box_)) add_mark(box_, asked.mark);
  return records ? std::optional{WallSpan{asked.mark.at, asked.mark.at}.widened(spec.around)} : std::nullopt;
}

}  // namespace tw::black_box
