#include "mqtt/inbound.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <unordered_map>

#include "base/text.hpp"
#include "mqtt/payload.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// One wrong tag would make every later message look like a repeat.
constexpr Duration furthest_ahead = 24h;
constexpr int complaints_a_second = 10;

class Inbound final : public Leg {
 public:
  Inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared)
      : client_(client),
        shared_(shared),
        publisher_(client.publisher({.session = "mqtt-" + shared.broker.client_id})) {
    std::vector<RawPort> ports;
    for (const InRoute& route : routes) add(route, ports);
    const std::vector<Tag> progress = publisher_->progress(ports);
    for (std::size_t i = 0; i < ports.size(); ++i) progress_[ports[i].handle] = progress[i];
    connected_before_ =
        std::ranges::any_of(ports, [&](const RawPort& port) { return publisher_->saved_earlier(port) > 0; });
  }

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    BrokerLink link(shared_.broker, shared_.broker.client_id + "-in",
                    {.message = [this](const char* topic, ByteView payload) { take(topic, payload); },
                     .before_write = [this] { save(); }});
    if (std::exchange(connected_before_, true) && !link.resumed_session())
      shared_.say("the broker has forgotten the bridge's session, and any messages that waited in it");
    if (const auto limit = link.session_limit()) {
      shared_.say(
          fmt::format("the broker keeps messages for only {} while the bridge is away; raise its limit "
                      "on session expiry",
                      to_text(Duration{*limit})));
    }
    for (const std::string& filter : filters_) link.subscribe(filter);
    ready();
    while (!stop.stop_requested()) link.exchange(100ms);
    link.leave();
  }

 private:
  struct Target {
    RawPort port;
    Format format = Format::json;
  };

  void add(const InRoute& route, std::vector<RawPort>& all) {
    const std::vector<RawPort> ports = publisher_->raw_ports(route.port);
    if (ports.size() > 1 && route.topic.find(index_mark) == std::string::npos)
      throw Error("{} names {} ports, so the topic {} needs a {{}} for the index", route.port, ports.size(),
                  route.topic);
    for (const RawPort& port : ports) {
      check_format(route.format, *port.schema, port.name);
      if (port.client_tags != (route.format == Format::envelope))
        throw Error("{}: the envelope format is for the ports where the client tags, and they need it",
                    port.name);
      std::string topic = topic_for(route.topic, port.name);
      if (topic.find_first_of("+#") != std::string::npos) {
        by_filter_.emplace_back(std::move(topic), Target{port, route.format});
      } else if (!by_topic_.try_emplace(topic, Target{port, route.format}).second) {
        throw Error("two routes take the topic {}", topic);
      }
      all.push_back(port);
    }
    filters_.insert(boost::replace_all_copy(route.topic, index_mark, "+"));
  }

  [[nodiscard]] const Target& target_of(const char* topic) {
    if (const auto found = by_topic_.find(topic_ = topic); found != by_topic_.end()) return found->second;
    for (const auto& [filter, target] : by_filter_) {
      bool matches = false;
      mosquitto_topic_matches_sub(filter.c_str(), topic, &matches);
      if (matches) return target;
    }
    throw Error("no route takes that topic");
  }

  /// Anything that the node would refuse is caught here. So a refusal means that the bridge is set up
  /// wrongly, and it ends with the message unacknowledged.
  void check(const RawPort& port, const Reading& reading) const {
    if (reading.value && reading.value->size() > max_payload_bytes)
      throw Error("its value has {} bytes, and the limit is {}", reading.value->size(), max_payload_bytes);
    if (!port.client_tags) return;
    if (reading.value.has_value() != reading.tag.has_value() || (!reading.value && !reading.progress))
      throw Error("it needs a tag and a value, or progress, or both");
    for (const std::optional<Tag>& tag : {reading.tag, reading.progress}) {
      if (tag && tag != Tag::never() && tag->time > client_.now() + furthest_ahead)
        throw Error("tag {} is over a day ahead; tags count from the federation's origin", to_text(*tag));
    }
  }

  void take(const char* topic, ByteView payload) {
    const Target* target = nullptr;
    Reading reading;
    try {
      target = &target_of(topic);
      reading = read_payload(target->format, *target->port.schema, payload);
      check(target->port, reading);
    } catch (const Error& error) {
      ++shared_.counts.rejected;
      return complain(topic, error.what());
    }
    if (target->port.client_tags) {
      Tag& progress = progress_[target->port.handle];
      if (reading.tag && *reading.tag < progress) {
        ++shared_.counts.repeated;
        return complain(topic, fmt::format("the port is already past tag {}", to_text(*reading.tag)));
      }
      progress =
          std::max({progress, reading.tag ? reading.tag->next() : Tag{}, reading.progress.value_or(Tag{})});
    }
    publisher_->send(target->port, {reading.value, reading.tag, reading.progress});
    ++unsaved_;
  }

  void save() {
    if (unsaved_ == 0) return;
    publisher_->flush();
    shared_.counts.saved += std::exchange(unsaved_, 0);
  }

  void complain(const char* topic, const std::string& cause) {
    const auto second = std::chrono::floor<std::chrono::seconds>(client_.now());
    if (std::exchange(complained_in_, second) != second) complaints_ = 0;
    if (++complaints_ > complaints_a_second) return;
    // Quoted, since a stranger wrote the topic and parts of the cause.
    const auto quoted = [](const std::string& text) {
      return nlohmann::json(text.substr(0, 300))
          .dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
    };
    shared_.say(fmt::format("dropped a message on {}: {}", quoted(topic), quoted(cause)));
  }

  Client& client_;
  const Shared& shared_;
  std::unique_ptr<Publisher> publisher_;
  std::set<std::string> filters_;
  std::unordered_map<std::string, Target> by_topic_;
  std::vector<std::pair<std::string, Target>> by_filter_;
  std::unordered_map<std::uint32_t, Tag> progress_;  // By handle.
  std::string topic_;
  std::uint64_t unsaved_ = 0;
  bool connected_before_ = false;
  std::chrono::seconds complained_in_{};
  int complaints_ = 0;
};

}  // namespace

std::unique_ptr<Leg> make_inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared) {
  return std::make_unique<Inbound>(client, routes, shared);
}

}  // namespace tw::mqtt
