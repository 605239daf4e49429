// Vehicles that were built with version 7 send and expect exactly these bytes.

#include <gmock/gmock.h>

#include "framing/frame.hpp"
#include "frozen_protocol/record.hpp"
#include "protocol/directory.hpp"
#include "protocol/found_seat.hpp"
#include "protocol/handshake.hpp"
#include "protocol/seat_frames.hpp"
#include "protocol/stored_forms.hpp"
#include "tagwarden/describe.hpp"

namespace tw::test {
namespace {

using namespace std::chrono_literals;
using namespace protocol;  // NOLINT(google-build-using-namespace)
using testing::ElementsAre;
using testing::FieldsAre;

/// Gives each field a value of its own.
struct Filler {
  bool is_full = true;  // Otherwise it leaves out all that can be.
  std::uint8_t count = 0;

  template <class T>
  void operator()(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = ++count % 2 == (is_full ? 1 : 0);
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(is_full);
    } else if constexpr (detail::Number<T>) {
      std::array<std::uint8_t, sizeof(T)> bytes{};
      for (std::uint8_t& byte : bytes) byte = ++count;
      value = std::bit_cast<T>(bytes);
    } else if constexpr (detail::Sequence<T> || detail::is_array<T>) {
      if constexpr (detail::Sequence<T>) value.resize(is_full ? 2 : 0);
      for (auto& item : value) (*this)(item);
    } else if constexpr (detail::is_a<T, std::optional>) {
      if (is_full) (*this)(value.emplace());
    } else if constexpr (detail::is_a<T, std::variant>) {
      std::visit(*this, value);
    } else {
      detail::each_field(value, [this](auto& field) { (*this)(field); });
    }
  }
};

/// No two values have the same encoding, so one that gives the recorded bytes again was read rightly.
template <class T>
void expect_both_ways(Record& record, const std::string& name, const T& blank) {
  for (const bool is_full : {true, false}) {
    T value = blank;
    Filler{is_full}(value);
    const Bytes recorded = record.expect(name + (is_full ? " full" : " bare"), to_bytes(value));
    EXPECT_NO_THROW(EXPECT_EQ(to_bytes(from_bytes<T>(recorded)), to_bytes(value)) << name) << name;
  }
}

/// Each of the `Frozen` alternatives, as the list of all messages numbers it.
template <class Frozen, class All>
void expect_kinds(Record& record, const std::string& list) {
  boost::mp11::mp_for_each<Frozen>([&]<class Kind>(const Kind& blank) {
    expect_both_ways(record, list + " " + detail::type_name<Kind>(), All{blank});
  });
}

TEST(Version7, EveryMessageHasItsRecordedBytes) {
  Record record{"version-7/messages.txt"};
  expect_both_ways(record, "Hello for a shard", Hello{.purpose = ShardPurpose{}});
  expect_both_ways(record, "Hello for the directory", Hello{.purpose = DirectoryPurpose{}});
  expect_both_ways(record, "Hello for a tunnel", Hello{.purpose = TunnelPurpose{}});
  expect_kinds<HelloReply, HelloReply>(record, "HelloReply");
  expect_kinds<ClientRequest, Request>(record, "Request");
  expect_kinds<ClientReply, Reply>(record, "Reply");
  expect_kinds<ClientQuestion, Question>(record, "Question");
  expect_kinds<ClientAnswer, Answer>(record, "Answer");
}

TEST(Version7, AFramedGreetingIsReadHoweverTheStreamIsCut) {
  Record record{"version-7/framing.txt"};
  Bytes stream;
  framing::append_frame(stream, Hello{.versions = {7, 7}, .federation = 42, .purpose = ShardPurpose{3}});
  framing::append_frame(stream, Request{Ping{}});
  framing::FrameReader reader{max_handshake_bytes};
  std::vector<Bytes> frames;
  for (const std::uint8_t byte : record.expect("a Hello and a Ping", stream)) {
    reader.space().front() = byte;
    reader.filled(1);
    if (const std::optional<ByteView> frame = reader.next()) frames.push_back(copy_of(*frame));
  }
  ASSERT_EQ(frames.size(), 2);
  const auto hello = std::get<Hello>(read_hello(frames[0], versions, allowed_levels()));
  EXPECT_EQ(hello.federation, 42);
  EXPECT_EQ(std::get<ShardPurpose>(hello.purpose).shard, 3);
  EXPECT_TRUE(std::holds_alternative<Ping>(from_bytes<Request>(frames[1])));
}

TEST(Version7, FramesThatAreWrittenInPlaceHaveTheirRecordedBytes) {
  Record record{"version-7/in-place.txt"};
  boost::mp11::mp_for_each<ItemMark>([&]<class Kind>(const Kind& mark) {
    PublishItem item{.mark = mark};
    Filler{}(item);
    const Bytes recorded = record.expect("PublishItem " + detail::type_name<Kind>(), to_bytes(item));
    ByteView rest = recorded;
    Bytes again;
    put_item(again, take_item(rest));
    EXPECT_EQ(again, recorded);
  });

  const Bytes payload{1, 2, 3};
  MessagesWriter writer;
  writer.add(5, Tag{2s, 1}, payload, {9, 1});
  const Bytes messages = record.expect("Messages", writer.finish({10, 0}, Tag{3s}));
  const MessagesView view = view_messages(messages, [](const MessageView& message) {
    EXPECT_THAT(message, FieldsAre(5, Tag{2s, 1}, ElementsAre(1, 2, 3), Cursor{9, 1}));
  });
  EXPECT_THAT(view, FieldsAre(testing::Not(testing::IsEmpty()), Cursor{10, 0}, Tag{3s}));
}

TEST(Version7, ASeatsFramesHaveTheirRecordedBytes) {
  Record record{"version-7/seats.txt"};
  const Bytes payload{1, 2, 3};
  const std::vector<ItemView> sent{
      {.federate = 300, .payload = payload, .tag = Tag{2s}, .progress = Tag{2050ms}, .tenure = 1s},
      {.federate = 4, .payload = payload, .tag = Tag{1990ms, 2}, .tenure = 1s},
      {.federate = 4, .progress = Tag::never(), .tenure = 1s},
      {.federate = 5, .sign = Sign::parked, .tenure = 1s}};
  Bytes readings;
  ReadingsWriter writer{readings, 1000, 1s};
  for (const ItemView& item : sent) writer.add(item);
  readings = record.expect("Readings", readings);
  Items items = Items::of_readings(readings);
  EXPECT_EQ(items.number(), 1000);
  ASSERT_EQ(items.left(), sent.size());
  for (const ItemView& item : sent) {
    std::array<Bytes, 2> both;
    put_item(both[0], item);
    put_item(both[1], items.take());
    EXPECT_EQ(both[0], both[1]);
  }

  EXPECT_EQ(saved_in(record.expect("receipt", receipt_frame(1003))), 1003);

  CommandsWriter commands;
  commands.add(0, Tag{2s}, payload);
  commands.add(200, Tag{1950ms, 1}, {});
  std::vector<std::tuple<std::uint32_t, Tag, Bytes>> read;
  const Cursor after = read_commands(record.expect("Commands", commands.finish({70'000, 2})),
                                     [&](std::uint32_t channel, Tag tag, ByteView bytes) {
                                       read.emplace_back(channel, tag, copy_of(bytes));
                                     });
  EXPECT_EQ(after, (Cursor{70'000, 2}));
  EXPECT_THAT(read, ElementsAre(FieldsAre(0, Tag{2s}, payload), FieldsAre(200, Tag{1950ms, 1}, Bytes{})));
}

TEST(Version7, WhatBothEndsMustAgreeOnIsAsRecorded) {
  Record record{"version-7/meanings.txt"};
  const auto expect = [&](const std::string& name, auto... values) {
    Bytes bytes;
    (encode(bytes, values), ...);
    record.expect(name, bytes);
  };
  using Kind = Schema::Kind;
  expect("Start", Start::now, Start::earliest);
  expect("Ingress", Ingress::no, Ingress::stamped, Ingress::client_tags);
  expect("Ending", Ending::called_off, Ending::outage, Ending::suspended, Ending::awaits_clients,
         Ending::complete);
  expect("Sign", Sign::on, Sign::left, Sign::parked, Sign::forced, Sign::expired, Sign::unheard);
  expect("Schema::Kind", Kind::boolean, Kind::i8, Kind::i16, Kind::i32, Kind::i64, Kind::u8, Kind::u16,
         Kind::u32, Kind::u64, Kind::f32, Kind::f64, Kind::duration, Kind::string, Kind::list, Kind::optional,
         Kind::array, Kind::record);
  expect("none, forever, never and earliest", none, forever, Tag::never(), earliest_cursor);
  const Bytes payload{1, 2, 3};
  const ItemView item{.payload = payload, .tag = Tag{2s}, .sign = Sign::parked};
  expect("an item's hashes", hash_of(item, 7), hash_of(item, std::nullopt));
  const history::ItemsDigest digest = digest_of({.hash = 5, .number = 9});
  expect("its digest", digest.first, digest.sum, digest.first_number, digest.numbers);
  record.expect_text("a found seat", found_seat_prefix("pose[3].out") + "near[0]");
  EXPECT_TRUE(is_nameless("~" + std::string(32, 'a')));
  EXPECT_TRUE(is_of_spool("spool~" + std::string(32, 'a')));
  EXPECT_EQ(versions.oldest, 7);
  EXPECT_GE(max_handshake_bytes, 8192);
  EXPECT_GE(max_request_bytes, 16U << 20U);
  EXPECT_GE(max_untrusted_request_bytes, 2U << 20U);
  EXPECT_GE(Items::most, 32'768);
}

}  // namespace
}  // namespace tw::test
