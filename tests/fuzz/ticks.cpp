// What a node's end of a line may be sent: by its client, who has the key, and by anybody else.

#include "base/error.hpp"
#include "courier/tunnel.hpp"
#include "fuzz/targets.hpp"

namespace tw::fuzz {
namespace {

/// A node that sends each frame back, with a receipt.
class EchoingNode {
 public:
  static constexpr std::size_t max_frame_bytes = 5000;

  static net::TunnelOffer offer() { return {77, Bytes(32, 1)}; }

  /// The datagram comes without its seal, then with it, and then again. Returns the ticks that answer it.
  std::vector<Bytes> take(ByteView tick, std::uint64_t number) {
    Bytes datagram = to_bytes(offer().id);
    encode(datagram, number | std::uint64_t{1} << 63U);
    encode(datagram, std::uint32_t{1});
    append(datagram, tick);
    datagram.resize(datagram.size() + trust::PacketCipher::tag_bytes, 0);
    Bytes forged = datagram;
    invariant(!tunnel_.open_tick(forged), "a tick without its seal is refused");
    client_.seal(std::span{datagram}.subspan(sizeof offer().id));
    Bytes replayed = datagram;
    const std::optional<net::Tunnel::Tick> opened = tunnel_.open_tick(datagram);
    invariant(opened && std::ranges::equal(opened->body, tick),
              "a forgery does not shut the genuine one out");
    invariant(!tunnel_.open_tick(replayed), "none is taken twice");

    now_ += std::chrono::milliseconds{7};
    line_.receive(opened.value().body, now_, [this](ByteView frame) {
      invariant(!frame.empty() && frame.size() <= max_frame_bytes, "frames have limits");
      line_.set_receipt(++frames_, now_);
      if (frames_ % 4 == 1) return line_.send_with_tick(frame);
      line_.send(frame,
                 frames_ % 4 == 0 ? net::as_soon_as_may_be : now_ + std::chrono::milliseconds{frames_});
    });
    std::vector<Bytes> answers;
    for (Bytes answer; line_.write(answer, now_); answers.push_back(std::exchange(answer, {})))
      invariant(answer.size() <= net::max_tick_bytes && answers.size() < 300, "answers have limits");
    invariant(line_.due() > now_, "it rests once it has written all");
    return answers;
  }

  [[nodiscard]] Duration now() const { return now_; }

 private:
  net::Tunnel tunnel_{offer(), trust::Session::Side::node, max_frame_bytes, max_frame_bytes};
  trust::PacketCipher client_{offer().secret, trust::Session::Side::caller};
  net::Line line_{trust::Session::Side::node, max_frame_bytes};
  Duration now_{};
  std::uint64_t frames_ = 0;
};

}  // namespace

/// The input is a row of ticks.
void take_ticks(ByteView input) {
  EchoingNode node;
  std::uint64_t number = 0;
  for (const Bytes& tick : from_bytes<std::vector<Bytes>>(input)) node.take(tick, number++);
}

/// Talks in which every third, fourth or fifth tick is lost, so that there are gaps and repeats.
std::vector<Bytes> sample_ticks() {
  std::vector<Bytes> samples;
  for (const std::size_t largest : {10, 40, 3000}) {
    EchoingNode node;
    net::Line client{trust::Session::Side::caller, EchoingNode::max_frame_bytes};
    std::vector<Bytes> ticks;
    std::size_t packets = 0;
    const auto is_lost = [&] { return ++packets % (3 + samples.size()) == 0; };
    for (std::size_t frame = 1; frame <= 12; ++frame) {
      client.send(Bytes(largest / frame + 1, 7), forever);
      for (Bytes tick; client.write(tick, node.now()); tick.clear()) {
        if (is_lost()) continue;
        for (const Bytes& answer : node.take(tick, ticks.size())) {
          if (!is_lost()) client.receive(answer, node.now(), [](ByteView /*frame*/) {});
        }
        ticks.push_back(tick);
      }
    }
    samples.push_back(to_bytes(ticks));
  }
  return samples;
}

}  // namespace tw::fuzz
