#include "client/held_seat.hpp"

#include "client/subscription.hpp"

namespace tw::client {

HeldSeat::HeldSeat(const std::shared_ptr<Hub>& hub, const RoamerOptions& options, const std::string& pool,
                   std::span<const TypedBank> ports, const TypedBank& commands) {
  auto publisher = std::make_unique<SessionPublisher>(
      hub, PublisherOptions{.window_bytes = options.window_bytes}, std::nullopt);
  const Seat seat = publisher->take_silent_seat(pool, options.holder);
  since_ = seat.since.time;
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

void HeldSeat::begin(std::span<const Tag> promised) {
  first_tag_ = publisher_->end_silence();
  together([&] {
    for (std::size_t port = 0; port < promised.size(); ++port) advance(port, promised[port]);
  });
}

void HeldSeat::advance(std::size_t port, Tag next) {
  if (next > first_tag_) publisher_->try_send(ports_.at(port), {.progress = next});
}

bool HeldSeat::try_send(std::size_t port, ByteView payload, Tag tag, Tag next) {
  if (tag < first_tag_) {
    advance(port, next);
    return true;
  }
  note_items(ports_);
  return publisher_->try_send(ports_.at(port), {payload, tag, next}).has_value();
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
  publisher_->end_silence();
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
