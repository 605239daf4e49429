#include "model/rig.hpp"

#include <deque>
#include <functional>

#include "base/error.hpp"
#include "base/text.hpp"
#include "model/host.hpp"
#include "random_federation/dice.hpp"

namespace tw::sequential {
namespace {

using namespace std::chrono_literals;

constexpr Time dawn = -5ms;  // Before tag zero on every clock.
constexpr Duration settling_time = 10s;
constexpr int most_work_in_an_instant = 100'000;

/// Things that reach a shard in order, each at its own time: over one link, or from one client.
struct Wire {
  struct Item {
    Time due{};
    std::function<void(order::Engine&)> deliver;
  };
  ShardId to = 0;
  std::deque<Item> items;
};

struct Site {
  std::unique_ptr<Host> host;
  Duration skew{};
  Time paused_until = dawn;
  Duration pause{};
  bool has_work = true;
};

class Rig {
 public:
  Rig(const Federation& federation, const abi::Catalog& catalog, const Plan& plan, const Weather& weather,
      Tag last, std::uint64_t seed)
      : trace_(federation.federates.size()),
        spy_{&trace_},
        catalog_(spied_on(catalog, federation, spy_)),
        weather_(weather),
        last_(last),
        dice_(seed) {
    order::TardyPace pace;
    if (weather.cramped) pace.most_stamped.count = 1 + seed % 3, pace.portion.count = 1 + seed % 4;
    for (const ShardSpec& spec : plan.shards) {
      const Duration skew = draw_skew();
      Host& host =
          *sites_.emplace_back(std::make_unique<Host>(spec, catalog_, spy_, now_ + skew, pace), skew).host;
      host.engine().stop_at(last);
      host.commit();
      for (std::uint32_t federate = 0; federate < spec.federates.size(); ++federate) {
        if (spec.types[spec.federates[federate].type].kind == abi::Kind::ingress) add_client(spec, federate);
      }
    }
  }

  Trace run() {
    // Stamped ports never stop ticking, so the end is a long quiet spell and not an empty calendar.
    while (now_ < last_.time + settling_time && now_ < std::max(last_.time, last_step_) + quiet_spell) {
      if (now_ <= last_.time) disturb();
      finish_instant();
      advance_clock();
    }
    for (Site& site : sites_) site.host->restart(true, now_ + site.skew);
    for (Site& site : sites_) site.host->note_what_waits();
    return std::move(trace_);
  }

 private:
  static constexpr Duration quiet_spell = 150ms;

  void send(Wire& wire, Time due, std::function<void(order::Engine&)> deliver) {
    wire.items.push_back(
        {wire.items.empty() ? due : std::max(due, wire.items.back().due), std::move(deliver)});
  }

  Duration draw_skew() { return weather_.skew ? dice_.pick({-2ms, 0ms, 1ms, 2ms}) : 0ms; }

  Duration latency() {
    if (weather_.stalls && now_ <= last_.time && dice_.one_in(25)) return dice_.pick({8ms, 30ms});
    return dice_.pick({0us, 0us, 0us, 100us, 500us, 2000us});
  }

  void add_client(const ShardSpec& shard, std::uint32_t port) {
    const FederateSpec& spec = shard.federates[port];
    Wire& wire = wires_[{none, spec.id}] = {shard.id};
    std::map<Tag, Bytes>& published = trace_[spec.id].published;
    const bool tags = spec.ingress.client_tags;
    const bool ends = dice_.one_in(3);
    const Time end = ends ? last_.time / 2 : last_.time;
    for (Time time = 0ms; time <= end; time += dice_.pick({0ms, 1ms, 5ms, 10ms})) {
      const Time due = time + latency() - (tags && dice_.one_in(4) ? 3ms : 0ms);
      if (tags && dice_.one_in(3)) {
        send(wire, due, [=](order::Engine& engine) { engine.promise(port, Tag{time}.next()); });
        continue;
      }
      send(wire, due, [=, &published, payload = to_bytes(dice_.bits())](order::Engine& engine) {
        const Tag tag = std::max(engine.next_ingress_tag(port), tags ? Tag{time} : Tag{});
        engine.publish(port, tag, payload);
        published[tag] = payload;
      });
    }
    const Tag silence = ends ? Tag::never() : last_.next();
    if (ends || tags) send(wire, end + 1ms, [=](order::Engine& engine) { engine.promise(port, silence); });
  }

  void disturb() {
    const ShardId id = dice_.below(sites_.size());
    Site& site = sites_[id];
    if (site.paused_until > now_) return;
    if (dice_.one_in(4)) site.host->snapshot_a_little();
    if (weather_.pauses && site.pause == 0ms && dice_.one_in(40)) {
      site.pause = dice_.pick({2ms, 12ms, 30ms});
      site.paused_until = now_ + site.pause;
    } else if (weather_.restarts && dice_.one_in(25)) {
      restart(id);
    }
  }

  void restart(ShardId id) {
    Host& host = *sites_[id].host;
    sites_[id].skew = draw_skew();
    host.restart(!dice_.one_in(4), now_ + sites_[id].skew);
    sites_[id].has_work = true;
    for (const InboundLinkSpec& link : host.spec().inbound) {
      Host& sender = *sites_[link.from].host;
      sender.engine().frontiers().repeat_for(
          *std::ranges::find(sender.spec().outbound, id, &OutboundLinkSpec::to));
      sites_[link.from].has_work = true;
    }
  }

  /// Delivers and runs, in small pieces and any order, until nothing is left to do at this time.
  void finish_instant() {
    for (int work = 0; work < most_work_in_an_instant; ++work) {
      std::vector<Wire*> ready_wires;
      std::vector<Site*> ready_sites;
      for (auto& [ends, wire] : wires_) {
        if (next_delivery(wire) <= now_) ready_wires.push_back(&wire);
      }
      for (Site& site : sites_) {
        if (next_wake(site) <= now_) ready_sites.push_back(&site);
      }
      if (ready_wires.empty() && ready_sites.empty()) return;
      const std::size_t choice = dice_.below(ready_wires.size() + ready_sites.size());
      if (choice < ready_wires.size()) {
        deliver_one(*ready_wires[choice]);
      } else {
        run_once(*ready_sites[choice - ready_wires.size()]);
      }
    }
    throw Error("work does not end at {}", tw::to_text(now_));
  }

  [[nodiscard]] Time next_delivery(const Wire& wire) const {
    return wire.items.empty() ? forever : std::max(wire.items.front().due, sites_[wire.to].paused_until);
  }

  [[nodiscard]] Time next_wake(const Site& site) const {
    const Time asked = site.host->engine().next_wake();
    if (asked == forever && !site.has_work) return forever;
    return std::max(site.has_work ? now_ : asked - site.skew, site.paused_until);
  }

  void deliver_one(Wire& wire) {
    Site& site = sites_[wire.to];
    wire.items.front().deliver(site.host->engine());
    wire.items.pop_front();
    site.host->commit();
    site.has_work = true;
  }

  void run_once(Site& site) {
    order::Engine& engine = site.host->engine();
    const std::uint64_t activity = engine.activity();
    site.has_work = engine.run(engine.now());
    if (!site.has_work && engine.holds_surge()) {
      engine.let_surge_through();
      site.has_work = true;
    }
    site.host->commit();
    if (engine.activity() != activity) last_step_ = now_;
    if (!site.has_work || dice_.one_in(2)) release(*site.host);
  }

  void release(Host& host) {
    const auto [messages, news] = host.release();
    const ShardId from = host.spec().id;
    for (const OutboundLinkSpec& link : host.spec().outbound) {
      Wire& wire = wires_.try_emplace({from, link.to}, Wire{link.to}).first->second;
      const Time due = now_ + latency();
      const auto& inbound = sites_[link.to].host->spec().inbound;
      const Channel first = std::ranges::find(inbound, from, &InboundLinkSpec::from)->first_channel;
      const auto import_of = [&](Channel channel) {
        const auto found = std::ranges::find(link.channels, channel);
        return found == link.channels.end() ? none
                                            : first + static_cast<Channel>(found - link.channels.begin());
      };
      for (const Host::Message& message : messages) {
        if (const Channel channel = import_of(message.channel); channel != none)
          send(wire, due,
               [=](order::Engine& engine) { engine.arrive(channel, message.tag, message.payload); });
      }
      for (const auto& moved : news.frontiers) {
        if (const Channel channel = import_of(moved.first); channel != none)
          send(wire, due, [=](order::Engine& engine) { engine.frontiers().advance(channel, moved.second); });
      }
      for (const order::LoopReport& report : news.loop_reports)
        send(wire, due, [=](order::Engine& engine) { engine.frontiers().hear(from, report); });
    }
  }

  void advance_clock() {
    // Now and then it stops early, so that an engine gets the chance to act too soon.
    Time next =
        now_ + (now_ <= last_.time && dice_.one_in(3) ? Duration{dice_.pick({250us, 999us})} : quiet_spell);
    for (const auto& [ends, wire] : wires_) next = std::min(next, next_delivery(wire));
    for (const Site& site : sites_)
      next = std::min({next, next_wake(site), site.pause > 0ms ? site.paused_until : forever});
    now_ = next;
    for (Site& site : sites_) {
      if (site.paused_until > now_) continue;
      site.host->engine().set_time(now_ + site.skew);
      if (site.pause > 0ms) site.host->back_from_pause(site.pause);
      site.has_work |= site.pause > 0ms || dice_.one_in(4);
      site.pause = 0ms;
    }
  }

  Trace trace_;
  Spy spy_;
  abi::Catalog catalog_;
  Weather weather_;
  Tag last_;
  random_federation::Dice dice_;
  Time now_ = dawn;
  Time last_step_ = dawn;
  std::vector<Site> sites_;
  std::map<std::pair<ShardId, std::uint32_t>, Wire> wires_;  // By (from, to), or (none, an ingress port).
};

}  // namespace

Trace run_engines(const Federation& federation, const abi::Catalog& catalog, const Plan& plan,
                  const Weather& weather, Tag last, std::uint64_t seed) {
  return Rig{federation, catalog, plan, weather, last, seed}.run();
}

}  // namespace tw::sequential
