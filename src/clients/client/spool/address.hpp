#pragma once

#include "tagwarden/client_spool.hpp"

namespace tw::client {

/// The names by which a spool finds its port.
struct SpoolAddress {
  std::string port;
  std::string pool;
};

/// As the file keeps it. Throws ClientError if the options are incomplete.
std::string address_text(const SpoolOptions& options);

/// Reads such a text. None unless it is for that holder, or for a plain port if that is empty.
std::optional<SpoolAddress> address_in(const std::string& text, const std::string& holder);

}  // namespace tw::client
