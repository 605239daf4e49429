#include "c/calls.hpp"

using namespace tw::c;

tw::ClientOptions tw::c::client_options_of(const tw_client_options& options) {
  if (texts_of(options.addresses).empty()) throw BadArgument("the options have no addresses");
  ClientOptions made{
      .on_trouble = trouble_callback(options.on_trouble, options.context),
      .identity = text_or_none(options.identity),
      .rehearse = {duration_of(options.delay, "delay"), duration_of(options.jitter, "jitter"), options.loss}};
  set_duration(made.timeout, options.timeout, "timeout");
  if (options.cut_until != nullptr) {
    made.rehearse.cut_until = [cut_until = options.cut_until, context = options.context](Duration now) {
      return Duration{cut_until(context, now.count())};
    };
  }
  return made;
}

tw_status tw_connect(const tw_client_options* options, tw_client** client) {
  return guarded([&] {
    tw_client*& result = given(client, "client");
    tw::ClientOptions made = client_options_of(options_in(options));
    const tw::ClientThread& thread = made.thread.emplace();
    result = new tw_client{thread, tw::Client{texts_of(options->addresses), made}};
  });
}

tw_status tw_make_realtime(tw_client* client) {
  return guarded([&] {
    if (!given(client, "client").thread.make_realtime())
      throw tw::ClientError("the system does not permit a real-time priority");
  });
}

tw_status tw_now(tw_client* client, int64_t* now) {
  return guarded([&] { given(now, "now") = given(client, "client").client.now().count(); });
}

void tw_client_close(tw_client* client) { delete client; }
