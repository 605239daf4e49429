#include "c/calls.hpp"

namespace tw::c {
namespace {

// Of a fixed size, so that a shortage of memory can be told too.
thread_local std::array<char, 2048> last_error{};
thread_local std::uint64_t last_refused = 0;

tw_status keep_error(tw_status status, std::string_view text) {
  last_error.at(text.copy(last_error.data(), last_error.size() - 1)) = '\0';
  return status;
}

}  // namespace

tw_status status_of_exception() noexcept try { throw; } catch (const BadArgument& error) {
  return keep_error(TW_BAD_ARGUMENT, error.what());
} catch (const Unavailable& error) {
  return keep_error(TW_UNAVAILABLE, error.what());
} catch (const MessageRefused& error) {
  last_refused = error.number;
  return keep_error(TW_REFUSED, error.what());
} catch (const std::exception& error) {
  return keep_error(TW_FAILED, error.what());
} catch (...) {
  return keep_error(TW_FAILED, "a callback threw an exception");
}

std::vector<std::string> texts_of(const char* const* texts) {
  std::vector<std::string> all;
  for (; texts != nullptr && *texts != nullptr; ++texts) all.emplace_back(*texts);
  return all;
}

Duration duration_of(std::int64_t nanoseconds, const char* name) {
  if (nanoseconds < 0) throw BadArgument("{} is negative", name);
  return Duration{nanoseconds};
}

void set_duration(Duration& option, std::int64_t nanoseconds, const char* name) {
  if (nanoseconds != 0) option = duration_of(nanoseconds, name);
}

Sign sign_of(int why) {
  if (why != TW_LEFT && why != TW_PARKED) throw BadArgument("why is {}, and not TW_LEFT or TW_PARKED", why);
  return why == TW_LEFT ? Sign::left : Sign::parked;
}

std::function<void(const std::string&)> trouble_callback(tw_on_trouble on_trouble, void* context) {
  if (on_trouble == nullptr) return nullptr;
  return [=](const std::string& text) { on_trouble(context, text.c_str()); };
}

}  // namespace tw::c

const char* tw_error() { return tw::c::last_error.data(); }
uint64_t tw_refused_number() { return tw::c::last_refused; }
