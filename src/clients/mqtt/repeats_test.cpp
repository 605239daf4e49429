#include "mqtt/repeats.hpp"

#include <gmock/gmock.h>

#include "mqtt/lineup.hpp"
#include "tagwarden/codec.hpp"

namespace tw::mqtt {
namespace {

Message fresh(std::uint16_t packet, char content, std::vector<std::uint32_t> subscriptions = {1}) {
  return {"gate", {static_cast<std::uint8_t>(content)}, packet, false, std::move(subscriptions)};
}

Message resent(std::uint16_t packet, char content, std::vector<std::uint32_t> subscriptions = {1}) {
  Message message = fresh(packet, content, std::move(subscriptions));
  message.resent = true;
  return message;
}

/// A letter for each verdict on a connection's first round. Capitals go to another port.
std::string verdicts(const std::vector<history::Bookmark>& bookmarks, const std::vector<Message>& round) {
  Repeats repeats;
  for (PortHandle port = 0; port < bookmarks.size(); ++port) repeats.restore(port, bookmarks[port]);
  std::vector<Repeats::Candidate> candidates;
  candidates.reserve(round.size());
  for (const Message& message : round) candidates.push_back({&message, message.payload[0] < 'a' ? 1U : 0U});
  repeats.judge(candidates, true);
  std::string letters;
  for (const Repeats::Candidate& each : candidates) letters += "fsc"[static_cast<int>(each.verdict)];
  return letters;
}

history::Bookmark saved(const Message& message) { return Repeats{}.mark(0, message).value(); }

TEST(Repeats, EachPortIsSavedThroughItsOwnBookmark) {
  EXPECT_EQ(verdicts({saved(fresh(3, 'a')), saved(fresh(2, 'A'))},
                     {resent(1, 'a'), resent(2, 'A'), resent(3, 'a'), resent(4, 'A'), resent(5, 'a')}),
            "sssff");
}

TEST(Repeats, AnEqualMessageIsNewUnlessItIsTheResentOne) {
  const std::vector bookmarks{saved(fresh(3, 'a'))};
  EXPECT_EQ(verdicts(bookmarks, {resent(4, 'a')}), "f");
  EXPECT_EQ(verdicts(bookmarks, {fresh(3, 'a')}), "f");
  EXPECT_EQ(verdicts(bookmarks, {resent(3, 'b')}), "f");
  EXPECT_EQ(verdicts(bookmarks, {fresh(9, 'b'), resent(3, 'a')}), "fs");
}

TEST(Repeats, ABookmarkOfARoundThatHasEndedMatchesNothing) {
  Repeats repeats;
  const history::Bookmark earlier = repeats.mark(0, fresh(1, 'a')).value();
  repeats.end_round();
  EXPECT_EQ(verdicts({earlier, repeats.mark(1, fresh(2, 'A')).value()}, {resent(1, 'a')}), "f");
  EXPECT_EQ(verdicts({repeats.close(0)}, {resent(1, 'a')}), "f");
}

TEST(Repeats, ACopyIsDroppedOnlyBesideItsEqual) {
  EXPECT_EQ(verdicts({}, {fresh(1, 'a', {1}), fresh(2, 'a', {2}), fresh(3, 'a', {2}), fresh(4, 'a', {1})}),
            "fcfc");
  EXPECT_EQ(verdicts({}, {fresh(1, 'a', {2}), fresh(2, 'b', {1}), fresh(3, 'b', {1})}), "fff");
  EXPECT_EQ(verdicts({}, {fresh(1, 'a', {1, 2}), fresh(2, 'a', {2, 1})}), "ff");
}

TEST(Repeats, AConnectionMayBeginWithASecondCopy) {
  const std::vector bookmarks{saved(fresh(65'535, 'a', {1}))};
  EXPECT_EQ(verdicts(bookmarks, {resent(1, 'a', {2}), fresh(2, 'a', {1}), fresh(3, 'a', {2})}), "cfc");
  EXPECT_EQ(verdicts(bookmarks, {fresh(700, 'a', {2})}), "f");
}

std::string next_round(Lineup& lineup, bool all_resent) {
  std::string letters;
  for (const Message& message : lineup.take_round(all_resent))
    letters += static_cast<char>(message.payload[0]);
  return letters;
}

void read_and_break(Lineup& lineup, std::deque<Message> messages, std::size_t stored = 0) {
  lineup.add(std::move(messages), stored);
  lineup.end_connection([](auto) {});
}

TEST(Lineup, WhatABrokerNeitherStoredNorResendsIsDueBeforeItsNextMessage) {
  Lineup lineup;
  lineup.add({fresh(1, 'a')}, 1);
  EXPECT_EQ(next_round(lineup, false), "a");
  read_and_break(lineup, {fresh(2, 'b'), fresh(0, 'q'), fresh(3, 'c'), fresh(4, 'd')}, 2);
  lineup.add({resent(1, 'a'), resent(3, 'c'), fresh(0, 'r')}, 3);
  EXPECT_EQ(next_round(lineup, false), "aqc");
  lineup.add({fresh(4, 'x')}, 1);
  EXPECT_EQ(next_round(lineup, false), "drx");
  EXPECT_TRUE(lineup.empty());
}

TEST(Lineup, ARoundIsLimitedInBytesToo) {
  Lineup lineup;
  Message large = fresh(1, 'a');
  large.payload.resize(std::size_t{9} << 20U);
  read_and_break(lineup, {large});
  EXPECT_TRUE(lineup.fits_last_round());
  read_and_break(lineup, {large});
  EXPECT_FALSE(lineup.fits_last_round());
}

TEST(Lineup, AResendMayWaitForRoom) {
  Lineup lineup;
  read_and_break(lineup, {fresh(1, 'a'), fresh(2, 'b'), fresh(3, 'c')});
  for (const Message& again : {resent(1, 'a'), resent(2, 'b')}) {
    lineup.add({again}, 1);
    EXPECT_EQ(next_round(lineup, false).size(), 1);
  }
  EXPECT_EQ(next_round(lineup, true), "c");
}

TEST(Lineup, ANewMessageUnderTheSameIdentifierIsNoResend) {
  Lineup lineup;
  read_and_break(lineup, {fresh(1, 'a'), fresh(2, 'a')});
  lineup.add({fresh(1, 'a'), fresh(2, 'a')}, 2);
  EXPECT_EQ(next_round(lineup, false), "aaaa");
}

TEST(Lineup, ASecondBreakKeepsTheOrder) {
  Lineup lineup;
  read_and_break(lineup, {fresh(1, 'a'), fresh(2, 'a')});
  read_and_break(lineup, {fresh(1, 'a'), fresh(2, 'b')});
  lineup.add({resent(1, 'a'), resent(2, 'b'), fresh(3, 'c')}, 3);
  EXPECT_EQ(next_round(lineup, false), "aaabc");
}

constexpr std::size_t identifiers = 65'535;

/// Messages `from` to `to` of `all`, under identifiers that wrap.
std::deque<Message> backlog(const std::string& all, std::size_t from, std::size_t to, bool again) {
  std::deque<Message> messages;
  for (std::size_t each = from; each < to; ++each)
    messages.push_back((again ? resent : fresh)(each % identifiers + 1, all[each], {1}));
  return messages;
}

std::string on_and_off(std::size_t count) {
  std::string all;
  for (std::uint64_t each = 0; each < count; ++each)
    all += "ab"[content_of({.topic = std::to_string(each)}) % 2];
  return all;
}

std::string all_rounds(Lineup& lineup) {
  std::string letters;
  while (!lineup.empty()) letters += next_round(lineup, true);
  return letters;
}

TEST(Lineup, ABacklogWhoseIdentifiersWrapIsResentInItsOrder) {
  const std::string all = on_and_off(140'000);
  for (const std::size_t read : {1000, 70'000, 140'000}) {
    for (const std::size_t acknowledged : {0, 100, 256}) {
      Lineup lineup;
      lineup.add(backlog(all, 0, round_size, false), round_size);
      next_round(lineup, false);
      read_and_break(lineup, backlog(all, round_size, read, false), read / 2);
      read_and_break(lineup, backlog(all, acknowledged, read / 5, true));
      lineup.add(backlog(all, acknowledged, all.size(), true), all.size());
      EXPECT_TRUE(all_rounds(lineup) == all.substr(acknowledged)) << read << " " << acknowledged;
    }
  }
}

TEST(Lineup, ARoundIsNotResentOnItsOwnConnection) {
  const std::string all = on_and_off(70'000);
  Lineup lineup;
  lineup.add(backlog(all, 0, 1000, true), 1000);
  next_round(lineup, false);
  lineup.add(backlog(all, 1000, all.size(), true), all.size());
  EXPECT_TRUE(all_rounds(lineup) == all.substr(round_size));
}

TEST(Lineup, ALaterEqualResendDoesNotTakeThePlaceOfOneThatHasExpired) {
  const std::string all = on_and_off(70'000);
  for (const std::size_t read : {50, 1000, 70'000}) {
    Lineup lineup;
    read_and_break(lineup, backlog(all, 0, read, false), read);
    lineup.add(backlog(all, 100, all.size(), true), all.size());
    EXPECT_TRUE(all_rounds(lineup) == all.substr(100)) << read;
  }
}

TEST(Lineup, AResendIsOfTheMessageThatWasLastGivenItsIdentifier) {
  Lineup lineup;
  read_and_break(lineup, {fresh(1, 'a')});
  read_and_break(lineup, {fresh(1, 'a')}, 1);
  lineup.add({resent(1, 'a')}, 1);
  EXPECT_EQ(all_rounds(lineup), "aa");
}

TEST(Lineup, AnIdentifierOfTheLastRoundMayGoToTheNextMessage) {
  Lineup lineup;
  lineup.add({fresh(1, 'a'), fresh(2, 'a')}, 2);
  next_round(lineup, false);
  read_and_break(lineup, {fresh(1, 'a'), fresh(2, 'a')});
  lineup.add({resent(1, 'a'), resent(2, 'a')}, 2);
  EXPECT_EQ(all_rounds(lineup), "aa");
}

TEST(Repeats, ABookmarkIsNotFoundAgainAfterTheIdentifiersWrap) {
  const std::deque<Message> all = backlog(std::string(70'000, 'a'), 0, 70'000, true);
  EXPECT_EQ(std::ranges::count(verdicts({saved(fresh(3, 'a'))}, {all.begin(), all.end()}), 's'), 3);
}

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
  EXPECT_THAT(message.subscriptions, testing::ElementsAre(7, 129));
}

}  // namespace
}  // namespace tw::mqtt
