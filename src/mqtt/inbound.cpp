#include "mqtt/inbound.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <unordered_map>

#include "base/text.hpp"
#include "client/federation_clock.hpp"
#include "mqtt/payload.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// A node's word on its clock serves this long to reject a tag, so that a flood of wild ones costs few
/// commits.
constexpr Duration word_lasts = 1s;
constexpr std::size_t most_unknown_fields = 100;
constexpr int complaints_a_second = 10;

/// A stranger wrote it.
std::string quoted(const std::string& text) {
  return nlohmann::json(text.substr(0, 300)).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

class Inbound final : public Leg {
 public:
  Inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared)
      : shared_(shared), publisher_(client.publisher({.session = "mqtt-" + shared.broker.client_id})) {
    std::vector<RawPort> ports;
    for (const InRoute& route : routes) add(route, ports);
    const std::vector<Tag> progress = publisher_->progress(ports);
    const Duration asked_at = boot_time();
    const std::vector<Time> latest = publisher_->latest(ports);
    for (std::size_t i = 0; i < ports.size(); ++i)
      ranges_[ports[i].handle] = {progress[i], latest[i], asked_at};
    subscribed_before_ =
        std::ranges::any_of(ports, [&](const RawPort& port) { return publisher_->used_earlier(port); });
    any_port_ = ports.front();
  }

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    BrokerLink link(shared_.broker, shared_.broker.client_id + "-in",
                    {.message = [this](const char* topic, ByteView payload) { take(topic, payload); },
                     .before_write = [this] { save(); }});
    if (subscribed_before_ && !link.resumed_session()) {
      ++shared_.counts.gaps;
      shared_.say(
          "there is a gap: the broker has forgotten the bridge's session, and any messages that waited in "
          "it");
    }
    if (const auto limit = link.session_limit()) {
      shared_.say(
          fmt::format("the broker keeps messages for only {} while the bridge is away; raise its limit "
                      "on session expiry",
                      to_text(Duration{*limit})));
    }
    for (const std::string& filter : filters_) link.subscribe(filter);
    // An empty promise leaves a trace in the federation, by which a later bridge knows to expect a session.
    if (!std::exchange(subscribed_before_, true))
      publisher_->wait_saved(publisher_->advance(any_port_, Tag{}));
    ready();
    while (!stop.stop_requested()) link.exchange(100ms);
    link.leave();
  }

 private:
  struct Target {
    RawPort port;
    Format format = Format::json;
  };

  /// The tags that a port takes.
  struct Range {
    Tag progress;
    Time latest{};
    Duration asked_at{};  // A boot time, before the node gave `latest`.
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
  static void check(const RawPort& port, const Reading& reading) {
    if (reading.value && reading.value->size() > max_payload_bytes)
      throw Error("its value has {} bytes, and the limit is {}", reading.value->size(), max_payload_bytes);
    if (!port.client_tags) return;
    if (reading.value.has_value() != reading.tag.has_value() || (!reading.value && !reading.progress))
      throw Error("it needs a tag and a value, or progress, or both");
  }

  /// Only the node's clock decides this. One wrong tag would make every later message look like a repeat.
  bool is_too_far_ahead(const RawPort& port, Tag tag) {
    Range& range = ranges_.at(port.handle);
    if (tag == Tag::never() || tag.time <= range.latest) return false;
    const Duration now = boot_time();
    if (now - range.asked_at < word_lasts && tag.time > range.latest + word_lasts) return true;
    range.asked_at = now;
    range.latest = publisher_->latest({&port, 1}).front();
    return tag.time > range.latest;
  }

  /// Returns whether the port takes those tags. If not, the message is counted and logged.
  bool move_progress(const char* topic, const RawPort& port, const Reading& reading) {
    for (const Tag tag : {reading.tag.value_or(Tag{}), reading.progress.value_or(Tag{})}) {
      if (!is_too_far_ahead(port, tag)) continue;
      ++shared_.counts.rejected;
      complain(topic,
               fmt::format("{} is too far ahead of the node's clock: the max_ahead of {} allows {} just now. "
                           "Tags count from the federation's origin",
                           to_text(tag), port.name, to_text(ranges_.at(port.handle).latest)));
      return false;
    }
    Tag& progress = ranges_.at(port.handle).progress;
    // Behind a progress that is itself wild, it is no repeat. The node then says what is wrong.
    if (reading.tag && *reading.tag < progress && !is_too_far_ahead(port, progress)) {
      ++shared_.counts.repeated;
      complain(topic, fmt::format("the port is already past tag {}", to_text(*reading.tag)));
      return false;
    }
    progress =
        std::max({progress, reading.tag ? reading.tag->next() : Tag{}, reading.progress.value_or(Tag{})});
    return true;
  }

  void take(const char* topic, ByteView payload) {
    const Target* target = nullptr;
    Reading reading;
    try {
      target = &target_of(topic);
      reading = read_payload(target->format, *target->port.schema, payload,
                             [&](const std::string& field) { note_unknown(topic, field); });
      check(target->port, reading);
    } catch (const Error& error) {
      ++shared_.counts.rejected;
      return complain(topic, error.what());
    }
    if (target->port.client_tags && !move_progress(topic, target->port, reading)) return;
    publisher_->send(target->port, {reading.value, reading.tag, reading.progress});
    ++unsaved_;
  }

  void save() {
    if (unsaved_ == 0) return;
    publisher_->flush();
    shared_.counts.saved += std::exchange(unsaved_, 0);
  }

  /// Once for each name, since it may be a misspelling of an optional field.
  void note_unknown(const char* topic, const std::string& field) {
    if (unknown_fields_.size() == most_unknown_fields || !unknown_fields_.insert(field.substr(0, 300)).second)
      return;
    shared_.say(
        fmt::format("passing over the unknown field {}, first seen on {}", quoted(field), quoted(topic)));
  }

  void complain(const char* topic, const std::string& cause) {
    const auto second = std::chrono::floor<std::chrono::seconds>(boot_time());
    if (std::exchange(complained_in_, second) != second) complaints_ = 0;
    if (++complaints_ > complaints_a_second) return;
    shared_.say(fmt::format("dropped a message on {}: {}", quoted(topic), quoted(cause)));
  }

  const Shared& shared_;
  std::unique_ptr<Publisher> publisher_;
  std::set<std::string> filters_;
  std::unordered_map<std::string, Target> by_topic_;
  std::vector<std::pair<std::string, Target>> by_filter_;
  RawPort any_port_;
  std::set<std::string> unknown_fields_;
  std::unordered_map<std::uint32_t, Range> ranges_;  // By handle.
  std::string topic_;
  std::uint64_t unsaved_ = 0;
  bool subscribed_before_ = false;
  std::chrono::seconds complained_in_{};
  int complaints_ = 0;
};

}  // namespace

std::unique_ptr<Leg> make_inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared) {
  return std::make_unique<Inbound>(client, routes, shared);
}

}  // namespace tw::mqtt
