#include "client/held_seat.hpp"

#include "client/subscription.hpp"

namespace tw::client {
namespace {

/// A new seat's ports promise this much silence first, or its zone would wait while the subscription begins.
constexpr Duration settling_in = std::chrono::milliseconds{100};

}  // namespace

HeldSeat::HeldSeat(const std::shared_ptr<Hub>& hub, const RoamerOptions& options, const std::string& pool,
                   std::span<const TypedBank> ports, const TypedBank& commands) {
  auto publisher = std::make_unique<SessionPublisher>(
      hub, PublisherOptions{.window_bytes = options.window_bytes}, std::nullopt);
  const Seat seat = publisher->ask_for_seat(pool, options.holder);
  first_tag_ = std::max(seat.first_tag, Tag{hub->clock().now() + settling_in});
  protocol::FindPorts all;
  for (const TypedBank& bank : ports) all.patterns.push_back(seat.name_of(bank.name));
  const std::vector<RawPort> unchecked = publisher->take_on(hub->find_ports(all, nullptr, {}));
  publisher->together([&] {
    for (const RawPort& port : unchecked) publisher->advance(port, first_tag_);
  });
  commands_ = make_subscription(hub,
                                {.ports = {commands.name},
                                 .timed_for = options.timed_for,
                                 .seat = seat,
                                 .deadline = options.schedule.deadline,
                                 .on_arrival = options.on_arrival},
                                &commands.schema, commands.facts);
  for (const TypedBank& bank : ports)
    ports_.push_back(publisher->raw_ports(seat.name_of(bank.name), bank.schema, bank.facts).at(0));
  publisher_ = std::move(publisher);
}

bool HeldSeat::try_send(std::size_t port, ByteView payload, Tag tag, Tag next) {
  if (next <= first_tag_) return true;
  note_items(ports_);
  const Outgoing message = tag < first_tag_ ? Outgoing{.progress = next} : Outgoing{payload, tag, next};
  return publisher_->try_send(ports_.at(port), message).has_value();
}

std::optional<Received> HeldSeat::next_command() {
  note_use(this);
  try {
    return commands_->next(Duration{});
  } catch (const Unavailable&) {
    return std::nullopt;  // The subscription goes on trying, and the watchdog has acted long ago.
  }
}

void HeldSeat::begin_sign_off(Sign why) {
  if (!sign_off_) sign_off_ = publisher_->send_sign_at_once(ports_.front(), why);
}

void HeldSeat::sign_off(Sign why, Duration deadline) {
  begin_sign_off(why);
  publisher_->wait_saved(sign_off_.value());
  try {
    // A report counts a command that nobody has read as missing.
    while (commands_->next(deadline)) {
    }
  } catch (const ClientError&) {  // NOLINT(bugprone-empty-catch): the seat has its next holder.
  }
}

}  // namespace tw::client
