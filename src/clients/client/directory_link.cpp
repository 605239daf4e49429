#include "client/directory_link.hpp"

#include <fmt/core.h>

#include <set>

#include "client/handshake_pace.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_calls = 50ms;
constexpr Duration head_start_once_heard = 2s;
constexpr Duration overdue = 1s;
constexpr Duration between_probes = 1s;
constexpr Duration between_idle_probes = 15s;
constexpr Duration between_idle_calls = 4s;
constexpr std::size_t failures_shown = 3;

void check(const protocol::Overview& overview) {
  if (std::ranges::any_of(overview.session_homes,
                          [&](ShardId home) { return home >= overview.shards.size(); }))
    throw DecodeError("sessions have their home on no known shard");
  for (const protocol::ShardEntry& shard : overview.shards) {
    const auto unknown = [&](NodeId node) { return node >= overview.nodes.size(); };
    if (shard.copies.empty() || std::ranges::any_of(shard.copies, unknown) ||
        std::ranges::any_of(shard.spares, unknown)) {
      throw DecodeError("a shard is on no known node");
    }
  }
}

protocol::NodeChanges as_changes(const protocol::Overview& overview) {
  protocol::NodeChanges all{.version = overview.nodes_version};
  for (NodeId node = 0; node < overview.nodes.size(); ++node)
    all.nodes.push_back({node, overview.nodes[node]});
  for (ShardId shard = 0; shard < overview.shards.size() && all.version > 0; ++shard)
    all.shards.push_back({shard, overview.shards[shard].copies, overview.shards[shard].spares});
  return all;
}

}  // namespace

DirectoryLink::DirectoryLink(boost::asio::io_context& io, const std::vector<Address>& seeds,
                             std::shared_ptr<trust::Credentials> credentials, Handlers handlers,
                             std::optional<Levels> levels)
    : io_(io),
      credentials_(std::move(credentials)),
      levels_(levels),
      handlers_(std::move(handlers)),
      seeds_(seeds),
      alarm_(io, [this] { tick(); }) {
  for (const Address& seed : seeds) candidates_.push_back({.address = seed});
  alarm_.set({});
}

void DirectoryLink::ask(protocol::Question question, std::function<void(protocol::Answer)> answered) {
  if (chosen_) candidates_[*chosen_].connection->send(question);
  pending_.push_back({std::move(question), std::move(answered)});
  if (pending_.size() == 1) waiting_since_ = steady_now();
  if (pending_.size() > 1 && (chosen_ || pending_.size() > 2 || pending_.front().answered)) return;
  alarm_.set(between_calls);
}

void DirectoryLink::await_exit(bool awaited) {
  if (!std::exchange(awaits_exit_, awaited) && awaited) alarm_.set({});
}

std::vector<Address> DirectoryLink::unlisted_seeds() const {
  std::set<Address> unlisted{seeds_.begin(), seeds_.end()};
  for (const protocol::NodeEntry& node : topology().nodes) unlisted.erase({node.host, node.port});
  return {unlisted.begin(), unlisted.end()};
}

void DirectoryLink::correct(NodeId node, const Address& seed) {
  corrections_[{node, topology_->address_of(node)}] = seed;
  topology_->nodes[node].host = seed.host;
  topology_->nodes[node].port = seed.port;
}

void DirectoryLink::probe() {
  const auto is_probe = [](const Pending& pending) { return !pending.answered; };
  if (steady_now() - probed_at_ < between_probes / 4 || std::ranges::any_of(pending_, is_probe)) return;
  probed_at_ = steady_now();
  ask(protocol::GetNodeChanges{digest_}, nullptr);
}

void DirectoryLink::take(const protocol::NodeChanges& changes) {
  if (std::exchange(digest_, changes.digest) == changes.digest && changes.nodes.empty()) return;
  topology_->take(changes);
  std::set<Address> known;
  for (const Candidate& candidate : candidates_) known.insert(candidate.address);
  for (const auto& [id, node] : changes.nodes) {
    if (!node.retired && known.insert({node.host, node.port}).second)
      candidates_.push_back({.address = {node.host, node.port}});
  }
  for (const auto& [listed, seed] : corrections_) {
    if (topology_->address_of(listed.first) == listed.second) correct(listed.first, seed);
  }
}

std::string DirectoryLink::trouble() const {
  std::string text;
  for (const Candidate& candidate :
       std::span(candidates_).first(std::min(failures_shown, candidates_.size()))) {
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", candidate.address.text(),
                        candidate.failure.empty() ? "no answer" : candidate.failure);
  }
  if (candidates_.size() > failures_shown)
    text += fmt::format("; and {} more", candidates_.size() - failures_shown);
  return fmt::format("no node answers ({})", text);
}

void DirectoryLink::tick() {
  if (topology_ && topology_->outdated) {
    for (const Pending& pending : std::exchange(pending_, {})) {
      if (pending.answered) pending.answered(protocol::Unknown{outdated_client});
    }
    return;
  }
  const Duration waited = steady_now() - waiting_since_;
  if (chosen_ && pending_.empty()) {
    // Only this node would tell of a stop, so it must not freeze unnoticed.
    const Duration left = probed_at_ + (awaits_exit_ ? between_probes : between_idle_probes) - steady_now();
    return left > 0s ? alarm_.set(left) : probe();
  }
  if (chosen_) {
    Candidate& asked = candidates_[*chosen_];
    if (asked.limit.gives_up_on(*asked.connection, std::min(waited, asked.connection->silence())))
      drop(*chosen_, "");
  }
  const Duration queued = 2 * HandshakePace::of(io_).recent_wait();
  const auto may_soon_answer = [queued](const Candidate& other) {
    if (!other.connection || !other.connection->reached()) return false;
    return other.connection->silence() < (other.connection->has_spoken()
                                              ? head_start_once_heard
                                              : std::clamp(queued, head_start, head_start_once_heard));
  };
  const auto is_awaited = [](const Pending& pending) { return pending.answered != nullptr; };
  // A fleet that has lost its leaders asks all the time whether they have moved.
  if (topology_ && !chosen_ && !awaits_exit_ && !pending_.empty() &&
      std::ranges::none_of(pending_, is_awaited)) {
    if (calls_ >= candidates_.size()) {
      calls_ = 0;
      next_round_at_ = instant_in(jittered(between_idle_calls));
    }
    if (steady_now() < next_round_at_) return alarm_.set_for(next_round_at_);
  }
  if (!chosen_ && std::ranges::none_of(candidates_, may_soon_answer))
    call((first_ + calls_++) % candidates_.size());
  if (waited > overdue && (!topology_ || std::ranges::any_of(pending_, is_awaited)))
    handlers_.troubled(trouble());
  if (is_idle()) return alarm_.set(jittered(between_idle_calls));
  // A node that has taken the call may be loading a large plan, and each further call sets another doing so.
  const auto is_busy = [](const Candidate& other) { return other.connection && other.connection->reached(); };
  const auto busy = chosen_ ? 0 : std::ranges::count_if(candidates_, is_busy);
  alarm_.set(std::min(between_calls * (1 + busy * busy), overdue));
}

void DirectoryLink::call(std::size_t candidate) {
  std::unique_ptr<Connection>& connection = candidates_[candidate].connection;
  if (connection && !candidates_[candidate].limit.gives_up_on(*connection, connection->silence())) return;
  candidates_[candidate].called_at = boot_time();
  connection = std::make_unique<Connection>(
      io_, candidates_[candidate].address, protocol::DirectoryPurpose{}, credentials_,
      topology_ ? &*topology_ : nullptr,
      Connection::Handlers{
          .frame = [this,
                    candidate](ByteView frame) { on_answer(candidate, from_bytes<protocol::Answer>(frame)); },
          .closed = [this, candidate](const std::string& cause) { drop(candidate, cause); }},
      levels_);
  connection->send(protocol::Question{protocol::Describe{}});
}

void DirectoryLink::on_answer(std::size_t candidate, protocol::Answer answer) {
  if (const auto* exiting = std::get_if<protocol::Exiting>(&answer)) {
    handlers_.exiting(exiting->outcome);
  } else if (auto* overview = std::get_if<protocol::Overview>(&answer); overview != nullptr && !chosen_) {
    adopt(candidate, std::move(*overview));
  } else if (candidate == chosen_ && !pending_.empty()) {
    const Pending pending = std::move(pending_.front());
    pending_.pop_front();
    waiting_since_ = steady_now();
    if (pending.answered) return pending.answered(std::move(answer));
    if (const auto* changes = std::get_if<protocol::NodeChanges>(&answer)) take(*changes);
  }
}

void DirectoryLink::adopt(std::size_t candidate, protocol::Overview overview) {
  check(overview);
  chosen_ = candidate;
  is_turned_away_ = false;
  candidates_[candidate].failure.clear();
  candidates_[candidate].limit.expect(boot_time() - candidates_[candidate].called_at);
  for (std::size_t other = 0; other < candidates_.size(); ++other) {
    if (other != candidate) candidates_[other].connection.reset();
  }
  Connection& connection = *candidates_[candidate].connection;
  for (const Pending& pending : pending_) connection.send(pending.question);
  const protocol::NodeChanges all = as_changes(overview);
  if (topology_) return take(all);
  const protocol::Welcome& welcome = connection.welcome();
  topology_ = Topology{std::move(overview), welcome.federation, welcome.plan,
                       welcome.origin,      credentials_,       welcome.generation};
  topology_->levels = levels_;
  take(all);
  handlers_.ready({candidates_[candidate].called_at, boot_time(), welcome.now}, !welcome.is_unconfirmed);
}

void DirectoryLink::drop(std::size_t candidate, const std::string& failure) {
  candidates_[candidate].refused = candidates_[candidate].connection->refused();
  candidates_[candidate].connection.reset();
  candidates_[candidate].failure = failure;
  if (candidates_[candidate].refused && !chosen_) is_turned_away_ = true;
  if (!topology_ && std::ranges::all_of(candidates_, &Candidate::refused)) handlers_.shut_out();
  if (candidate == chosen_) {
    chosen_.reset();
    std::erase_if(pending_, [](const Pending& pending) { return !pending.answered; });
    first_ = candidate + 1;
    calls_ = 0;
    alarm_.set(is_idle() ? jittered(between_idle_calls) : between_calls);
  } else if (calls_ < candidates_.size()) {
    alarm_.set({});  // The first round hurries past nodes that are plainly down.
  }
}

}  // namespace tw::client
