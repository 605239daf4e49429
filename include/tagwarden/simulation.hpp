#pragma once

// Runs a whole federation on logical time, under any test framework. The work is done by `tagwarden simulate`
// in a child process, so a federate that crashes fails only the call that ran it.

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <iomanip>
#include <optional>
#include <sstream>
#include <stdexcept>

#include "tagwarden/client_seat.hpp"
#include "tagwarden/facts.hpp"
#include "tagwarden/message.hpp"
#include "tagwarden/presence.hpp"

namespace tw::testing {

/// A name or an input is wrong, or a federate has failed.
struct SimulationError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct SimulationOptions {
  std::string program = "tagwarden";   // It is looked for in PATH.
  std::uint32_t nodes = 1;             // Pins and "auto" maxwaits depend on the cluster.
  std::filesystem::path cluster{};     // A cluster file, in place of `nodes`.
  std::vector<std::string> outputs{};  // Only these are kept, to spare memory. With none, all are.
};

template <class T>
struct Tagged {
  Tag tag;
  T value;
};

namespace detail {

/// What the program needs to know that both sides mean the same type.
struct Typed {
  Schema schema;
  Facts facts;
  Bytes value;
};

inline std::string to_hex(ByteView bytes) {
  constexpr std::string_view digits = "0123456789abcdef";
  std::string text;
  for (const std::uint8_t byte : bytes) text += {digits[byte / 16], digits[byte % 16]};
  return text;
}

inline Bytes from_hex(const std::string& text) {
  Bytes bytes;
  for (std::size_t at = 0; at < text.size(); at += 2)
    bytes.push_back(static_cast<std::uint8_t>(std::stoi(text.substr(at, 2), nullptr, 16)));
  return bytes;
}

/// The child process. Its standard input is a socket, on which it answers too.
class Simulator {
 public:
  explicit Simulator(std::vector<std::string> command) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
      throw SimulationError(std::string{"cannot make a socket: "} + std::strerror(errno));
    std::vector<char*> words(command.size() + 1);
    std::ranges::transform(command, words.begin(), [](std::string& word) { return word.data(); });
    posix_spawn_file_actions_t actions;
    ::posix_spawn_file_actions_init(&actions);
    ::posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
    const int failure = ::posix_spawnp(&process_, words.front(), &actions, nullptr, words.data(), environ);
    ::posix_spawn_file_actions_destroy(&actions);
    ::close(ends[1]);
    socket_ = ends[0];
    if (failure == 0) return;
    ::close(socket_);
    throw SimulationError("cannot run " + command.front() + ": " + std::strerror(failure));
  }
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator() {
    ::shutdown(socket_, SHUT_RDWR);  // A fork of this process may have it open too.
    ::close(socket_);
    ::waitpid(process_, nullptr, 0);
  }

  std::vector<std::string> ask(const std::string& fields) {
    const std::string request = '{' + fields + "}\n";
    for (std::string_view rest = request; !rest.empty();)
      rest.remove_prefix(checked(::send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL)));
    return answer();
  }

  /// A zero byte ends it. Its first line is "ok", or else the rest is an error.
  std::vector<std::string> answer() {
    std::string text;
    for (std::array<char, 4096> piece{}; !text.ends_with('\0');)
      text.append(piece.data(), checked(::read(socket_, piece.data(), piece.size())));
    text.pop_back();
    std::istringstream in{text.substr(text.find('\n') + 1)};
    if (!text.starts_with("ok\n")) throw SimulationError(in.str());
    std::vector<std::string> lines;
    for (std::string line; std::getline(in, line);) lines.push_back(line);
    return lines;
  }

 private:
  static std::size_t checked(ssize_t bytes) {
    if (bytes > 0) return static_cast<std::size_t>(bytes);
    if (bytes < 0 && errno == EINTR) return 0;
    throw SimulationError("the simulation's process has ended. A federate may have crashed");
  }

  pid_t process_ = 0;
  int socket_ = -1;
};

}  // namespace detail

/// Its clock starts at zero, and only `run_to` moves it. An input arrives at the clock's time, so it is late
/// if the clock is past its tag. No sink or driver runs. Calls throw SimulationError.
class Simulation {
 public:
  explicit Simulation(const std::filesystem::path& file, const SimulationOptions& options = {})
      : simulator_(command_for(file, options)) {
    simulator_.answer();
  }

  /// `tag` is for a port with `tags = "client"`.
  template <class T>
  void send(const std::string& port, const T& value, std::optional<Tag> tag = std::nullopt) {
    simulator_.ask(field("port", port) + R"(,"value":null,)" + typed<T>(to_bytes(value)) +
                   (tag ? ',' + field("tag", *tag) : ""));
  }
  /// The port has nothing more before `tag`. Tag::never() ends its stream.
  void advance(const std::string& port, Tag tag) {
    simulator_.ask(field("port", port) + ',' +
                   (tag == Tag::never() ? R"("end":true)" : field("progress", tag)));
  }

  /// Returns the first tag that the port takes.
  Tag sign_on(const std::string& port) {
    return tag_in(simulator_.ask(field("port", port) + R"(,"sign":"on")").at(0));
  }
  /// A seat's port signs its seat off. `why` is `left` or `parked`.
  void sign_off(const std::string& port, Sign why) {
    if (why != Sign::left && why != Sign::parked)
      throw SimulationError("a client signs off as parked, or as having left");
    simulator_.ask(field("port", port) + ',' + field("sign", why == Sign::left ? "left" : "parked"));
  }
  Seat take_seat(const std::string& pool, const std::string& holder) {
    const auto lines =
        simulator_.ask(field("pool", pool) + ',' + field("holder", holder) + R"(,"sign":"on")");
    return {pool, holder, tag_in(lines.at(0)), tag_in(lines.at(1)), {lines.begin() + 2, lines.end()}};
  }

  /// Does all the work through that time. Returns false once a federate has requested a stop.
  bool run_to(Time time) { return simulator_.ask(R"("run_to":)" + std::to_string(time.count())).empty(); }

  /// The messages of one output since the last call for it.
  template <class T>
  std::vector<Tagged<T>> outputs(const std::string& port) {
    std::vector<Tagged<T>> messages;
    for (const std::string& line : simulator_.ask(field("outputs", port) + ',' + typed<T>({})))
      messages.push_back({tag_in(line), from_message<T>(detail::from_hex(line.substr(line.rfind(' ') + 1)))});
    return messages;
  }

  /// `T` is the federate's class.
  template <class T>
  typename T::State state(const std::string& federate) {
    detail::Typed type;
    tw::detail::add_facts<typename T::State>(type.facts, {});
    const auto lines =
        simulator_.ask(field("state", federate) + ',' + field("typed", detail::to_hex(to_bytes(type))));
    return from_bytes<typename T::State>(detail::from_hex(lines.at(0)));
  }

 private:
  static std::vector<std::string> command_for(const std::filesystem::path& file,
                                              const SimulationOptions& options) {
    std::vector<std::string> command{options.program, "simulate", "--for-tests",
                                     options.cluster.empty() ? "--nodes=" + std::to_string(options.nodes)
                                                             : "--cluster=" + options.cluster.string()};
    for (const std::string& pattern : options.outputs) command.push_back("--tail=" + pattern);
    command.push_back(std::filesystem::absolute(file).string());
    return command;
  }

  static std::string field(const std::string& name, const std::string& text) {
    if (std::ranges::any_of(text, [](unsigned char letter) { return letter < ' '; }))
      throw SimulationError("a name has a control character");
    std::ostringstream out;
    out << std::quoted(name) << ':' << std::quoted(text);
    return out.str();
  }
  static std::string field(const std::string& name, Tag tag) {
    return field(name, std::to_string(tag.time.count()) + "ns+" + std::to_string(tag.microstep));
  }

  template <class T>
  static std::string typed(Bytes value) {
    detail::Typed type{schema_of<T>(), {}, std::move(value)};
    tw::detail::add_facts<T>(type.facts, "message");
    return field("typed", detail::to_hex(to_bytes(type)));
  }

  static Tag tag_in(const std::string& line) {
    std::size_t digits = 0;
    const Time time{std::stoll(line, &digits)};
    return {time, static_cast<std::uint32_t>(std::stoul(line.substr(digits)))};
  }

  detail::Simulator simulator_;
};

}  // namespace tw::testing
