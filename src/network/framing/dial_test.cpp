#include "framing/dial.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>

#include <list>

// The name "several.test" has the addresses 127.0.0.1 to 127.0.0.3, in that order.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || std::string_view{name} != "several.test") return real(name, service, hints, found);
  for (const char* address : {"127.0.0.1", "127.0.0.2", "127.0.0.3"}) {
    if (const int error = real(address, service, hints, found); error != 0) return error;
    found = &(*found)->ai_next;
  }
  return 0;
}

namespace tw::framing {
namespace {

using boost::asio::ip::tcp;

class Dialling : public testing::Test {
 protected:
  tcp::acceptor& listen_on(const char* address) {
    tcp::acceptor& acceptor =
        acceptors_.emplace_back(io_, tcp::endpoint{boost::asio::ip::make_address(address), port_});
    port_ = acceptor.local_endpoint().port();
    return acceptor;
  }

  /// The kernel drops a call to a listener whose queue is full.
  void be_silent_on(const char* address) {
    tcp::acceptor& acceptor = listen_on(address);
    acceptor.listen(0);
    callers_.emplace_back(io_).connect(acceptor.local_endpoint());
  }

  /// The address that it reaches, or the cause.
  std::string outcome() {
    std::string told = "nothing";
    const Dial dial{
        io_,
        {"several.test", port_},
        {[&](const tcp::socket& socket) { told = socket.remote_endpoint().address().to_string(); },
         [&](Dial::Failure /*failure*/, const std::string& cause) { told = cause; }}};
    io_.restart();
    io_.run_for(std::chrono::seconds{30});
    return told;
  }

  boost::asio::io_context io_;
  std::list<tcp::acceptor> acceptors_;
  std::list<tcp::socket> callers_;
  std::uint16_t port_ = 0;
};

TEST_F(Dialling, AnAddressThatIsSilentOrRefusesHidesNoLaterOne) {
  be_silent_on("127.0.0.1");
  listen_on("127.0.0.3");
  EXPECT_EQ(outcome(), "127.0.0.3");
  be_silent_on("127.0.0.2");
  EXPECT_EQ(outcome(), "127.0.0.3");
}

TEST_F(Dialling, ItFailsOnlyOnceEveryAddressHas) {
  listen_on("127.0.0.1");
  EXPECT_EQ(outcome(), "127.0.0.1");
  acceptors_.clear();
  EXPECT_THAT(outcome(), testing::HasSubstr("refused"));
}

}  // namespace
}  // namespace tw::framing
