#include "node/deliberation.hpp"

#include <fmt/format.h>

#include "base/random.hpp"
#include "change/change.hpp"
#include "node/logging.hpp"
#include "node/proposal.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;
using change::Step;
using Wants = FileWatch::Wants;

constexpr Duration between_questions = 5ms;
/// To give up on a node too soon costs only work, so this is short.
constexpr Duration patience_with_silence = 1s;

}  // namespace

Deliberation::Deliberation(const change::PendingChange& pending, ChangePeers& peers, Options options)
    : order_(pending.order),
      peers_(peers),
      options_(std::move(options)),
      patience_(options_.needs_every_node ? protocol::change_lease : patience_with_silence),
      // There may be hundreds of other nodes.
      watch_(peers, order_, options_.self,
             {is_keeper() ? between_questions : Duration{500ms}, 2 * between_questions, patience_}),
      process_(random_number() | 1U),
      standing_{.is_combining = pending.stage == change::PendingChange::Stage::combining} {
  if (!is_keeper()) return;
  if (const std::string name = change::standing_name(order_, options_.self); offered_.has(name))
    standing_ = folder::load<change::Standing>(offered_.path_of(name), order_.id);
  standing_.is_current = options_.is_current;
  store_standing();
}

void Deliberation::store_standing() const {
  folder::store(offered_.path_of(change::standing_name(order_, options_.self)), standing_, order_.id);
}

change::Verdict Deliberation::reach_verdict() {
  const std::string name = change::verdict_name(order_);
  std::optional<change::Verdict> verdict;
  if (offered_.has(name)) verdict = folder::load<change::Verdict>(offered_.path_of(name), order_.id);
  while (!verdict) {
    verdict = watch_.verdict(standing_);
    if (!verdict && is_keeper()) verdict = take_step();
    if (!verdict) peers_.turn(between_questions);
    warn_of_silence();
  }
  if (verdict->kind == change::Verdict::Kind::made) fetch_own_part(verdict->proposal);
  // Also if an earlier process stored it, since that may have ended before its sync.
  folder::store(offered_.path_of(name), *verdict, order_.id);
  decided_at_ = peers_.now();
  return std::move(*verdict);
}

void Deliberation::fetch_own_part(std::uint64_t proposal) {
  change::release_room(options_.folder, order_.id, change::RoomFor::parts);
  const std::string part = change::part_name(order_, proposal, options_.self);
  std::size_t holder = 0;
  for (; !fetch(part, holder); holder = (holder + 1) % order_.keepers()) {
    peers_.turn(between_questions);
    warn_of_silence();
  }
  // A keeper that was too late to vote may yet be the last from which another node can get its part.
  if (is_keeper()) fetch_proposal(proposal, holder);
}

void Deliberation::warn_of_silence() {
  for (std::size_t node = 0; node < order_.keepers() && peers_.now() > 5s; ++node) {
    if (watch_.is_silent(node) && warned_of_.insert(node).second)
      spdlog::warn("the change is not finished, and {} does not answer", name_of(node));
  }
}

std::optional<change::Verdict> Deliberation::take_step() {
  // Two keepers that cannot hear each other would otherwise depose each other for ever.
  const Duration term = patience_ * (1U << std::min(standing_.round.count, 8U)) / 2;
  const Step step = change::next_step(watch_.keepers(standing_), options_.self, process_,
                                      peers_.now() - joined_at_ >= term);
  switch (step.kind) {
    case Step::Kind::wait:
      return std::nullopt;
    case Step::Kind::decide:
      return folder::load<change::Verdict>(
          offered_.path_of(change::proposal_name(order_, step.vote.proposal)), order_.id);
    case Step::Kind::join:
      standing_.round = step.vote.round;
      joined_at_ = peers_.now();
      break;
    case Step::Kind::propose:
      make_proposal(step.vote.round);
      break;
    case Step::Kind::accept:
      if (!fetch_proposal(step.vote.proposal, step.holder)) return std::nullopt;
      standing_.vote = step.vote;
  }
  store_standing();
  return std::nullopt;
}

void Deliberation::make_proposal(change::Round round) {
  const std::uint64_t proposal = random_number() | 1U;
  change::Verdict verdict{.proposal = proposal};
  std::optional<std::vector<change::Export>> exports;
  try {
    // The new code's migrations may be why, and must not end one keeper after another.
    if (const auto lost = standing_.is_combining ? options_.self : watch_.lost_in_combining())
      throw Error("{} ended while it combined the nodes' data", name_of(*lost));
    exports = gather_exports();
    if (!exports) return;
  } catch (const Error& error) {
    verdict.obstacles = {error.what()};
  }
  change::release_room(options_.folder, order_.id, change::RoomFor::parts);
  if (exports) {
    standing_.is_combining = true;
    store_standing();
    verdict = propose(order_, proposal, std::move(*exports), options_.folder, options_.pack);
  }
  folder::store(offered_.path_of(change::proposal_name(order_, proposal)), verdict, order_.id);
  standing_.is_combining = false;
  standing_.vote = {round, proposal};
}

bool Deliberation::is_overtaken() const {
  return watch_.verdict(standing_) || std::ranges::any_of(watch_.keepers(standing_), [&](const auto& keeper) {
           return keeper.standing && keeper.standing->round > standing_.round;
         });
}

std::optional<std::vector<change::Export>> Deliberation::gather_exports() {
  const std::string name = change::export_name(order_);
  std::vector<change::Export> exports;
  std::set<std::size_t> lacking;
  std::map<std::size_t, FileWatch> awaited;
  const auto take = [&](std::size_t node, ByteView file) {
    if (file.empty()) return;
    exports.push_back(
        folder::unpack<change::Export>(file, change::export_seed, "the export of " + name_of(node)));
    lacking.erase(node);
  };
  for (std::size_t node = 0; node < order_.nodes.size(); ++node) {
    lacking.insert(node);
    if (node != options_.self)
      awaited.try_emplace(node, peers_, node, name, Wants::content, between_questions);
  }
  take(options_.self, folder::read_file(offered_.path_of(name)));

  const auto is_given_up = [&](const auto& each) { return watch_.is_silent(each.first); };
  const auto is_lost = [](const auto& each) { return each.second.silence() > protocol::change_lease; };
  change::Coverage coverage = change::Coverage::too_few;
  std::size_t judged = 0;
  for (Duration came_at = peers_.now(); !lacking.empty(); peers_.turn(between_questions)) {
    if (is_overtaken()) return std::nullopt;
    for (auto each = awaited.begin(); each != awaited.end();) {
      if (!each->second.file) {
        ++each;
        continue;
      }
      take(each->first, *each->second.file);
      each = awaited.erase(each);
      came_at = peers_.now();
    }
    if (lacking.empty()) break;
    if (peers_.now() - came_at < patience_ && !std::ranges::all_of(awaited, is_given_up)) continue;
    const auto lacking_keepers = std::distance(lacking.begin(), lacking.lower_bound(order_.keepers()));
    if (!options_.needs_every_node && std::exchange(judged, exports.size()) != exports.size() &&
        std::cmp_less(2 * lacking_keepers, order_.keepers()))
      coverage = change::coverage_of(exports);
    if (coverage == change::Coverage::enough) break;
    if (coverage == change::Coverage::doubtful || std::ranges::all_of(awaited, is_lost))
      throw Error("{} did not stop for it, or could not export its folder", name_of(*lacking.begin()));
  }
  return exports;
}

bool Deliberation::fetch_proposal(std::uint64_t proposal, std::size_t holder) {
  change::release_room(options_.folder, order_.id, change::RoomFor::parts);
  const std::string name = change::proposal_name(order_, proposal);
  if (!fetch(name, holder)) return false;
  if (folder::load<change::Verdict>(offered_.path_of(name), order_.id).kind != change::Verdict::Kind::made)
    return true;
  for (std::size_t node = 0; node < order_.nodes.size(); ++node) {
    if (!fetch(change::part_name(order_, proposal, node), holder)) return false;
  }
  return fetch(change::result_name(order_, proposal), holder);
}

bool Deliberation::fetch(const std::string& name, std::size_t holder) {
  if (offered_.has(name)) return true;
  if (holder == options_.self || !watch_.answers(holder)) return false;
  FileWatch download{peers_, holder, name, Wants::content, between_questions};
  while (!download.file && !download.has_hung_up() && !download.is_missing()) {
    if (download.silence() > patience_with_download_) {
      patience_with_download_ *= 2;  // The line may only be slow.
      return false;
    }
    peers_.turn(between_questions);
  }
  if (download.file) folder::write_file(offered_.path_of(name), *download.file);
  return download.file.has_value();
}

void Deliberation::linger() {
  std::map<std::size_t, FileWatch> others;
  for (std::size_t node = 0; node < order_.nodes.size() && is_keeper(); ++node) {
    if (node != options_.self)
      others.try_emplace(node, peers_, node, change::verdict_name(order_), Wants::presence,
                         between_questions);
  }
  const auto is_done = [&](const auto& each) {
    return each.second.file || each.second.has_hung_up() || watch_.is_silent(each.first);
  };
  while (!std::ranges::all_of(others, is_done) && peers_.now() - decided_at_ < patience_)
    peers_.turn(between_questions);
}

}  // namespace tw::node
