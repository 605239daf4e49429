#include "mqtt/packets.hpp"

#include <gtest/gtest.h>

namespace tw::mqtt {
namespace {

TEST(Packets, AMessageMayNameSeveralSubscriptionsAndComeInPieces) {
  const Bytes bytes{0x3A, 12, 0, 1, 't', 1, 2, 5, 0x0B, 7, 0x0B, 0x81, 1, 'p'};
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ByteView piece = ByteView{bytes}.first(size);
    EXPECT_FALSE(take_packet(piece));
    EXPECT_EQ(piece.size(), size);
  }
  ByteView whole = bytes;
  const auto message = std::get<Message>(take_packet(whole).value());
  EXPECT_EQ(std::tuple(message.topic, message.packet, message.resent, message.payload),
            std::tuple("t", 258, true, Bytes{'p'}));
}

}  // namespace
}  // namespace tw::mqtt
