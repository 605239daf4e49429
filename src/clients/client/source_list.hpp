#pragma once

#include <list>
#include <map>

#include "client/port_type.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::client {

/// The outputs that a subscription reads. Each keeps its index and its address through any change.
class SourceList {
 public:
  /// Their indexes, by shard and channel.
  using Places = std::map<ShardId, std::map<std::uint32_t, std::uint32_t>>;

  /// `declared` are the facts of the program's own type.
  SourceList(const protocol::Ports& found, Facts declared);

  /// As PortType::needs_all_names. Any thread may call it.
  [[nodiscard]] bool needs_all_names(const protocol::Ports& later) const;
  /// Takes the ports of a later generation, and those that are new too if it `grows`. Throws ClientError if
  /// one has another type.
  void follow(const protocol::Ports& later, bool grows);
  /// Leaves out any that it does not have.
  [[nodiscard]] Places places_of(const protocol::Ports& found) const;

  [[nodiscard]] const std::vector<Source>& all() const { return versions_.back(); }
  /// For its messages of that generation.
  std::shared_ptr<Enumerators> enumerators_of(const Source& source, std::uint32_t generation,
                                              const std::shared_ptr<Hub>& hub);

 private:
  void learn(const protocol::Ports& ports, bool grows);

  const Facts declared_;
  std::list<std::vector<Source>> versions_{1};
  std::vector<std::shared_ptr<PortType>> types_;                       // By index.
  std::map<std::uint32_t, std::shared_ptr<Enumerators>> enumerators_;  // By index.
  std::uint32_t enumerators_generation_ = 0;
  std::map<std::string, std::uint32_t> indexes_;
};

}  // namespace tw::client
