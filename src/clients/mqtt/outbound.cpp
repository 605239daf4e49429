#include "mqtt/outbound.hpp"

#include <bit>

#include "client/piecemeal.hpp"
#include "mqtt/denied_topics.hpp"
#include "mqtt/node_time.hpp"
#include "mqtt/oversized.hpp"
#include "mqtt/payload.hpp"
#include "mqtt/sent_ahead.hpp"
#include "mqtt/size_limit.hpp"
#include "mqtt/topic_trials.hpp"
#include "os/rest.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_in_burst = 256;
constexpr std::size_t most_burst_bytes = std::size_t{1} << 20U;
/// With no topic denied and no event met again for so long, what went ahead has been acknowledged.
constexpr Duration time_to_forget = 10min;

std::vector<client::FoundPort> sources_of(Client& client, const OutRoute& route) {
  return route.durable.empty() ? client::Piecemeal::find_ports(client, route.port)
                               : client::Piecemeal::find_source(client, route.durable);
}

class Outbound final : public Leg {
 public:
  Outbound(Client client, const std::vector<OutRoute>& routes, std::string client_id, BridgeFence* fence,
           const Shared& shared)
      : client_(std::move(client)),
        routes_(routes),
        client_id_(std::move(client_id)),
        fence_(fence),
        shared_(shared) {
    if (!commands()) sent_ahead_.emplace(shared.broker.oversized_folder, route_.durable, client_.origin());
    subscribe();
    renew_targets();
  }

  ~Outbound() override {
    if (!commands()) return;
    // No later bridge sends them.
    shared_.counts.stale += std::ranges::count(burst_, Fate::open, &Event::fate);
  }

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    while (true) {
      try {
        return run_once(stop, ready);
      } catch (const BrokerLost&) {
        if (const auto topic = trials_.note_loss(boot_time())) {
          shared_.say(
              fmt::format("the broker hangs up at commands on {}, so they are rejected until it takes one. "
                          "Do its rules allow that topic?",
                          *topic));
        }
        // Mosquitto may hang up after it has refused a message. That is no outage.
        const bool was_trying = std::exchange(is_trying_, false);
        if (!size_limit_.note_loss() && !std::exchange(just_refused_, false) && !was_trying) throw;
      }
    }
  }

  /// A stop may have cut the last burst short.
  void finish() override {
    if (!denied_.empty() || denied_.is_trying()) save_sent_ahead();
  }

 private:
  enum class Fate : std::uint8_t { open, oversized, denied, done };

  struct Target {
    std::string topic;
    const OutRoute* route = nullptr;
  };

  struct Event {
    Received message;
    Publication publication;
    Fate fate = Fate::open;
    std::optional<int> number;  // On the link.
  };

  /// A change may give a durable subscriber more sources. Routes of commands are laid out again instead.
  void renew_targets() {
    const std::uint32_t generation = commands() ? 0 : subscription_->generation();
    if (targets_generation_ == generation) return;
    targets_generation_ = generation;
    targets_.clear();
    for (const Source& source : subscription_->sources()) {
      std::vector<Target>& targets = targets_.emplace_back();
      for (const OutRoute& route : routes_) targets.push_back({topic_for(route.topic, source.name), &route});
    }
  }

  void run_once(const std::stop_token& stop, const std::function<void()>& ready) {
    const std::shared_ptr<BridgeFence::Hold> hold = fence_ != nullptr ? fence_->take(stop) : nullptr;
    BrokerLink link(shared_.broker, client_id_);
    if (!commands()) {
      link.require_confirmations();
      link.expect_denials();
      needed_at_ = boot_time();
    }
    shared_.has_served = true;
    if (commands()) {
      size_limit_.begin(link, stop);
      drop_oversized_commands();
      skip_earlier_commands(stop);
    }
    bool is_ready = false;
    const auto say_if_ready = [&] {
      if (is_ready || !has_begun()) return;
      is_ready = true;
      ready();
    };
    // If one of these broke the last connection, its answer must not drown in those after it.
    for (Event& event : burst_) send(link, {&event, 1});
    while (!stop.stop_requested()) {
      say_if_ready();
      if (burst_.empty()) commands() ? gather(100ms) : gather_events(link);
      if (hold) hold->throw_if_lost();
      if (commands() && !burst_.empty() && !clear_the_way(link, hold.get(), stop)) break;
      commands() ? send_commands(link, stop) : send(link, burst_);
      for (Event& event : burst_) {
        if (event.fate != Fate::oversized) continue;
        if (!pass_over(event, link, stop)) return subscription_->flush();
        event.fate = Fate::done;
      }
      if (!commands()) note_events_sent();
      burst_.clear();
    }
    subscription_->flush();
  }

  void gather_events(BrokerLink& link) {
    // A change may have dropped the events that wait.
    if (!denied_.empty() && subscription_->generation() != first_generation_) subscribe();
    if (auto trial = denied_.begin_trial(boot_time())) {
      burst_.push_back({std::move(trial->message), std::move(trial->publication)});
    } else if (denied_.empty() || can_go_ahead_) {
      gather(100ms);
    } else {
      link.exchange(100ms);
    }
  }

  /// The subscriber has one place, which must stay before every event that was denied.
  void note_events_sent() {
    if (denied_.empty() && !denied_.is_trying()) {
      if (std::exchange(has_read_, false)) subscription_->acknowledge();
      if (!has_begun()) needed_at_ = boot_time();  // A shard that is down has yet to repeat its events.
      if (boot_time() > needed_at_ + time_to_forget) sent_ahead_->clear();
      return;
    }
    needed_at_ = boot_time();
    if (burst_.empty()) return;
    save_sent_ahead();
    if (const auto topic = denied_.end_trial(boot_time())) {
      shared_.say(fmt::format("the broker takes {} now, so the events that have waited are sent", *topic));
      burst_.clear();
      subscribe();
    }
  }

  void save_sent_ahead() {
    for (const Event& event : burst_) {
      if (event.fate == Fate::done) sent_ahead_->add(event.message, event.publication.topic);
    }
    try {
      sent_ahead_->save();
      can_go_ahead_ = true;
    } catch (const Error& error) {
      if (std::exchange(can_go_ahead_, false))
        shared_.say(fmt::format("all of {} waits for its denied topics: {}", route_.durable, error.what()));
    }
  }

  /// A broker that is paused or cut off would pass commands on whenever it came back. Returns false if it was
  /// stopped first.
  bool clear_the_way(BrokerLink& link, BridgeFence::Hold* hold, const std::stop_token& stop) {
    do {
      size_limit_.explore(link, largest_payload(), stop);
      if (!await_pongs(link, hold, stop) || !link.settled()) return false;
      trials_.note_pong();
    } while (!size_limit_.can_judge(largest_payload()) && !stop.stop_requested());
    drop_oversized_commands();
    return true;
  }

  [[nodiscard]] std::size_t largest_payload() const {
    std::size_t largest = 0;
    for (const Event& event : burst_) largest = std::max(largest, event.publication.payload.size());
    return largest;
  }

  void drop_oversized_commands() {
    for (Event& event : burst_) {
      if (event.fate != Fate::open || !size_limit_.refuses(event.publication.payload.size())) continue;
      drop_as_oversized(event);
      event.fate = Fate::done;
    }
  }

  static std::string too_large(const Event& event) {
    return fmt::format("{} is too large for the broker, with {} bytes", event.message.id(),
                       event.publication.payload.size());
  }

  /// Commands come many times a second, and are of no use later.
  void drop_as_oversized(const Event& command) {
    if (std::has_single_bit(++oversized_commands_))
      shared_.say(fmt::format("{}, so it is dropped ({} so far)", too_large(command), oversized_commands_));
    ++shared_.counts.oversized;
  }

  static bool await_pong(BrokerLink& link, const std::stop_token& stop) {
    for (link.ping(); !link.answered() && !stop.stop_requested();) link.exchange(100ms);
    return link.answered();
  }

  bool await_pongs(BrokerLink& link, BridgeFence::Hold* hold, const std::stop_token& stop) {
    // The fence's answer vouches for no command that comes after its ping.
    if (hold != nullptr) gather(0ms);
    const std::uint64_t ping = hold != nullptr ? hold->ping() : 0;
    do {
      if (!await_pong(link, stop)) return false;
      // While the fence's answer is late, the connection's own would grow old.
    } while (hold != nullptr && !hold->answered(ping, 10ms));
    if (hold == nullptr) gather(0ms);
    return true;
  }

  /// They may have got through, on this bridge's last connection or by another bridge. The broker has ended
  /// that connection, and the other's hold on the fence.
  void skip_earlier_commands(const std::stop_token& stop) {
    shared_.counts.stale += std::ranges::count(burst_, Fate::open, &Event::fate);
    burst_.clear();
    not_before_ = latest_node_time(client_);
    // So that no command is skipped once the bridge has said that it is connected.
    os::rest(std::min<Duration>(2 * client_.clock().doubt, 1s), stop);
  }

  /// One from the future shows that a clock has just stepped, so its age is not known.
  [[nodiscard]] bool is_stale(Tag tag) const { return commands() && abs(client_.age(tag)) > route_.deadline; }

  /// Those whose topics may cost the connection go last. Each trial takes a round trip out of the deadline,
  /// so their groups double.
  void send_commands(BrokerLink& link, const std::stop_token& stop) {
    const auto strikes = [&](const Event& event) { return trials_.strikes(event.publication.topic); };
    const auto is_cleared = [&](const Event& event) { return trials_.is_cleared(event.publication.topic); };
    const auto is_blamed = [&](const Event& event) { return trials_.is_blamed(event.publication.topic); };
    if (!std::ranges::is_sorted(burst_, {}, strikes)) std::ranges::stable_sort(burst_, {}, strikes);
    const auto suspects = std::ranges::upper_bound(burst_, 0U, {}, strikes);
    const std::span others{burst_.begin(), suspects};
    std::ranges::all_of(others, is_cleared) ? send(link, others) : try_topics(link, others, stop);
    const auto blamed = std::find_if(suspects, burst_.end(), is_blamed);
    std::span doubted{suspects, blamed};
    for (std::size_t size = 1; !doubted.empty(); size *= 2) {
      const std::span group = doubted.first(std::min(size, doubted.size()));
      try_topics(link, group, stop);
      doubted = doubted.subspan(group.size());
    }
    for (Event& command : std::span{blamed, burst_.end()}) {
      if (command.fate != Fate::open) continue;
      if (!trials_.is_left_out(command.publication.topic, boot_time())) {
        try_topics(link, {&command, 1}, stop);
        continue;
      }
      ++shared_.counts.rejected;
      command.fate = Fate::done;
    }
  }

  /// They count as sent only if the connection outlasts them.
  void try_topics(BrokerLink& link, std::span<Event> events, const std::stop_token& stop) {
    // They must not be blamed for the commands before them.
    if (trials_.awaits_pong() && await_pong(link, stop)) trials_.note_pong();
    hand_over(link, events);
    is_trying_ = true;
    if (trials_.awaits_pong() && await_pong(link, stop)) trials_.note_pong();
    is_trying_ = false;
    settle(link, events);
  }

  void send(BrokerLink& link, std::span<Event> events) {
    hand_over(link, events);
    settle(link, events);
  }

  void hand_over(BrokerLink& link, std::span<Event> events) {
    for (Event& event : events) {
      if (event.fate != Fate::open) continue;
      if (denied_.contains(event.publication.topic)) {
        event.fate = Fate::denied;
      } else if (is_stale(event.message.tag)) {
        // Judged last of all, since making the burst's payloads takes time.
        ++shared_.counts.stale;
        event.fate = Fate::done;
      } else if (event.number = link.publish(event.publication); !event.number) {
        event.fate = Fate::oversized;
      } else if (commands()) {
        trials_.note_written(event.publication.topic);
      }
    }
  }

  void settle(BrokerLink& link, std::span<Event> events) {
    try {
      link.exchange({});
      while (!link.settled()) link.exchange(100ms);
    } catch (const BrokerLost&) {
      take_answers(link, events);
      throw;
    }
    take_answers(link, events);
  }

  void take_answers(BrokerLink& link, std::span<Event> events) {
    const std::unordered_map<int, bool> answers = link.take_answers();
    const std::set<int> denials = link.take_denials();
    for (Event& event : events) {
      if (event.number && denials.contains(*event.number)) note_denial(event);
      const auto answer = event.number ? answers.find(*event.number) : answers.end();
      event.number.reset();
      if (answer == answers.end()) continue;
      just_refused_ = answer->second;
      event.fate = just_refused_ ? Fate::oversized : Fate::done;
      if (!just_refused_) ++shared_.counts.sent;
    }
  }

  void note_denial(Event& event) {
    event.fate = Fate::denied;
    just_refused_ = true;
    if (!denied_.add(event.message, event.publication)) return;
    shared_.say(
        fmt::format("the events of one topic wait until the broker's rules allow it, and {} keeps all "
                    "later ones: it refused a message on {}",
                    route_.durable, event.publication.topic));
  }

  /// It would be refused for ever, and hold up all the others. Returns false if it was stopped first.
  bool pass_over(const Event& event, BrokerLink& link, const std::stop_token& stop) {
    if (commands()) {
      drop_as_oversized(event);
      return true;
    }
    const std::string news = too_large(event);
    for (bool told = false; !stop.stop_requested(); link.exchange(500ms)) {
      try {
        shared_.say(fmt::format("{}, so it is kept in {}", news,
                                set_aside(shared_.broker.oversized_folder, event.message).string()));
        ++shared_.counts.oversized;
        return true;
      } catch (const Error& error) {
        if (!std::exchange(told, true))
          shared_.say(fmt::format("{}, and its route waits until it can be kept: {}", news, error.what()));
      }
    }
    return false;
  }

  [[nodiscard]] bool commands() const { return route_.durable.empty(); }

  /// Commands start with the next one, so there is no place from which they could be read again.
  void subscribe() {
    targets_generation_.reset();
    if (commands()) {
      subscription_ = client::Piecemeal::subscribe(client_, {.ports = {route_.port}});
      not_before_ = client_.now();
    } else {
      subscription_ = client::Piecemeal::subscribe(client_, {.durable = route_.durable});
      first_generation_ = subscription_->generation();
      denied_ = {};  // Their events come again.
      has_read_ = false;
      needed_at_ = boot_time();
    }
  }

  /// Throws a shard's refusal.
  bool has_begun() { return subscription_->has_begun(); }

  std::optional<Received> next(Duration wait) {
    std::optional<Received> message = subscription_->next(wait);
    if (const MessageGap gap = subscription_->take_gap())
      shared_.say(fmt::format("up to {} events of {} were dropped, since it was too far behind", gap.messages,
                              route_.durable));
    return message;
  }

  void gather(Duration wait) {
    try {
      take_burst(wait);
    } catch (const Unavailable&) {
      throw;
    } catch (const ClientError& error) {
      has_begun();  // A new subscription would be refused too.
      if (!commands()) {
        // Another bridge may have acknowledged past this one's place, which is then not kept.
        const auto places = subscription_->first_places();
        if (std::exchange(failed_from_, places) == places) throw;
        burst_.clear();  // None of it was acknowledged.
        subscribe();
        return shared_.say(fmt::format("{} goes on after its last acknowledged event", route_.durable));
      }
      shared_.say(fmt::format("{} goes on with the next command: {}", route_.port, error.what()));
      subscribe();
    }
  }

  void take_burst(Duration wait) {
    // It may have come from a leader whose clock was ahead.
    if (commands()) not_before_ = std::min(not_before_, latest_node_time(client_));
    for (std::size_t taken = 0, bytes = 0; taken < most_in_burst && bytes < most_burst_bytes; ++taken) {
      const std::optional<Received> message = next(taken == 0 ? wait : 0ms);
      if (!message) return;
      // A deposed leader may start a subscription a little in the past, where an earlier bridge has been.
      if (message->tag.time < not_before_ || is_stale(message->tag)) {
        ++shared_.counts.stale;
        continue;
      }
      renew_targets();
      has_read_ = true;
      for (const Target& target : targets_[message->source->index]) {
        if (denied_.contains(target.topic)) continue;
        if (sent_ahead_ && sent_ahead_->contains(*message, target.topic)) {
          needed_at_ = boot_time();
          continue;
        }
        burst_.push_back({*message, publication_of(*message, target)});
        bytes += burst_.back().publication.payload.size();
      }
    }
  }

  [[nodiscard]] Publication publication_of(const Received& message, const Target& target) const {
    Publication publication{
        .topic = target.topic, .properties = {{"id", message.id()}}, .confirmed = !commands()};
    std::optional<std::chrono::milliseconds> unix_time;
    if (commands()) {
      // The nodes' time stays ahead of the wall clock for long after a step back, and a device goes by the
      // latter.
      const Duration left = route_.deadline - std::max<Duration>(client_.age(message.tag), {});
      const Duration by_tag =
          later_by(client_.origin().time_since_epoch(), later_by(message.tag.time, route_.deadline));
      const Duration now = std::chrono::system_clock::now().time_since_epoch();
      unix_time = std::chrono::floor<std::chrono::milliseconds>(
          std::min(by_tag, later_by(now, std::max(left, Duration{}))));
      publication.properties.emplace_back("expires_unix_ms", std::to_string(unix_time->count()));
      publication.expiry = std::chrono::ceil<std::chrono::seconds>(left);
    }
    const OutRoute& route = *target.route;
    const std::shared_ptr<Enumerators> names = subscription_->enumerators_of(*message.source);
    publication.payload =
        write_payload(route.format, message, unix_time,
                      {route.names_enums ? names.get() : nullptr, route.has_nulls, names.get()});
    return publication;
  }

  Client client_;
  const std::vector<OutRoute> routes_;
  const OutRoute& route_ = routes_.front();  // The others differ only in their targets.
  const std::string client_id_;
  BridgeFence* const fence_;
  const Shared& shared_;
  std::unique_ptr<client::PiecemealSubscription> subscription_;
  std::uint32_t first_generation_ = 0;                                // Of a durable subscription.
  std::optional<client::PiecemealSubscription::Places> failed_from_;  // Where the last that failed had begun.
  Time not_before_ = Time::min();
  std::uint64_t oversized_commands_ = 0;
  SizeLimit size_limit_{shared_.broker};
  bool just_refused_ = false;
  TopicTrials trials_;
  bool is_trying_ = false;
  std::vector<std::vector<Target>> targets_;  // By source.
  std::optional<std::uint32_t> targets_generation_;
  DeniedTopics denied_;
  std::optional<SentAhead> sent_ahead_;  // For events.
  Duration needed_at_{};                 // When that last had a use.
  bool can_go_ahead_ = true;
  bool has_read_ = false;     // Since the last acknowledgement.
  std::vector<Event> burst_;  // Read, and not yet known to be at the broker.
};

}  // namespace

void check_outbound(Client& client, const OutRoute& route, const Routing& incoming) {
  const bool commands = route.durable.empty();
  for (const client::FoundPort& found : sources_of(client, route)) {
    const RawPort& source = found.port;
    check_format(route.format, *source.schema, source.name);
    const std::string topic = topic_for(route.topic, source.name);
    if (commands && source.client_tags) {
      throw Error(
          "the commands for {} come straight from {}, whose client may tag them ahead, and a bridge that "
          "ended "
          "before their time would lose them. Let a federate pass them on, and name its output",
          topic, source.name);
    }
    if (const Routing::Target* echo = incoming.target_of(topic)) {
      throw Error(
          "what the bridge publishes on {} would come back to {}, by the route from {}. Give one of the two "
          "routes another topic",
          topic, echo->port.name, echo->route->topic);
    }
  }
}

std::unique_ptr<Leg> make_outbound(const Client& client, const std::vector<OutRoute>& routes,
                                   std::string client_id, BridgeFence* fence, const Shared& shared) {
  return std::make_unique<Outbound>(client, routes, std::move(client_id), fence, shared);
}

}  // namespace tw::mqtt
