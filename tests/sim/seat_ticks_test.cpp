// What a leader does with the frames of a seat's ticks.

#include <gmock/gmock.h>

#include <list>
#include <tagwarden/module.hpp>

#include "protocol/seat_frames.hpp"
#include "sim/cluster.hpp"

namespace tw::sim {
namespace {

using namespace std::chrono_literals;

struct Guard : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<int> pose{this, "pose"};
  Output<int> brake{this, "brake"};

  void declare(Reactions<State>& react) const {
    react.on(pose).run([](State& /*state*/) {});
    react.on(tick).writes(brake).run([](Writer<int> out) { out.set(1); });
  }
};

constexpr const char* guards = R"(
ingress.pose = { count = 40, tags = "client" }
federate.guard = { type = "Guard", count = 40, maxwait = "0ms" }
pool.near = { federates = ["pose", "guard"] }
[[connect]]
from = "pose"
to = "guard.pose"
)";

class SeatTicks : public testing::Test, public LogProbe {
 protected:
  struct Holder {
    shard::ClientId call = 0;
    Seat seat;
    std::uint64_t saved = 0;
    std::uint64_t saved_at_opening = 0;  // By the receipts that came before that answer.
    std::vector<Time> commands;
    protocol::Cursor cursor;
    std::string refusal;
  };

  explicit SeatTicks(const std::string& file = guards) : zone_{file, catalog_of<Guard>(), 1, 1} {
    zone_.host(0).probe = this;
    zone_.start_all();
    zone_.run_until(1s);
  }

  void appended(NodeId /*node*/, ShardId /*shard*/, const storage::Entry& /*entry*/, Term /*term*/) override {
  }
  void synced(NodeId /*node*/, ShardId /*shard*/, Index /*index*/, Term /*term*/) override {}
  void was_read(NodeId /*node*/, ShardId /*shard*/, const storage::Entry& entry) override {
    ++reads_[entry.index];
  }

  void call(Holder& holder) {
    holder.call = zone_.connect(zone_.find("pose[0]").shard, 0, [&holder](const auto& reply) {
      if (!reply) return;
      if (const auto* taken = std::get_if<protocol::SeatTaken>(&*reply)) holder.seat = taken->seat.value();
      if (const auto* saved = std::get_if<protocol::Saved>(&*reply)) holder.saved = saved->through;
      if (std::holds_alternative<protocol::SessionOpened>(*reply)) holder.saved_at_opening = holder.saved;
      if (const auto* refused = std::get_if<protocol::Refused>(&*reply)) holder.refusal = refused->reason;
      if (const auto* all = std::get_if<protocol::Messages>(&*reply)) {
        for (const protocol::Message& each : all->messages) holder.commands.push_back(each.tag.time);
        holder.cursor = all->after;
      }
    });
  }

  Holder& sign_on() {
    Holder& holder = holders_.emplace_back();
    const std::string name = fmt::format("AGV-{}", holders_.size());
    call(holder);
    zone_.request(holder.call, protocol::OpenSession{name});
    zone_.request(holder.call, protocol::TakeSeat{"near", name});
    zone_.run_for(20ms);
    return holder;
  }

  void subscribe(Holder& holder, std::optional<protocol::Cursor> cursor) {
    const Placement guard = zone_.find(holder.seat.name_of("guard"));
    zone_.request(
        holder.call,
        protocol::Subscribe{
            .channels = {zone_.plan().shards[guard.shard].federates[guard.federate].outputs[0].first_channel},
            .cursor = cursor,
            .ticket = protocol::Ticket{holder.seat.pool, holder.seat.holder, holder.seat.since},
            .packed = true});
  }

  void send_pose(const Holder& holder, std::uint64_t number, Time tenure) {
    Bytes frame;
    const Bytes pose = to_bytes(1);
    protocol::ReadingsWriter{frame, number, tenure}.add(
        {.federate = zone_.find(holder.seat.name_of("pose")).federate,
         .payload = pose,
         .tag = Tag{zone_.now() + 100ms}});
    zone_.send_frame(holder.call, std::move(frame));
  }

  std::map<Index, int> reads_;
  std::list<Holder> holders_;
  Cluster zone_;
};

TEST_F(SeatTicks, ReadingsGetTheirReceiptsWithoutEntriesOfTheirOwn) {
  Holder& holder = sign_on();
  subscribe(holder, {});
  const auto entries_in = [&](const auto& work) {
    const std::uint64_t before = zone_.host(0).counters().batches;
    for (std::uint64_t number = 1; number <= 500; ++number) {
      work(number);
      zone_.run_for(2ms);
    }
    return zone_.host(0).counters().batches - before;
  };
  const std::uint64_t for_ticks = entries_in([](std::uint64_t /*number*/) {});
  EXPECT_LE(entries_in([&](std::uint64_t number) { send_pose(holder, number, holder.seat.since.time); }),
            for_ticks + 10);
  zone_.run_for(30ms);
  EXPECT_EQ(holder.saved, 500);
}

TEST_F(SeatTicks, AReceiptThatSharesAnEntryWithOthersDoesNotOvertakeAnAnswer) {
  const Holder& steady = sign_on();
  Holder& returning = sign_on();
  send_pose(steady, 1, steady.seat.since.time);
  call(returning);
  zone_.request(returning.call, protocol::OpenSession{"AGV-2"});
  send_pose(returning, 1, returning.seat.since.time);
  zone_.run_for(30ms);
  EXPECT_EQ(returning.saved, 1);
  EXPECT_EQ(returning.saved_at_opening, 0);
}

TEST_F(SeatTicks, ReadingsOfAnotherTenureOrOfNoShapeAreRefused) {
  Holder& holder = sign_on();
  zone_.send_frame(holder.call, {protocol::readings_kind, 1, 0, 0xFF});
  zone_.run_for(30ms);
  EXPECT_THAT(holder.refusal, testing::HasSubstr("malformed"));
  send_pose(holder, 1, holder.seat.since.time - 1ns);
  zone_.run_for(30ms);
  EXPECT_THAT(holder.refusal, testing::HasSubstr("is over"));
  EXPECT_EQ(holder.saved, 0);
}

TEST_F(SeatTicks, HoldersThatComeBackOneByOneMissNothingAndShareOneScanOfTheLog) {
  for (int count = 0; count < 40; ++count) subscribe(sign_on(), {});
  for (const Holder& holder : holders_) {
    zone_.run_for(15ms);
    zone_.disconnect(holder.call);
  }
  const Index left_at = reads_.rbegin()->first;
  zone_.run_for(300ms);
  reads_.clear();
  for (Holder& holder : holders_) {
    call(holder);
    subscribe(holder, holder.cursor);
    zone_.run_for(5ms);
  }
  ASSERT_LT(reads_.begin()->first, left_at - 50);
  for (Index index = reads_.begin()->first; index <= left_at; ++index) EXPECT_EQ(reads_[index], 1) << index;
  const Time back_at = zone_.now();
  zone_.run_for(100ms);
  for (const Holder& holder : holders_) {
    ASSERT_GT(holder.commands.back(), back_at);
    EXPECT_EQ(std::ssize(holder.commands) - 1, (holder.commands.back() - holder.commands.front()) / 10ms);
    EXPECT_EQ(std::ranges::adjacent_find(holder.commands, std::greater_equal{}), holder.commands.end());
  }
}

TEST_F(SeatTicks, TheStatusHasWhatAHolderReportsUntilThatIsTwoSecondsOld) {
  const Holder& holder = sign_on();
  const auto fleet = [&] {
    const auto answer = zone_.ask(zone_.find("pose[0]").shard, protocol::GetStatus{});
    return std::get<protocol::ShardStatus>(answer.value()).fleet;
  };
  zone_.request(holder.call,
                protocol::TellCommands{{.fresh = 20, .late = 4, .worst_age = 53ms, .is_stopped = true}});
  zone_.request(holder.call, protocol::TellCommands{{.fresh = 5, .missing = 1, .worst_age = 9ms}});
  EXPECT_THAT(fleet().commands, testing::FieldsAre(25, 4, 1, 53ms, false));
  EXPECT_EQ(fleet().starved.at(0).vehicle, "AGV-1");
  for (std::uint64_t number = 1; number <= 4; ++number) {
    send_pose(holder, number, holder.seat.since.time);
    zone_.run_for(500ms);
  }
  EXPECT_EQ(fleet().posts.at(static_cast<std::size_t>(protocol::Attendance::connected)), 1);
  EXPECT_THAT(fleet().starved, testing::IsEmpty());
}

TEST_F(SeatTicks, TheAgeOfTheSlowestCommandIsDividedIntoItsStages) {
  Holder& holder = sign_on();
  subscribe(holder, std::nullopt);
  const auto slowest = [&] {
    zone_.request(holder.call, protocol::TellCommands{{.late = 1, .worst_age = 300ms}});
    const auto answer = zone_.ask(zone_.find("pose[0]").shard, protocol::GetFleet{});
    return std::get<protocol::Fleet>(answer.value()).posts.at(0).slowest.value();
  };
  auto drive_for = [&, number = std::uint64_t{0}](Duration span) mutable {
    for (const Time end = zone_.now() + span; zone_.now() < end; zone_.run_for(50ms))
      send_pose(holder, ++number, holder.seat.since.time);
  };
  drive_for(2s);
  const protocol::Stages calm = slowest();
  EXPECT_EQ(calm.uplink, 0ms);  // Its readings are early.
  EXPECT_LT(calm.wait + calm.commit, 20ms);
  EXPECT_EQ(calm.wait + calm.commit + calm.downlink, 300ms);

  zone_.host(0).fastest_sync = zone_.host(0).slowest_sync = 100ms;
  drive_for(500ms);
  EXPECT_GT(slowest().commit, 50ms);
}

/// A subscriber that never comes keeps the log, whose old entries are thinned.
class ThinnedSeatTicks : public SeatTicks {
 protected:
  ThinnedSeatTicks()
      : SeatTicks{std::string{"retention.replay_window = '200ms'\nsubscriber.audit.from = 'guard.brake'\n"} +
                  guards} {}
};

TEST_F(ThinnedSeatTicks, AHolderWithNoCursorBeginsWhereTheLogIsWholeAndNotAtAnOlderExcerpt) {
  Holder& holder = sign_on();
  const auto call_again = [&](std::optional<protocol::Cursor> cursor) {
    zone_.disconnect(holder.call);
    zone_.run_for(20ms);
    call(holder);
    subscribe(holder, cursor);
    zone_.run_for(200ms);
  };
  call_again(std::nullopt);
  const Index excerpted = holder.cursor.index;
  const auto is_thin = [&](const storage::Entry& entry) { return entry.thin && entry.index > excerpted; };
  while (std::ranges::none_of(zone_.history(zone_.find("pose[0]").shard), is_thin)) {
    ASSERT_LT(zone_.now(), 60s);
    call_again(holder.cursor);  // So the excerpts stay in use.
  }
  holder.commands.clear();
  call_again(std::nullopt);
  EXPECT_EQ(holder.refusal, "");
  EXPECT_THAT(holder.commands, testing::Contains(testing::Gt(zone_.now() - 20ms)));
}

}  // namespace
}  // namespace tw::sim
