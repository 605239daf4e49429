#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "clients/fixture.hpp"
#include "framing/frame.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/handshake.hpp"

namespace tw::test {
namespace {

using Library = BooksTest;
using testing::ElementsAre;

const SubscriptionOptions balances{.ports = {"ledger.balance"}};

TEST_F(Library, ARestartedPublisherGoesOnOrReplays) {
  launch(1);
  Client client = connect();
  const auto subscription = client.subscribe<Balance>(balances);
  charge(*client.publisher({.session = "day"}), 1, 10);

  const auto resumed = client.publisher({.session = "day"});
  EXPECT_EQ(resumed->saved_earlier(resumed->port<Charge>("gate")), 10);
  charge(*resumed, 11, 20);
  const auto unchecked = client.publisher({.session = "day", .replays = true});
  expect_throw<ClientError>([&] { charge(*unchecked, 1, 30); }, "cannot be compared");
  EXPECT_EQ(unchecked->saved(), 0);

  const auto second = client.publisher({.session = "till", .replays = true});
  charge(*second, 21, 10'020);

  std::size_t passed_over = 0;
  const auto third = client.publisher({.session = "till", .replays = true, .on_saved = [&](Receipt receipt) {
                                         passed_over += receipt.earlier;
                                       }});
  charge(*third, 21, 10'030);
  EXPECT_EQ(passed_over, 10'000);
  EXPECT_EQ(third->saved(), 10'010);
  expect_throw<ClientError>([&] { charge(*second, 99, 99); }, "another client has opened");

  third->close_session();
  charge(*client.publisher({.session = "till", .replays = true}), 10'031, 10'031);
  expect_balances(*subscription, 1, 10'031);
}

TEST_F(Library, EachPortOfASessionHasItsOwnCountAndComparison) {
  launch(1);
  Client client = connect();
  const auto first = client.publisher({.session = "till", .replays = true});
  charge(*first, 1, 5);
  first->wait_saved(first->publish(first->port<Charge>("meter"), {1}, Tag{1ms}));

  const auto second = client.publisher({.session = "till", .replays = true});
  const auto meter = second->port<Charge>("meter");
  EXPECT_EQ(second->saved_earlier(meter), 1);
  EXPECT_EQ(second->saved_earlier(second->port<Charge>("gate")), 5);
  expect_throw<ClientError>([&] { charge(*second, 1, 2); }, "only 2 have come again");
  EXPECT_EQ(second->saved(), 1);
  EXPECT_FALSE(second->replay_confirmed());
  charge(*second, 3, 5);
  EXPECT_EQ(second->saved(), 5);
  EXPECT_FALSE(second->replay_confirmed());  // The meter's has yet to come.
  second->publish(meter, {1}, Tag{2ms});
  expect_throw<ClientError>([&] { second->flush(); }, "for meter differ");
}

TEST_F(Library, ARefusedMessageDoesNotSpoilAReplay) {
  launch(1);
  Client client = connect();
  for (const std::int64_t last : {3, 4}) {
    std::vector<std::uint64_t> receipts;
    const auto publisher =
        client.publisher({.session = "till",
                          .replays = true,
                          .on_saved = [&](Receipt receipt) { receipts.push_back(receipt.number); },
                          .on_refused = [](const MessageRefused&) {}});
    const auto meter = publisher->port<Charge>("meter");
    publisher->publish(meter, {1}, Tag{1ms});
    publisher->publish(meter, {99}, Tag{1ms});
    for (std::int64_t amount = 2; amount <= last; ++amount)
      publisher->publish(meter, {amount}, Tag{amount * 1ms});
    publisher->flush();
    // The second time, nothing that was passed over could be compared.
    EXPECT_EQ(publisher->replay_confirmed(), last == 3);
    EXPECT_EQ(receipts, (last == 3 ? std::vector<std::uint64_t>{1, 3, 4} : std::vector<std::uint64_t>{5}));
  }
  expect_balances(*client.subscribe<Balance>({.ports = {"metered"}, .from_start = true}), 1, 4);
}

TEST_F(Library, ARestartedPublisherLearnsHowFarItsPortsHaveGot) {
  launch(1);
  Client client = connect();
  const auto first = client.publisher({.session = "meter", .window_bytes = 1});
  const auto meter = first->port<Charge>("meter");
  first->together([&] {
    // The window holds one message, so each of these has to let the one before it go.
    for (std::int64_t amount = 1; amount <= 3; ++amount) first->publish(meter, {amount}, Tag{amount * 1ms});
    first->advance(meter, Tag{5min});
  });
  first->flush();
  kill_node(0);
  run_node(0);

  const auto second = client.publisher({.session = "meter"});
  const std::vector<RawPort> ports = second->raw_ports("meter");
  EXPECT_THAT(second->progress(ports), ElementsAre(Tag{5min}));
  second->wait_saved(second->end_stream(ports[0]));
  EXPECT_THAT(second->progress(ports), ElementsAre(Tag::never()));
}

TEST_F(Library, CursorsAndDurableNamesResumeExactly) {
  launch(1);
  Client client = connect();
  const auto first = client.subscribe<Balance>(balances);
  charge(*client.publisher(), 1, 100);
  expect_balances(*first, 1, 37);
  const auto resumed = client.subscribe<Balance>({.ports = {"ledger.balance"}, .cursor = first->cursor()});
  EXPECT_EQ(resumed->next()->id(), first->next()->id());
  expect_balances(*resumed, 39, 100);
  expect_throw<ClientError>([&] { client.subscribe_raw({.ports = {"gate"}, .cursor = first->cursor()}); },
                            "other ports");

  auto durable = client.subscribe<Balance>({.durable = "books"});
  expect_balances(*durable, 1, 40);
  durable->acknowledge();
  expect_balances(*durable, 41, 50);
  durable->flush();
  durable.reset();
  kill_node(0);
  run_node(0);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 41, 100);
}

TEST_F(Library, ASlowSubscriberThatWasSentEverythingEndsCleanly) {
  launch(1);
  Client client = connect();
  const auto slow = client.subscribe<Balance>({.ports = {"ledger"}, .until_stop = true, .window_bytes = 1});
  charge(*client.publisher({.session = "till"}), 1, 100);
  ASSERT_EQ(command({"stop", "--timeout=90s"}).exit_code(), 0);
  expect_balances(*slow, 1, 100);
  EXPECT_FALSE(slow->next(long_enough));
  EXPECT_TRUE(slow->ended());
}

TEST_F(Library, ASubscriberIsToldIfTheNodesExitBeforeItHasEverything) {
  launch(1, R"(ingress.meter.tags = "client"
               federate.clerk.type = "Clerk"
               connect = [{ from = "meter", to = "clerk" }])");
  Client client = connect();
  const auto ticks = client.subscribe_raw({.ports = {"clerk.ticks"}, .until_stop = true});
  ASSERT_EQ(command({"stop", "--timeout=2s"}).exit_code(), 0);
  expect_throw<ClientError>([&] { ticks->next(long_enough); }, "before this subscriber had everything");
}

TEST_F(Library, AMessageBehindProgressIsRefused) {
  launch(1);
  Client client = connect();
  const auto subscription = client.subscribe<Balance>({.ports = {"metered"}});
  const auto strict = client.publisher();
  const auto meter = strict->port<Charge>("meter");
  strict->publish(meter, {1}, Tag{1ms});
  strict->advance(meter, Tag{5ms});
  strict->publish(meter, {99}, Tag{4ms});
  expect_throw<MessageRefused>([&] { strict->flush(); }, "behind the progress");
  EXPECT_EQ(strict->saved(), 2);
  EXPECT_THROW(strict->publish(meter, {99}, Tag{6ms}), MessageRefused);

  std::vector<std::uint64_t> refused;
  const auto lenient =
      client.publisher({.on_refused = [&](const MessageRefused& error) { refused.push_back(error.number); }});
  const auto port = lenient->port<Charge>("meter");
  lenient->publish(port, {99}, Tag{2ms});
  lenient->publish(port, {2}, Tag{5ms});
  lenient->publish(port, {99}, Tag{5ms});
  lenient->publish(port, {3}, Tag{5ms, 1});
  lenient->end_stream(port);
  lenient->publish(port, {99}, Tag{7ms});
  lenient->flush();
  EXPECT_THAT(refused, ElementsAre(1, 3, 6));
  expect_balances(*subscription, 1, 3);
}

TEST_F(Library, WrongTypesNamesAndPayloadsAreRefused) {
  launch(1);
  Client client = connect();
  const auto publisher = client.publisher();
  expect_throw<ClientError>([&] { publisher->port<Balance>("gate"); }, "differ at the field \"note\"");
  expect_throw<ClientError>([&] { client.subscribe<Charge>(balances); }, "does not have the shape");
  expect_throw<ClientError>([&] { publisher->raw_ports("gaet"); }, "did you mean \"gate\"");
  expect_throw<ClientError>([&] { publisher->raw_ports("ledger"); }, "not an ingress port");

  const auto gate = publisher->port<Charge>("gate");
  expect_throw<ClientError>([&] { publisher->publish(gate, {1}, Tag{1s}); }, "the node stamps");
  expect_throw<ClientError>(
      [&] {
        publisher->publish(gate, {1, std::string(max_payload_bytes, 'x')});
      },
      "over the limit");
  publisher->publish(gate, {1, std::string(max_payload_bytes - 13, 'x')});
  publisher->send(gate, {.payload = to_bytes(std::uint16_t{7})});
  expect_throw<MessageRefused>([&] { publisher->flush(); }, "takes a Charge");
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 1);
}

TEST_F(Library, AFullWindowPushesBackUntilTheNodeReturns) {
  launch(1);
  Client client = connect(1s);
  const auto publisher = client.publisher({.window_bytes = 1000});
  const auto gate = publisher->port<Charge>("gate");
  kill_node(0);
  std::int64_t taken = 0;
  while (publisher->try_send(gate, {.payload = to_bytes(Charge{taken + 1})})) ++taken;
  EXPECT_LT(taken, 100);
  expect_throw<Unavailable>([&] { publisher->publish(gate, {99}); }, "node0: Connection refused");

  run_all();
  await("the backlog", [&] { return publisher->saved() == static_cast<std::uint64_t>(taken); });
  Client patient = connect();
  charge(*patient.publisher(), taken + 1, taken + 1);
  expect_balances(*patient.subscribe<Balance>({.durable = "books"}), 1, taken + 1);
}

TEST_F(Library, TimeInTheClientsOwnCallbackIsNoOutage) {
  launch(1);
  Client client = connect(1s);
  const auto publisher = client.publisher({.on_saved = [](Receipt) { std::this_thread::sleep_for(1500ms); }});
  publisher->publish(publisher->port<Charge>("gate"), {1});
  publisher->flush();
  EXPECT_EQ(publisher->saved(), 1);
}

TEST_F(Library, AFullQuotaIsATemporaryRefusal) {
  launch(1, std::string{two_ledgers} + R"(
    [subscriber.charges]
    from = "gate"
    [retention]
    quota = "16MiB"
    replay_window = "0s"
  )");
  Client client = connect(1s);
  const auto publisher = client.publisher();
  const auto gate = publisher->port<Charge>("gate");
  std::int64_t sent = 0;
  await("the quota", [&] {
    try {
      publisher->publish(gate, {sent + 1, std::string(1'000'000, 'x')});
      ++sent;
    } catch (const Unavailable& error) {
      return std::string_view{error.what()}.find("quota") != std::string_view::npos;
    }
    return false;
  });

  Client patient = connect();
  const auto charges = patient.subscribe<Charge>({.durable = "charges"});
  const auto books = patient.subscribe<Balance>({.durable = "books"});
  for (std::int64_t amount = 1; amount <= sent; ++amount) {
    ASSERT_EQ(charges->next(long_enough).value().as<Charge>().amount, amount);
    expect_balances(*books, amount, amount);
    charges->acknowledge();
    books->acknowledge();
  }
}

TEST_F(Library, ASlowSubscriberMissesNothing) {
  launch(1);
  Client client = connect();
  const auto subscription = client.subscribe<Balance>({.ports = {"ledger"}, .window_bytes = 1000});
  charge(*client.publisher(), 1, 50'000);
  expect_balances(*subscription, 1, 50'000);
}

TEST_F(Library, OnePublisherAndOneSubscriptionSpanShards) {
  launch(3, R"(
    [ingress.gate]
    count = 30
    pin = { step = 1 }
    [federate.ledger]
    type = "Ledger"
    count = 30
    [[connect]]
    from = "gate"
    to = "ledger"
  )");
  Client client = connect();
  auto subscription = client.subscribe<Charge>({.ports = {"gate"}});
  const auto publisher = client.publisher();
  const auto gates = publisher->ports<Charge>("gate");
  for (std::int64_t amount = 1; amount <= 100; ++amount) {
    for (const Port<Charge>& gate : gates) publisher->publish(gate, {amount});
  }
  std::vector<std::int64_t> last(30);
  for (int count = 1; count <= 3000; ++count) {
    const Received message = subscription->next(long_enough).value();
    ASSERT_EQ(message.as<Charge>().amount, ++last[message.source->index]);
    if (count % 700 == 0)
      subscription = client.subscribe<Charge>({.ports = {"gate"}, .cursor = subscription->cursor()});
  }
}

/// A client that speaks to a node without the library's checks.
class RawCaller {
 public:
  RawCaller(boost::asio::io_context& io, std::uint16_t port, const protocol::Hello& hello) : socket_(io) {
    socket_.connect({boost::asio::ip::address_v4::loopback(), port});
    expect_answer(hello, "");
  }

  template <class Message>
  void expect_answer(const Message& message, const std::string& text) {
    Bytes frame;
    framing::append_frame(frame, message);
    boost::asio::write(socket_, boost::asio::buffer(frame.data(), frame.size()));
    std::uint32_t size = 0;
    boost::asio::read(socket_, boost::asio::buffer(&size, sizeof size));
    std::string answer(size, ' ');
    boost::asio::read(socket_, boost::asio::buffer(answer));
    EXPECT_THAT(answer, HasSubstr(text));
  }

  void expect_hang_up_after_huge_frame() {
    const auto size = std::numeric_limits<std::uint32_t>::max();
    boost::asio::write(socket_, boost::asio::buffer(&size, sizeof size));
    std::string rest;
    boost::system::error_code closed;
    boost::asio::read(socket_, boost::asio::dynamic_buffer(rest), closed);
    EXPECT_EQ(closed, boost::asio::error::eof);
  }

 private:
  boost::asio::ip::tcp::socket socket_;
};

TEST_F(Library, BadFramesLeaveTheNodeRunning) {
  using protocol::Request;
  launch(1);
  RawCaller directory(io_, ports_[0].number(), {.purpose = protocol::DirectoryPurpose{}});
  directory.expect_answer(std::string{"not a question"}, "malformed");
  directory.expect_hang_up_after_huge_frame();

  RawCaller shard(io_, ports_[0].number(), {.purpose = protocol::ShardPurpose{0}});
  const Request stray = protocol::publish_of(1, {{.federate = 9999, .payload = Bytes{}}});
  shard.expect_answer(std::string{"not a request"}, "malformed");
  shard.expect_answer(stray, "no session");
  shard.expect_answer(Request{protocol::OpenSession{"raw"}}, "");
  shard.expect_answer(stray, "no such port");
  shard.expect_answer(Request{protocol::Subscribe{.channels = {9999}}}, "no such output");
  shard.expect_answer(Request{protocol::Release{9999}}, "not quarantined");
  shard.expect_hang_up_after_huge_frame();

  Client client = connect();
  charge(*client.publisher(), 1, 3);
  expect_balances(*client.subscribe<Balance>({.durable = "books"}), 1, 3);
}

}  // namespace
}  // namespace tw::test
