#pragma once

// A pool whose seats have two stages: a filter passes a holder's moves on, and a tally sums them up.

#include <gmock/gmock.h>

#include <list>

#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery::zone {

struct Filter : Federate {
  struct State {};
  Input<int> move{this, "move"};
  Output<int> passed{this, "passed"};

  static inline bool throws = false;

  void declare(Reactions<State>& react) const {
    react.on(move).writes(passed).run([](const Event<int>& got, Writer<int> out) {
      if (throws) throw std::runtime_error("a bug");
      out.set(*got);
    });
  }
};

struct Bill {
  int moves = 0;
  int fees = 0;
  int startups = 0;
};

struct Tally : Federate {
  using State = Bill;
  Timer tick{this, "tick", {.period = 100ms}};
  Timer startup{this, "startup", {}};
  Input<int> move{this, "move"};
  WideInput<int> fee{this, "fee"};
  Input<Presence> presence{this, "presence"};
  Action<int> late{this, "late"};
  Output<int> corrected{this, "corrected"};

  static inline bool throws = false;
  static inline std::map<std::string, Bill> bills;  // By holder, as of its last step.
  static inline int corrected_moves = 0;            // As of the latest correction.

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {});
    react.on(startup).run([](State& state) { ++state.startups; });
    react.on(move).run([](State& state, const Event<int>& got) { state.moves += *got; });
    react.on(fee).run([](State& state, const Event<int>& got) { state.fees += *got; });
    react.on_tardy(move).writes(late).run([](const Tardy<int>& got, Writer<int> again) {
      if (throws) throw std::runtime_error("a bug");
      again.set(*got);
    });
    react.on(late).writes(corrected).run([](State& state, const Event<int>& got, Writer<int> out) {
      corrected_moves = state.moves += *got;
      out.set(*got);
    });
    react.on(presence).run([](State& state, const Event<Presence>& told) {
      if (told->sign != Sign::on) bills[told->holder] = state;
    });
  }
};

struct Picture : Federate {
  struct State {};
  WideInput<int> moves{this, "moves"};

  void declare(Reactions<State>& react) const {
    react.on(moves).run([](State& /*state*/) {});
  }
};

/// It may hear of moves, and passes fees on.
struct Office : Federate {
  struct State {};
  WideInput<int> moves{this, "moves"};
  Input<int> fee{this, "fee"};
  Output<int> answer{this, "answer"};

  void declare(Reactions<State>& react) const {
    react.on(moves).run([](State& /*state*/) {});
    react.on(fee).writes(answer).run([](const Event<int>& got, Writer<int> out) { out.set(*got * 1000); });
  }
};

struct Layout {
  int seats = 2;
  std::string pool;  // More keys of the pool, and then more tables.
  std::string fees;  // More keys of the connection from the ordinary port `fees` to each tally.
  std::string head;
  std::string banks;  // More of the pool's.
  std::uint32_t copies = 3;
  std::string horn;  // More keys of that port.
};

class Zone : public sim::Cluster {
 public:
  /// A publisher that sends again what is refused for the time being.
  class Caller {
   public:
    Caller(Zone& zone, ShardId shard, std::string name) : zone_(zone), shard_(shard), name_(std::move(name)) {
      call();
    }

    void call() {
      is_put_off_ = false;
      client_ = zone_.connect(shard_, zone_.leader_of(shard_).value(),
                              [this](const auto& reply) { reply ? hear(*reply) : void(); });
      zone_.request(client_, protocol::OpenSession{name_}, permit);
      sent_ = saved;
      send();
    }
    protocol::SeatTaken ask_for_seat(const std::string& holder) {
      zone_.request(client_, protocol::TakeSeat{"near", holder}, permit);
      zone_.run_for(10ms);
      return std::exchange(taken_, std::nullopt).value();
    }
    Seat take_seat(const std::string& holder) { return ask_for_seat(holder).seat.value(); }

    // These four only add to the next frame.
    void move(const Seat& seat, Time at) { add(seat, {.payload = to_bytes(1), .tag = Tag{at}}); }
    void advance(const Seat& seat, Time to) { add(seat, {.progress = Tag{to}}); }
    void sign_off(const Seat& seat) { add(seat, {}, Sign::left); }
    void book(int fee, Time at) {
      items.push_back({.federate = zone_.find("fees").federate, .payload = to_bytes(fee), .tag = Tag{at}});
    }
    void send() {
      if (is_put_off_) return call();
      const auto unsent = std::span{items}.subspan(sent_);
      if (!unsent.empty())
        zone_.request(client_, protocol::publish_of(sent_ + 1, {unsent.begin(), unsent.end()}), permit);
      sent_ = items.size();
      zone_.run_for(10ms);
    }

    protocol::Permit permit = protocol::Permit::unlimited();
    std::vector<protocol::PublishItem> items;
    std::size_t saved = 0;
    std::string refusal;  // For good.

   private:
    void add(const Seat& seat, protocol::PublishItem item, std::optional<Sign> sign = {}) {
      item.federate = zone_.find(seat.name_of("moves")).federate;
      item.mark = protocol::OfTenure{sign, seat.since.time};
      items.push_back(std::move(item));
    }
    void hear(const protocol::Reply& reply) {
      if (const auto* told = std::get_if<protocol::Saved>(&reply)) saved = told->through;
      if (const auto* told = std::get_if<protocol::SeatTaken>(&reply)) taken_ = *told;
      if (const auto* told = std::get_if<protocol::Refused>(&reply)) {
        is_put_off_ = told->temporary;
        if (!told->temporary) refusal = told->reason;
      }
    }

    Zone& zone_;
    ShardId shard_;
    std::string name_;
    shard::ClientId client_ = 0;
    std::size_t sent_ = 0;
    bool is_put_off_ = false;
    std::optional<protocol::SeatTaken> taken_;
  };

  explicit Zone(const Layout& layout = {})
      : sim::Cluster(file_of(layout), catalog_of<Filter, Tally, Picture, Office, Counter>(), 3,
                     layout.copies) {
    Filter::throws = Tally::throws = false;
    Tally::bills.clear();
    Tally::corrected_moves = 0;
    options.snapshot_interval = 500ms;
    start_all();
    run_until(1s);
  }

  [[nodiscard]] ShardId shard() const { return find("moves[0]").shard; }
  Caller& caller(std::string_view port = "moves[0]") {
    return callers_.emplace_back(*this, find(port).shard, fmt::format("caller{}", callers_.size()));
  }

  void fail_over() {
    const NodeId leader = leader_of(shard()).value();
    kill(leader);
    run_for(1s);
    start(leader);
    run_for(4s);
    for (Caller& each : callers_) each.call();
  }

  std::vector<history::Tenure> expiries() {
    std::vector<history::Tenure> all = records<history::Tenure>(shard());
    std::erase_if(all, [](const history::Tenure& tenure) { return tenure.sign != Sign::expired; });
    return all;
  }

  void expect_sound() {
    ASSERT_TRUE(stop_at({now() + 1s}));
    for (const sim::Happenings::Entry& halt : happenings.halts) ADD_FAILURE() << halt.text;
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }

  static std::string file_of(const Layout& layout) {
    return fmt::format(R"({3}
[ingress.fees]
tags = "client"
[ingress.moves]
tags = "client"
max_ahead = "10min"
count = {0}
[ingress.horn]
{5}
count = {0}
[federate.filter]
type = "Filter"
count = {0}
[federate.tally]
type = "Tally"
maxwait = "200ms"
count = {0}
[[connect]]
from = "moves"
to = "filter.move"
[[connect]]
from = "filter.passed"
to = "tally.move"
[[connect]]
from = "moves.presence"
to = "tally.presence"
[[connect]]
from = "horn"
to = "tally.fee"
[[connect]]
from = "fees"
to = "tally.fee"
{2}
[pool.near]
federates = ["moves", "horn", "filter", "tally", {4}]
{1}
)",
                       layout.seats, layout.pool, layout.fees, layout.head, layout.banks, layout.horn);
  }

 private:
  std::list<Caller> callers_;
};

}  // namespace tw::recovery::zone
