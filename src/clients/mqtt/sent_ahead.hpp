#pragma once

#include <filesystem>
#include <set>

#include "history/relayed.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::mqtt {

/// The events that the broker has confirmed, but that cannot be acknowledged, since they stand behind one
/// whose topic it denies. They are read again, and must not all be sent again. A file has a hash of each, so
/// its loss or damage can only repeat events.
class SentAhead {
 public:
  /// The `origin` tells federations apart. Throws nothing.
  SentAhead(std::filesystem::path folder, const std::string& durable,
            std::chrono::system_clock::time_point origin);

  [[nodiscard]] bool contains(const Received& event, const std::string& topic) const;
  void add(const Received& event, const std::string& topic);
  /// Makes all that was added durable. Throws Error if it cannot, or if no more should be added.
  void save();
  void clear();

 private:
  [[nodiscard]] history::MessageId hash_of(const Received& event, const std::string& topic) const;

  const std::filesystem::path folder_;
  const std::string name_;
  const std::uint64_t seed_;
  std::set<history::MessageId> hashes_;
  Bytes unsaved_;
};

}  // namespace tw::mqtt
