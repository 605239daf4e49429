#pragma once

// A leader's part in live settings. It asks the decider for later versions by itself, so a change that has
// been decided reaches every shard whatever becomes of `apply`.

#include "shard/serve/sink_feed.hpp"
#include "shard/settings/ingress_types.hpp"
#include "shard/settings/settings_desk.hpp"

namespace tw::shard {

template <class Request>
concept SettingsRequest = boost::mp11::mp_contains<
    boost::mp11::mp_list<protocol::GetSettings, protocol::ProposeSettings, protocol::HoldForSettings,
                         protocol::DecideSettings, protocol::RaiseLevel>,
    Request>::value;

class SettingsKeeper {
 public:
  /// `wake` is called once settings have changed.
  SettingsKeeper(const LeaderParts& parts, order::Engine& engine, const SinkFeed& sinks,
                 IngressTypes& ingress, Tables& tables, Index epoch, std::function<void()> wake);

  void serve(ClientId client, const protocol::GetSettings& asked);
  void serve(ClientId client, const protocol::ProposeSettings& asked);
  void serve(ClientId client, const protocol::HoldForSettings& asked);
  void serve(ClientId client, const protocol::DecideSettings& asked);
  void serve(ClientId client, const protocol::RaiseLevel& asked);

  /// These two throw DecodeError.
  void on_question(WorkerAddress from, ShardId its_shard, const SettingsQuestion& question);
  void on_answer(const SettingsAnswer& answer);

  /// Call four times a second while the leader serves.
  void review();
  /// Logs a portion of what it has heard. Call it while the leader may log. Returns when to call it again.
  Duration poll(Duration now);

  [[nodiscard]] const history::ShardSettings& logged() const { return settings_; }
  /// An `apply` has begun to change this shard, or one whose settings this shard decides, and has not
  /// finished.
  [[nodiscard]] bool is_changing() const;
  /// It logs no Rebind before it has the module, so that no federate waits for a file. This gives one that
  /// has been awaited for longer than a fetch takes, since a handover for it would hold federates up too.
  [[nodiscard]] std::optional<CodeId> overdue_module() const;
  void describe(protocol::ShardStatus& status) const;

 private:
  /// A later version, which is being logged.
  struct Incoming {
    std::uint64_t version = 0;
    history::SharedSettings shared;
    std::vector<history::NewSettings> left;
    std::vector<std::uint32_t> in_use{};  // Spares.
  };

  void ask();
  /// The first time that a release may still give another binding.
  [[nodiscard]] Time first_open_time(std::uint32_t federate) const;
  [[nodiscard]] std::vector<history::Rebind> rebinds_for(const history::NewSettings& settings) const;
  /// Logs the fields that its types have gained, before any step or message can have them.
  void take_fields();
  void raise_level(std::uint32_t level);
  /// Returns false, having logged nothing, if a module is not at hand.
  bool take(history::NewSettings& settings);
  [[nodiscard]] bool needs_answer() const {
    return settings_.hold || settings_.version < wanted_ || ingress_.is_in_doubt();
  }
  [[nodiscard]] std::optional<std::string> objection_to(const protocol::HoldForSettings& asked) const;
  /// Refuses the request unless this shard decides.
  bool decides_for(ClientId client);

  const LeaderParts& parts_;
  order::Engine& engine_;
  const SinkFeed& sinks_;
  IngressTypes& ingress_;
  Index epoch_;
  Tables& tables_;
  history::ShardSettings& settings_ = tables_.settings;
  SettingsDesk desk_;
  std::function<void()> wake_;
  std::optional<CodeId> awaited_module_;
  Duration awaited_since_ = forever;
  std::optional<Incoming> incoming_;
  std::vector<TypeFacts> incoming_fields_;
  std::uint64_t doubts_answered_ = 0;  // They are settled once those fields are logged.
  history::Proposal ended_before_;     // As in the answers so far, whose versions are logged or incoming.
  /// A release cannot run below its lowest, so a log that a stop has left there is raised at once.
  std::uint32_t decided_level_ = own_build().levels.lowest;
  Duration look_for_code_at_ = Duration::min();
  Duration ask_at_ = Duration::min();
  std::uint64_t wanted_ = 0;  // An `apply` has said that this version is decided.
  int unanswered_ = 0;        // In reviews.
};

}  // namespace tw::shard
