#include "web/server.hpp"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>

#include "base/error.hpp"
#include "storage/followed_folders.hpp"
#include "trust/pem.hpp"
#include "trust/web_keys.hpp"
#include "web/background.hpp"

namespace tw::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr std::size_t most_connections = 128;
/// The page's own files are fetched by strangers, and on a busy host this thread gets no core for seconds.
constexpr auto time_for_a_stranger = 60s;
constexpr auto time_for_a_guest = 120s;  // Longer than a scraper's usual interval.
constexpr auto between_calls = 2ms;      // So that a flood of handshakes cannot fill a core.

constexpr const char* content_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

http::response<http::string_body> dress(Response response) {
  http::response<http::string_body> message;
  message.result(static_cast<unsigned>(response.status));
  message.set(http::field::content_type, response.type);
  message.set(http::field::cache_control, "no-store");
  message.set("Content-Security-Policy", content_policy);
  message.set("Cross-Origin-Opener-Policy", "same-origin");
  message.set("Cross-Origin-Resource-Policy", "same-origin");
  message.set("Referrer-Policy", "no-referrer");
  message.set("X-Content-Type-Options", "nosniff");
  if (response.status == Status::unauthorized) message.set(http::field::www_authenticate, "Bearer");
  if (response.status == Status::method_not_allowed) message.set(http::field::allow, "GET");
  message.body() = std::move(response.body);
  message.prepare_payload();
  return message;
}

/// One connection. It is closed after any request that did not show the token.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(tcp::socket socket, const Server::Options& options, const Gate& gate)
      : options_(options), gate_(gate), socket_(std::move(socket)) {
    socket_.expires_after(time_for_a_stranger);
  }

  void start(std::shared_ptr<SSL_CTX> context, bool only_tls) {
    context_ = std::move(context);
    beast::async_detect_ssl(socket_, buffer_,
                            [self = shared_from_this(), only_tls](error_code error, bool is_tls) {
                              if (error) return;
                              if (is_tls) return self->shake_hands();
                              if (!only_tls) self->read();
                            });
  }

  void close() { socket_.close(); }
  [[nodiscard]] bool admitted() const { return admitted_; }

 private:
  void shake_hands() {
    SSL_CTX_up_ref(context_.get());
    asio::ssl::context context{context_.get()};
    tls_.emplace(socket_, context)
        .async_handshake(asio::ssl::stream_base::server, buffer_.data(),
                         [self = shared_from_this()](error_code error, std::size_t used) {
                           if (error) return;
                           self->buffer_.consume(used);
                           self->read();
                         });
  }

  template <class Operation>
  void on_stream(Operation operation) {
    tls_ ? operation(*tls_) : operation(socket_);
  }

  // NOLINTBEGIN(misc-no-recursion): each step only schedules the next.
  void read() {
    parser_.emplace();
    on_stream([this](auto& stream) {
      http::async_read(stream, buffer_, *parser_, [self = shared_from_this()](error_code error, std::size_t) {
        self->on_request(error);
      });
    });
  }

  void on_request(error_code error) {
    admitted_ = false;
    if (error == http::error::end_of_stream || error == beast::error::timeout) return;
    if (error) return write({Status::bad_request, error.message() + '\n'});
    try {
      if (std::optional<Response> response = answer(parser_->get())) write(std::move(*response));
    } catch (const std::exception& failure) {
      options_.warn(failure.what());
      write({Status::failed, "The node cannot answer. Its log says why.\n"});
    }
  }

  /// Nothing if the answer comes later.
  std::optional<Response> answer(const http::request<http::empty_body>& message) {
    const Caller caller{message[http::field::host], message[http::field::origin],
                        message[http::field::authorization], tls_.has_value()};
    if (auto refusal = Gate::refuse_foreign(caller)) return refusal;
    if (message.method() != http::verb::get)
      return Response{Status::method_not_allowed, "Only GET is answered here.\n"};
    const auto target = boost::urls::parse_origin_form(message.target());
    if (!target) return Response{Status::bad_request, "That is not a path.\n"};
    Request request{target->path()};
    for (const auto& parameter : target->params()) request.query[parameter.key] = parameter.value;
    if (request.path == "/door") return gate_.describe_door();
    if (auto response = options_.open(request)) return response;
    if (auto refusal = gate_.refuse_stranger(caller)) return refusal;

    admitted_ = true;
    socket_.expires_after(time_for_a_guest);
    options_.guarded(request, [self = shared_from_this()](Response response) {
      asio::post(self->socket_.get_executor(),
                 [self, response = std::move(response)]() mutable { self->write(std::move(response)); });
    });
    return std::nullopt;
  }

  void write(Response response) {
    response_ = dress(std::move(response));
    response_.keep_alive(admitted_ && parser_->keep_alive());
    on_stream([this](auto& stream) {
      http::async_write(stream, response_, [self = shared_from_this()](error_code error, std::size_t) {
        if (!error && std::exchange(self->response_, {}).keep_alive()) self->read();
      });
    });
  }
  // NOLINTEND(misc-no-recursion)

  const Server::Options& options_;
  const Gate& gate_;
  beast::tcp_stream socket_;
  std::shared_ptr<SSL_CTX> context_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;  // It takes 8 KiB of headers, and no body.
  http::response<http::string_body> response_;
  bool admitted_ = false;
};

}  // namespace

class Server::Body {
 public:
  explicit Body(Options options)
      : options_(std::move(options)),
        acceptor_(listen()),
        endpoint_(acceptor_.local_endpoint()),
        tls_(load_tls()),
        only_tls_(!endpoint_.address().is_loopback() || exists(site_identity())),
        gate_(trust::token_file(options_.keys), options_.door) {
    accept();
    thread_ = run_in_background(io_, "web", options_.warn);
  }
  ~Body() { stop(); }
  Body(const Body&) = delete;
  Body& operator=(const Body&) = delete;

  void stop() {
    io_.stop();
    thread_ = {};
  }

  [[nodiscard]] std::string address() const {
    std::ostringstream text;
    text << (only_tls_ ? "https://" : "http://") << endpoint_;
    return text.str();
  }

 private:
  tcp::acceptor listen() {
    try {
      return {io_, *tcp::resolver{io_}.resolve(options_.host, std::to_string(options_.port))};
    } catch (const boost::system::system_error& error) {
      throw Error("cannot serve the web page on {}:{}: {}", options_.host, options_.port,
                  error.code().message());
    }
  }

  [[nodiscard]] std::filesystem::path site_identity() const {
    return trust::web_identity_file(options_.keys, options_.node);
  }

  [[nodiscard]] bool has_site_identity() const { return exists(storage::present_path(site_identity())); }

  [[nodiscard]] std::filesystem::path own_identity() const {
    return trust::identity_file(options_.keys, trust::node_holder(options_.node));
  }

  [[nodiscard]] std::shared_ptr<SSL_CTX> load_tls() const {
    return has_site_identity() ? trust::server_context(own_identity(), site_identity())
                               : trust::server_context(own_identity());
  }

  /// Takes up a renewed certificate, and keeps the last one while its file is broken.
  void refresh_tls() {
    const auto now = std::chrono::steady_clock::now();
    if (now < refresh_at_) return;
    refresh_at_ = now + 1s;
    try {
      // To load them costs more than a handshake, and a starved thread would do so for each.
      std::vector<std::string> texts{trust::read_pem(own_identity(), trust::Secrecy::secret)};
      if (has_site_identity()) texts.push_back(trust::read_pem(site_identity(), trust::Secrecy::secret));
      if (texts == loaded_) return;
      tls_ = load_tls();
      loaded_ = std::move(texts);
    } catch (const std::exception& error) {
      options_.warn(error.what());
    }
  }

  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      pause_.expires_after(between_calls);
      pause_.async_wait([this](error_code /*never_cancelled*/) { accept(); });
      if (!error) greet(std::move(socket));
    });
  }

  void greet(tcp::socket socket) {
    make_room();
    const auto session = std::make_shared<Session>(std::move(socket), options_, gate_);
    sessions_.push_back(session);
    refresh_tls();
    session->start(tls_, only_tls_);
  }

  /// The oldest stranger goes first, so callers who only hold connections open shut nobody out.
  void make_room() {
    std::vector<std::shared_ptr<Session>> live;
    for (const std::weak_ptr<Session>& session : sessions_) {
      if (auto held = session.lock()) live.push_back(std::move(held));
    }
    if (live.size() >= most_connections) {
      const auto first = std::ranges::min_element(live, {}, &Session::admitted);
      (*first)->close();
      live.erase(first);
    }
    sessions_.assign(live.begin(), live.end());
  }

  Options options_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_;
  tcp::endpoint endpoint_;
  std::shared_ptr<SSL_CTX> tls_;
  std::vector<std::string> loaded_;
  bool only_tls_;
  Gate gate_;
  std::chrono::steady_clock::time_point refresh_at_;
  asio::steady_timer pause_{io_};
  std::vector<std::weak_ptr<Session>> sessions_;
  std::jthread thread_;
};

Server::Server(Options options) : body_(std::make_unique<Body>(std::move(options))) {}

Server::~Server() = default;

void Server::stop() { body_->stop(); }

std::string Server::address() const { return body_->address(); }

}  // namespace tw::web
