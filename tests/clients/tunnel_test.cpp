#include <sys/resource.h>

#include <fstream>
#include <future>

#include "client/hub.hpp"
#include "clients/fixture.hpp"
#include "clients/forwarder.hpp"
#include "tagwarden/client_task.hpp"

namespace tw::test {
namespace {

/// One client, which reaches one node only through a forwarded port.
class Forwarded : public BooksTest {
 protected:
  void SetUp() override {
    copies_ = 1;
    create(1);
    start({"node", "books.toml", "--cluster=cluster.toml", "--name=node0", "--no-realtime",
           fmt::format("--listen={}", Forwarder::node_host)});
    forwarder_.emplace(ports_.front().number());
  }

  void begin() {
    // With this patience, a busy host does not make the client call again.
    client_.emplace(std::vector{fmt::format("127.0.0.1:{}", forwarder_->port())},
                    ClientOptions{.timeout = long_enough, .patience = 10s});
    publisher_ = client_->publisher();
    gate_ = publisher_->port<Charge>("gate");
    balances_ = client_->subscribe<Balance>({.ports = {"ledger.balance"}});
    charge_some();
  }

  void charge_some() {
    for (const std::int64_t last = charged_ + 20; charged_ < last; ++charged_) {
      publisher_->wait_saved(publisher_->publish(gate_, {charged_ + 1}));
      expect_balances(*balances_, charged_ + 1, charged_ + 1);
    }
  }

  std::optional<Forwarder> forwarder_;
  std::optional<Client> client_;
  std::unique_ptr<Publisher> publisher_;
  Port<Charge> gate_;
  std::unique_ptr<Subscription> balances_;
  std::int64_t charged_ = 0;
};

TEST_F(Forwarded, AClientNeedsOnlyDatagramsOnceItIsSetUpAndMayChangeItsAddress) {
  begin();
  forwarder_->passes_tcp = false;
  charge_some();
  forwarder_->moves = true;
  await("the move", [&] { return !forwarder_->moves; });
  charge_some();
  forwarder_->passes_tcp = true;
}

TEST_F(Forwarded, WhereDatagramsAreBlockedFromTheStartOrLaterAllGoesOverTcp) {
  forwarder_->passes_udp = false;
  begin();
  forwarder_->passes_udp = true;
  forwarder_->passes_tcp = false;
  charge_some();
  forwarder_->passes_tcp = true;
  forwarder_->passes_udp = false;
  charge_some();
}

TEST_F(Forwarded, DamagedAndReplayedDatagramsChangeNothingAndGetNoAnswer) {
  begin();
  forwarder_->passes_tcp = false;
  forwarder_->meddles = true;
  charge_some();
  EXPECT_EQ(forwarder_->answers_to_stranger, 0U);
  forwarder_->passes_tcp = true;
}

TEST_F(Forwarded, StatusFindsTheNode) {
  begin();
  Program& status = start({"status", fmt::format("--connect=127.0.0.1:{}", forwarder_->port()), "--json"});
  EXPECT_NE(status.exit_code(), 1);
  EXPECT_TRUE(json::parse(status.out()).value("copies_current", false)) << status.out();
}

class Tunnels : public BooksTest {
 protected:
  void await_every_copy() {
    await("every copy", [&] {
      Program& status = command({"status", "--json"});
      return status.exit_code() != 1 && json::parse(status.out()).value("copies_current", false);
    });
  }
};

std::size_t threads_in_this_process() {
  return std::distance(std::filesystem::directory_iterator{"/proc/self/task"}, {});
}

TEST(ClientThread, NeedNotWaitForTheKernelToMakeRoomForASocket) {
  const ClientThread thread;
  std::ifstream status{"/proc/self/status"};
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  rlim_t room = 0;
  status >> room;
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  EXPECT_GE(room, std::min<rlim_t>(files.rlim_cur, 10'000));
}

TEST_F(Tunnels, ClientsOnOneThreadAndABadRadioGetEveryMessageOnceAcrossTakeovers) {
  launch(3);
  const ClientOptions options{.timeout = long_enough,
                              .thread = ClientThread{},
                              .rehearse = {.delay = 1ms, .jitter = 1ms, .loss = 0.1}};
  const std::size_t threads = threads_in_this_process();
  const auto publisher = Client{addresses_, options}.publisher();
  std::vector<std::unique_ptr<Subscription>> readers(8);
  for (auto& reader : readers)
    reader = Client{addresses_, options}.subscribe<Balance>({.ports = {"ledger.balance"}});
  EXPECT_EQ(threads_in_this_process(), threads);
  for (NodeId node = 0; node < 3; ++node) {
    kill_node(node);
    readers.pop_back();
    const std::int64_t before = std::int64_t{500} * node;
    charge(*publisher, before + 1, before + 500);
    for (const auto& reader : readers) expect_balances(*reader, before + 1, before + 500);
    run_node(node);
    await_every_copy();
  }
}

TEST_F(Tunnels, ClientsOfSeveralEdgeThreadsGetEverythingAsSteadyTrafficComesAndGoes) {
  launch(1);
  const ClientOptions options{.timeout = long_enough, .thread = ClientThread{}};
  std::vector<std::unique_ptr<Publisher>> idle;
  std::vector<std::unique_ptr<Subscription>> readers;
  for (int number = 0; number < 140; ++number) {
    Client client{addresses_, options};
    if (number % 20 == 0) readers.push_back(client.subscribe<Balance>({.ports = {"ledger.balance"}}));
    charge(*idle.emplace_back(client.publisher()), number + 1, number + 1);
    idle.back()->flush();
    for (const auto& reader : readers) expect_balances(*reader, number + 1, number + 1);
  }
  std::int64_t last = std::ssize(idle);
  for (Publisher* const publisher : {idle.front().get(), idle.back().get()}) {
    const auto gate = publisher->port<Charge>("gate");
    const std::int64_t first = last + 1;
    for (; last < first + 200; std::this_thread::sleep_for(500us)) publisher->publish(gate, {++last});
    for (const auto& reader : readers) expect_balances(*reader, first, last);
    std::this_thread::sleep_for(50ms);
  }
}

TEST_F(Tunnels, ATaskOnTheClientsThreadRunsWhenDueAndWhenWokenAndNeverAfterItsEnd) {
  launch(3);
  constexpr std::int64_t charges = 50;
  const ClientThread thread;
  Client client{addresses_, {.timeout = long_enough, .thread = thread}};
  const auto publisher = client.publisher();
  const auto gate = publisher->port<Charge>("gate");
  std::atomic<Subscription*> readable = nullptr;
  std::vector<std::int64_t> amounts;
  std::promise<void> has_all;
  ClientTask reading{thread, [&] {
                       while (const auto message = readable ? readable.load()->next(0s) : std::nullopt) {
                         amounts.push_back(message->as<Balance>().amount);
                         if (amounts.size() == charges) has_all.set_value();
                       }
                       return forever;
                     }};
  const auto reader =
      client.subscribe<Balance>({.ports = {"ledger.balance"}, .on_arrival = [&] { reading.wake(); }});
  readable = reader.get();
  std::int64_t steps = 0;
  {
    const ClientTask charging{thread, [&]() -> Duration {
                                if (++steps <= charges) publisher->publish(gate, {steps});
                                return 1ms;
                              }};
    ASSERT_EQ(has_all.get_future().wait_for(long_enough), std::future_status::ready);
  }
  const std::int64_t steps_at_end = steps;
  for (std::int64_t place = 0; place < charges; ++place) EXPECT_EQ(amounts[place], place + 1);
  charge(*publisher, charges + 1, charges + 1);
  EXPECT_EQ(steps, steps_at_end);
}

TEST_F(Tunnels, AClientFollowsATakeoverWithoutWaitingForSilence) {
  launch(3);
  Client client{addresses_, {.timeout = long_enough, .patience = 1h}};
  const auto publisher = client.publisher();
  const auto reader = client.subscribe<Balance>({.ports = {"ledger.balance"}});
  charge(*publisher, 1, 10);
  for (NodeId node = 0; node < 3; ++node) {
    nodes_[node]->signal(SIGSTOP);
    charge(*publisher, 11 + node, 11 + node);
    expect_balances(*reader, node == 0 ? 1 : 11 + node, 11 + node);
    nodes_[node]->signal(SIGCONT);
    await_every_copy();
  }
}

TEST_F(Tunnels, ATunnelThatWasOnlyIdleIsNotStuckAsSoonAsItsNodeIsSlow) {
  launch(3);
  client::Hub hub{addresses_, {.timeout = long_enough}};
  std::shared_ptr<client::NodeTunnel> tunnel;
  std::unique_ptr<client::Call> call;
  std::promise<void> answered;
  const protocol::Request ping{protocol::Ping{}};
  // On a quick path it would at once turn to TCP, where the host answers for the node.
  hub.run([&] {
    tunnel = std::make_shared<client::NodeTunnel>(hub.thread(), hub.topology(), hub.topology().address_of(0),
                                                  BadRadio{.delay = 100ms});
    const auto on_frame = [&](ByteView /*status*/) { answered.set_value(); };
    call = tunnel->call(0, {on_frame, [](const std::string& /*cause*/) {}}, client::Carrier::courier, {});
    call->send(ping);
    tunnel->dial();
  });
  answered.get_future().wait();
  while (hub.run([&] { return call->dead_air(); }) < 4s) std::this_thread::sleep_for(50ms);
  nodes_[0]->signal(SIGSTOP);
  const Duration asked_at = boot_time();
  hub.run([&] {
    answered = {};
    call->send(ping);
  });
  while (boot_time() - asked_at < client::dead_line && !hub.run([&] { return tunnel->is_stuck(); }))
    std::this_thread::sleep_for(5ms);
  EXPECT_GE(boot_time() - asked_at, client::dead_line);
  hub.run([&] {
    call.reset();
    tunnel.reset();
  });
  nodes_[0]->signal(SIGCONT);
}

TEST_F(Tunnels, AClientThatReachesOnlyFollowersIsServed) {
  create(3, R"(ingress.gate = { pin = 0 }
               federate.ledger = { type = "Ledger", pin = 0 }
               connect = [{ from = "gate", to = "ledger" }])");
  // It still calls its peers.
  command({"node", "books.toml", "--name=node0", "--no-realtime",
           fmt::format("--listen={}", Forwarder::node_host)});
  for (const NodeId node : {1, 2}) run_node(node);
  Client client = connect();
  const auto reader = client.subscribe<Balance>({.ports = {"ledger.balance"}});
  const auto publisher = client.publisher();
  charge(*publisher, 1, 20'000);
  expect_balances(*reader, 1, 20'000);
  kill_node(1);
  charge(*publisher, 20'001, 20'010);
  expect_balances(*reader, 20'001, 20'010);
}

TEST_F(Tunnels, AClientLeavesItsDetourOnceItReachesTheLeader) {
  create(3, R"(ingress.gate = { pin = 0 }
               federate.ledger = { type = "Ledger", pin = 0 }
               connect = [{ from = "gate", to = "ledger" }])");
  command({"node", "books.toml", "--name=node0", "--no-realtime",
           fmt::format("--listen={}", Forwarder::node_host)});
  for (const NodeId node : {1, 2}) run_node(node);
  client::Hub hub{addresses_, {.timeout = long_enough}};
  const ShardId shard = hub.find_ports(protocol::FindPorts{{"gate"}}, nullptr, {}).ports.at(0).shard;
  const auto destroy = [&](client::LeaderLink* link) { hub.run([link] { delete link; }); };
  const std::unique_ptr<client::LeaderLink, decltype(destroy)> link{
      hub.run([&] {
        return hub.link_to(shard, {[](const auto&) {}, [](auto&) {}}).release();
      }),
      destroy};
  await("the detour", [&] { return hub.run([&] { return link->leader() != nullptr; }); });
  const Forwarder way_back{ports_.front().number(), true};
  await("the way back",
        [&] { return hub.run([&] { return link->trouble(); }).ends_with("on node0 is slow"); });
}

TEST_F(Tunnels, MessagesThatGoStaleInAnOutageAreDroppedAndCounted) {
  std::string federation{two_ledgers};
  launch(1, federation.insert(federation.find("[federate.ledger]"), "stale_after = \"2s\"\n"));
  const auto publisher = connect().publisher();
  const auto gate = publisher->port<Charge>("gate");
  const auto reader = connect().subscribe<Balance>({.ports = {"ledger.balance"}});
  kill_node(0);
  std::uint64_t sent = 0;
  await("a drop", [&] {
    sent = publisher->publish(gate, {1});
    return publisher->dropped() > 0;
  });
  run_node(0);
  publisher->flush();
  const auto saved = static_cast<std::int64_t>(sent - publisher->dropped());
  publisher->wait_saved(publisher->publish(gate, {1'000'000}));
  for (std::int64_t passed = 0; passed < saved; ++passed) ASSERT_TRUE(reader->next(long_enough));
  EXPECT_EQ(reader->next(long_enough).value().as<Balance>().total, saved + 1'000'000);
}

TEST_F(Tunnels, ASubscriberWithADeadlineIsToldOfEveryMessageHoweverLateItIs) {
  launch(1);
  Client client{addresses_, {.timeout = long_enough, .rehearse = {.delay = 2ms, .loss = 0.2}}};
  const auto publisher = client.publisher();
  std::int64_t amount = 0;
  for (const Duration deadline : {0ms, 15ms, 1000ms}) {
    std::atomic<bool> has_come = false;
    const auto reader = client.subscribe<Balance>(
        {.ports = {"ledger.balance"}, .deadline = deadline, .on_arrival = [&] { has_come = true; }});
    for (int sent = 0; sent < 15; ++sent) {
      ++amount;
      charge(*publisher, amount, amount);
      await("word of the message", [&] { return has_come.exchange(false); });
      EXPECT_EQ(reader->next(0s).value().as<Balance>().amount, amount);
      EXPECT_FALSE(reader->next(0s));
    }
  }
}

TEST_F(Tunnels, ReceiptsThatNobodyWaitsForStillCome) {
  launch(1);
  const auto publisher = connect().publisher();
  const auto gate = publisher->port<Charge>("gate");
  charge(*publisher, 1, 1);
  std::this_thread::sleep_for(1100ms);
  publisher->publish(gate, {2});
  await("the receipt", [&] { return publisher->saved() == 2; });
  publisher->wait_saved(publisher->publish(gate, {3}));
}

TEST_F(Tunnels, ARehearsalThatMakesNoSenseIsRefused) {
  for (const BadRadio& radio : {BadRadio{.delay = -1ms}, BadRadio{.jitter = 1h}, BadRadio{.loss = 2}})
    expect_throw<ClientError>([&] { Client({"127.0.0.1:1"}, {.rehearse = radio}); }, "a rehearsed delay");
}

}  // namespace
}  // namespace tw::test
