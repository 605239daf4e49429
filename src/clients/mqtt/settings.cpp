#include "mqtt/settings.hpp"

#include <mosquitto.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/address.hpp>

#include "config/limits.hpp"
#include "config/load.hpp"
#include "config/read_file.hpp"
#include "config/section.hpp"
#include "config/suggest.hpp"

namespace tw::mqtt {
namespace {

namespace fs = std::filesystem;
using config::as_bool;
using config::as_text;
using config::Section;
using config::Value;
using namespace std::chrono_literals;

constexpr std::size_t max_string_bytes = 65'535;
constexpr std::size_t max_out_routes = 256;

/// Text that MQTT can carry.
std::string as_string(const Value& value) {
  std::string text = as_text(value);
  if (text.empty() || text.size() > max_string_bytes ||
      mosquitto_validate_utf8(text.data(), static_cast<int>(text.size())) != MOSQ_ERR_SUCCESS)
    throw Error("expected 1 to {} bytes of text with no control characters", max_string_bytes);
  return text;
}

Format as_format(const Value& value) {
  static const std::vector<std::string> names{"json", "envelope", "raw", "encoded"};
  const auto found = std::ranges::find(names, as_text(value));
  if (found == names.end())
    throw Error("expected json, envelope, raw or encoded{}", config::suggest(as_text(value), names));
  return static_cast<Format>(found - names.begin());
}

std::string as_filter(const Value& value) {
  std::string topic = as_string(value);
  if (topic.starts_with("$share/"))
    throw Error(
        "a shared subscription would give this bridge only some of the messages; leave out $share/NAME/");
  if (mosquitto_sub_topic_check(boost::replace_all_copy(topic, index_mark, "+").c_str()) != MOSQ_ERR_SUCCESS)
    throw Error("+ and {{}} each stand for a whole level, and # for all the last ones");
  return topic;
}

std::string as_topic(const Value& value) {
  std::string topic = as_string(value);
  if (mosquitto_pub_topic_check(topic.c_str()) != MOSQ_ERR_SUCCESS)
    throw Error("a topic that is published to takes no + or #");
  return topic;
}

bool is_loopback(const std::string& host) {
  boost::system::error_code not_an_address;
  return host == "localhost" || boost::asio::ip::make_address(host, not_an_address).is_loopback();
}

std::string read_password(const std::filesystem::path& file) {
  std::string text = config::read_file(file, max_string_bytes);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  return boost::trim_right_copy_if(text, boost::is_any_of("\r\n"));
}

void read_tls(const Section& section, const fs::path& folder, BrokerSettings& broker) {
  const auto as_file = [&](const Value& name) {
    const fs::path path = folder / as_text(name);
    if (!fs::is_regular_file(path)) throw Error("there is no file {}", path.string());
    return path.string();
  };
  section.read("ca_file", broker.ca_file, as_file);
  section.read("certificate_file", broker.certificate_file, as_file);
  section.read("key_file", broker.key_file, as_file);
  if (section.has("certificate_file") != section.has("key_file"))
    section.error({}, "certificate_file and key_file go together");
  if (section.has("certificate_file") && !section.has("ca_file"))
    section.error("certificate_file", "it needs a ca_file too");
  broker.tls = section.has("ca_file") || !is_loopback(broker.host);
  section.read("tls", broker.tls, as_bool);
  if (!broker.tls && section.has("ca_file")) section.error("tls", "it is false, but there is a ca_file");
}

BrokerSettings read_broker(const Section& section, const fs::path& folder) {
  section.allow({"host", "port", "client_id", "tls", "ca_file", "certificate_file", "key_file", "username",
                 "password_file", "keepalive", "oversized_folder", "keeps_list"});
  BrokerSettings broker{.host = section.require("host", as_string).value_or("")};
  broker.client_id = section
                         .require("client_id",
                                  [](const Value& id) {
                                    config::check_name(as_text(id));
                                    return as_text(id);
                                  })
                         .value_or("");
  read_tls(section, folder, broker);
  broker.port = broker.tls ? 8883 : 1883;
  section.read("port", broker.port,
               [](const Value& port) { return static_cast<int>(config::as_whole(port, 1, 65'535)); });
  broker.username = section.get("username", as_string);
  broker.password = section.get("password_file", [&](const Value& name) {
    if (!section.has("username")) throw Error("a password needs a username");
    broker.password_file = folder / as_text(name);
    return read_password(broker.password_file);
  });
  section.read("keepalive", broker.keepalive, [](const Value& value) {
    const Duration keepalive = config::as_duration(value);
    if (keepalive < 5s || keepalive > 18h) throw Error("expected from 5s to 18h");
    return keepalive;
  });
  section.read("keeps_list", broker.keeps_list, as_bool);
  broker.oversized_folder =
      folder / section.get("oversized_folder", as_text).value_or(broker.client_id + "-oversized");
  return broker;
}

InRoute read_in(const Section& section) {
  section.allow({"topic", "port", "format", "id", "at_least_once", "retained", "sequence"});
  InRoute route{.topic = section.require("topic", as_filter).value_or(""),
                .port = section.require("port", as_text).value_or(""),
                .format = section.get("format", as_format).value_or(Format::json),
                .id = section.get("id", as_string).value_or(""),
                .at_least_once = section.get("at_least_once", as_bool).value_or(false),
                .takes_retained = section.get("retained", as_bool).value_or(false),
                .sequence = section.get("sequence", as_string).value_or("")};
  const bool is_json = route.format == Format::json || route.format == Format::envelope;
  if (!route.sequence.empty() && !is_json) section.error("sequence", "only JSON has fields");
  if (!route.sequence.empty() && route.at_least_once)
    section.error("sequence",
                  "a resend would pass for a jump, so give the route an id in place of at_least_once");
  if (route.id.empty()) return route;
  if (route.at_least_once) section.error("at_least_once", "with an id, each message is saved exactly once");
  if (route.id != whole_payload && !is_json)
    section.error("id", "only JSON has fields. If a device never sends the same bytes twice, say id = \".\"");
  return route;
}

OutRoute read_out(const Section& section) {
  section.allow({"topic", "port", "deadline", "durable", "format", "enum_names", "nulls"});
  if (section.has("port") != section.has("deadline") || section.has("port") == section.has("durable"))
    section.error({}, "give a port and a deadline, for commands, or else a durable subscriber, for events");
  return {.topic = section.require("topic", as_topic).value_or(""),
          .port = section.get("port", as_text).value_or(""),
          .deadline = section.get("deadline", config::as_duration).value_or(forever),
          .durable = section.get("durable", as_text).value_or(""),
          .format = section.get("format", as_format).value_or(Format::json),
          .names_enums = section.get("enum_names", as_bool).value_or(false),
          .has_nulls = section.get("nulls", as_bool).value_or(true)};
}

}  // namespace

Settings parse_settings(std::string_view text, const fs::path& file) {
  config::Problems problems;
  problems.add_file(file.string());
  Settings settings;
  if (const auto document = config::parse_toml(text, problems)) {
    const Section root{*document, problems};
    root.allow({"broker", "in", "out"});
    settings.broker = read_broker(root.child("broker"), file.parent_path());
    for (const Section& section : root.listed("in")) settings.in.push_back(read_in(section));
    for (const Section& section : root.listed("out")) settings.out.push_back(read_out(section));
    if (settings.in.empty() && settings.out.empty()) root.error({}, "there is no [[in]] and no [[out]]");
    if (settings.out.size() > max_out_routes)
      root.error("out", fmt::format("the limit is {}; one route can serve a whole bank", max_out_routes));
  }
  if (problems.any())
    throw Error("the bridge's file is refused:\n{}",
                boost::trim_right_copy(config::describe(problems.list())));
  return settings;
}

Settings read_settings(const fs::path& file) {
  return parse_settings(config::read_file(file, config::limits::toml_bytes), file);
}

std::string topic_for(std::string topic, const std::string& port) {
  if (topic.find(index_mark) == std::string::npos) return topic;
  const std::size_t open = port.find('[');
  if (open == std::string::npos) throw Error("the topic {} has a {{}}, but {} is in no bank", topic, port);
  boost::replace_all(topic, index_mark, port.substr(open + 1, port.find(']') - open - 1));
  return topic;
}

std::optional<std::string> current_password(const BrokerSettings& broker) {
  std::error_code gone;
  if (!fs::is_regular_file(broker.password_file, gone)) return broker.password;  // A pipe gives it only once.
  try {
    const std::string password = read_password(broker.password_file);
    return password.empty() ? broker.password : password;
  } catch (const Error&) {
    return broker.password;
  }
}

}  // namespace tw::mqtt
