#include "c/calls.hpp"
#include "c/message_type.hpp"
#include "tagwarden/client_spool.hpp"

using namespace tw::c;

struct tw_spool {
  MessageType type;
  tw::RawSpool spool;
};

tw_status tw_spool_open(const tw_client_options* connect, const tw_spool_options* options, tw_spool** spool) {
  return guarded([&] {
    tw_spool*& result = given(spool, "spool");
    const MessageType type{options_in(options).type};
    tw::SpoolOptions made{.file = text_of(options->file, "file"),
                          .port = text_of(options->port, "port"),
                          .pool = text_or_none(options->pool),
                          .holder = text_or_none(options->holder),
                          .on_trouble = trouble_callback(options->on_trouble, options->context)};
    set_duration(made.keep, options->keep, "keep");
    set_duration(made.progress_every, options->progress_every, "progress_every");
    const tw::ClientOptions client_options = client_options_of(options_in(connect));
    const auto make_client = [addresses = texts_of(connect->addresses), client_options] {
      return tw::Client{addresses, client_options};
    };
    result = new tw_spool{type, {std::move(made), make_client, tw::RawSpool::Type{type.schema, type.facts}}};
  });
}

tw_status tw_spool_publish(tw_spool* spool, const void* messages, size_t size, size_t count,
                           uint64_t* last_number) {
  return guarded([&] {
    given(spool, "spool").type.check(messages, size);
    std::vector<tw::Bytes> payloads(count);
    for (const auto* message = static_cast<const char*>(messages); tw::Bytes & payload : payloads)
      spool->type.encode(payload, std::exchange(message, message + size), size);
    const uint64_t last = spool->spool.send(payloads);
    if (last_number != nullptr) *last_number = last;
  });
}

tw_status tw_spool_sign_on(tw_spool* spool) {
  return guarded([&] { given(spool, "spool").spool.sign_on(); });
}

tw_status tw_spool_sign_off(tw_spool* spool, int why) {
  return guarded([&] { given(spool, "spool").spool.sign_off(sign_of(why)); });
}

tw_status tw_spool_flush(tw_spool* spool, int64_t timeout) {
  return guarded([&] { given(spool, "spool").spool.flush(duration_of(timeout, "timeout")); });
}

tw_status tw_spool_discard(tw_spool* spool, uint64_t number) {
  return guarded([&] { given(spool, "spool").spool.discard(number); });
}

tw_status tw_spool_taken(tw_spool* spool, uint64_t* count) {
  return guarded([&] { given(count, "count") = given(spool, "spool").spool.taken(); });
}

tw_status tw_spool_unsaved(tw_spool* spool, uint64_t* count) {
  return guarded([&] { given(count, "count") = given(spool, "spool").spool.unsaved(); });
}

void tw_spool_close(tw_spool* spool) { delete spool; }
