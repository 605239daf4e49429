#include "c/calls.hpp"
#include "c/message_type.hpp"
#include "tagwarden/client_roamer.hpp"

using namespace tw::c;

struct tw_roamer {
  tw_roamer(const tw::Client& client, const tw_roamer_options& options)
      : command_type(checked_command_type(options)),
        context(options.context),
        is_stricter(&given(options.is_stricter, "is_stricter")),
        obey(&given(options.obey, "obey")),
        roamer(client, options_of(options), command_type.schema, command_type.facts,
               [this](std::span<const tw::ByteView> latest) { obey_strictest(latest); }) {}

  static MessageType checked_command_type(const tw_roamer_options& options) {
    MessageType type{options.command_type};
    type.check(&options, options.command_size);
    return type;
  }

  static std::function<void()> with_context(void (*callback)(void*), void* context) {
    if (callback == nullptr) return nullptr;
    return [=] { callback(context); };
  }

  static tw::RoamerOptions options_of(const tw_roamer_options& options) {
    tw::RoamerOptions made{
        .holder = text_of(options.holder, "holder"),
        .commands = text_of(options.commands, "commands"),
        .schedule = {duration_of(options.period, "period"), duration_of(options.deadline, "deadline")},
        .fail_safe = with_context(options.fail_safe, options.context),
        .command = texts_of(options.stop_command),
        .has_own_watchdog = options.has_own_watchdog,
        .on_trouble = trouble_callback(options.on_trouble, options.context),
        .on_arrival = with_context(options.on_arrival, options.context)};
    if (const tw_text bytes = options.stop_bytes; bytes.size > 0)
      made.write = {options.stop_file, {&given(bytes.data, "stop_bytes.data"), bytes.size}};
    return made;
  }

  void obey_strictest(std::span<const tw::ByteView> latest) {
    commands.clear();
    const void* strictest = command_type.decode(latest.front(), commands);
    for (const tw::ByteView bytes : latest.subspan(1)) {
      const void* const command = command_type.decode(bytes, commands);
      if (is_stricter(context, command, strictest)) strictest = command;
    }
    obey(context, strictest);
  }

  void publish(std::span<const tw_reading> readings) {
    if (encoded.size() < readings.size()) encoded.resize(readings.size());
    for (size_t place = 0; const tw_reading& reading : readings) {
      if (reading.port >= port_types.size()) throw BadArgument("the roamer has no port {}", reading.port);
      if (reading.message != nullptr)
        port_types[reading.port].encode(encoded[place], reading.message, reading.size);
      ++place;
    }
    roamer.together([this, &readings] {
      for (size_t place = 0; const tw_reading& reading : readings) {
        reading.message == nullptr
            ? roamer.raw_advance(reading.port, tag_of(reading.next))
            : roamer.send(reading.port, encoded[place], tag_of(reading.tag), tag_of(reading.next));
        ++place;
      }
    });
  }

  std::atomic<bool> is_in_call = false;
  MessageType command_type;
  void* context;
  decltype(tw_roamer_options::is_stricter) is_stricter;
  decltype(tw_roamer_options::obey) obey;
  MessageMemory commands;
  std::vector<MessageType> port_types;
  std::vector<tw::Bytes> encoded;
  std::vector<std::string> pools;
  tw::RawRoamer roamer;
};

namespace {

template <class Call>
tw_status with_roamer(tw_roamer* roamer, Call call) {
  return guarded([&] {
    const OnlyCall only{given(roamer, "roamer").is_in_call};
    call(*roamer);
  });
}

}  // namespace

tw_status tw_roamer_open(tw_client* client, const tw_roamer_options* options, tw_roamer** roamer) {
  return guarded([&] {
    tw_roamer*& result = given(roamer, "roamer");
    result = new tw_roamer{given(client, "client").client, options_in(options)};
  });
}

tw_status tw_roamer_port(tw_roamer* roamer, const char* bank, const char* type, size_t* port) {
  return with_roamer(roamer, [&](tw_roamer& self) {
    size_t& result = given(port, "port");
    MessageType parsed{type};
    self.port_types.reserve(self.port_types.size() + 1);
    result = self.roamer.raw_port(text_of(bank, "bank"), parsed.schema, parsed.facts);
    self.port_types.push_back(std::move(parsed));
  });
}

tw_status tw_roamer_stay_in(tw_roamer* roamer, const char* const* pools, int why) {
  return with_roamer(roamer, [&](tw_roamer& self) {
    self.pools.clear();
    for (; pools != nullptr && *pools != nullptr; ++pools) self.pools.emplace_back(*pools);
    self.roamer.stay_in(self.pools, sign_of(why));
  });
}

tw_status tw_roamer_publish(tw_roamer* roamer, const tw_reading* readings, size_t count) {
  return with_roamer(roamer, [&](tw_roamer& self) {
    if (count > 0) self.publish({&given(readings, "readings"), count});
  });
}

tw_status tw_roamer_poll(tw_roamer* roamer) {
  return with_roamer(roamer, [](tw_roamer& self) { self.roamer.poll(); });
}

tw_status tw_roamer_counts(tw_roamer* roamer, const char* pool, bool* counts) {
  return with_roamer(
      roamer, [&](tw_roamer& self) { given(counts, "counts") = self.roamer.counts(&given(pool, "pool")); });
}

tw_status tw_roamer_is_signed_off(tw_roamer* roamer, bool* is_signed_off) {
  return with_roamer(
      roamer, [&](tw_roamer& self) { given(is_signed_off, "is_signed_off") = self.roamer.is_signed_off(); });
}

tw_status tw_roamer_dropped(tw_roamer* roamer, uint64_t* count) {
  return with_roamer(roamer, [&](tw_roamer& self) { given(count, "count") = self.roamer.dropped(); });
}

bool tw_roamer_stop(tw_roamer* roamer, int64_t patience) {
  return roamer != nullptr && roamer->roamer.stop(tw::Duration{std::max<int64_t>(patience, 0)});
}

void tw_roamer_close(tw_roamer* roamer) { delete roamer; }
