// One stage on NATS JetStream: a stream on disk for each hop, asynchronous publishing, and a durable push
// consumer whose every acknowledgement covers all that came before.

#include <nats/nats.h>

#include <cstring>

#include "peers/stage.hpp"

namespace bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration acknowledge_every = 100ms;
constexpr const char* consumer = "next";

void check(natsStatus status) {
  if (status != NATS_OK)
    throw std::runtime_error(std::string{natsStatus_GetText(status)} + ": " + nats_GetLastError(nullptr));
}

/// A new cluster refuses requests until it has a leader, and a stream is made by the stage before.
void insist(auto request) {
  const auto give_up = std::chrono::steady_clock::now() + 30s;
  natsStatus status = request();
  for (; status != NATS_OK && std::chrono::steady_clock::now() < give_up; status = request())
    std::this_thread::sleep_for(50ms);
  check(status);
}

/// The library otherwise holds writes for up to 1 ms, to send many together.
jsCtx* connect(const std::string& server, bool send_at_once) {
  natsOptions* options = nullptr;
  check(natsOptions_Create(&options));
  check(natsOptions_SetURL(options, server.c_str()));
  check(natsOptions_SetSendAsap(options, send_at_once));
  check(natsOptions_SetIOBufSize(options, 256 << 10));
  natsConnection* connection = nullptr;
  insist([&] { return natsConnection_Connect(&connection, options); });
  jsOptions stream_options;
  jsOptions_Init(&stream_options);
  stream_options.Wait = 1000;
  jsCtx* context = nullptr;
  check(natsConnection_JetStream(&context, connection, &stream_options));
  return context;
}

void create_stream(jsCtx* context, const std::string& name, int copies) {
  jsStreamConfig config;
  jsStreamConfig_Init(&config);
  config.Name = name.c_str();
  config.Storage = js_FileStorage;
  config.Replicas = copies;
  insist([&] { return js_AddStream(nullptr, context, &config, nullptr, nullptr); });
}

natsSubscription* subscribe(jsCtx* context, const std::string& stream) {
  jsSubOptions options;
  jsSubOptions_Init(&options);
  options.Config.Durable = consumer;
  options.Config.AckPolicy = js_AckAll;
  options.Config.MaxAckPending = 100'000'000;
  // After a crash, new messages would come ahead of the unacknowledged ones. So it starts again from those.
  jsConsumerInfo* earlier = nullptr;
  if (js_GetConsumerInfo(&earlier, context, stream.c_str(), consumer, nullptr, nullptr) == NATS_OK) {
    options.Config.DeliverPolicy = js_DeliverByStartSequence;
    options.Config.OptStartSeq = earlier->AckFloor.Stream + 1;
    jsConsumerInfo_Destroy(earlier);
    check(js_DeleteConsumer(context, stream.c_str(), consumer, nullptr, nullptr));
  }
  natsSubscription* subscription = nullptr;
  insist(
      [&] { return js_SubscribeSync(&subscription, context, stream.c_str(), nullptr, &options, nullptr); });
  check(natsSubscription_SetPendingLimits(subscription, -1, -1));
  return subscription;
}

void run(const Place& place) {
  Share share{place};
  const double per_round = 1e-6 * share.board->per_million * share.board->fan_in * (share.end - share.first);
  jsCtx* context = connect(place.server, per_round < 10);
  const std::string output = place.hop(place.stage);
  if (!place.is_sink()) create_stream(context, output, place.copies);
  natsSubscription* input = place.is_source() ? nullptr : subscribe(context, place.hop(place.stage - 1));
  const auto send = [&](const Sample& sample) {
    check(js_PublishAsync(context, output.c_str(), &sample, sizeof sample, nullptr));
  };
  say_ready();

  if (place.is_source()) {
    share.pace([&](std::uint32_t round) { share.speak_all(round, send); });
    linger();
  }

  for (auto next_acknowledgement = std::chrono::steady_clock::now();;) {
    natsMsg* message = nullptr;
    check(natsSubscription_NextMsg(&message, input, std::chrono::milliseconds{1h}.count()));
    Sample sample;
    if (natsMsg_GetDataLength(message) != sizeof sample)
      throw std::runtime_error("a message is not a sample");
    std::memcpy(&sample, natsMsg_GetData(message), sizeof sample);
    place.is_sink() ? share.collect(sample) : send(sample);
    if (const auto now = std::chrono::steady_clock::now(); now >= next_acknowledgement) {
      // A crash must not lose an input whose output is not stored yet.
      check(js_PublishAsyncComplete(context, nullptr));
      check(natsMsg_Ack(message, nullptr));
      next_acknowledgement = now + acknowledge_every;
    }
    natsMsg_Destroy(message);
  }
}

}  // namespace
}  // namespace bench

int main(int count, char** arguments) { return bench::drive(count, arguments, bench::run); }
