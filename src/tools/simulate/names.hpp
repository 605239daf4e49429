#pragma once

#include <deque>

#include "base/enumerators.hpp"
#include "directory/directory.hpp"

namespace tw::simulate {

/// Finds ports and federates by the patterns that clients use. Calls throw Error.
class Names {
 public:
  struct Type {
    Type(Schema messages, Facts of_ends);

    Schema schema;
    Facts facts;
    Enumerators enumerators;
  };

  struct Port : protocol::PortEntry {
    Type* type = nullptr;  // It lasts as long as these names.
  };

  explicit Names(const Plan& plan) : directory_(plan) {}

  std::vector<Port> ports(const std::vector<std::string>& patterns);
  /// The name is of one alone.
  Port port(const std::string& name);
  std::vector<protocol::FederateEntry> federates(const std::string& pattern);

 private:
  template <class Answer>
  Answer ask(const protocol::Question& question);

  directory::Directory directory_;
  std::deque<Type> types_;
};

}  // namespace tw::simulate
