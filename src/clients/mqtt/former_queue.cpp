#include "mqtt/queue_reader.hpp"
#include "os/rest.hpp"

namespace tw::mqtt {
namespace {

/// MQTT cannot ask whether a queue is empty. A broker that answers so often and sends nothing has no more.
/// They are 100 ms apart.
constexpr int answers_when_empty = 10;

class FormerQueue final : public QueueReader {
 public:
  FormerQueue(Inbound& inbound, const std::string& name)
      : QueueReader(inbound, name, std::nullopt), queues_(inbound.queues) {}

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    while (!queues_.may_be_read(name())) {
      if (!os::rest(std::chrono::milliseconds{20}, stop)) return;
    }
    queues_.check_broker(stop);
    if (!is_empty_) {
      connect(stop);
      ready();
      read(stop);
    }
    if (!is_empty_) return;
    const BrokerLink clean_start(shared().broker, name(), {}, stop);
    queues_.note_drained(name(), was_found_);
  }

 private:
  bool subscribe(BrokerLink& link, const std::stop_token& stop) override {
    if (was_found_ && !link.resumed_session()) note_gap(shared(), name());
    ended_ = queues_.filters_of_former(name());
    answers_ = link.resumed_session() ? 0 : answers_when_empty;
    if (!link.resumed_session()) return false;
    if (!std::exchange(was_found_, true))
      shared().say(fmt::format("draining {}, which an earlier bridge has left", name()));
    queues_.subscribe_heirs(name(), stop);
    for (const std::string& filter : ended_)
      expect_accepted(link.unsubscribe(filter), "to end the subscription to " + filter);
    return true;
  }

  bool after_round(Inbox& inbox, const Turn& turn) override {
    if (queues_.filters_of_former(name()) != ended_)
      throw Redial("another shard knows of more subscriptions of {}", name());
    if (turn.routed > 0) answers_ = 0;
    if (!turn.is_idle) return true;
    is_empty_ = answers_++ >= answers_when_empty;
    inbox.ask_for_answer();
    return !is_empty_;
  }

  Queues& queues_;
  std::vector<std::string> ended_;
  int answers_ = 0;  // Since the last message that had a route.
  bool was_found_ = false;
  bool is_empty_ = false;
};

}  // namespace

std::unique_ptr<Leg> make_former_queue(Inbound& inbound, const std::string& name) {
  return std::make_unique<FormerQueue>(inbound, name);
}

}  // namespace tw::mqtt
