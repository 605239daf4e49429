#include "fuzz/targets.hpp"

#include <map>

#include "base/error.hpp"
#include "framing/frame.hpp"
#include "history/batch.hpp"
#include "link/messages.hpp"
#include "mqtt/packets.hpp"
#include "protocol/handshake.hpp"
#include "replication/messages.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::fuzz {
namespace {

using Kind = shard::Envelope::Kind;

std::vector<Bytes> frames_in(ByteView stream, std::size_t bytes_per_read) {
  framing::FrameReader reader{protocol::max_handshake_bytes};
  std::vector<Bytes> frames;
  while (!stream.empty()) {
    const std::span<std::uint8_t> space = reader.space();
    const ByteView read = take(stream, std::min({space.size(), stream.size(), bytes_per_read}));
    std::ranges::copy(read, space.begin());
    reader.filled(read.size());
    while (const auto frame = reader.next()) frames.push_back(copy_of(*frame));
  }
  return frames;
}

void read_frames(ByteView input) {
  const std::size_t bytes_per_read = 1 + take(input, 1)[0];
  const std::vector<Bytes> frames = frames_in(input, bytes_per_read);
  invariant(frames == frames_in(input, input.size()), "frames do not depend on how the stream is cut");
  if (frames.empty()) return;
  invariant(to_bytes(from_bytes<protocol::Hello>(frames.front())) == frames.front(), "a Hello has one form");
}

std::vector<Bytes> sample_streams() {
  Bytes peer{2};
  framing::append_frame(
      peer, protocol::Hello{.federation = 42, .purpose = protocol::PeerPurpose{7, {0, 1}, {2, 1}}});
  Bytes client{200};
  framing::append_frame(client, protocol::Hello{.purpose = protocol::ShardPurpose{3}});
  for (int i = 0; i < 3; ++i) framing::append_frame(client, std::string(1500, 'x'));
  return {peer, client};
}

/// The codec has no form for a loop's report, which is only ever packed.
bool same(const std::vector<order::LoopReport>& one, const std::vector<order::LoopReport>& other) {
  return one == other;
}
bool same(const auto& one, const auto& other) { return to_bytes(one) == to_bytes(other); }

template <std::size_t... field>
bool same_fields(const link::Parcel& one, const link::Parcel& other, std::index_sequence<field...> /*all*/) {
  return (same(boost::pfr::get<field>(one), boost::pfr::get<field>(other)) && ...);
}

void read_parcel(ByteView input) {
  const link::Parcel parcel = link::unpack_parcel(input);
  Bytes packed;
  link::pack(packed, parcel);
  ByteView again = packed;
  const std::make_index_sequence<boost::pfr::tuple_size_v<link::Parcel>> fields;
  invariant(same_fields(link::unpack_parcel(again), parcel, fields), "a parcel reads back");
  history::scan_records(input, [](const auto& /*record*/) {});
}

void read_consensus_message(ByteView input) {
  const ByteView whole = input;
  Bytes written;
  replication::write_message(written, replication::take_message(input));
  invariant(written.size() + input.size() <= whole.size(), "a message takes its bytes from the front");
}

void read_batch(ByteView input) {
  history::scan_batch(input, [&](const auto& record) {
    if constexpr (std::is_same_v<decltype(record), const history::Emit&>)
      invariant(record.payload.end() <= input.end(), "a payload lies within its batch");
  });
}

/// One of each size.
template <Kind kind>
std::vector<Bytes> sample_messages() {
  std::map<std::size_t, Bytes> by_size;
  for (const Bytes& frame : sample_peer_frames()) {
    ByteView message = frame;
    if (shard::Envelope::unpack(message).kind == kind) by_size[message.size()] = copy_of(message);
  }
  std::vector<Bytes> messages;
  messages.reserve(by_size.size());
  for (auto& [size, message] : by_size) messages.push_back(std::move(message));
  return messages;
}

void read_mqtt(ByteView input) {
  for (std::size_t before = input.size(); const auto packet = mqtt::take_packet(input);
       before = input.size()) {
    const auto* message = std::get_if<mqtt::Message>(&*packet);
    const std::size_t content = message == nullptr ? 0 : message->topic.size() + message->payload.size();
    invariant(content + input.size() < before, "a packet is made of the bytes that it takes");
  }
}

std::vector<Bytes> sample_mqtt() {
  const mqtt::Publication full{"gates/north", "7", {{"id", "x"}}, true, std::chrono::seconds{9}};
  const Bytes welcome{0x20, 14, 1, 0, 11, 0x21, 0, 20, 0x27, 0, 0, 3, 0, 0x13, 0, 5};
  const Bytes answers{0x90, 4, 0, 1, 0, 1, 0xB0, 4, 0, 2, 0, 0x11, 0xD0, 0, 0xE0, 1, 0x8E};
  return {welcome, answers, mqtt::publish_packet(full, 1).value(), mqtt::acknowledge_packet(1)};
}

constexpr std::array all{Target{"frame", read_frames, sample_streams},
                         Target{"packet", take_packets, sample_packets},
                         Target{"tunnel", take_tunnel_packets, sample_tunnel_packets},
                         Target{"tick", take_ticks, sample_ticks},
                         Target{"parcel", read_parcel, sample_messages<Kind::parcel>},
                         Target{"consensus", read_consensus_message, sample_messages<Kind::consensus>},
                         Target{"batch", read_batch, sample_batches},
                         Target{"request", serve_requests, sample_requests},
                         Target{"question", answer_question, sample_questions},
                         Target{"segment", open_segment, sample_segments},
                         Target{"mqtt", read_mqtt, sample_mqtt}};

}  // namespace

bool Target::accepts(ByteView input) const {
  try {
    run(input);
    return true;
  } catch (const DecodeError&) {
    return false;
  } catch (const Error&) {
    return false;
  }
}

std::span<const Target> targets() { return all; }

}  // namespace tw::fuzz
