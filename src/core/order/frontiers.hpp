#pragma once

#include <boost/dynamic_bitset.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "order/loop.hpp"
#include "order/urgency.hpp"
#include "order/vacancies.hpp"

namespace tw::order {

/// The federates that have something new to look at, in rank order.
using Agenda = boost::dynamic_bitset<std::uint64_t>;

/// What other shards have not been told yet.
struct News {
  std::vector<std::pair<Channel, Tag>> frontiers;
  std::vector<LoopReport> loop_reports;
  [[nodiscard]] bool empty() const { return frontiers.empty() && loop_reports.empty(); }
};

/// Works out the earliest tag at which each output might still emit, and tells its readers.
///
/// Frontiers are not logged. They follow from logged steps, the ceiling and other shards' committed promises,
/// so a later leader finds them again and cannot break them.
class Frontiers {
 public:
  Frontiers(State& state, Agenda& agenda, Urgency& urgency);

  /// Call whenever the federate's events or inputs may have changed.
  void refresh(Member& member);
  /// Sets the frontier of an ingress port.
  void promise(Output& output, Tag frontier) { raise(output, frontier); }
  /// Renews the promises that the ceiling has held back.
  void follow_ceiling();
  void begin_vacancy(std::uint32_t member) {
    vacancies_.begin(member, [this](std::uint32_t reader) { agenda_[reader] = true; });
  }
  Vacancies& vacancies() { return vacancies_; }
  /// Nothing more comes on the channel before `frontier`.
  void advance(Channel channel, Tag frontier);

  /// Says whether messages that were overtaken on that channel are still to come.
  void set_overtaken(Channel channel, bool overtaken);

  void count_message(ChannelState& channel, Tag tag) {
    ++channel.messages;
    if (channel.loop == none) return;
    stale_loops_.set(channel.loop);
    if (channel.exported) loops_[channel.loop].note_sent(tag);
  }
  void hear(ShardId from, const LoopReport& report);
  /// Moves the loops' bounds, and puts their members on the agenda.
  void solve_loops();
  [[nodiscard]] const Loop& loop(std::uint32_t position) const { return loops_[position]; }

  [[nodiscard]] bool has_news() const { return !moved_.empty() || unreported_loops_.any(); }
  [[nodiscard]] bool has_awaited_news() const { return has_awaited_move_ || unreported_loops_.any(); }
  News take_news();
  /// Makes the next news complete for a receiver that has forgotten everything.
  void repeat_for(const OutboundLinkSpec& link);

 private:
  struct Outlook {
    Tag unprompted;  // Leaving out what might still come round the output's own loop.
    Tag earliest;
  };

  /// Leaving out any later tenure.
  [[nodiscard]] static Outlook outlook(const Member& member, std::size_t output);
  /// A holder who has yet to sign on may make it write that output.
  [[nodiscard]] static bool awaits_holders(const Member& member, std::size_t output) {
    return member.seated ||
           (member.reads_seats && !member.ended && member.type->outputs[output].inputs() != 0);
  }
  /// The earliest tag at which that may be.
  [[nodiscard]] Tag next_tenure(const Member& member) const {
    return std::max(member.floor, Tag{state_.ceiling});
  }
  /// The first tag at which the port may set its loop going. What a federate in quarantine will send is tardy
  /// as far as its readers have timed it out.
  [[nodiscard]] Tag first_impulse(Loop::Port port) const;
  void raise(Output& output, Tag frontier);
  void mark_moved(Channel channel);

  State& state_;
  Agenda& agenda_;
  Urgency& urgency_;
  Agenda capped_{state_.members.size()};
  Vacancies vacancies_{state_};
  std::vector<Channel> moved_;
  bool has_awaited_move_ = false;
  std::vector<Loop> loops_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> loop_positions_;  // By id.
  boost::dynamic_bitset<> stale_loops_;  // Their own reports may have changed.
  boost::dynamic_bitset<> unsolved_loops_;
  boost::dynamic_bitset<> unreported_loops_;
};

}  // namespace tw::order
