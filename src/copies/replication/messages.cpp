#include "replication/messages.hpp"

#include <boost/container_hash/hash.hpp>

#include "base/overloaded.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

/// No real term or index comes near this, and nothing below it overflows when counted on from.
constexpr std::uint64_t largest_number = std::uint64_t{1} << 62U;

bool possible(Position position, Term term) {
  return term < largest_number && position.term <= term && position.index < largest_number &&
         (position.index == 0) == (position.term == 0);
}

bool possible(const Append& append) {
  const Position last =
      append.entry ? Position{append.entry->term, append.previous.index + 1} : append.previous;
  return possible(append.end, append.term) && possible(last, append.end.term) &&
         possible(append.previous, last.term) && last.index <= append.end.index &&
         append.committed <= append.end.index &&
         (!append.skip || append.previous.index <= append.committed) && append.next_within >= Duration{} &&
         append.next_within <= std::chrono::hours{1};
}

bool possible(const std::optional<Places>& places) { return !places || are_possible(*places); }

bool possible(const Message& message) {
  return std::visit(
      Overloaded{
          [](const Append& append) { return possible(append); },
          [](const Ack& ack) {
            return ack.synced <= ack.received && possible(ack.resend_after.value_or(Position{}), ack.term) &&
                   possible(ack.places);
          },
          [](const VoteRequest& request) { return possible(request.end, request.term); },
          [](const VoteReply& reply) { return possible(reply.end, reply.term) && possible(reply.places); },
          [](const Hello& hello) { return hello.incarnation != 0 && hello.claim < largest_number; },
          [](const Report& report) {
            return possible(report.end, report.term) && report.disk <= DiskState::vouched &&
                   are_possible(report.places) && std::ranges::max(report.roster) < largest_number &&
                   report.stamps.size() <= max_copies &&
                   (!report.starts || std::ranges::all_of(*report.starts, [](const auto& each) {
                     return each.size() <= storage::starts_kept;
                   }));
          },
          [](const Pull& pull) { return pull.nonce != from_leader && possible(pull.end, pull.end.term); },
          [](const Superseded& superseded) { return superseded.by < largest_number; },
          [](const SignOfLife&) { return true; },
          [](const Vouched& vouched) { return vouched.mark < largest_number; },
          [](const Census& census) { return census.term < largest_number && are_possible(census.places); },
      },
      message);
}

}  // namespace

bool are_possible(const Places& places) {
  return std::ranges::all_of(places, [](const Place& place) {
    return place.start < largest_number && place.stage <= Place::Stage::vacant;
  });
}

std::uint64_t digest_of(const Starts& starts) { return boost::hash_value(starts) | 1U; }

bool is_sign_of_life(ByteView head) {
  return head.front() == boost::mp11::mp_find<Message, SignOfLife>::value;
}

StartNumber* start_of(Message& message) {
  return std::visit(
      [](auto& kind) -> StartNumber* {
        if constexpr (requires { kind.start; }) return &kind.start;
        return nullptr;
      },
      message);
}

std::optional<Places>* places_on(Message& message) {
  if (auto* ack = std::get_if<Ack>(&message)) return &ack->places;
  auto* reply = std::get_if<VoteReply>(&message);
  return reply != nullptr ? &reply->places : nullptr;
}

Message take_message(ByteView& bytes) {
  Message message;
  decode(bytes, message);
  if (!possible(message)) throw DecodeError("a replication message contradicts itself");
  const auto* append = std::get_if<Append>(&message);
  const bool has_body = append != nullptr && append->entry;
  if (!has_body && !bytes.empty()) throw DecodeError("bytes are left over after a replication message");
  return message;
}

void write_message(Bytes& out, const Message& message) {
  out.clear();
  encode(out, message);
}

}  // namespace tw::replication
