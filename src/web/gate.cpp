#include "web/gate.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/url/authority_view.hpp>
#include <boost/url/parse.hpp>

#include "trust/web_keys.hpp"

namespace tw::web {
namespace {

/// By its spelling alone: another site's name can be made to resolve to loopback.
bool spells_loopback(std::string_view host) {
  const auto authority = boost::urls::parse_authority(host);
  if (!authority) return false;
  const std::string name = authority->host_address();
  boost::system::error_code not_an_address;
  return boost::iequals(name, "localhost") ||
         boost::asio::ip::make_address(name, not_an_address).is_loopback();
}

bool is_same_site(const Caller& caller) {
  const auto origin = boost::urls::parse_uri(caller.origin);
  return origin && std::string_view{origin->encoded_host_and_port()} == caller.host;
}

}  // namespace

Gate::Gate(std::filesystem::path token_file, bool encrypted)
    : token_file_(std::move(token_file)), encrypted_(encrypted) {
  trust::read_token(token_file_);
}

std::optional<Response> Gate::refuse_foreign(const Caller& caller) const {
  if (!encrypted_ && !spells_loopback(caller.host))
    return Response{Status::forbidden, "Without TLS this node answers only as localhost or 127.0.0.1.\n"};
  if (!caller.origin.empty() && !is_same_site(caller))
    return Response{Status::forbidden, "Requests from other sites are refused.\n"};
  return std::nullopt;
}

std::optional<Response> Gate::refuse_stranger(const Caller& caller) const {
  constexpr std::string_view scheme = "Bearer ";
  if (boost::istarts_with(caller.authorization, scheme) &&
      trust::same_token(caller.authorization.substr(scheme.size()), trust::read_token(token_file_)))
    return std::nullopt;
  return Response{Status::unauthorized, "This needs the token in keys/web-token, as a Bearer credential.\n"};
}

}  // namespace tw::web
