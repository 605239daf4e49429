#include "history/tenure_text.hpp"

#include <fmt/core.h>

#include "base/text.hpp"

namespace tw::history {

std::string describe(const Tenure& tenure) {
  if (!tenure.was_ever_held()) return "is a spare, or has never had a holder";
  if (tenure.is_on()) return fmt::format("is held by {} since {}", tenure.holder, to_text(tenure.first));
  if (tenure.sign == Sign::forced)
    return fmt::format("was forced off at {} by {}", to_text(tenure.last), tenure.forced_by);
  if (tenure.sign == Sign::expired) return fmt::format("expired at {}", to_text(tenure.last));
  return fmt::format("signed off as {} at {}", name_of(tenure.sign), to_text(tenure.last));
}

nlohmann::ordered_json to_json(const Tenure& tenure) {
  using Json = nlohmann::ordered_json;
  return {{"sign", name_of(tenure.sign)},
          {"holder", tenure.holder},
          {"first", tag_json(tenure.first)},
          {"last", tenure.is_on() ? Json() : tag_json(tenure.last)},
          {"forced_by", tenure.sign == Sign::forced ? Json(tenure.forced_by) : Json()}};
}

}  // namespace tw::history
