#pragma once

// Who is let in. The token travels in a header and never in a cookie: a browser would show a cookie to every
// other port of the host, and send it for other sites.

#include <filesystem>
#include <optional>

#include "web/http.hpp"

namespace tw::web {

/// The headers of a request that say where it comes from.
struct Caller {
  std::string_view host;
  std::string_view origin;
  std::string_view authorization;
};

class Gate {
 public:
  /// Throws Error if the token cannot be used.
  Gate(std::filesystem::path token_file, bool encrypted);

  /// Turns away what a page of another site has asked for. It applies to every request.
  [[nodiscard]] std::optional<Response> refuse_foreign(const Caller& caller) const;
  /// It reads the token each time, so a new one counts at once. Throws Error if it cannot.
  [[nodiscard]] std::optional<Response> refuse_stranger(const Caller& caller) const;

 private:
  std::filesystem::path token_file_;
  bool encrypted_;
};

}  // namespace tw::web
