#pragma once

// Ports that are connected, however indirectly, may have different versions of one type. They share one list
// of its fields, since any of them may later gain those of the others.

#include <map>

#include "tagwarden/abi.hpp"

namespace tw::config {

class Versions {
 public:
  /// Throws Error if one place would then have two fields.
  void connect(const std::string& sender, const abi::PortInfo& output, const std::string& reader,
               const abi::PortInfo& input);
  /// Gives each of those ports the fields of its longest version. The facts are by type.
  void add_facts(std::map<std::string, Facts>& facts);

 private:
  struct Port {
    std::string name;
    Schema schema;
    Port* longer = nullptr;  // A connected one with no fewer fields.
  };

  Port& add(const std::string& type, const abi::PortInfo& port);
  static Port& longest_beside(Port& port);

  std::map<std::pair<std::string, std::string>, Port> ports_;  // By type and port.
};

}  // namespace tw::config
