#include "mqtt/broker_socket.hpp"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "framing/dial.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::mqtt {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

asio::ssl::context tls_context(const BrokerSettings& broker) {
  asio::ssl::context context{asio::ssl::context::tls_client};
  if (!broker.tls) return context;
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  try {
    context.set_verify_mode(asio::ssl::verify_peer);
    context.set_password_callback([](std::size_t, auto) { return std::string{}; });
    broker.ca_file.empty() ? context.set_default_verify_paths() : context.load_verify_file(broker.ca_file);
    if (!broker.certificate_file.empty()) {
      context.use_certificate_chain_file(broker.certificate_file);
      context.use_private_key_file(broker.key_file, asio::ssl::context::pem);
    }
  } catch (const boost::system::system_error& error) {
    throw BrokerRefusal("cannot read the TLS files: {}", error.code().message());
  }
  return context;
}

/// An address must be in the certificate as an address.
void expect_host(SSL* tls, std::string host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host.c_str()) == 1) return;
  if (SSL_set1_host(tls, host.c_str()) != 1) throw Error("TLS cannot check the name {}", host);
  SSL_ctrl(tls, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, host.data());
}

}  // namespace

struct BrokerSocket::Parts {
  explicit Parts(const BrokerSettings& broker) : tls(broker.tls), context(tls_context(broker)) {}

  template <class Use>
  void with_stream(Use use) {
    tls ? use(stream) : use(stream.next_layer());
  }

  /// A proxy whose broker is away hangs up, which is no error of TLS. A broker may refuse a certificate in
  /// place of its first answer.
  void check(const error_code& error) {
    if (!error) return;
    if (error.category() != asio::error::get_ssl_category() || has_read)
      throw BrokerLost("{}", error.message());
    const long verdict = SSL_get_verify_result(stream.native_handle());
    throw BrokerRefusal("TLS with the broker failed: {}",
                        verdict == X509_V_OK ? error.message() : X509_verify_cert_error_string(verdict));
  }

  template <class Start>
  void await(const std::stop_token& stop, Start start) {
    error_code outcome = asio::error::timed_out;
    start([&](const error_code& error, const auto&... /*more*/) { outcome = error; });
    {
      const std::stop_callback give_up{stop, [this] { io.stop(); }};
      io.run_for(answer_timeout);
    }
    io.restart();
    check(outcome);
  }

  // A failed write is left for the read to find, since answers may still stand before the end.
  void write() {
    if (!writing.empty() || unsent.empty()) return;
    writing.swap(unsent);
    with_stream([&](auto& to) {
      asio::async_write(to, asio::buffer(writing), [this](const error_code& error, std::size_t) {
        if (!error) writing.clear();
      });
    });
  }

  void read() {
    if (std::exchange(reading, true)) return;
    with_stream([&](auto& from) {
      from.async_read_some(asio::buffer(input), [this](const error_code& error, std::size_t bytes) {
        reading = false;
        read_error = error;
        read_bytes = bytes;
      });
    });
  }

  bool tls;
  Bytes input = Bytes(std::size_t{256} << 10U);
  Bytes writing;
  Bytes unsent;
  asio::io_context io;
  asio::ssl::context context;
  asio::ssl::stream<tcp::socket> stream{io, context};
  bool reading = false;
  bool has_read = false;
  error_code read_error;
  std::size_t read_bytes = 0;
  Duration last_empty = boot_time();
};

BrokerSocket::BrokerSocket(const BrokerSettings& broker, const std::stop_token& stop)
    : parts_(std::make_unique<Parts>(broker)) {
  Parts& my = *parts_;
  std::optional<framing::Dial> dial;
  my.await(stop, [&](auto done) {
    const auto connected = [&my, done](tcp::socket socket) {
      my.stream.next_layer() = std::move(socket);
      done(error_code{});
    };
    const auto failed = [](framing::Dial::Failure /*failure*/, const std::string& cause) {
      throw BrokerLost("{}", cause);
    };
    dial.emplace(my.io, framing::Dial::Target{broker.host, static_cast<std::uint16_t>(broker.port)},
                 framing::Dial::Handlers{connected, failed});
  });
  error_code error;
  my.check(my.stream.next_layer().set_option(tcp::no_delay{true}, error));
  if (!broker.tls) return;
  expect_host(my.stream.native_handle(), broker.host);
  my.await(stop, [&](auto done) { my.stream.async_handshake(asio::ssl::stream_base::client, done); });
}

BrokerSocket::~BrokerSocket() = default;

void BrokerSocket::send(ByteView bytes) { append(parts_->unsent, bytes); }

bool BrokerSocket::all_written() const { return parts_->writing.empty() && parts_->unsent.empty(); }

ByteView BrokerSocket::exchange(Duration wait) {
  Parts& my = *parts_;
  my.check(my.read_error);
  my.io.restart();
  my.write();
  my.read();
  const Duration before = boot_time();
  const bool idle = my.io.poll() == 0;
  if (my.reading) my.last_empty = before;
  if (idle && my.io.run_one_for(wait) > 0) my.io.poll();
  my.check(my.read_error);
  my.has_read = my.has_read || my.read_bytes > 0;
  return ByteView{my.input}.first(std::exchange(my.read_bytes, 0));
}

void BrokerSocket::wake() {
  asio::post(parts_->io, [] {});
}

Duration BrokerSocket::last_empty() const { return parts_->last_empty; }

}  // namespace tw::mqtt
