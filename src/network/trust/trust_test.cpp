#include <gmock/gmock.h>

#include <fstream>
#include <latch>
#include <set>
#include <thread>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"
#include "tagwarden/codec.hpp"
#include "trust/authority.hpp"
#include "trust/packet_cipher.hpp"
#include "trust/pem.hpp"

namespace {
std::atomic<std::time_t> stopped_clock = 0;
}

/// OpenSSL reads the time by this.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" [[gnu::visibility("default")]] std::time_t time(std::time_t* out) noexcept {
  const std::time_t now = stopped_clock != 0
                              ? stopped_clock.load()
                              : std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  return out != nullptr ? *out = now : now;
}

namespace tw::trust {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void expect_error(const std::function<void()>& call, const std::string& cause) {
  EXPECT_THAT(call, testing::ThrowsMessage<Error>(HasSubstr(cause)));
}

Bytes feed(ByteView wire, Session& to) {
  Bytes plain;
  std::array<std::uint8_t, 5000> room{};
  while (const std::size_t opened = to.open(wire, room)) append(plain, ByteView{room}.first(opened));
  return plain;
}

Bytes carry(Session& from, Session& to) { return feed(std::exchange(from.outgoing, {}), to); }

struct Call {
  Call(std::shared_ptr<Credentials> from, std::shared_ptr<Credentials> to)
      : caller(std::move(from), Session::Side::caller), node(std::move(to), Session::Side::node) {
    for (int flight = 0; flight < 2; ++flight) {
      carry(node, caller);
      append(recording, caller.outgoing);
      carry(caller, node);
    }
  }

  Session caller;
  Session node;
  Bytes recording;
};

class Trust : public testing::Test {
 protected:
  Trust() {
    authority_.provide_for({"quay"});
    authority_.issue(gatehouse_);
  }

  [[nodiscard]] fs::path file(const Holder& holder) const { return identity_file(keys_, holder); }
  [[nodiscard]] auto load(const Holder& holder) const { return std::make_shared<Credentials>(file(holder)); }

  ScratchDirectory scratch_;
  fs::path keys_ = scratch_.path() / "keys";
  Authority authority_{keys_};
  Holder quay_ = node_holder("quay");
  Holder gatehouse_{
      Role::client, "gatehouse", {{"gate[0..9, 12]", "meter"}, {"ledger"}, {"gate-*"}, {"books"}}};
  Bytes secret_ = Bytes(40'000, 'x');
};

TEST_F(Trust, OnlyAnOperatorsUntouchedFileOpens) {
  const auto node = load({Role::node, "quay"});
  const Bytes body{1, 2, 3};
  const Bytes good = signed_file(load(first_operator()).get(), body);
  EXPECT_EQ(open_operators_file(node.get(), good), body);
  const auto expect_refusal = [&](const Bytes& bad, const std::string& cause) {
    expect_error([&] { open_operators_file(node.get(), bad); }, cause);
  };
  expect_refusal(signed_file(node.get(), body), "an operator's certificate");
  expect_refusal(signed_file(load(gatehouse_).get(), body), "an operator's certificate");
  expect_refusal(signed_file(nullptr, body), "its signature");
  auto altered = from_bytes<Signed>(good);
  ++altered.body[0];
  expect_refusal(to_bytes(altered), "not what was signed");
}

TEST_F(Trust, EachEndLearnsWhoTheOtherIsAndTheWireHidesTheBytes) {
  Call call{load(gatehouse_), load(quay_)};
  EXPECT_EQ(static_cast<const Holder&>(*call.node.peer()), gatehouse_);
  EXPECT_EQ(static_cast<const Holder&>(*call.caller.peer()), quay_);
  call.caller.seal(secret_);
  EXPECT_TRUE(std::ranges::search(call.caller.outgoing, Bytes(8, 'x')).empty());
  EXPECT_TRUE(std::ranges::search(call.recording, std::string_view{"gatehouse"}).empty());
  EXPECT_EQ(carry(call.caller, call.node), secret_);
}

Bytes sealed(PacketCipher& cipher, std::uint64_t number) {
  Bytes packet = to_bytes(number);
  packet.resize(packet.size() + 100 + PacketCipher::tag_bytes, 'x');
  cipher.seal(packet);
  return packet;
}

bool opens(PacketCipher& cipher, Bytes packet) {
  const std::optional<ByteView> plain = cipher.open(packet);
  return plain && std::ranges::equal(plain->subspan(PacketCipher::number_bytes), Bytes(100, 'x'));
}

TEST(PacketCipher, SealsAsOpenSslDoes) {
  PacketCipher sender{Bytes(32, 1), Session::Side::caller};
  const Bytes packet = sealed(sender, 5);
  EXPECT_EQ(copy_of(ByteView{packet}.last(PacketCipher::tag_bytes)),
            (Bytes{0x00, 0x6a, 0xd2, 0x71, 0xfe, 0x9c, 0x11, 0x2e, 0x32, 0x5e, 0x58, 0xb5, 0xe6, 0xa6, 0x29,
                   0x49}));
  PacketCipher receiver{Bytes(32, 1), Session::Side::node};
  EXPECT_TRUE(opens(receiver, packet));
}

TEST_F(Trust, APacketOpensOnlyUnchangedAndAtTheOtherEndOfItsOwnConnection) {
  const Call call{load(quay_), load(quay_)};
  const Call another{load(quay_), load(quay_)};
  PacketCipher sender{call.caller};
  PacketCipher receiver{call.node};
  PacketCipher stranger{another.node};
  const Bytes packet = sealed(sender, 5);
  EXPECT_TRUE(std::ranges::search(packet, Bytes(8, 'x')).empty());
  EXPECT_FALSE(opens(sender, packet));
  EXPECT_FALSE(opens(stranger, packet));
  for (std::size_t at = 0; at < packet.size(); ++at) {
    Bytes changed = packet;
    changed[at] ^= 0x40U;
    EXPECT_FALSE(receiver.open(changed));
    Bytes cut = copy_of(ByteView{packet}.first(at));
    EXPECT_FALSE(receiver.open(cut));
  }
  EXPECT_TRUE(opens(receiver, packet));
  EXPECT_TRUE(opens(sender, sealed(receiver, 5)));
}

TEST_F(Trust, PacketKeysChangeAsTheNumbersGrow) {
  const Call call{load(quay_), load(quay_)};
  PacketCipher sender{call.caller};
  PacketCipher receiver{call.node};
  for (std::uint64_t era = 1; era <= 3; ++era) {
    const Bytes last = sealed(sender, era * PacketCipher::packets_per_key - 1);
    EXPECT_TRUE(opens(receiver, last));
    EXPECT_TRUE(opens(receiver, sealed(sender, era * PacketCipher::packets_per_key)));
    EXPECT_FALSE(opens(receiver, last));
  }
}

TEST_F(Trust, PacketKeysMeetAgainAfterAnyNumberOfPacketsThatWentAnotherWay) {
  const Call call{load(quay_), load(quay_)};
  PacketCipher sender{call.caller};
  PacketCipher receiver{call.node};
  std::set<Bytes> bodies;
  for (const std::uint64_t era : {0ULL, 2ULL, 3ULL, 1000ULL, 1ULL << 41U}) {
    const Bytes packet = sealed(sender, era * PacketCipher::packets_per_key);
    Bytes forged = packet;
    forged[PacketCipher::number_bytes - 1] = 0xff;
    EXPECT_FALSE(opens(receiver, forged));
    EXPECT_TRUE(opens(receiver, packet)) << "era " << era;
    EXPECT_TRUE(bodies.insert(copy_of(ByteView{packet}.subspan(PacketCipher::number_bytes, 100))).second)
        << "the same text was hidden under the same key and nonce";
  }
}

TEST_F(Trust, ARecordThatIsChangedOrSentAgainIsRefused) {
  Call repeated{load(gatehouse_), load(quay_)};
  repeated.caller.seal(secret_);
  EXPECT_EQ(feed(repeated.caller.outgoing, repeated.node), secret_);
  expect_error([&] { feed(repeated.caller.outgoing, repeated.node); }, "bad record mac");

  Call changed{load(gatehouse_), load(quay_)};
  changed.caller.seal(secret_);
  changed.caller.outgoing[100] ^= 1U;
  expect_error([&] { carry(changed.caller, changed.node); }, "bad record mac");
}

TEST_F(Trust, ARecordedHandshakeProvesNothing) {
  const auto node = load(quay_);
  const Call call{load(gatehouse_), node};
  Session again{node, Session::Side::node};
  expect_error([&] { feed(call.recording, again); }, "bad record mac");
  EXPECT_FALSE(again.peer());
}

TEST_F(Trust, AnotherAuthoritysCertificatesAreRefusedBothWays) {
  const fs::path other = scratch_.path() / "other";
  Authority{other}.provide_for({"quay"});
  const auto stranger = std::make_shared<Credentials>(identity_file(other, quay_));
  expect_error([&] { const Call call(load(gatehouse_), stranger); }, "from another authority");

  std::ofstream{trusted_file(other), std::ios::app} << std::ifstream{trusted_file(keys_)}.rdbuf();
  ASSERT_TRUE(stranger->refresh());
  expect_error([&] { const Call call(stranger, load(quay_)); }, "from another authority");
}

TEST_F(Trust, OnlyANodeMayAnswerCalls) {
  expect_error([&] { const Call call(load(gatehouse_), load(first_operator())); }, "purpose");
}

TEST_F(Trust, AWithdrawalEndsOpenConnectionsAndNewOnes) {
  const auto client = load(gatehouse_);
  const auto node = load(quay_);
  const Call open{client, node};
  const Call bystander{load(first_operator()), node};
  authority_.issue(gatehouse_);  // The withdrawal must cover the one that this replaces.
  authority_.withdraw("client-gatehouse");
  ASSERT_TRUE(node->refresh());
  EXPECT_TRUE(open.node.lapsed());
  EXPECT_FALSE(bystander.node.lapsed());
  expect_error([&] { const Call call(client, node); }, "revoked");
  expect_error([&] { authority_.withdraw("gatehouse"); }, "no certificate was issued");
}

TEST_F(Trust, FilesThatHaveLongStoodStillAreTakenUpEvenIfTheyKeepTheirSizeAndDate) {
  const auto node = load(quay_);
  const Call open{load(gatehouse_), node};
  const std::time_t settled = std::time(nullptr) + 3;
  while (std::time(nullptr) <= settled) std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(node->refresh());
  EXPECT_FALSE(node->refresh());
  const auto date = fs::last_write_time(file(quay_));
  std::fstream{file(quay_)} << std::string(fs::file_size(file(quay_)), ' ');
  fs::last_write_time(file(quay_), date);
  for (int again = 0; again < 2; ++again) expect_error([&] { node->refresh(); }, "holds no certificate");
}

TEST_F(Trust, AWithdrawalCountsWhileTheNodesOwnFileIsBroken) {
  const auto node = load(quay_);
  const Call open{load(gatehouse_), node};
  fs::resize_file(file(quay_), 300);
  authority_.withdraw("client-gatehouse");
  expect_error([&] { node->refresh(); }, "holds no certificate");
  EXPECT_TRUE(open.node.lapsed());
  EXPECT_TRUE(Call(load(first_operator()), node).node.peer());
}

TEST_F(Trust, AListThatIsCutInsideABlockIsNotTakenUp) {
  authority_.add_authority();
  authority_.renew_all();
  const auto node = load(quay_);
  const auto client = load(gatehouse_);
  const std::size_t second = read_pem(trusted_file(keys_), Secrecy::open).rfind("-----BEGIN CERTIFICATE");
  for (const std::size_t cut : {200U, 8U, 5U, 2U}) {
    fs::resize_file(trusted_file(keys_), second + cut);
    expect_error([&] { node->refresh(); }, "not a whole list");
    EXPECT_TRUE(Call(client, node).node.peer());
  }
}

TEST_F(Trust, AWithdrawnCertificateOfItsOwnIsNotTakenUp) {
  const fs::path stale = scratch_.path() / "stale.pem";
  fs::copy_file(file(quay_), stale);
  authority_.renew_all();
  authority_.withdraw_replaced();
  const auto node = load(quay_);
  fs::rename(stale, file(quay_));
  expect_error([&] { node->refresh(); }, "revoked");
  EXPECT_TRUE(Call(load(gatehouse_), node).node.peer());
}

TEST_F(Trust, AConnectionLapsesWithItsCertificate) {
  const fs::path brief = scratch_.path() / "brief";
  Authority{brief}.provide_for({"quay"});
  const auto node = std::make_shared<Credentials>(identity_file(brief, quay_));
  node->refresh();
  Authority{brief, 3s}.issue(gatehouse_);
  const auto client = std::make_shared<Credentials>(identity_file(brief, gatehouse_));
  const Call call{client, node};
  node->refresh();
  while (client->time_left() >= 0s) std::this_thread::sleep_for(100ms);
  node->refresh();
  EXPECT_TRUE(call.node.lapsed());
  expect_error([&] { const Call late(client, node); }, "expired");
}

TEST_F(Trust, AClockThatIsBehindShutsNobodyOutAndLetsNobodyElseIn) {
  const auto withdrawn = load(gatehouse_);
  authority_.withdraw(gatehouse_.label());
  const ScratchDirectory elsewhere;
  Authority{elsewhere.path() / "keys"}.provide_for({"quay"});
  stopped_clock = 1;
  const auto node = load(quay_);
  EXPECT_EQ(Call(load(first_operator()), node).caller.peer()->name, "quay");
  expect_error([&] { const Call call(withdrawn, node); }, "revoked");
  const auto stranger = std::make_shared<Credentials>(identity_file(elsewhere.path() / "keys", quay_));
  expect_error([&] { const Call call(node, stranger); }, "another authority");
  stopped_clock = 4'102'444'800;
  expect_error([&] { std::ignore = load(quay_); },
               "expired by this host's clock, which has the date 2100-01-01");
  stopped_clock = 0;
}

TEST_F(Trust, AtEachStepOfARotationThoseAheadStillTalkToThoseBehind) {
  const auto node = load(quay_);
  const auto client = load(gatehouse_);
  const auto never_updated = load(gatehouse_);
  const Call old{client, node};
  for (const auto step : {&Authority::add_authority, &Authority::renew_all, &Authority::withdraw_replaced}) {
    EXPECT_FALSE(old.node.lapsed());
    (authority_.*step)();
    for (const auto& party : {node, client}) {
      EXPECT_TRUE(party->refresh());
      EXPECT_EQ(Call(client, node).node.peer()->grants, gatehouse_.grants);
    }
  }
  EXPECT_TRUE(old.node.lapsed());
  EXPECT_THROW(Call(never_updated, node), Error);
}

// Chiefly for the thread sanitizer: the first handshakes under new files must only read what they share.
TEST_F(Trust, ThreadsShakeHandsAtOnceRightAfterAChange) {
  constexpr int threads = 4;
  const auto node = load(quay_);
  const auto client = load(first_operator());
  for (int rotation = 0; rotation < 10; ++rotation) {
    for (const auto step :
         {&Authority::add_authority, &Authority::renew_all, &Authority::withdraw_replaced}) {
      (authority_.*step)();
      ASSERT_TRUE(node->refresh());
      ASSERT_TRUE(client->refresh());
      std::latch start{threads};
      std::array<std::jthread, threads> callers;
      for (std::jthread& caller : callers) {
        caller = std::jthread{[&] {
          start.arrive_and_wait();
          EXPECT_EQ(Call(client, node).node.peer()->role, Role::operator_);
        }};
      }
    }
  }
}

TEST_F(Trust, AConnectionOutlastsItsFirstKey) {
  Call call{load(gatehouse_), load(quay_)};
  const Bytes one{7};
  std::size_t largest = 0;
  for (int record = 0; record < 1'100'000; ++record) {
    call.caller.seal(one);
    largest = std::max(largest, call.caller.outgoing.size());
    ASSERT_EQ(carry(call.caller, call.node), one);
  }
  call.caller.seal(one);
  EXPECT_GT(largest, call.caller.outgoing.size()) << "one record must have come with a change of keys";
}

TEST_F(Trust, KeysAreClosedToOtherUsers) {
  for (const fs::path& path :
       {keys_, keys_ / "authority", keys_ / "authority/signers/000001.pem", file(quay_)})
    EXPECT_EQ(fs::status(path).permissions() & ~fs::perms::owner_all, fs::perms::none) << path;
  fs::permissions(file(quay_), fs::perms::others_read, fs::perm_options::add);
  expect_error([&] { std::ignore = load(quay_); }, "chmod 600");
}

TEST_F(Trust, BadRequestsAreNamed) {
  expect_error([&] { authority_.issue({Role::client, "../escape"}); }, "letters, digits");
  expect_error(
      [&] {
        authority_.issue({Role::client, "wide", {std::vector<std::string>(2000, "gate")}});
      },
      "use ranges");
  const fs::path host = scratch_.path() / "host";
  fs::create_directory(host);
  fs::copy(trusted_file(keys_), host);
  expect_error([&] { const Authority second{host}; }, "but not its key");
}

}  // namespace
}  // namespace tw::trust
