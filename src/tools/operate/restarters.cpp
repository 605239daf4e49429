#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <cstring>

#include "base/error.hpp"
#include "operate/rolling_restart.hpp"

namespace tw::operate {
namespace {

/// A host comes from another machine's file, and ssh hands its arguments to a shell.
void check_host(const std::string& host) {
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::strchr(".:-_%", letter) != nullptr;
  };
  if (host.starts_with('-') || !std::ranges::all_of(host, plain))
    throw Error("the host \"{}\" cannot safely be given to a command", host);
}

bool is_this_host(const std::string& host) {
  boost::system::error_code no_address;
  const auto address = boost::asio::ip::make_address(host, no_address);
  return no_address ? host == "localhost" || host == boost::asio::ip::host_name() : address.is_loopback();
}

void run(std::vector<std::string> command, const protocol::NodeEntry& node) {
  check_host(node.host);
  std::vector<char*> argv;
  for (std::string& argument : command) {
    boost::replace_all(argument, "{name}", node.name);
    boost::replace_all(argument, "{host}", node.host);
    boost::replace_all(argument, "{port}", std::to_string(node.port));
    argv.push_back(argument.data());
  }
  argv.push_back(nullptr);

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, STDERR_FILENO,
                                     STDOUT_FILENO);  // Standard output is the result's.
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int failure = ::posix_spawnp(&pid, argv.front(), &files, nullptr, argv.data(), environ);
  ::posix_spawn_file_actions_destroy(&files);
  if (failure != 0) throw Error("cannot run {}: {}", command.front(), std::strerror(failure));
  int status = 0;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  if (WIFSIGNALED(status)) throw Error("{} was ended by signal {}", command.front(), WTERMSIG(status));
  if (status != 0) throw Error("{} failed with exit code {}", command.front(), WEXITSTATUS(status));
}

}  // namespace

Restarter by_command(std::vector<std::string> command) {
  return [command = std::move(command)](const protocol::NodeEntry& node) { run(command, node); };
}

Restarter by_systemd(const std::string& unit) {
  return [unit](const protocol::NodeEntry& node) {
    std::vector<std::string> command{"systemctl", "restart", "--", unit};
    if (!is_this_host(node.host)) command.insert(command.begin() + 1, "--host={host}");
    run(command, node);
  };
}

}  // namespace tw::operate
