#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/code_store.hpp"
#include "history/batch.hpp"
#include "model/pools.hpp"
#include "order/member.hpp"
#include "order/shared_shelf.hpp"
#include "order/user_code.hpp"
#include "skew/anchor_book.hpp"

namespace tw::order {

/// Where one channel's messages go within the shard.
struct Reader {
  Input* input = nullptr;
  std::uint32_t federate = 0;
  Delay delay;
  FanIn* fan_in = nullptr;
};

struct ChannelState {
  std::span<const Reader> readers;
  std::uint32_t writer = none;  // None for a channel from another shard.
  std::uint32_t loop = none;
  std::uint64_t messages = 0;  // Kept across restarts only in a loop.
  Tag frontier;
  history::Spot last_payload{};
  bool exported = false;
  bool awaited = false;  // It is exported on a link whose parcels do not wait anyway.
  bool feeds_sink = false;
  bool subscribed = false;  // A client has read it under this leader.
  bool moved = false;       // It is exported, and its frontier has not been collected since it last moved.
};

/// Federates whose code must not run, with the reasons.
using Barred = std::map<std::uint32_t, Failure>;

struct SavedState {
  Bytes bytes;
  std::uint32_t version = 0;
};

/// How fast a backlog of tardy messages goes to a handler.
struct TardyPace {
  /// They wait while the handler's pending actions are at this.
  ActionLoad most_stamped = history::most_actions;
  /// Of those that have waited, in one sweep.
  ActionLoad portion{256, std::size_t{1} << 20U};

  [[nodiscard]] bool has_room(const Member& member) const {
    return !member.quarantined && !member.awaits_code && member.stamped_actions.is_under(most_stamped);
  }
};

/// Whether the two agree in all on which the plan and the stored messages depend.
bool same_interface(const abi::TypeInfo& one, const abi::TypeInfo& other);

/// Throws Error if the types that the shard takes from the catalog are not those that it was planned with.
void check_types(const ShardSpec& spec, const abi::Catalog& catalog, const CodeStore* codes = nullptr);

/// A shard's federates and their queues. The engine moves it forward live; a replay moves it the same way
/// from the log.
class State {
 public:
  /// The state before the first entry. Throws Error if the catalog's types do not fit the spec.
  /// `shelf` and `codes` outlive it. With `codes`, the catalog serves only for devices, and the log names the
  /// other modules (see binding.hpp). With none, the catalog stands in for them all.
  State(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf, const Barred& barred = {},
        CodeStore* codes = nullptr);
  ~State();
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  /// Runs some of a federate's code, and returns why it failed if it did.
  template <class Call>
  std::optional<Failure> attempt(std::uint32_t federate, Call&& call) {
    return attempt(federate, members[federate].instance, call);
  }
  /// The same with another instance than the member's.
  template <class Call>
  std::optional<Failure> attempt(std::uint32_t federate, std::unique_ptr<abi::Instance>& instance,
                                 Call&& call) {
    std::optional<Failure> failure = order::attempt(members[federate].id, instance, call);
    if (failure && failure->interrupted && interrupted != nullptr) [[unlikely]]
      interrupted->emplace(federate, *failure);
    return failure;
  }

  /// After `attempt`: whether suspect memory may have shaped its outcome, which must then have no effect. The
  /// federate is held, with nothing logged, for the next process to go on with. A crash still counts, or a
  /// bank with one bug would cost a restart for each member.
  bool voids(std::uint32_t federate, const std::optional<Failure>& failure) {
    if (!memory_suspect.load(std::memory_order_relaxed) || (failure && failure->abandoned)) [[likely]]
      return false;
    if (is_throwaway) return false;
    return members[federate].quarantined = true;
  }

  /// What the plan or the last `apply` gives a federate.
  [[nodiscard]] const Maxwait& maxwait_of(std::uint32_t federate) const {
    return own_settings[federate] ? own_settings[federate]->maxwait : spec.federates[federate].maxwait;
  }

  /// Moves a timer to its first tick at or after `until` that is in no gap.
  void advance_timer(Timer& timer, Time until) const;
  [[nodiscard]] Channel first_import() const { return channels.size() - logged_frontiers.size(); }
  Tag& logged_frontier(Channel channel) { return logged_frontiers.at(channel - first_import()); }
  void set_stop(const history::StopAt& note);
  void add_gap(const history::Gap& gap);
  void end_stream(Member& member);
  /// Marks its state as lost, for the engine to quarantine.
  void mark_broken(std::uint32_t federate, Tag tag, const Failure& failure);
  void mark_broken(const history::Quarantine& note);
  void quarantine(const history::Quarantine& note);
  void release(std::uint32_t federate);

  const ShardSpec& spec;
  SharedShelf shelf;  // For long backlogs.
  PayloadPool pool;
  TardyPace pace;
  Barred* interrupted = nullptr;  // The copy's list of those that ran out of time, which outlasts this.
  bool is_throwaway = false;      // None of its steps is logged, so they go on when memory is suspect.
  std::vector<Member> members;
  std::vector<ChannelState> channels;
  skew::AnchorBook anchors{spec};
  Time ceiling{};  // See `set_ceiling`.
  std::optional<Tag> stop;
  Time stop_made = forever;  // These two are as in history::StopAt.
  bool stop_requested = false;
  std::vector<history::Gap> gaps;
  /// For each channel from another shard, the last frontier that the log holds.
  std::vector<Tag> logged_frontiers = std::vector<Tag>(spec.all_channels() - spec.own_channels());
  const Pools pools{spec};
  std::set<std::uint32_t> new_tenures;  // Seats' first ports, until their subscribers have been looked at.
  std::map<std::uint32_t, history::Tenure> tenures;  // Of seats' members, and of ports that have signed off.
  /// For each input of a vacant federate that keeps messages: the first one's tag, the federate and the
  /// input.
  std::set<std::tuple<Tag, std::uint32_t, std::uint32_t>> kept_for_holders;
  std::vector<std::uint32_t> spares_that_miss;  // From the first message of each, until a leader has said so.
  std::map<std::uint32_t, history::Quarantine> quarantined;
  std::map<std::uint32_t, history::Quarantine> broken;
  CodeStore* const codes;
  std::vector<history::Schedule> schedules;
  std::vector<CodeDigest> digests;  // As in a Checkpoint.
  /// What `find_type` has found for a planned type. Null if that does not fit.
  std::map<std::pair<const abi::Catalog*, const abi::TypeInfo*>, const abi::Type*> found_types;
  std::set<std::uint32_t> stood_in;         // Their instances are a stand-in's.
  std::map<std::uint32_t, CodeId> lacking;  // Broken for want of that code, until the log has their state.
  /// For each federate that logs its state, the last that it logged. Its instance may be a batch ahead.
  /// For any other, its state while it has no instance. With neither, it has yet to start.
  std::vector<std::optional<SavedState>> logged;
  std::vector<Facts> state_facts;                                   // As in a Checkpoint.
  std::vector<std::unique_ptr<history::OwnSettings>> own_settings;  // Null: it has the plan's.
  bool has_leeway = false;                                          // Some federate's maxwait has, or had.

 private:
  void add_member(const FederateSpec& federate);
  void wire_channels();

  std::vector<MemberType> types_;
  std::vector<Input> inputs_;
  std::vector<Timer> timers_;
  std::vector<Output> outputs_;
  std::vector<Reader> readers_;
};

}  // namespace tw::order
