#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "web/gate.hpp"

namespace tw::web {

/// Answers HTTP on a thread of its own, at low priority. It speaks TLS. On loopback it also speaks plain
/// HTTP, unless the site has given it a certificate.
class Server {
 public:
  struct Options {
    std::string host;
    std::uint16_t port = 0;
    std::filesystem::path keys;
    std::string node;
    Door door;
    /// What anyone may have. These three are called on the server's thread.
    std::function<std::optional<Response>(const Request&)> open;
    /// What needs the token. It may throw.
    std::function<void(const Request&, Respond)> guarded;
    std::function<void(const std::string&)> warn;
  };

  /// Throws Error.
  explicit Server(Options options);
  /// No Respond may outlive this.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  /// Ends its thread, so that it makes no more calls.
  void stop();
  /// "https://10.0.0.2:7480"
  [[nodiscard]] std::string address() const;

 private:
  class Body;
  std::unique_ptr<Body> body_;
};

}  // namespace tw::web
