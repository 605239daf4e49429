#include "simulation/rider.hpp"

#include <set>

#include "base/overloaded.hpp"
#include "history/batch.hpp"
#include "model/pools.hpp"
#include "order/user_code.hpp"
#include "protocol/seat_frames.hpp"
#include "simulation/growth.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

std::string rider_name(std::uint32_t number) { return fmt::format("rider{}", number); }

/// For each federate, its tenures by their first tags.
using TenuresOfAll = std::map<std::uint32_t, std::map<Tag, history::Tenure>>;

TenuresOfAll tenures_in(const History& history) {
  TenuresOfAll all;
  for (const Written& written : history.entries) {
    history::scan_batch(*written.entry.payload, [&](const history::Tenure& tenure) {
      auto& own = all[tenure.federate];
      if (!tenure.is_epilogue) {
        own[tenure.first] = tenure;
      } else if (!own.empty() && own.rbegin()->second.holder == tenure.holder) {
        own.rbegin()->second.last = tenure.last;
      }
    });
  }
  return all;
}

}  // namespace

Rider::Rider(World& world, ShardId shard, std::uint32_t number, std::uint32_t riders)
    : Client(world, shard, world.dice.pick({7ms, 13ms, 29ms}), number % 2 == 0),
      name_(rider_name(number)),
      riders_(riders) {}

void Rider::reboot() {
  ++boots_;
  seat_.reset();
  items_.clear();
  saved_ = 0;
  is_leaving_ = false;
  rest(world_.dice.pick({0ms, 10ms, 60ms}));
}

void Rider::on_connected() {
  is_open_ = has_asked_ = false;
  send(protocol::OpenSession{fmt::format("~{:>16}{:016}", name_, boots_)});
  if (seat_) subscribe();
  sent_ = saved_;
  if (has_radio()) send_items();
}

void Rider::sit(const Seat& seat) {
  seat_ = seats_.emplace_back(seat);
  floors_.clear();
  channels_.clear();
  for (const std::string& name : seat.members) {
    const auto member = std::ranges::find(spec().federates, name, &FederateSpec::name);
    if (spec().types[member->type].kind == abi::Kind::ingress)
      floors_[member - spec().federates.begin()] = seat.first_tag;
    for (const OutputSpec& output : member->outputs) channels_.push_back(output.first_channel);
  }
  cursor_.reset();
  subscribe();
}

void Rider::subscribe() {
  // From the earliest, as a holder would who pries into the tenures before its own.
  send(protocol::Subscribe{.channels = channels_,
                           .cursor = cursor_,
                           .start = protocol::Start::earliest,
                           .ticket = protocol::Ticket{seat_->pool, seat_->holder, seat_->since},
                           .packed = has_radio()});
}

void Rider::send_items() {
  while (sent_ < items_.size()) {
    const auto items = std::span{items_}.subspan(sent_, std::min<std::size_t>(items_.size() - sent_, 16));
    const std::uint64_t first = std::exchange(sent_, sent_ + items.size()) + 1;
    if (!has_radio()) {
      send(protocol::publish_of(first, {items.begin(), items.end()}));
      continue;
    }
    Bytes frame;
    protocol::ReadingsWriter readings{frame, first, seat_->since.time};
    for (const protocol::PublishItem& item : items) {
      readings.add({.federate = item.federate,
                    .payload = item.payload,
                    .tag = item.tag,
                    .progress = item.progress,
                    .sign = std::get<protocol::OfTenure>(item.mark).sign});
    }
    send_frame(std::move(frame));
    world_.count("fleet: readings sent by radio", items.size());
  }
}

void Rider::compose() {
  for (auto& [port, floor] : floors_) {
    protocol::PublishItem item{.federate = port, .mark = protocol::OfTenure{.tenure = seat_->since.time}};
    if (misbehaves(2)) {
      item.payload = compose_message(world_, spec(), port, fmt::format("{}/{}", name_, messages_.size()));
      messages_[fingerprint(*item.payload)] = {port, seat_->since};
    }
    if (spec().federates[port].ingress.client_tags) {
      floor = std::max(floor, Tag{(world_.now() + world_.dice.pick({-20ms, 0ms, 0ms, 30ms})) / 1ms * 1ms});
      if (item.payload) item.tag = std::exchange(floor, floor.next());
      item.progress = floor;
    }
    if (item.payload || item.progress) items_.push_back(std::move(item));
  }
  is_leaving_ = misbehaves(12);
  if (is_leaving_)
    items_.push_back(
        {.federate = floors_.begin()->first, .mark = protocol::OfTenure{Sign::left, seat_->since.time}});
}

bool Rider::on_tick() {
  if (misbehaves(80)) reboot();
  if (misbehaves(60)) silent_until_ = world_.now() + world_.dice.pick({150ms, 700ms});
  if (world_.troubled && world_.now() < silent_until_) return false;
  if (seat_ && !is_leaving_) compose();
  if (!connected() || !is_open_) return true;
  if (misbehaves(50)) send(protocol::ForceOff{.holder = rider_name(world_.dice.below(riders_))});
  send_items();
  if (is_leaving_ && saved_ == items_.size()) {
    seat_.reset();
    is_leaving_ = false;
    rest(world_.dice.pick({0ms, 30ms}));
  } else if (!seat_ && !std::exchange(has_asked_, true)) {
    send(protocol::TakeSeat{"pool", name_});
  }
  return !seat_ || saved_ < items_.size();
}

void Rider::note_saved(std::uint64_t through) {
  for (; saved_ < through; ++saved_) {
    if (const std::optional<Bytes>& payload = items_.at(saved_).payload)
      messages_.at(fingerprint(*payload)).saved_at = world_.now();
  }
}

void Rider::on_reply(const protocol::Reply& reply) {
  const Overloaded visit{
      [&](const protocol::SessionOpened& opened) {
        is_open_ = true;
        note_saved(opened.saved);
        sent_ = std::max(sent_, saved_);
      },
      [&](const protocol::Saved& saved) {
        if (!is_open_) world_.outcome.fail("seats", "{} had a receipt before its session was open", name_);
        note_saved(saved.through);
      },
      [&](const protocol::SeatTaken& taken) {
        if (taken.seat) return sit(*taken.seat);
        world_.count("fleet: pools found full");
        rest(30ms);
      },
      [&](const protocol::Messages& batch) {
        for (const protocol::Message& each : batch.messages)
          commands_.push_back(
              {each.channel, each.tag, seats_.size() - 1, fingerprint(each.payload), world_.now()});
        cursor_ = batch.after;
      },
      [&](const protocol::Refused& refused) {
        if (refused.temporary && world_.troubled) return rest(50ms);
        const auto says = [&](const char* words) { return refused.reason.find(words) != std::string::npos; };
        if (!refused.temporary && !says("forced off") && !says("expired") && !says("is over") &&
            !says("taken over") && !says("replay window"))
          world_.outcome.fail("seats", "{} was refused: {}", name_, refused.reason);
        reboot();
      },
      [](const auto&) {}};
  std::visit(visit, reply);
}

void Rider::check(const History& history) {
  TenuresOfAll tenures = tenures_in(history);
  const auto is_within = [&](std::uint32_t federate, Tag since, Tag tag) {
    const auto found = tenures[federate].find(since);
    return found != tenures[federate].end() && found->second.holder == name_ && since <= tag &&
           tag <= found->second.last;
  };
  const auto fail = [&](std::string_view what, Tag tag) {
    world_.outcome.fail("seats", "{} {} at {}", name_, what, to_text(tag));
  };
  for (const Seat& seat : seats_) {
    const auto port = std::ranges::find(spec().federates, seat.members.front(), &FederateSpec::name);
    if (!is_within(port - spec().federates.begin(), seat.since, seat.since))
      fail("was given a tenure that is lost", seat.since);
  }
  for (const Command& command : commands_) {
    if (!is_within(spec().writer_of(command.channel), seats_[command.seat].since, command.tag))
      fail("read a message of another tenure", command.tag);
  }
  for (Channel channel = 0; channel < history.channels.size(); ++channel) {
    for (const Sent& sent : history.channels[channel]) {
      const auto own = messages_.extract(sent.content);
      if (own && (spec().writer_of(channel) != own.mapped().port ||
                  !is_within(own.mapped().port, own.mapped().since, sent.tag)))
        fail("has a message in another tenure", sent.tag);
      if (own && own.mapped().saved_at < history.safe_at(sent.entry))
        fail("had a receipt before a majority had its message", sent.tag);
    }
  }
  check_commands(history);
  for (const auto& [content, message] : messages_) {
    if (message.saved_at != forever) fail("has lost a saved message of its tenure", message.since);
  }
  world_.count("fleet: seats given", seats_.size());
  world_.count("fleet: messages read by holders", commands_.size());
}

/// From the first that it got of an output, it has each message once and in order, across all its calls.
void Rider::check_commands(const History& history) {
  std::map<std::pair<std::size_t, Channel>, std::size_t> next;  // By seat and output.
  for (const Command& command : commands_) {
    const std::vector<Sent>& sent = history.channels[command.channel];
    const std::size_t first = std::ranges::find(sent, command.tag, &Sent::tag) - sent.begin();
    const std::size_t place = next.try_emplace({command.seat, command.channel}, first).first->second++;
    if (place >= sent.size() || sent[place].tag != command.tag || sent[place].content != command.content)
      return world_.outcome.fail("seats", "{} got a command for {} out of turn", name_, to_text(command.tag));
    if (history.safe_at(sent[place].entry) > command.came_at)
      return world_.outcome.fail("release", "{} got a command before a majority had it", name_);
  }
  if (has_radio()) world_.count("fleet: commands read by radio", commands_.size());
}

void check_fresh_starts(World& world, const ShardSpec& shard, const History& history) {
  std::map<std::uint32_t, Tag> untouched;  // Those that have had no step since they signed on at that tag.
  std::vector<Tag> signed_off(shard.federates.size(), Tag{Time::min()});
  std::vector<Tag> last_before = signed_off;
  const Overloaded visit{
      [&](const history::Tenure& tenure) {
        if (!tenure.is_on()) signed_off[tenure.federate] = tenure.last;
        if (tenure.is_on()) last_before[tenure.federate] = signed_off[tenure.federate];
        if (shard.types[shard.federates[tenure.federate].type].kind == abi::Kind::federate && tenure.is_on())
          untouched[tenure.federate] = tenure.first;
        if (tenure.sign == Sign::expired) world.count("fleet: members of seats that expired");
      },
      [&](const history::Step& step) { untouched.erase(step.federate); },
      [&](const history::Stamp& stamp) { untouched.erase(stamp.federate); },
      [&](const history::Snapshot& snapshot) {
        if (snapshot.is_vacant() && snapshot.keeps_for_next_holder())
          world.count("fleet: snapshots of vacant seats with messages");
        const auto found = untouched.find(snapshot.federate);
        if (found == untouched.end()) return;
        const FederateSpec& federate = shard.federates[snapshot.federate];
        // A past holder's tardy message may wait for its record. `check_late_for_past_holders` follows it.
        const auto holds_earlier = [&](const history::InputSnapshot& input) {
          return std::ranges::any_of(input.queue, [&](const history::QueuedMessage& message) {
            const Tag last = last_before[snapshot.federate];
            return message.tag > last && (message.tag < found->second ||
                                          message.tag <= federate.inputs[input.input].delay.apply(last));
          });
        };
        Bytes initial;
        order::instantiate(shard, snapshot.federate,
                           *world.scenario.catalog.find(shard.types[federate.type].name))
            ->save(initial);
        if (std::ranges::search(snapshot.state, initial).empty() || !snapshot.actions.empty() ||
            snapshot.ended || snapshot.maxwait != federate.maxwait.initial ||
            std::ranges::any_of(snapshot.inputs, holds_earlier))
          world.outcome.fail("seats", "{} is not fresh at its sign-on at {}", federate.name,
                             to_text(found->second));
        world.count("fleet: fresh starts checked");
      }};
  for (const Written& written : history.entries) history::scan_batch(*written.entry.payload, visit);
}

void check_last_steps(World& world, const ShardSpec& shard, const History& history) {
  const Pools pools{shard};
  std::vector<history::Tenure> tenures(shard.federates.size());
  std::vector<std::set<Tag>> last_steps(shard.federates.size());
  std::set<std::pair<std::uint32_t, Tag>> timed_out;  // Last tags, by federate.
  bool was_from_own_seat = false;                     // The last tardy message.
  const auto fail = [&](std::uint32_t federate, Tag tag) {
    world.outcome.fail("seats", "{} left its holder's work at {} undone", shard.federates[federate].name,
                       to_text(tag));
  };
  const Overloaded visit{
      [&](const history::Tenure& tenure) { tenures[tenure.federate] = tenure; },
      [&](const history::Step& step) {
        if (step.tag == tenures[step.federate].last) last_steps[step.federate].insert(step.tag);
      },
      [&](const history::Timeout& timeout) {
        const Tag last = tenures[timeout.federate].last;
        if (timeout.until >= last) timed_out.emplace(timeout.federate, last);
      },
      [&](const history::Tardy& tardy) {
        const FederateSpec& reader = shard.federates[tardy.federate];
        const InputSpec& input = reader.inputs[tardy.input];
        was_from_own_seat = reader.seat && input.channel < shard.own_channels() &&
                            pools.seat_of(shard.writer_of(input.channel)) == pools.seat_of(tardy.federate) &&
                            !shard.types[reader.type].inputs[input.port].reply;
        const auto last = last_steps[tardy.federate].lower_bound(tardy.intended);
        if (was_from_own_seat && last != last_steps[tardy.federate].end() &&
            !timed_out.contains({tardy.federate, *last}))
          fail(tardy.federate, tardy.intended);
      },
      [&](const history::Stamp& stamp) {
        const Tag last = tenures[stamp.federate].last;
        if (!was_from_own_seat || last == Tag::never() || timed_out.contains({stamp.federate, last})) return;
        if (stamp.tag >= last) fail(stamp.federate, stamp.tag);
        world.count("fleet: corrections after a sign-off");
      }};
  for (const Written& written : history.entries) history::scan_batch(*written.entry.payload, visit);
}

void check_late_for_past_holders(World& world, const ShardSpec& shard, const History& history, bool stopped) {
  std::vector<Tag> signed_off(shard.federates.size(), Tag::never());
  std::map<std::uint32_t, Tag> vacated;
  std::map<std::uint32_t, Tag>
      left;  // The same but for epilogues, which read nothing from outside their seat.
  std::set<std::tuple<std::uint32_t, std::uint32_t, Tag>> unreported;  // By federate, input and tag.
  bool was_past_holders = false;                                       // The last tardy message.
  const Pools pools{shard};
  std::set<std::uint32_t> in_epilogue;
  const auto send = [&](Channel channel, Tag sent) {
    for (const auto& [federate, last] : vacated) {
      const std::vector<InputSpec>& inputs = shard.federates[federate].inputs;
      for (std::uint32_t input = 0; input < inputs.size(); ++input) {
        const Tag due = inputs[input].delay.apply(sent);
        if (inputs[input].channel != channel) continue;
        const bool is_mates =
            channel < shard.own_channels() && pools.is_seat_mate(shard.writer_of(channel), federate);
        if (due <= (is_mates ? last : left.at(federate))) unreported.emplace(federate, input, due);
      }
    }
  };
  const Overloaded visit{
      [&](const history::Tenure& tenure) {
        signed_off[tenure.federate] = tenure.last;
        if (tenure.is_epilogue) in_epilogue.insert(tenure.federate);
      },
      [&](const history::Step& step) {
        const abi::TypeInfo& type = shard.types[shard.federates[step.federate].type];
        if (step.tag == signed_off[step.federate] &&
            step.second_phase == std::ranges::any_of(type.inputs, &abi::PortInfo::reply)) {
          vacated[step.federate] = step.tag;
          if (in_epilogue.erase(step.federate) == 0) left[step.federate] = step.tag;
        }
      },
      [&](const history::Emit& emit) { send(emit.channel, emit.tag); },
      [&](const history::Arrive& arrive) { send(arrive.channel, arrive.tag); },
      [&](const history::Tardy& tardy) {
        was_past_holders = unreported.erase({tardy.federate, tardy.input, tardy.intended}) > 0;
        if (!was_past_holders) return;
        world.count("fleet: messages too late for a past holder");
        const FederateSpec& reader = shard.federates[tardy.federate];
        const InputSpec& input = reader.inputs[tardy.input];
        if (input.channel >= shard.own_channels() ||
            !pools.is_seat_mate(shard.writer_of(input.channel), tardy.federate))
          return;
        if (in_epilogue.contains(tardy.federate)) {
          was_past_holders = false;
          world.count("fleet: messages taken in an epilogue");
        } else if (std::ranges::any_of(shard.types[reader.type].reactions,
                                       [&](const abi::ReactionInfo& reaction) {
                                         return (reaction.tardy_inputs & abi::bit(input.port)) != 0;
                                       })) {
          world.outcome.fail("seats", "{} had no epilogue for a message of its seat", reader.name);
        }
      },
      [&](const history::Stamp& stamp) {
        if (was_past_holders)
          world.outcome.fail("seats", "{} handled a past holder's message",
                             shard.federates[stamp.federate].name);
      },
      [&](const history::Dropped& dropped) {
        world.count(dropped.input == none ? "fleet: actions dropped" : "fleet: delayed messages dropped",
                    dropped.count);
      }};
  for (const Written& written : history.entries) history::scan_batch(*written.entry.payload, visit);
  if (!stopped || unreported.empty()) return;
  const auto& [federate, input, tag] = *unreported.begin();
  world.outcome.fail("seats", "a message for {} at {} came after its sign-off, and is not on record",
                     shard.federates[federate].name, to_text(tag));
}

}  // namespace tw::simulation
