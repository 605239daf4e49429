#pragma once

#include <mutex>
#include <set>

#include "mqtt/leg.hpp"

namespace tw::mqtt {

struct Dropped {
  const Message* message = nullptr;
  std::string cause;
};

/// Says what is wrong with incoming messages, without flooding the log. Any thread may call it.
class Complaints {
 public:
  explicit Complaints(const Shared& shared) : shared_(shared) {}

  void complain(const std::string& text);
  /// Also keeps them in a file.
  void drop(std::span<const Dropped> dropped);
  /// Once for each name, since it may be a misspelling of an optional field.
  void note_unknown(const std::string& topic, const std::string& field);

 private:
  const Shared& shared_;
  std::mutex file_mutex_;
  std::mutex mutex_;
  std::set<std::string> unknown_fields_;
  std::chrono::seconds second_{};
  int complaints_ = 0;  // In that second.
};

}  // namespace tw::mqtt
