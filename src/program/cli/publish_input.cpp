#include "cli/publish_input.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>

#include "base/error.hpp"
#include "history/tenure.hpp"

namespace tw::cli {

using nlohmann::json;

WatchfulInput::WatchfulInput(const std::string& name)
    : file_(name.empty() ? ::dup(STDIN_FILENO) : ::open(name.c_str(), O_RDONLY | O_CLOEXEC)),
      buffer_(std::size_t{64} << 10U) {
  if (!file_) throw Error("cannot read {}: {}", name.empty() ? "the input" : name, std::strerror(errno));
}

WatchfulInput::int_type WatchfulInput::underflow() {
  constexpr int between_checks_ms = 50;
  while (true) {
    check();
    pollfd input{.fd = file_.get(), .events = POLLIN};
    if (::poll(&input, 1, between_checks_ms) <= 0) continue;
    const ssize_t size = ::read(file_.get(), buffer_.data(), buffer_.size());
    if (size < 0 && (errno == EINTR || errno == EAGAIN)) continue;
    if (size < 0) throw Error("the input cannot be read: {}", std::strerror(errno));
    setg(buffer_.data(), buffer_.data(), buffer_.data() + size);
    return size == 0 ? traits_type::eof() : traits_type::to_int_type(buffer_.front());
  }
}

JsonLines::JsonLines(std::istream& in)
    : in_(in), buffer_(std::make_unique_for_overwrite<char[]>(max_line_bytes)) {
  in_.exceptions(std::ios::badbit);  // So that what its buffer throws comes through.
}

std::optional<json> JsonLines::next() {
  while (!in_.eof()) {
    ++line_;
    in_.getline(buffer_.get(), max_line_bytes);
    if (in_.fail() && !in_.eof())
      throw Error("the line is longer than the limit of {} bytes", max_line_bytes);
    std::string_view text(buffer_.get(), in_.gcount() - (in_.eof() ? 0 : 1));
    if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF"))
      throw Error("this is UTF-16; save it as UTF-8");
    if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
    if (text.find('\0') != std::string_view::npos) throw Error("not JSON: there is a zero byte");
    if (text.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    try {
      return std::make_optional(config::parse_json(text));
    } catch (const Error& error) {
      throw Error("{}. Each line must hold one whole value; `jq -c '.[]'` makes such lines of an array",
                  error.what());
    }
  }
  return std::nullopt;
}

config::Envelope open_line(json line) {
  if (!line.contains("port")) {
    throw Error(R"(expected {{"port": ..., "value": ...}}, since the command line names no port)");
  }
  return config::open_envelope(std::move(line));
}

SignLine open_sign_line(const json& line) {
  if (line.size() != 2 || !line.contains("port") || !line["port"].is_string())
    throw Error(R"(a line with a "sign" names its "port", and has nothing else)");
  for (const Sign sign : {Sign::on, Sign::parked, Sign::left}) {
    if (line["sign"] == std::string{history::name_of(sign)}) return {line["port"].get<std::string>(), sign};
  }
  throw Error(R"(field "sign": expected "on", "parked" or "left")");
}

}  // namespace tw::cli
