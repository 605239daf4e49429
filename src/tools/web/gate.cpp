#include "web/gate.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/url/authority_view.hpp>
#include <boost/url/parse.hpp>

#include "base/json.hpp"
#include "client/address.hpp"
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

Door Door::of(const NodeSpec& node, std::uint64_t process) {
  return {client::Address{node.host, node.web_port}.text(), process};
}

std::string Door::pass(std::string_view token) const {
  return trust::sign_with_token(token, address + ' ' + std::to_string(process));
}

Gate::Gate(std::filesystem::path token_file, Door door)
    : token_file_(std::move(token_file)), door_(std::move(door)) {
  trust::read_token(token_file_);
}

std::optional<Response> Gate::refuse_foreign(const Caller& caller) {
  if (!caller.encrypted && !spells_loopback(caller.host))
    return Response{Status::forbidden, "Without TLS this node answers only as localhost or 127.0.0.1.\n"};
  if (!caller.origin.empty() && !is_same_site(caller))
    return Response{Status::forbidden, "Requests from other sites are refused.\n"};
  return std::nullopt;
}

Response Gate::describe_door() const {
  const nlohmann::ordered_json json{{"address", door_.address}, {"process", std::to_string(door_.process)}};
  return {.body = json_line(json), .type = json_type};
}

std::optional<Response> Gate::refuse_stranger(const Caller& caller) const {
  constexpr std::string_view scheme = "Bearer ";
  if (boost::istarts_with(caller.authorization, scheme)) {
    const std::string_view shown = caller.authorization.substr(scheme.size());
    const std::string token = trust::read_token(token_file_);
    if (trust::same_token(shown, token) || trust::same_token(shown, door_.pass(token))) return std::nullopt;
  }
  return Response{Status::unauthorized, "This needs the token in keys/web-token, as a Bearer credential.\n"};
}

}  // namespace tw::web
