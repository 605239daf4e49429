#include <list>
#include <mutex>

#include "c/calls.hpp"
#include "c/message_type.hpp"

using namespace tw::c;

struct tw_port {
  tw::Publisher& publisher;
  MessageType type;
  tw::RawPort raw;

  /// It lasts until this thread's next.
  [[nodiscard]] tw::Outgoing outgoing(const void* message, size_t size, const tw_tag* tag) const {
    thread_local tw::Bytes encoded;
    type.encode(encoded, message, size);
    return {encoded, tag == nullptr ? std::nullopt : std::optional{tag_of(*tag)}, std::nullopt};
  }
};

struct tw_publisher {
  std::unique_ptr<tw::Publisher> publisher;
  std::mutex ports_mutex;
  std::list<tw_port> ports;
};

tw_status tw_publisher_open(tw_client* client, const tw_publisher_options* options,
                            tw_publisher** publisher) {
  return guarded([&] {
    tw_publisher*& result = given(publisher, "publisher");
    tw::PublisherOptions made{.session = text_or_none(options_in(options).session)};
    if (options->window_bytes != 0) made.window_bytes = options->window_bytes;
    result = new tw_publisher{given(client, "client").client.publisher(std::move(made))};
  });
}

tw_status tw_port_open(tw_publisher* publisher, const char* name, const char* type, tw_port** port) {
  return guarded([&] {
    tw_port*& result = given(port, "port");
    tw::Publisher& owner = *given(publisher, "publisher").publisher;
    MessageType parsed{type};
    std::vector<tw::RawPort> found = owner.raw_ports(text_of(name, "name"), parsed.schema, parsed.facts);
    if (found.size() != 1) throw BadArgument("{} names {} ports, not one", name, found.size());
    const std::scoped_lock lock(publisher->ports_mutex);
    result = &publisher->ports.emplace_back(tw_port{owner, std::move(parsed), std::move(found.front())});
  });
}

tw_status tw_publish(tw_port* port, const void* message, size_t size, const tw_tag* tag, uint64_t* number) {
  return guarded([&] {
    const uint64_t sent = given(port, "port").publisher.send(port->raw, port->outgoing(message, size, tag));
    if (number != nullptr) *number = sent;
  });
}

tw_status tw_try_publish(tw_port* port, const void* message, size_t size, const tw_tag* tag,
                         uint64_t* number) {
  return guarded([&] {
    const auto sent = given(port, "port").publisher.try_send(port->raw, port->outgoing(message, size, tag));
    if (sent && number != nullptr) *number = *sent;
    return sent ? TW_OK : TW_NOTHING;
  });
}

tw_status tw_advance(tw_port* port, tw_tag tag) {
  return guarded([&] { given(port, "port").publisher.advance(port->raw, tag_of(tag)); });
}

tw_status tw_sign_off(tw_port* port, int why) {
  return guarded([&] { given(port, "port").publisher.sign_off(port->raw, sign_of(why)); });
}

tw_status tw_sign_on(tw_port* port, tw_tag* first) {
  return guarded([&] {
    tw_tag& result = given(first, "first");
    result = c_tag(given(port, "port").publisher.sign_on({&port->raw, 1}));
  });
}

tw_status tw_saved_earlier(tw_port* port, uint64_t* count) {
  return guarded([&] { given(count, "count") = given(port, "port").publisher.saved_earlier(port->raw); });
}

tw_status tw_saved(tw_publisher* publisher, uint64_t* number) {
  return guarded([&] { given(number, "number") = given(publisher, "publisher").publisher->saved(); });
}

tw_status tw_publisher_flush(tw_publisher* publisher) {
  return guarded([&] { given(publisher, "publisher").publisher->flush(); });
}

void tw_publisher_close(tw_publisher* publisher) { delete publisher; }
