#pragma once

#include <mutex>

#include "base/enumerators.hpp"
#include "protocol/directory.hpp"
#include "tagwarden/client_error.hpp"

namespace tw::client {

class Hub;

struct OtherType : ClientError {
  OtherType(protocol::PortEntry changed, const std::string& reason)
      : ClientError(reason), port(std::move(changed)) {}
  protocol::PortEntry port;
};

/// All that a client may take the bytes of a port's messages to mean. Any thread may use it.
class PortType {
 public:
  /// An answer of the directory, and the facts of the program's own type, if it gave one.
  struct Found {
    Found(const protocol::Ports& ports, const Facts& of_program);

    std::vector<Schema> schemas;
    std::vector<Facts> facts;
    Facts declared;
    std::uint32_t generation;
  };

  PortType(const std::shared_ptr<const Found>& found, std::uint32_t schema);

  [[nodiscard]] const std::shared_ptr<const Schema>& schema() const { return schema_; }
  /// Without the fields that only a generation after that one has told of.
  [[nodiscard]] Facts latest_facts(std::optional<std::uint32_t> generation = {}) const;

  /// Adds to what it knows.
  void learn(const std::shared_ptr<const Found>& found, std::uint32_t schema);
  /// From now on it may use those of the fields.
  void learn_fields(const Facts& facts);
  /// Whether the answer lacks a name of the program's, which only the node that keeps the table may know.
  [[nodiscard]] bool needs_all_names(const protocol::Ports& later, const protocol::PortEntry& port) const;
  /// Throws OtherType unless `port`, which is among those of a later generation, means the same.
  void require_alike(const protocol::Ports& later, const protocol::PortEntry& port) const;

 private:
  using SharedFacts = std::shared_ptr<const Facts>;

  const std::shared_ptr<const Schema> schema_;
  mutable std::mutex mutex_;
  Facts fields_;
  std::uint32_t told_in_ = 0;      // The generation of the latest.
  std::vector<SharedFacts> told_;  // The latest is last.
  std::vector<SharedFacts> declared_;
};

/// The latest names of the `port`. Its `type` learns of each that they ask for later.
/// A change may give a field's place to another, so for messages of one `generation` no later one's fields
/// count.
std::shared_ptr<Enumerators> make_enumerators(const std::shared_ptr<Hub>& hub, std::string port,
                                              const std::shared_ptr<PortType>& type,
                                              std::optional<std::uint32_t> generation = {});

}  // namespace tw::client
