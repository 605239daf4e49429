#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/shard_spec.hpp"
#include "protocol/client_messages.hpp"

namespace tw::protocol {

/// What one client may ask of one shard. As constructed, it allows nothing.
struct Permit {
  /// Some of a shard's federates or channels.
  struct Numbers {
    bool all = false;
    std::vector<bool> listed;

    void add(std::uint32_t number);
    [[nodiscard]] bool has(std::uint32_t number) const {
      return all || (number < listed.size() && listed[number]);
    }
    [[nodiscard]] bool any() const { return all || !listed.empty(); }
  };

  std::string holder;
  bool operates = false;
  Numbers ports;
  Numbers channels;
  std::vector<std::string> sessions;  // Names, with the shell's wildcards.
  std::vector<std::string> durables;
  bool publishes = false;  // On some shard.
  std::string name;        // The certificate's own, without its role.
  std::vector<std::string> pools;

  /// For the callers of a node that has no certificates.
  static const Permit& unlimited();

  /// Why the request is refused, if it is. The items of a Publish are judged one by one, by `ports`.
  [[nodiscard]] std::optional<std::string> objection_to(const Request& request, const ShardSpec& shard) const;
  /// It holds seats under its own name, or one that it may give a session.
  [[nodiscard]] std::optional<std::string> objection_to_holder(const std::string& as) const;
  [[nodiscard]] std::optional<std::string> objection_to_seat(const std::string& pool,
                                                             const std::string& as) const;
  /// Only an operator is told in detail why a copy does not serve.
  [[nodiscard]] Leadership leadership_in(ShardStatus status) const;
};

/// Throws DecodeError, and does so before it spends time on a Publish of too many items.
Request decode_request(ByteView frame);

}  // namespace tw::protocol
