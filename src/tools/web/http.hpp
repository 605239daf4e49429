#pragma once

#include <functional>
#include <map>
#include <string>

namespace tw::web {

/// A GET, with its query decoded.
struct Request {
  std::string path;
  std::map<std::string, std::string> query;

  /// Empty if it was not given.
  [[nodiscard]] std::string parameter(const std::string& name) const {
    const auto found = query.find(name);
    return found == query.end() ? std::string{} : found->second;
  }
};

enum class Status : std::uint16_t {
  ok = 200,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  failed = 500,
  unavailable = 503,
};

inline constexpr const char* json_type = "application/json";

struct Response {
  Status status = Status::ok;
  std::string body;
  std::string type = "text/plain; charset=utf-8";
};

inline Response nothing_here() { return {Status::not_found, "There is nothing here.\n"}; }

/// Any thread may call it, once.
using Respond = std::function<void(Response)>;

}  // namespace tw::web
