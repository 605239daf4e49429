#pragma once

// An ordinary MQTT client, driven by libmosquitto's own loop. It shares no code with the bridge.

#include <mosquitto.h>
#include <mqtt_protocol.h>

#include "process/harness.hpp"

namespace tw::test {

class Device {
 public:
  struct Heard {
    std::string topic;
    std::string payload;
    std::map<std::string, std::string> properties;
  };

  Device(int port, std::string filter) : filter_(std::move(filter)) {
    static const int started = mosquitto_lib_init();
    EXPECT_EQ(started, MOSQ_ERR_SUCCESS);
    client_ = mosquitto_new(nullptr, true, this);
    mosquitto_int_option(client_, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5);
    mosquitto_subscribe_callback_set(
        client_, [](mosquitto*, void* self, int, int, const int*) { ++of(self).answers_; });
    mosquitto_publish_callback_set(client_, [](mosquitto*, void* self, int) { ++of(self).answers_; });
    mosquitto_message_v5_callback_set(
        client_, [](mosquitto*, void* self, const mosquitto_message* message,
                    const mosquitto_property* properties) { of(self).hear(*message, properties); });
    // No thread of its own: it works only while the test waits, so there is nothing to lock.
    await("the broker",
          [&] { return mosquitto_connect(client_, "127.0.0.1", port, 600) == MOSQ_ERR_SUCCESS; });
    mosquitto_subscribe(client_, nullptr, filter_.c_str(), 1);
    ++requests_;
    settle();
  }

  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;
  ~Device() { mosquitto_destroy(client_); }

  /// Returns once the broker has it.
  void publish(const std::string& topic, const std::string& payload, bool retain = false) {
    mosquitto_publish(client_, nullptr, topic.c_str(), static_cast<int>(payload.size()), payload.data(), 1,
                      retain);
    ++requests_;
    settle();
  }

  /// All that it has heard, once `enough` is true of that.
  const std::vector<Heard>& listen(const std::function<bool(const std::vector<Heard>&)>& enough) {
    work_until([&] { return enough(heard_); });
    return heard_;
  }

  const std::vector<Heard>& listen(std::size_t count) {
    return listen([count](const auto& heard) { return heard.size() >= count; });
  }

 private:
  static Device& of(void* self) { return *static_cast<Device*>(self); }

  void settle() {
    work_until([&] { return answers_ == requests_; });
  }

  void work_until(const std::function<bool()>& done) {
    await("the broker's messages", [&] {
      for (int turn = 0; turn < 200 && !done(); ++turn) mosquitto_loop(client_, 5, 1);
      return done();
    });
  }

  void hear(const mosquitto_message& message, const mosquitto_property* property) {
    Heard& heard = heard_.emplace_back(message.topic);
    heard.payload.assign(static_cast<const char*>(message.payload), message.payloadlen);
    char* name = nullptr;
    char* value = nullptr;
    while ((property = mosquitto_property_read_string_pair(property, MQTT_PROP_USER_PROPERTY, &name, &value,
                                                           !heard.properties.empty())) != nullptr) {
      heard.properties[name] = value;
      std::free(name);
      std::free(value);
    }
  }

  std::string filter_;
  mosquitto* client_ = nullptr;
  std::size_t requests_ = 0;
  std::size_t answers_ = 0;
  std::vector<Heard> heard_;
};

}  // namespace tw::test
