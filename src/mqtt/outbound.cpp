#include "mqtt/outbound.hpp"

#include "mqtt/payload.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_in_burst = 256;
constexpr std::size_t most_burst_bytes = std::size_t{1} << 20U;

class Outbound final : public Leg {
 public:
  Outbound(Client& client, OutRoute route, std::string client_id, const Shared& shared)
      : client_(client), route_(std::move(route)), client_id_(std::move(client_id)), shared_(shared) {
    subscribe();
    for (const Source& source : subscription_->sources()) {
      check_format(route_.format, *source.schema, source.name);
      topics_.push_back(topic_for(route_.topic, source.name));
    }
  }

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    BrokerLink link(shared_.broker, client_id_);
    // Commands that were under way when a connection broke may have got through.
    if (commands()) burst_.clear();
    ready();
    while (!stop.stop_requested()) {
      if (burst_.empty()) gather();
      std::size_t sent = 0;
      for (const Event& event : burst_) {
        // Judged last of all, since making the burst's payloads takes time.
        if (client_.now() > event.expires) continue;
        link.publish(event.publication);
        ++sent;
      }
      shared_.counts.stale += burst_.size() - sent;
      link.exchange({});
      while (!link.settled()) link.exchange(100ms);
      shared_.counts.sent += sent;
      if (!commands() && !burst_.empty()) subscription_->acknowledge();
      burst_.clear();
    }
    subscription_->flush();
  }

 private:
  struct Event {
    BrokerLink::Publication publication;
    Time expires = forever;
  };

  [[nodiscard]] bool commands() const { return route_.durable.empty(); }

  /// Commands start with the next one, so there is no place from which they could be read again.
  void subscribe() {
    subscription_ = client_.subscribe_raw(commands() ? SubscriptionOptions{.ports = {route_.port}}
                                                     : SubscriptionOptions{.durable = route_.durable});
    if (commands()) subscribed_at_ = client_.now();
  }

  std::optional<Received> next(Duration wait) {
    try {
      return subscription_->next(wait);
    } catch (const ClientError& error) {
      if (!commands()) throw;
      shared_.say(fmt::format("{} goes on with the next command: {}", route_.port, error.what()));
      subscribe();
      return std::nullopt;
    }
  }

  void gather() {
    for (std::size_t taken = 0, bytes = 0; taken < most_in_burst && bytes < most_burst_bytes; ++taken) {
      const std::optional<Received> message = next(taken == 0 ? 100ms : 0ms);
      if (!message) return;
      const Time expires = later_by(message->tag.time, route_.deadline);
      // A deposed leader may start a subscription a little in the past, where an earlier bridge has been.
      if (message->tag.time < subscribed_at_ || client_.now() > expires) {
        ++shared_.counts.stale;
        continue;
      }
      burst_.push_back({publication_of(*message, expires), expires});
      bytes += burst_.back().publication.payload.size();
    }
  }

  [[nodiscard]] BrokerLink::Publication publication_of(const Received& message, Time expires) const {
    BrokerLink::Publication publication{.topic = topics_[message.source->index],
                                        .properties = {{"id", message.id()}},
                                        .confirmed = !commands()};
    std::optional<std::chrono::milliseconds> unix_time;
    if (commands()) {
      unix_time = std::chrono::floor<std::chrono::milliseconds>(
          later_by(client_.origin().time_since_epoch(), expires));
      publication.properties.emplace_back("expires_unix_ms", std::to_string(unix_time->count()));
      publication.expiry = std::chrono::ceil<std::chrono::seconds>(expires - client_.now());
    }
    publication.payload = write_payload(route_.format, message, unix_time);
    return publication;
  }

  Client& client_;
  const OutRoute route_;
  const std::string client_id_;
  const Shared& shared_;
  std::unique_ptr<Subscription> subscription_;
  Time subscribed_at_ = Time::min();
  std::vector<std::string> topics_;  // By source.
  std::vector<Event> burst_;         // Read, and not yet known to be at the broker.
};

}  // namespace

std::unique_ptr<Leg> make_outbound(Client& client, const OutRoute& route, std::string client_id,
                                   const Shared& shared) {
  return std::make_unique<Outbound>(client, route, std::move(client_id), shared);
}

}  // namespace tw::mqtt
