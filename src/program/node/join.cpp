#include "node/join.hpp"

#include <thread>

#include "client/operator.hpp"
#include "config/load.hpp"
#include "folder/files.hpp"
#include "folder/packed_file.hpp"
#include "node/create.hpp"
#include "node/fit.hpp"
#include "node/identity.hpp"
#include "storage/fresh_mount.hpp"

namespace tw::node {
namespace {

/// Its making was cut short, so it has no log.
bool is_half_made(const std::filesystem::path& path) {
  return exists(path / folder::lock_file) && !folder::is_data_folder(path) &&
         std::ranges::none_of(storage::contents_of(path),
                              [&](const std::string& name) { return is_directory(path / name); });
}

class RunningFederation {
 public:
  RunningFederation(const Options& options, const Cluster& filed)
      : options_(options),
        operator_(others_in(filed, options.name),
                  {.timeout = std::chrono::seconds{5}, .identity = identity_of(options)}) {
    const protocol::StoredPlan stored = operator_.fetch_plan();
    identity_ = parse_ticket(stored.ticket);
    plan_ = folder::unpack<Plan>(stored.file, stored.fingerprint, "the running plan");
  }

  [[nodiscard]] const folder::Identity& identity() const { return identity_; }
  [[nodiscard]] bool is_outdated() const { return operator_.is_outdated(); }

  /// `none` if it has no node of that name yet.
  NodeId look_up() {
    known_ = operator_.fetch_nodes();
    return with_nodes(plan_.cluster, known_.list).find(options_.name);
  }

  [[nodiscard]] bool is_retired(NodeId node) const {
    return with_nodes(plan_.cluster, known_.list).nodes[node].retired;
  }

  /// A folder may be missing because its disk is not mounted, so none that may have a copy is replaced
  /// unasked. Nothing if a shard has no leader to tell.
  std::optional<bool> is_new(NodeId node) {
    if (node < plan_.cluster.nodes.size()) return false;
    std::vector<ShardId> shards;
    for (const ShardHomes& shard : known_.list.shards) {
      if (std::ranges::count(shard.all(), node) > 0) shards.push_back(shard.shard);
    }
    const client::Survey survey = operator_.survey(shards, known_.list.version);
    const auto names_it = [node](const client::CopyState& copy) {
      return copy.status && std::ranges::count(copy.status->holders, node) > 0;
    };
    std::optional<bool> answer = true;
    for (const ShardId id : shards) {
      const client::ShardState& shard = survey.shards[id];
      const client::CopyState* leader = shard.leader();
      if (leader != nullptr ? names_it(*leader) : std::ranges::any_of(shard.copies, names_it)) return false;
      if (leader == nullptr) answer.reset();
    }
    return answer;
  }

  void make_folder(NodeId node) const {
    folder::Kit kit = folder::Packer{plan_, identity_.plan_fingerprint}.kit_for(node, known_);
    kit.modules = std::make_shared<const folder::Modules>();  // Its first start takes them from a peer.
    storage::make_directory(options_.data);
    folder::DataFolder::create_replacement(options_.data / options_.name, kit, identity_);
  }

 private:
  static std::vector<std::string> others_in(const Cluster& filed, const std::string& name) {
    std::vector<std::string> addresses;
    for (const NodeSpec& node : filed.nodes) {
      if (node.name != name) addresses.push_back(client::Address{node.host, node.port}.text());
    }
    return addresses;
  }

  const Options& options_;
  client::Operator operator_;
  folder::Identity identity_;
  Plan plan_;
  KnownNodes known_;
};

/// Once it has reached the federation, it waits through any stop, change or outage of that.
class Newcomer {
 public:
  Newcomer(const Options& options, const Cluster& filed)
      : options_(options), filed_(filed), federation_(std::make_unique<RunningFederation>(options, filed)) {}

  void join() {
    std::optional<bool> is_new = ask();
    for (; !is_new.has_value(); is_new = ask()) std::this_thread::sleep_for(std::chrono::milliseconds{200});
    if (*is_new) federation_->make_folder(node_);
  }

 private:
  /// Whether it is new. Nothing if it must wait.
  std::optional<bool> ask() try {
    if (!federation_) federation_ = std::make_unique<RunningFederation>(options_, filed_);
    node_ = federation_->look_up();
    if (node_ == none) {
      say("waits to be added by `tagwarden apply`, with a cluster file that has it");
      return std::nullopt;
    }
    if (federation_->is_retired(node_)) {
      throw Error(
          "{} is retired for good. A new node needs a new name. If a shard still waits for this one, use "
          "`tagwarden init --replace`",
          options_.name);
    }
    const std::optional<bool> is_new = federation_->is_new(node_);
    if (!is_new.has_value())
      say("waits for its shards to have leaders, which can say whether it is new. If it has lost its disk, "
          "use `tagwarden init --replace`");
    return is_new;
  } catch (const ClientError& error) {
    if (!federation_ || !federation_->is_outdated()) say(fmt::format("goes on waiting: {}", error.what()));
    federation_.reset();
    return std::nullopt;
  }

  void say(const std::string& state) {
    if (std::exchange(said_, state) != state) fmt::print(stderr, "{} {}\n", options_.name, state);
  }

  const Options& options_;
  const Cluster& filed_;
  std::unique_ptr<RunningFederation> federation_;
  NodeId node_ = none;
  std::string said_;
};

}  // namespace

void join_if_new(const Options& options) try {
  const std::filesystem::path path = options.data / options.name;
  if (!storage::is_vacant(path) && !is_half_made(path)) return;
  const Cluster filed = config::read_cluster(options.cluster);
  if (filed.find(options.name) == none || filed.nodes.size() < movable_copies) return;
  Newcomer{options, filed}.join();
} catch (const ClientError& error) {
  throw Error("{}. A new node needs none, but must reach one in its cluster file: {}",
              describe_missing_folder(options.data / options.name), error.what());
}

void replace_from_running_nodes(const Options& options, const folder::Identity& expected) try {
  RunningFederation federation{options, config::read_cluster(options.cluster)};
  if (federation.identity() != expected)
    throw Error("the running nodes have another ticket: {}", to_ticket(federation.identity()));
  const NodeId node = federation.look_up();
  if (node == none) throw Error("the federation has no node named \"{}\"", options.name);
  federation.make_folder(node);
} catch (const ClientError& error) {
  throw Error("{}. Without running nodes, give the federation file or --pack", error.what());
}

}  // namespace tw::node
