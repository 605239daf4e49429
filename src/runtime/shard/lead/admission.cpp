#include "shard/lead/admission.hpp"

#include <fmt/core.h>

#include "base/overloaded.hpp"

namespace tw::shard {
namespace {

/// How far past the front of its backlog a swamped shard still takes messages in.
constexpr Duration read_ahead = std::chrono::milliseconds{50};
constexpr std::size_t most_waiting_bytes = std::size_t{64} << 20U;
constexpr std::size_t most_bytes_past_stop = std::size_t{4} << 20U;

/// Time::min() if it has no message.
Time first_tag_in(ByteView parcel) {
  link::unpack_parcel(parcel);
  Time first = Time::min();
  const auto note = [&first](const history::Arrive& message) { first = message.tag.time; };
  for (history::Reader reader{parcel}; first == Time::min() && !reader.done();) reader.next(note);
  return first;
}

}  // namespace

Admission::Admission(const LeaderParts& parts, order::Engine& engine, Tables& tables, Links& links,
                     const Fence& fence, NoRoom no_room)
    : parts_(parts),
      engine_(engine),
      links_(links),
      fence_(fence),
      clock_(parts.copy.clock.source()),
      no_room_(std::move(no_room)),
      ingress_(parts, engine, tables) {
  engine.expiry().set_intake([this](std::uint32_t port) -> std::optional<Time> {
    if (fence_.limits_ingress() && !fence_.admits(port)) return std::nullopt;
    return limit_for_clients();
  });
}

bool Admission::feeds_backlog(ShardId sender) const {
  const auto link = std::ranges::find(parts_.spec.inbound, sender, &InboundLinkSpec::from);
  if (link == parts_.spec.inbound.end()) return false;
  const auto has_backlog = [stale = parts_.engine.now() - read_ahead](const order::Reader& reader) {
    return reader.input->queue.next_tag().time < stale;
  };
  return std::ranges::any_of(
      std::span{parts_.state.channels}.subspan(link->first_channel, link->imports.size()),
      [&](const order::ChannelState& channel) { return std::ranges::any_of(channel.readers, has_backlog); });
}

Time Admission::limit() const { return later_by(parts_.engine.backlog_front(), read_ahead); }

Time Admission::limit_for_clients() const {
  const bool has_enough = taken_past_stop_ > most_bytes_past_stop && counted_stop_ == parts_.state.stop;
  return has_enough && stop_needs_no_ingress() ? Time::min() : limit();
}

bool Admission::stop_needs_no_ingress() const {
  const std::optional<Tag>& stop = parts_.state.stop;
  if (!stop || parts_.engine.now() <= stop->time) return false;
  if (std::exchange(checked_stop_, *stop) != *stop) ports_past_stop_ = channels_past_stop_ = 0;
  const std::vector<order::Member>& members = parts_.state.members;
  while (ports_past_stop_ < members.size() && (members[ports_past_stop_].type->kind != abi::Kind::ingress ||
                                               parts_.engine.next_ingress_tag(ports_past_stop_) > *stop))
    ++ports_past_stop_;
  if (ports_past_stop_ == members.size()) return true;
  // A port that is short of the stop may hold up another shard, though this one has nothing left to run.
  const std::vector<order::ChannelState>& channels = parts_.state.channels;
  while (channels_past_stop_ < channels.size() &&
         (!channels[channels_past_stop_].exported || channels[channels_past_stop_].frontier > *stop))
    ++channels_past_stop_;
  return channels_past_stop_ == channels.size() && parts_.engine.reached_stop();
}

Duration Admission::pace() const {
  return engine_.next_deadline() <= engine_.now() ? forever : clock_.monotonic();
}

void Admission::on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  const Duration now = clock_.monotonic();
  if (envelope.kind != Envelope::Kind::parcel) return links_.receive(from, envelope, message, now);
  if (!pacer_.must_wait(envelope.from, now))
    return pacer_.note_taken(envelope.from, take_parcel(from, envelope, message), now);
  pacer_.add(envelope.from, message.size(), [this, from, envelope, copy = copy_of(message)] {
    try {
      return take_parcel(from, envelope, copy);
    } catch (const DecodeError& error) {
      warn_of_dropped_parcel(envelope.from, error);
      return std::uint64_t{0};
    }
  });
  // A shard that cannot log runs no slice, and must still hear its senders.
  while (pacer_.has_due(now)) pacer_.open_due(now, now);
  while (pacer_.bytes() > most_waiting_bytes) pacer_.open_due(forever, now);
}

std::uint64_t Admission::take_parcel(WorkerAddress from, const Envelope& envelope, ByteView message) {
  // A link whose readers keep up is no part of the backlog, and they would time it out for nothing.
  if (!parcels_.holds(envelope.from) &&
      (limit() == forever || first_tag_in(message) <= limit() || !feeds_backlog(envelope.from))) {
    const std::uint64_t before = engine_.activity();
    links_.receive(from, envelope, message, clock_.monotonic());
    return engine_.activity() - before;
  }
  parcels_.add(envelope.from, first_tag_in(message), message.size(),
               [this, from, envelope, copy = copy_of(message)] {
                 try {
                   links_.receive(from, envelope, copy, clock_.monotonic());
                 } catch (const DecodeError& error) {
                   warn_of_dropped_parcel(envelope.from, error);
                 }
               });
  while (parcels_.bytes() > most_waiting_bytes) parcels_.open_next();
  return 0;
}

void Admission::warn_of_dropped_parcel(ShardId sender, const DecodeError& error) const {
  parts_.observer.warn(parts_.spec,
                       fmt::format("a parcel from shard {} is dropped: {}", sender, error.what()));
}

Time Admission::first_tag(protocol::Items items) const {
  if (items.left() == 0) return Time::min();
  const protocol::ItemView item = items.take();
  const Tag stamp{parts_.engine.now()};
  return item.tag.value_or(std::min(item.progress.value_or(stamp), stamp)).time;
}

bool Admission::is_waited_for(ClientId client, protocol::Items items) const {
  const std::uint64_t first_number = items.number();
  while (items.left() > 0) {
    if (fence_.admits(items.take().federate)) return true;
  }
  return std::ranges::any_of(ingress_.unsaved_of(client), [&](const protocol::Unsaved& port) {
    return port.last >= first_number && fence_.admits(port.federate);
  });
}

void Admission::on_request(ClientId client, const protocol::Request& request,
                           const protocol::Permit& permit) {
  if (const auto* resend = std::get_if<protocol::Resend>(&request)) {
    if (resend->term == parts_.log.term_at(parts_.log.last()) && ingress_.was_first_to_resume(client))
      on_items(client, protocol::Items{resend->unsaved}, permit);
    return;
  }
  if (const auto* items = std::get_if<protocol::Publish>(&request))
    return on_items(client, protocol::Items{*items}, permit);
  if (!requests_.holds(client)) return serve(client, request, permit);
  if (const auto kept = let_wait(client, permit)) {
    requests_.add(client, Time::min(), to_bytes(request).size(),
                  [this, client, request = request, kept] { serve(client, request, *kept); });
  }
}

void Admission::on_items(ClientId client, const protocol::Items& items, const protocol::Permit& permit) {
  const Time limit = limit_for_clients();
  if (!requests_.holds(client) && (limit == forever || first_tag(items) <= limit))
    return publish(client, items, permit);
  if (const auto kept = let_wait(client, permit)) {
    const auto store = std::make_shared<Bytes>();
    requests_.add(
        client, first_tag(items), items.bytes(),
        [this, client, store, copy = items.copied_to(*store), kept] { publish(client, copy, *kept); });
  }
}

std::shared_ptr<const protocol::Permit> Admission::let_wait(ClientId client, const protocol::Permit& permit) {
  if (requests_.bytes() > most_waiting_bytes) {
    // The client sends again all that is unsaved.
    requests_.forget(client);
    ingress_.turn_away(client, fmt::format("shard {} is sent more messages than it can run", parts_.spec.id));
    return nullptr;
  }
  std::shared_ptr<const protocol::Permit> kept = permits_[client].lock();
  if (!kept) permits_[client] = kept = std::make_shared<const protocol::Permit>(permit);
  return kept;
}

void Admission::publish(ClientId client, const protocol::Items& items, const protocol::Permit& permit) {
  const std::optional<Tag>& stop = parts_.state.stop;
  if (closed_stop_ != stop) closed_stop_.reset();
  if (closed_stop_ && engine_.now() > stop->time && first_tag(items) <= stop->time)
    return ingress_.turn_away(client, "tags from before the stop wait until it is over");
  if (std::exchange(counted_stop_, stop) != stop) taken_past_stop_ = 0;
  if (stop && first_tag(items) > stop->time) taken_past_stop_ += items.bytes();
  const bool fenced = fence_.limits_ingress() && !is_waited_for(client, items);
  ingress_.publish(client, items, permit, fenced ? fence_.describe_limit() : no_room_());
}

void Admission::serve(ClientId client, const protocol::Request& request, const protocol::Permit& permit) {
  std::visit(
      Overloaded{[&](const protocol::OpenSession& open) { ingress_.open(client, open, permit); },
                 [&](const protocol::TellCommands& told) { ingress_.take_counts(client, told.since_last); },
                 [&](const protocol::GetProgress& asked) { ingress_.tell_progress(client, asked, permit); },
                 [&](const protocol::GetEpoch& asked) { ingress_.tell_epoch(client, asked); },
                 [&](const protocol::ListShards& wanted) { ingress_.list_shards(client, wanted); },
                 [&](const protocol::ForceOff& order) { ingress_.force_off(client, order, permit); },
                 [&](const protocol::TakeSeat& wanted) { ingress_.take_seat(client, wanted); },
                 [&](const protocol::FindSeats& asked) { ingress_.find_seats(client, asked); },
                 [&](const protocol::Readmit& order) { ingress_.readmit(client, order, permit); },
                 [&](const protocol::TellMisfit& told) { ingress_.misfits().take(client, told, permit); },
                 [&](const protocol::TellClock& told) { ingress_.take_clock(client, told); },
                 [&](const protocol::CloseSession&) { ingress_.close(client); }, [](const auto&) {}},
      request);
}

void Admission::forget(ClientId client) {
  requests_.forget(client);
  permits_.erase(client);
  ingress_.forget(client);
}

void Admission::admit_some() {
  if (!pacer_.empty()) pacer_.open_due(pace(), clock_.monotonic());
  if (parcels_.has_due(limit())) parcels_.open_next();
  if (requests_.has_due(limit_for_clients())) requests_.open_next();
}

}  // namespace tw::shard
