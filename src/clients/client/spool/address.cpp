#include "client/spool/address.hpp"

namespace tw::client {
namespace {

constexpr const char* seat_in = "'s seat in ";

std::string between_port_and_pool(const std::string& holder) { return " of " + holder + seat_in; }

}  // namespace

std::string address_text(const SpoolOptions& options) {
  if (options.file.empty() || options.port.empty()) throw ClientError("a spool needs a file and a port");
  if (options.pool.empty() != options.holder.empty())
    throw ClientError("a spool has both a pool and a holder, or neither");
  if (options.pool.empty()) return options.port;
  return options.port + between_port_and_pool(options.holder) + options.pool;
}

std::optional<SpoolAddress> address_in(const std::string& text, const std::string& holder) {
  if (holder.empty() && text.find(seat_in) == std::string::npos) return SpoolAddress{.port = text};
  const std::string middle = between_port_and_pool(holder);
  const std::size_t place = text.find(middle);
  if (place == std::string::npos) return std::nullopt;
  return SpoolAddress{text.substr(0, place), text.substr(place + middle.size())};
}

}  // namespace tw::client
