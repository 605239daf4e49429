#include "mqtt/size_limit.hpp"

#include "tagwarden/client_age.hpp"

namespace tw::mqtt {

void SizeLimit::begin(BrokerLink& link, const std::stop_token& stop) {
  constexpr std::size_t common_size = 4096;
  explore(link, refused_ == unlimited ? common_size : refused_, stop);
}

bool SizeLimit::note_loss() {
  if (std::exchange(is_asking_, false)) return true;
  // The broker may come back with other settings.
  taken_ = 0;
  refused_ = unlimited;
  return false;
}

void SizeLimit::explore(BrokerLink& link, std::size_t size, const std::stop_token& stop) {
  while (!can_judge(size) && !stop.stop_requested())
    ask(link, refused_ == unlimited ? size : (taken_ + refused_) / 2, stop);
}

void SizeLimit::ask(BrokerLink& link, std::size_t size, const std::stop_token& stop) {
  is_asking_ = true;
  std::optional<int> number;
  const auto take_answer = [&] {
    const auto answers = link.take_answers();
    const auto answer = number ? answers.find(*number) : answers.end();
    if (answer == answers.end()) {
      taken_ = refused_ - 1;  // A broker that will not tell is given the commands themselves.
    } else {
      (answer->second ? refused_ : taken_) = size;
    }
  };
  try {
    number = link.publish({.topic = topic_,
                           .payload = std::string(size, ' '),
                           .confirmed = true,
                           .expiry = std::chrono::seconds{1}});
    for (const Duration asked_at = boot_time(); !link.settled() && !stop.stop_requested();) {
      if (boot_time() > asked_at + answer_timeout) throw BrokerLost("it did not confirm a message");
      link.exchange(std::chrono::milliseconds{100});
    }
  } catch (const BrokerLost&) {
    take_answer();
    throw;
  }
  take_answer();
  // Mosquitto may be about to hang up.
  if (refuses(size)) throw BrokerLost("it refused a message of {} bytes", size);
  is_asking_ = false;
}

}  // namespace tw::mqtt
