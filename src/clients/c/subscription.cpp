#include "c/calls.hpp"
#include "c/message_type.hpp"

using namespace tw::c;

struct tw_subscription {
  MessageType type;
  std::unique_ptr<tw::Subscription> subscription;
  MessageMemory memory;
  /// Taken, but not given, as for lack of memory. The place is past it, so that must not be told or saved.
  std::optional<tw::Received> undelivered;
  std::string cursor;
  std::atomic<bool> is_in_call = false;

  [[nodiscard]] tw::Subscription& at_its_place() const {
    if (undelivered) throw tw::ClientError("tw_next has yet to give the last message");
    return *subscription;
  }
};

tw_status tw_subscribe(tw_client* client, const tw_subscription_options* options,
                       tw_subscription** subscription) {
  return guarded([&] {
    tw_subscription*& result = given(subscription, "subscription");
    MessageType type{options_in(options).type};
    const tw::SubscriptionOptions made{.ports = texts_of(options->ports),
                                       .durable = text_or_none(options->durable),
                                       .cursor = text_or_none(options->cursor),
                                       .from_start = options->from_start,
                                       .until_stop = options->until_stop};
    auto begun = given(client, "client").client.subscribe_raw(made, type.schema, type.facts);
    result = new tw_subscription{std::move(type), std::move(begun)};
  });
}

tw_status tw_next(tw_subscription* subscription, int64_t wait, void* message, size_t size,
                  tw_received* received) {
  return guarded([&] {
    tw_subscription& self = given(subscription, "subscription");
    const OnlyCall call{self.is_in_call};
    self.type.check(message, size);
    if (!self.undelivered) self.undelivered = self.subscription->next(duration_of(wait, "wait"));
    if (!self.undelivered) return self.subscription->ended() ? TW_ENDED : TW_NOTHING;
    self.memory.clear();
    std::memcpy(message, self.type.decode(self.undelivered->payload, self.memory), size);
    if (received != nullptr)
      *received = {self.undelivered->source->name.c_str(), c_tag(self.undelivered->tag)};
    self.undelivered.reset();
    return TW_OK;
  });
}

tw_status tw_cursor(tw_subscription* subscription, const char** cursor) {
  return guarded([&] {
    const char*& result = given(cursor, "cursor");
    const OnlyCall call{given(subscription, "subscription").is_in_call};
    subscription->cursor = subscription->at_its_place().cursor();
    result = subscription->cursor.c_str();
  });
}

tw_status tw_acknowledge(tw_subscription* subscription) {
  return guarded([&] {
    const OnlyCall call{given(subscription, "subscription").is_in_call};
    subscription->at_its_place().acknowledge();
  });
}

tw_status tw_take_gap(tw_subscription* subscription, tw_gap* gap) {
  return guarded([&] {
    tw_gap& result = given(gap, "gap");
    const OnlyCall call{given(subscription, "subscription").is_in_call};
    const tw::MessageGap taken = subscription->subscription->take_gap();
    result = {taken.messages, c_tag(taken.first), c_tag(taken.last)};
  });
}

tw_status tw_subscription_flush(tw_subscription* subscription) {
  return guarded([&] {
    const OnlyCall call{given(subscription, "subscription").is_in_call};
    subscription->subscription->flush();
  });
}

void tw_subscription_close(tw_subscription* subscription) { delete subscription; }
