#include "shard/serve/requests.hpp"

#include "base/overloaded.hpp"
#include "shard/serve/roll_call.hpp"

namespace tw::shard {

void Requests::serve(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                     std::function<void()> answer) {
  // The client is told to ask again when the next leader takes over.
  if (has_released_) {
    // One replay serves all the releases that come before it. The answer to the first lists those left.
    if (const auto* asked = std::get_if<protocol::Release>(&request)) release(asked->federate);
    return;
  }
  std::visit(
      Overloaded{[&](const SessionRequest auto&) { admission_.on_request(client, request, permit); },
                 [&](const protocol::OpenSession& open) {
                   if (!protocol::is_nameless(open.name)) backups_.note_named_session(client);
                   admission_.on_request(client, request, permit);
                 },
                 [&](const protocol::CloseSession&) {
                   const auto close = [this, client, request, permit] {
                     if (!has_released_) admission_.on_request(client, request, permit);
                   };
                   backups_.close_session(client, close);
                 },
                 [&](const SettingsRequest auto& asked) { settings_.serve(client, asked); },
                 [&](const BackupRequest auto& asked) { backups_.serve(client, asked); },
                 [&](const protocol::EditNodes& asked) { nodes_.serve(client, asked); },
                 [&](const protocol::Subscribe& subscribe) {
                   subscriptions_.subscribe(client, subscribe, permit.name);
                 },
                 [&](const protocol::GetFleet& asked) {
                   protocol::Fleet fleet = RollCall{parts_, admission_.ingress(), subscriptions_}.all();
                   fleet.readers = subscriptions_.readers_of(asked.channels);
                   reply(parts_.network, client, fleet);
                 },
                 [&](const protocol::Acknowledge& ack) { subscriptions_.acknowledge(client, ack.cursor); },
                 [&](const protocol::GetStatus&) { answer(); },
                 [&](const protocol::Explain&) { answer(); },
                 [](const protocol::Ping&) {},
                 [](const protocol::AwaitTakeover&) {},
                 [](const protocol::AwaitServing&) {},
                 [](const protocol::PassOn&) {},
                 [&](const protocol::StopAt& stop) {
                   stops_.propose(stop);
                   parts_.after_commit(std::move(answer));
                 },
                 [&](const protocol::ConcludeStop& stop) {
                   stops_.conclude(stop);
                   parts_.after_commit(std::move(answer));
                 },
                 [&](const protocol::ConfirmStatus&) {
                   stops_.attend();
                   parts_.after_fresh_commit(std::move(answer));
                 },
                 [&](const protocol::Mend& asked) { parts_.reply_after_commit(client, mend(asked)); },
                 [&](const protocol::Release& asked) {
                   if (release(asked.federate)) return parts_.after_commit(std::move(answer));
                   parts_.reply_after_commit(client,
                                             protocol::Refused{.reason = "that federate is not quarantined"});
                 }},
      request);
}

bool Requests::release(std::uint32_t federate) {
  if (state_.quarantined.erase(federate) == 0) return false;
  parts_.note(history::Release{federate});
  return has_released_ = true;
}

protocol::Reply Requests::mend(const protocol::Mend& asked) {
  const std::variant<protocol::Mended, protocol::Refused> outcome = mends_.mend(asked);
  const auto* mended = std::get_if<protocol::Mended>(&outcome);
  if (mended == nullptr) return std::get<protocol::Refused>(outcome);
  for (const protocol::Mended::Replaced& span : mended->spans) release(span.rebind.federate);
  has_released_ = !mended->spans.empty();
  return *mended;
}

void Requests::forget(ClientId client) {
  admission_.forget(client);
  subscriptions_.forget(client);
  backups_.forget(client);
}

}  // namespace tw::shard
