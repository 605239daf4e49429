#pragma once

// What every call of tagwarden/c.h does with its arguments and its errors.

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <span>

#include "tagwarden/c.h"
#include "tagwarden/client.hpp"

struct tw_client {
  tw::ClientThread thread;
  tw::Client client;
};

namespace tw::c {

struct BadArgument : std::runtime_error {
  template <class... Arguments>
  explicit BadArgument(fmt::format_string<Arguments...> text, Arguments&&... arguments)
      : std::runtime_error(fmt::format(text, std::forward<Arguments>(arguments)...)) {}
};

/// Keeps the exception that is being handled for tw_error.
tw_status status_of_exception() noexcept;

/// `call` may return a status of its own.
template <class Call>
tw_status guarded(Call call) noexcept try {
  if constexpr (std::is_void_v<decltype(call())>) {
    call();
    return TW_OK;
  } else {
    return call();
  }
} catch (...) {
  return status_of_exception();
}

template <class T>
T& given(T* pointer, const char* name) {
  if (pointer == nullptr) throw BadArgument("{} is NULL", name);
  return *pointer;
}

/// A program that was built for a later release may have more of them, which it must not have set.
template <class Options>
const Options& options_in(const Options* options) {
  const std::size_t size = given(options, "options").size;
  constexpr std::size_t most_bytes = 4096;
  if (size < sizeof(Options) || size > most_bytes)
    throw BadArgument("the options' size is {}, and should be {}", size, sizeof(Options));
  const std::span later{reinterpret_cast<const char*>(options + 1), size - sizeof(Options)};
  if (std::ranges::any_of(later, std::identity{}))
    throw BadArgument("an option is set that this release of the library does not have");
  return *options;
}

inline std::string text_or_none(const char* text) { return text == nullptr ? "" : text; }
inline std::string text_of(const char* text, const char* name) { return &given(text, name); }
std::vector<std::string> texts_of(const char* const* texts);

Duration duration_of(std::int64_t nanoseconds, const char* name);
/// Zero leaves the default.
void set_duration(Duration& option, std::int64_t nanoseconds, const char* name);
Sign sign_of(int why);
inline Tag tag_of(tw_tag tag) { return {Time{tag.time}, tag.microstep}; }
inline tw_tag c_tag(Tag tag) { return {tag.time.count(), tag.microstep}; }

std::function<void(const std::string&)> trouble_callback(tw_on_trouble on_trouble, void* context);
ClientOptions client_options_of(const tw_client_options& options);

/// Refuses a second call on something that takes one at a time, from another thread or from a callback.
class OnlyCall {
 public:
  explicit OnlyCall(std::atomic<bool>& is_in_call) : is_in_call_(is_in_call) {
    if (is_in_call_.exchange(true, std::memory_order_acquire))
      throw BadArgument("another call is under way, and this takes one at a time");
  }
  ~OnlyCall() { is_in_call_.store(false, std::memory_order_release); }
  OnlyCall(const OnlyCall&) = delete;
  OnlyCall& operator=(const OnlyCall&) = delete;

 private:
  std::atomic<bool>& is_in_call_;
};

}  // namespace tw::c
