#pragma once

#include <optional>
#include <set>
#include <vector>

#include "audit/arrivals.hpp"
#include "audit/content_check.hpp"
#include "audit/delivery_check.hpp"
#include "audit/hold_check.hpp"
#include "audit/link_check.hpp"
#include "audit/order_check.hpp"
#include "audit/reader_check.hpp"
#include "audit/schedule_check.hpp"
#include "audit/tardy_check.hpp"
#include "audit/tenure_check.hpp"
#include "old_formats/translator.hpp"
#include "storage/log.hpp"

namespace tw::audit {

/// Walks one shard's history and shows each record to the checkers that it concerns. Where the history has
/// been trimmed, a federate is judged from its first snapshot after a checkpoint.
class ShardCheck {
 public:
  /// The links stand in the order of the spec's. `never_times_out` has a flag for each federate.
  ShardCheck(const ShardSpec& spec, const std::vector<LinkCheck*>& inbound,
             const std::vector<LinkCheck*>& outbound, std::vector<bool> never_times_out);

  void feed(const storage::Entry& entry);
  /// Whether this shard decides stops, and says that what the last one left waits only for clients.
  [[nodiscard]] bool stop_awaits_clients() const { return stop_awaits_clients_; }
  /// Its work through the stop tag may be pending.
  void excuse(std::uint32_t federate) { excused_.insert(federate); }
  /// With `stop_completed`, everything else through the stop tag must be done.
  void finish(bool stop_completed, Findings& findings);

  /// `sent` is the last message on an import. Flags it if it is still on its way and can only be lost.
  void expect(Channel import, Tag sent, bool stop_completed, Findings& findings);
  [[nodiscard]] std::optional<Tag> last_message(Channel channel) const { return content_.last_tag(channel); }

 private:
  struct Outbound {
    LinkCheck* link = nullptr;
    Shipment shipment;
  };

  /// A message, until the records that might call it tardy have been read.
  struct Undecided {
    const Route* route = nullptr;
    Tag tag;
    std::uint64_t fingerprint = 0;
    Time arrived{};
    bool overtaken = false;
  };

  void start_over(Index entry);
  void on(const history::ClockReading& reading) { scene_.clock = reading.now; }
  void on(const history::Step& step);
  void on(const history::Emit& emit);
  void on(const history::Arrive& arrive);
  void on(const history::Effect& effect);
  void on(const history::Timeout& timeout);
  void on(const history::Tardy& verdict);
  void on(const history::Stamp& stamp);
  void on(const history::Overrun& overrun) { hold_.on(overrun); }
  void on(const history::Holding& holding) { hold_.on(holding); }
  void on(const history::Bearing& bearing) { hold_.on(bearing); }
  void on(const history::Resume& resume) { hold_.on(resume); }
  void on(const history::MaxwaitChange& change);
  void on(const history::NewSettings& settings);
  void on(const history::Rebind& rebind);
  void on(const history::Switch& note);
  void on(const history::EndOfStream& end);
  void on(const history::Ceiling& ceiling) { tenure_.on(ceiling); }
  void on(const history::Tenure& tenure);
  void on(const history::Dropped& dropped);
  void on(const history::Progress& progress);
  void on(const history::Skip& skip);
  void on(const history::StopAt& stop);
  void on(const history::Stops& stops) {
    stop_awaits_clients_ = stops.has_taken_place() && stops.awaits_clients;
  }
  void on(const history::Gap& gap);
  void on(const history::Quarantine& quarantine);
  void on(const history::Release& release);
  void on(const history::LinkPosition& position);
  void on(const history::Overtaken& overtaken);
  void on(const history::Snapshot& snapshot);
  void on(const history::Queued& queued);
  void on(const history::SubscriberPosition& position) { readers_.on(position); }
  void on(const history::SinksDone& done) { readers_.on(done); }
  void on(const history::Cut& cut) { readers_.on(cut); }
  void on(const history::ShardSettings& settings) { readers_.on(settings); }
  void on(const history::Checkpoint& checkpoint);

  void settle();
  /// Lets go of what waits at a seat's federate, and can have no reader any longer.
  void sift(std::uint32_t federate);
  void compare(const history::Snapshot& snapshot);
  [[nodiscard]] bool must_finish(std::uint32_t federate) const {
    return !quarantined_[federate] && !excused_.contains(federate);
  }
  void finish_hold(std::uint32_t federate);
  void deliver(const Receiver& to, Delivery message, bool overtaken);
  bool judged(std::uint32_t federate);
  void leave_unchecked(std::uint64_t messages);

  Scene scene_;
  old_formats::Translator translator_{scene_.wiring.spec()};
  OrderCheck order_{scene_};
  DeliveryCheck delivery_{scene_};
  HoldCheck hold_{scene_};
  TardyCheck tardy_{scene_};
  ContentCheck content_{scene_};
  TenureCheck tenure_{scene_};
  ScheduleCheck schedule_{scene_};
  ReaderCheck readers_{scene_};
  std::vector<Arrivals> inbound_;
  std::vector<Outbound> outbound_;
  std::vector<bool> never_times_out_;
  std::vector<bool> quarantined_;
  std::vector<std::uint8_t> state_known_;  // For each federate.
  std::set<std::uint32_t> excused_;
  bool stop_awaits_clients_ = false;
  bool tables_known_ = true;
  bool overtaken_arrive_ = false;
  Undecided undecided_;
  std::vector<history::Tardy> verdicts_;
  Coverage coverage_;
};

}  // namespace tw::audit
