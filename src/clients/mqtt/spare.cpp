#include "mqtt/spare.hpp"

#include "base/random.hpp"
#include "os/rest.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// Mosquitto writes all that it holds at each save.
constexpr std::size_t most_spent_bytes = std::size_t{64} << 10U;
constexpr Duration between_looks = 1s;
constexpr Duration longest_wait = 1h;
constexpr std::string_view one_session = "the broker gives one session to all of the bridge's connections";

}  // namespace

/// A broker hangs up on a silent bridge after one and a half keepalives, and from then on queues for it.
std::uint32_t Spare::lifetime() const {
  return static_cast<std::uint32_t>(4 * shared_.broker.keepalive / 1s);
}

/// A broker may name sessions by the login alone. To start a spare afresh would then erase the bridge's own.
void Spare::probe(const std::stop_token& stop) {
  const std::string name = fmt::format("{}-{:06x}", shared_.broker.client_id, random_number() >> 40U);
  // Only a session that is seen to be new may be left to expire.
  if (BrokerLink{shared_.broker, name, {.resumes = true, .expiry = never_expires}, stop}.resumed_session()) {
    is_possible_ = false;
    throw Error("{}", one_session);
  }
  const BrokerLink short_lived{shared_.broker, name, {.resumes = true, .expiry = lifetime()}, stop};
}

void Spare::renew(const std::stop_token& stop) {
  spent_bytes_ = 0;
  BrokerLink link{shared_.broker,
                  shared_.broker.client_id + (is_second_ ? "-spare1" : "-spare0"),
                  {.expiry = lifetime()},
                  stop};
  for (const std::string& filter : filters_)
    expect_accepted(link.subscribe(filter), "the subscription to " + filter);
  is_second_ = !is_second_;
  due_ = boot_time() + shared_.broker.keepalive;
}

void Spare::set_up(const std::stop_token& stop) {
  const std::unique_lock lock(working_, std::try_to_lock);
  if (!lock || !is_possible_) return;
  try {
    probe(stop);
    renew(stop);
  } catch (const std::exception&) {
    due_ = {};
  }
}

void Spare::keep_up(const std::stop_token& stop) {
  std::unique_lock lock(working_, std::defer_lock);
  while (!lock.try_lock()) {
    if (!os::rest(between_looks, stop)) return;
  }
  const auto complain = [&](std::string_view cause) {
    if (std::exchange(has_complained_, true)) return;
    shared_.say(fmt::format("there is no spare session, so a crash of Mosquitto may cost more: {}", cause));
  };
  // The first probe may have come before the bridge had a session.
  bool is_probed = false;
  for (Duration wait = between_looks; is_possible_ && os::rest(wait, stop);) {
    if (spent_bytes_ < most_spent_bytes && boot_time() < due_) continue;
    try {
      if (!is_probed) probe(stop);
      is_probed = true;
      renew(stop);
      wait = between_looks;
    } catch (const std::exception& error) {
      // One failure may only mean that the broker has gone.
      if (wait > between_looks && is_possible_) complain(error.what());
      due_ = {};
      wait = std::min(2 * wait, longest_wait);
    }
  }
  if (!is_possible_) complain(one_session);
  due_ = {};  // The broker may have gone, and the spare with it.
}

}  // namespace tw::mqtt
