#include "framing/frame.hpp"

#include <gtest/gtest.h>

#include <random>

#include "net/send_queue.hpp"

namespace tw::net {
namespace {

Bytes random_bytes(std::mt19937& random, std::size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
  return bytes;
}

TEST(Frames, SurviveBeingWrittenAndReadInPiecesOfAnySize) {
  std::mt19937 random{1};
  const auto some_size = [&] { return random() % (std::size_t{1} << (random() % 18)); };
  SendQueue queue;
  framing::FrameReader reader{1 << 20};
  std::vector<Bytes> sent;
  std::vector<Bytes> received;
  while (sent.size() < 500 || queue.size() > 0) {
    if (sent.size() < 500 && random() % 3 == 0) {
      sent.push_back(random_bytes(random, some_size()));
      const SharedBytes body =
          random() % 2 == 0 ? nullptr : std::make_shared<Bytes>(random_bytes(random, some_size()));
      queue.push(sent.back(), body);
      if (body) append(sent.back(), *body);
    }
    const std::span<std::uint8_t> space = reader.space();
    const std::size_t moved =
        boost::asio::buffer_copy(boost::asio::buffer(space.data(), space.size()), queue.front(), some_size());
    queue.pop(moved);
    reader.filled(moved);
    while (const auto frame = reader.next()) received.push_back(copy_of(*frame));
  }
  EXPECT_EQ(received, sent);
}

TEST(Frames, ALargeBodyIsNotCopied) {
  const auto body = std::make_shared<const Bytes>(100'000, 7);
  SendQueue queue;
  queue.push(Bytes{1, 2}, body);
  EXPECT_EQ(queue.front().back().data(), body->data());
}

TEST(Frames, AClaimedSizeReservesNoMemory) {
  framing::FrameReader reader{1 << 30};
  std::ranges::copy(to_bytes(std::uint32_t{1} << 30U), reader.space().begin());
  reader.filled(framing::frame_prefix_bytes);
  EXPECT_FALSE(reader.next());
  EXPECT_LT(reader.space().size(), 65'536);
}

TEST(Frames, OneOverTheLimitIsRefusedAtItsPrefix) {
  framing::FrameReader reader{100};
  std::ranges::copy(to_bytes(std::uint32_t{101}), reader.space().begin());
  reader.filled(framing::frame_prefix_bytes);
  EXPECT_THROW(reader.next(), DecodeError);
}

}  // namespace
}  // namespace tw::net
