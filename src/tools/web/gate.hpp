#pragma once

// Who is let in. The token travels in a header and never in a cookie: a browser would show a cookie to every
// other port of the host, and send it for other sites.

#include <filesystem>
#include <optional>

#include "model/cluster.hpp"
#include "web/http.hpp"

namespace tw::web {

/// The headers of a request that say where it comes from.
struct Caller {
  std::string_view host;
  std::string_view origin;
  std::string_view authorization;
  bool encrypted = false;
};

/// One process of a node, at its web port. The page shows a pass for that and never the token, since anybody
/// may be listening there once the process has gone.
struct Door {
  std::string address;  // As the cluster file has it.
  std::uint64_t process = 0;

  static Door of(const NodeSpec& node, std::uint64_t process);
  /// `page/api.js` works out the same.
  [[nodiscard]] std::string pass(std::string_view token) const;
};

class Gate {
 public:
  /// Throws Error if the token cannot be used.
  Gate(std::filesystem::path token_file, Door door);

  /// Turns away what a page of another site has asked for. It applies to every request.
  [[nodiscard]] static std::optional<Response> refuse_foreign(const Caller& caller);
  /// What anyone may know, to work out a pass from the token.
  [[nodiscard]] Response describe_door() const;
  /// It reads the token each time, so a new one counts at once. Throws Error if it cannot.
  [[nodiscard]] std::optional<Response> refuse_stranger(const Caller& caller) const;

 private:
  std::filesystem::path token_file_;
  Door door_;
};

}  // namespace tw::web
