#include "mqtt/complaints.hpp"

#include <nlohmann/json.hpp>

#include "mqtt/oversized.hpp"
#include "tagwarden/client_age.hpp"

namespace tw::mqtt {
namespace {

constexpr std::size_t most_unknown_fields = 100;
constexpr std::size_t most_quoted_bytes = 300;
constexpr int complaints_a_second = 10;

/// A stranger wrote it.
std::string quoted(const std::string& text) {
  return nlohmann::json(text.substr(0, most_quoted_bytes))
      .dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace

void Complaints::complain(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  const auto second = std::chrono::floor<std::chrono::seconds>(boot_time());
  if (std::exchange(second_, second) != second) complaints_ = 0;
  if (++complaints_ <= complaints_a_second) shared_.say(text);
}

void Complaints::drop(std::span<const Dropped> dropped) {
  if (dropped.empty()) return;
  std::string lines;
  for (const auto& [message, cause] : dropped) {
    lines += dropped_line(message->topic, message->payload, cause);
    complain(fmt::format("dropped a message on {}: {}", quoted(message->topic), quoted(cause)));
  }
  // To wait for the file would let one device's nonsense hold up all the others.
  try {
    const std::scoped_lock lock(file_mutex_);
    add_to_dropped(shared_.broker.oversized_folder, lines);
  } catch (const Error& error) {
    complain(fmt::format("what was dropped cannot be kept: {}", error.what()));
  }
}

void Complaints::note_unknown(const std::string& topic, const std::string& field) {
  const std::scoped_lock lock(mutex_);
  if (unknown_fields_.size() == most_unknown_fields ||
      !unknown_fields_.insert(field.substr(0, most_quoted_bytes)).second)
    return;
  shared_.say(
      fmt::format("passing over the unknown field {}, first seen on {}", quoted(field), quoted(topic)));
}

}  // namespace tw::mqtt
