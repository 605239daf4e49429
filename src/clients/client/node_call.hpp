#pragma once

#include "client/connection.hpp"
#include "tagwarden/client.hpp"

namespace tw::client {

/// A blocking call to one node, whichever plan it runs. Each question throws Unavailable if the node is out
/// of reach or silent for `patience`, and ClientError if it refuses.
class NodeCall {
 public:
  NodeCall(const Address& address, const std::shared_ptr<trust::Credentials>& credentials, Duration patience,
           std::optional<Levels> levels = allowed_levels());

  template <class Expected>
  Expected ask(const protocol::Question& question) {
    protocol::Answer answer = answer_to(question);
    if (auto* expected = std::get_if<Expected>(&answer)) return std::move(*expected);
    const auto* unknown = std::get_if<protocol::Unknown>(&answer);
    if (unknown == nullptr) throw Unavailable("it is leaving");
    throw ClientError(unknown->reason);
  }

  void upload(ByteView file);
  /// None if the node has no such file.
  std::optional<Bytes> download(const std::string& name);

 private:
  protocol::Answer answer_to(const protocol::Question& question);

  Duration patience_;
  boost::asio::io_context io_;
  std::optional<protocol::Answer> answer_;
  std::optional<std::string> failure_;
  Connection connection_;
};

}  // namespace tw::client
