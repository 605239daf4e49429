#include "mqtt/strays.hpp"

#include "mqtt/repeats.hpp"

namespace tw::mqtt {

void Strays::keep(const std::vector<Message>& last_round, Inbox::Rest rest) {
  for (const Message& message : last_round) seen_.emplace(message.packet, content_of(message));
  for (std::size_t place = 0; place < rest.messages.size(); ++place) {
    Message& message = rest.messages[place];
    if (seen_.emplace(message.packet, content_of(message)).second || message.packet == 0) {
      const bool stored = place < rest.stored && message.packet != 0;
      strays_.push_back({std::move(message), stored});
    }
  }
}

void Strays::give_up_on_broker() {
  for (Stray& stray : strays_) stray.stored = false;
  seen_.clear();
}

std::vector<Message> Strays::before(const Message& message) {
  if ((strays_.empty() && seen_.empty()) || message.packet == 0) return {};
  const Identity identity{message.packet, content_of(message)};
  if (!seen_.contains(identity)) return take_all();
  back_.insert(identity);
  return {};
}

std::vector<Message> Strays::take_all() {
  std::vector<Message> lost;
  for (Stray& stray : std::exchange(strays_, {})) {
    if (stray.stored || back_.contains({stray.message.packet, content_of(stray.message)})) continue;
    Message& message = lost.emplace_back(std::move(stray.message));
    message.packet = 0;
    message.resent = false;
  }
  seen_.clear();
  back_.clear();
  return lost;
}

}  // namespace tw::mqtt
