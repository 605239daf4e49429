#include "shard/lead/admission.hpp"

#include <fmt/core.h>

#include "base/overloaded.hpp"

namespace tw::shard {

Time Admission::limit() const {
  if (is_past_stop_allowance()) return Time::min();
  return idle_ ? forever : credit_.through();
}

bool Admission::is_past_stop_allowance() const {
  return taken_past_stop_ > publisher_window && counted_stop_ == parts_.state.stop && stop_needs_no_ingress();
}

bool Admission::stop_needs_no_ingress() const {
  const std::optional<Tag>& stop = parts_.state.stop;
  if (!parts_.engine.is_after_stop()) return false;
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

Time Admission::first_tag(const protocol::Request& request) const {
  const auto* publish = std::get_if<protocol::Publish>(&request);
  if (publish == nullptr || publish->count == 0) return Time::min();
  ByteView items = publish->items;
  const protocol::ItemView item = protocol::take_item(items);
  const Tag stamp{parts_.engine.now()};
  return item.tag.value_or(std::min(item.progress.value_or(stamp), stamp)).time;
}

void Admission::on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                           bool may_serve) {
  const Time first = first_tag(request);
  const Time tag = credit_.is_live(first) && !is_past_stop_allowance() ? Time::min() : first;
  const bool queues = !may_serve || requests_.holds(client);
  if (!queues && tag <= limit()) return serve(client, request, permit);
  if (requests_.bytes() > Credit::budget) {
    // The client sends again all that is unsaved.
    requests_.forget(client);
    return ingress_.turn_away(client,
                              fmt::format("shard {} is sent more messages than it can run", parts_.spec.id));
  }
  // With what it takes besides its content, so that a flood of empty ones counts too.
  requests_.add(client, tag, to_bytes(request).size() + sizeof request + sizeof permit,
                [this, client, request, permit] { serve(client, request, permit); });
}

void Admission::serve(ClientId client, const protocol::Request& request, const protocol::Permit& permit) {
  std::visit(
      Overloaded{[&](const protocol::OpenSession& open) { ingress_.open(client, open); },
                 [&](const protocol::Publish& publish) {
                   const std::optional<Tag>& stop = parts_.state.stop;
                   if (std::exchange(counted_stop_, stop) != stop) taken_past_stop_ = 0;
                   if (stop && first_tag(request) > stop->time) taken_past_stop_ += publish.items.size();
                   ingress_.publish(client, publish, permit, credit_.refusal(publish));
                 },
                 [&](const protocol::GetProgress& asked) { ingress_.tell_progress(client, asked, permit); },
                 [&](const protocol::CloseSession&) { ingress_.close(client); }, [](const auto&) {}},
      request);
}

void Admission::forget(ClientId client) {
  requests_.forget(client);
  ingress_.forget(client);
}

}  // namespace tw::shard
