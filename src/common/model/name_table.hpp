#pragma once

// The units, enumerators and optional last fields that each type's ports have had in one generation: the
// plan's, and those that nodes have claimed since. Messages of any version may still wait somewhere, so it
// only grows.

#include <map>
#include <memory>
#include <set>

#include "base/facts.hpp"
#include "model/plan.hpp"

namespace tw {

class NameTable {
 public:
  explicit NameTable(const Plan& plan);

  /// On a subject that the table has already, it stays as it is. A field goes to every connected port.
  void add(std::span<const TypeFacts> claims);
  /// What `code` says of subjects that the table has not. A State's facts are left out.
  [[nodiscard]] std::vector<TypeFacts> lacking(std::span<const TypeFacts> code) const;
  /// In words, how `code` contradicts earlier versions of itself, or the other ends of its connections.
  [[nodiscard]] std::vector<std::string> objections(std::span<const TypeFacts> code) const;
  /// Adds the names of each port to which there is no objection, and returns those that were new.
  std::vector<TypeFacts> add_fitting(std::span<const TypeFacts> code);

  /// Format 3 took any shared word for a prefix. Ends that it has let run with these names may go on.
  void tolerate(std::span<const TypeFacts> accepted);

  [[nodiscard]] const Facts& of(const std::string& type) const;
  /// The ends that a client of that output must agree with, each as a port. An ingress port with no driver
  /// has no code, so those are its readers.
  [[nodiscard]] Facts for_clients(const std::string& type, const std::string& output) const;

 private:
  struct End {
    std::string type;
    std::string port;
    [[nodiscard]] std::string name() const { return type + '.' + port; }
    friend auto operator<=>(const End&, const End&) = default;
  };

  void connect(const End& sender, const std::set<End>& readers);
  void join(const End& one, const End& other);
  /// With each fact of a field given to all the ports that are connected with its own.
  [[nodiscard]] std::vector<TypeFacts> with_shared_fields(std::span<const TypeFacts> code) const;
  /// Each with its remedy.
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> conflicts() const;

  std::map<std::string, Facts> facts_;                          // By type.
  std::set<std::pair<End, End>> pairs_;                         // They read or write the same messages.
  std::map<End, std::set<End>> readers_;                        // Of each ingress port with no driver.
  std::map<End, std::shared_ptr<std::vector<End>>> connected_;  // However indirectly. Each has itself too.
  std::set<std::string> tolerated_;
};

/// Of the messages of a port of one of the shard's types, by the plan and by what its log has had claimed.
Schema longest_version(const ShardSpec& shard, std::uint32_t type, const abi::PortInfo& port,
                       std::span<const TypeFacts> claims);

}  // namespace tw
