// Nodes without keys, on a host that has other users.

#include <sys/fsuid.h>

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/write.hpp>

#include "clients/fixture.hpp"
#include "framing/frame.hpp"
#include "protocol/handshake.hpp"

namespace tw::test {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using asio::ip::udp;

constexpr uid_t nobody = 65'534;

/// The sockets that this thread makes meanwhile belong to another user.
template <class Work>
auto as_nobody(Work work) {
  const std::shared_ptr<void> back{nullptr, [self = ::setfsuid(nobody)](void*) { ::setfsuid(self); }};
  return work();
}

class OtherUsers : public BooksTest {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  }

  bool can_bind_udp(const asio::ip::address& address, NodeId node) {
    udp::socket socket = as_nobody([&] { return udp::socket{io_, udp::v4()}; });
    const int yes = 1;
    for (const int option : {SO_REUSEADDR, SO_REUSEPORT})
      ::setsockopt(socket.native_handle(), SOL_SOCKET, option, &yes, sizeof yes);
    boost::system::error_code refused;
    socket.bind({address, ports_[node].number()}, refused);
    return !refused;
  }

  /// Takes one call at a node's address, welcomes it as that node would, and returns the frames that follow
  /// the caller's Hello.
  std::vector<Bytes> overhear(tcp::acceptor& acceptor, NodeId node) {
    tcp::socket call = as_nobody([&] { return acceptor.accept(); });
    framing::FrameReader reader{1 << 20};
    std::vector<Bytes> frames;
    for (boost::system::error_code closed; !closed && frames.size() < 2;) {
      const auto space = reader.space();
      reader.filled(call.read_some(asio::buffer(space.data(), space.size()), closed));
      while (const auto frame = reader.next()) {
        if (frames.empty()) welcome(call, from_bytes<protocol::Hello>(*frame), node);
        frames.push_back(copy_of(*frame));
      }
    }
    if (!frames.empty()) frames.erase(frames.begin());
    return frames;
  }

  static void welcome(tcp::socket& call, const protocol::Hello& hello, NodeId node) {
    Bytes answer;
    framing::append_frame(answer, protocol::HelloReply{protocol::Welcome{
                                      .federation = hello.federation.value_or(0), .node = node}});
    asio::write(call, asio::buffer(answer.data(), answer.size()));
  }

  tcp::acceptor listen_in_place_of(NodeId node) {
    tcp::acceptor acceptor = as_nobody([&] {
      return tcp::acceptor{io_, {loopback_, ports_[node].number()}};
    });
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    return acceptor;
  }

  asio::ip::address loopback_ = asio::ip::address_v4::loopback();
};

TEST_F(OtherUsers, CannotBindTheUdpAddressOfANodeWithOrWithoutLinks) {
  create(3);
  run_node(0);
  nodes_[0]->await_text("ready on");
  EXPECT_FALSE(can_bind_udp(loopback_, 0));
  run_node(1);
  run_node(2);
  await_health();
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_FALSE(can_bind_udp(loopback_, node));
    EXPECT_FALSE(can_bind_udp(asio::ip::address_v4::any(), node));
  }
}

TEST_F(OtherUsers, HearNothingFromAClientAtTheAddressOfANodeThatIsDown) {
  create(1);
  tcp::acceptor acceptor = listen_in_place_of(0);
  Program& status = command({"status"});
  EXPECT_THAT(overhear(acceptor, 0), testing::IsEmpty());
  acceptor.close();
  EXPECT_NE(status.exit_code(), 0);
  EXPECT_THAT(status.out() + status.err(), HasSubstr("belongs to another user (65534)"));
}

TEST_F(OtherUsers, NorFromItsPeers) {
  create(2);
  tcp::acceptor acceptor = listen_in_place_of(1);
  run_node(0);
  // A node calls its peers for other things than its link, and any of those may come first.
  await("a warning about the other user", [&] {
    EXPECT_THAT(overhear(acceptor, 1), testing::IsEmpty());
    return nodes_[0]->err().find("belongs to another user (65534)") != std::string::npos;
  });
  acceptor.close();
  run_node(1);
  await_health();
}

TEST_F(OtherUsers, KeepTheirFoldersFromAChangeByRoot) {
  create(1);
  for (const auto& file : fs::recursive_directory_iterator{folder_ / "tagwarden-data"})
    ASSERT_EQ(::chown(file.path().c_str(), nobody, nobody), 0);
  for (const Arguments& change : {Arguments{"change", "books.toml", "--nodes=2"},
                                  {"change", "export", "tagwarden-data/node0", "--out=node0.export"}}) {
    Program& program = start(change);
    EXPECT_EQ(program.exit_code(), 1);
    EXPECT_THAT(program.err(), HasSubstr("belongs to user 65534"));
  }
  EXPECT_FALSE(fs::exists(folder_ / "tagwarden-data/node0/frozen"));
}

}  // namespace
}  // namespace tw::test
