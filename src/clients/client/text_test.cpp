#include <gmock/gmock.h>

#include "client/address.hpp"
#include "client/cursor_text.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::client {
namespace {

TEST(CursorText, ReadsBackOnlyForItsOwnSubscription) {
  const std::vector<history::Cursor> places{{120, 3}, {88, 0}};
  const std::string text = cursor_text(0xabc, places);
  EXPECT_EQ(text, "0000000000000abc-120.3-88.0");
  EXPECT_EQ(parse_cursor(text, 0xabc, 2), places);
  EXPECT_THROW(parse_cursor(text, 0xabd, 2), ClientError);
  EXPECT_THROW(parse_cursor(text, 0xabc, 1), ClientError);
}

TEST(CursorText, RefusesDamagedText) {
  for (const std::string tail : {"", "-", "-1", "-1.", "-1.2-", "-1,2", "-1.99999999999", "-1.2 ", "--1.2"}) {
    EXPECT_THROW(parse_cursor("0000000000000abc" + tail, 0xabc, 1), ClientError) << tail;
  }
}

TEST(Address, ReadsAndWritesNamesAndBothKindsOfNumber) {
  for (const std::string text : {"crane-7:4000", "127.0.0.1:1", "[::1]:65535"}) {
    EXPECT_EQ(Address::parse(text).text(), text);
  }
  for (const std::string text : {"", "host", "host:", ":80", "host:0", "host:65536", "host:80x", "host:-1"}) {
    EXPECT_THROW(Address::parse(text), ClientError) << text;
  }
}

}  // namespace
}  // namespace tw::client
