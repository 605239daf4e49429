#include "trust/local_user.hpp"

#include <fmt/core.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#include "storage/descriptor.hpp"

namespace tw::trust {
namespace {

using boost::asio::ip::tcp;

void copy_address(const boost::asio::ip::address& address, void* to) {
  const auto copy = [&](const auto& bytes) { std::memcpy(to, bytes.data(), bytes.size()); };
  address.is_v4() ? copy(address.to_v4().to_bytes()) : copy(address.to_v6().to_bytes());
}

template <class Body>
struct Message {
  nlmsghdr header{};
  Body body{};
};

/// `remote` is left empty for a listening socket.
std::optional<uid_t> owner_of_socket(const tcp::endpoint& local, const tcp::endpoint& remote) {
  Message<inet_diag_req_v2> question;
  question.header = {
      .nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  question.body = {.sdiag_family = static_cast<std::uint8_t>(local.protocol().family()),
                   .sdiag_protocol = IPPROTO_TCP,
                   .id = {.idiag_sport = htons(local.port()),
                          .idiag_dport = htons(remote.port()),
                          .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  copy_address(local.address(), question.body.id.idiag_src);
  copy_address(remote.address(), question.body.id.idiag_dst);

  const storage::Descriptor kernel{::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)};
  Message<inet_diag_msg> answer;
  if (::send(kernel.get(), &question, sizeof question, 0) < 0 ||
      ::recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT) != sizeof answer ||
      answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY)
    return std::nullopt;
  // A socket that has been closed is reported as root's, and a listener in place of one that has gone.
  if (answer.body.idiag_inode == 0 || answer.body.id.idiag_dport != question.body.id.idiag_dport)
    return std::nullopt;
  return answer.body.idiag_uid;
}

}  // namespace

bool kernel_names_user_of(const tcp::acceptor& listener) {
  return owner_of_socket(listener.local_endpoint(), {}).has_value();
}

Ends::Ends(const tcp::socket& connection) {
  boost::system::error_code gone;
  near = connection.local_endpoint(gone);
  far = connection.remote_endpoint(gone);
}

LocalUser user_behind(const Ends& connection) { return {owner_of_socket(connection.far, connection.near)}; }

bool LocalUser::is_trusted() const { return id == ::geteuid() || id == 0U; }

std::string LocalUser::objection_as_listener() const {
  if (!id) return "it closed the connection";
  return fmt::format(
      "the program at that address belongs to another user ({}), and without keys nothing shows that it is "
      "the "
      "node. Call as that user, or make keys with `tagwarden certify`",
      *id);
}

}  // namespace tw::trust
