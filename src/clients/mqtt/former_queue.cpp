#include "base/random.hpp"
#include "mqtt/queue_reader.hpp"
#include "os/rest.hpp"

namespace tw::mqtt {
namespace {

/// Between end marks, of which a full queue may drop any. Each round takes 100 ms. The first mark waits too,
/// since RabbitMQ would let it pass the resends.
constexpr int idle_rounds_before_mark = 10;
/// For shards that are up to save the list. It only spares a second connection.
constexpr Duration time_to_list = std::chrono::seconds{1};

/// MQTT cannot ask whether a queue is empty, and silence proves nothing. So the bridge sends an *end mark*
/// through it, behind all that its ended subscriptions have brought.
class FormerQueue final : public QueueReader {
 public:
  FormerQueue(Inbound& inbound, const std::string& name)
      : QueueReader(inbound, name, std::nullopt), queues_(inbound.queues) {}

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    queues_.check_broker(stop);
    if (!was_found_) queues_.share_list(stop);
    while (!queues_.may_be_read(name())) {
      if (!os::rest(std::chrono::milliseconds{20}, stop)) return;
    }
    if (!is_empty_) {
      connect(stop);
      ready();
      read(stop);
    }
    if (!is_empty_) return;
    if (!is_erased_) {
      const BrokerLink clean_start(shared().broker, name(), {}, stop);
      is_erased_ = true;
      queues_.note_drained(name(), was_found_);
    }
    queues_.share_list(stop);
  }

 private:
  bool subscribe(BrokerLink& link, const std::stop_token& stop) override {
    if (was_found_ && !link.resumed_session()) note_gap(shared(), name());
    ended_ = queues_.filters_of_former(name());
    idle_rounds_ = 0;
    keeps_topics_ = false;
    mark_ = std::to_string(random_number());
    has_ended_ = !link.resumed_session();
    if (has_ended_) return false;
    if (!std::exchange(was_found_, true))
      shared().say(fmt::format("draining {}, which an earlier bridge has left", name()));
    const Duration listed_by = boot_time() + time_to_list;
    while (!queues_.is_listed_everywhere() && boot_time() < listed_by &&
           os::rest(std::chrono::milliseconds{5}, stop))
      continue;
    keeps_topics_ = !queues_.is_listed_everywhere();
    if (keeps_topics_) return true;
    queues_.subscribe_heirs(name(), stop);
    for (const std::string& filter : ended_)
      expect_accepted(link.unsubscribe(filter), "to end the subscription to " + filter);
    if (const auto refusal = refusal_of(end_topic(), link.subscribe(end_topic())))
      throw BrokerRefusal("{}", *refusal);
    return true;
  }

  bool after_round(Inbox& inbox, const Turn& turn) override {
    if (keeps_topics_) {
      if (queues_.is_listed_everywhere() && inbox.settled(time_to_list))
        throw Redial("every shard has the new routes, so {} hands its topics over", name());
      return true;
    }
    if (queues_.filters_of_former(name()) != ended_)
      throw Redial("another shard knows of more subscriptions of {}", name());
    has_ended_ = has_ended_ || std::ranges::any_of(turn.round, [&](const Message& message) {
                   return message.topic == end_topic() && std::ranges::equal(message.payload, mark_);
                 });
    is_empty_ = has_ended_ && turn.is_idle;
    if (turn.is_idle && !is_empty_ && ++idle_rounds_ % idle_rounds_before_mark == 0)
      inbox.publish({.topic = end_topic(), .payload = mark_, .confirmed = true});
    return !is_empty_;
  }

  Queues& queues_;
  std::vector<std::string> ended_;
  std::string mark_;  // Of this connection, since an earlier one may have ended fewer subscriptions.
  std::uint64_t idle_rounds_ = 0;
  bool keeps_topics_ = false;
  bool has_ended_ = false;
  bool was_found_ = false;
  bool is_empty_ = false;
  bool is_erased_ = false;
};

}  // namespace

std::unique_ptr<Leg> make_former_queue(Inbound& inbound, const std::string& name) {
  return std::make_unique<FormerQueue>(inbound, name);
}

}  // namespace tw::mqtt
