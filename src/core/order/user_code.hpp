#pragma once

// Every call into a user's module goes through here.

#include <atomic>
#include <cfenv>
#include <csetjmp>
#include <cstring>
#include <exception>
#include <memory>
#include <optional>
#include <string>

#include "model/shard_spec.hpp"
#include "order/occasion.hpp"

// The compiler's own jump saves three words and the C library's takes a few times as long, but the sanitizers
// can follow only the latter.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__) || defined(__clang__)
#define TAGWARDEN_SET_LANDING(landing) sigsetjmp(landing, 0)
#define TAGWARDEN_JUMP_TO(landing) siglongjmp(landing, 1)
#else
#define TAGWARDEN_SET_LANDING(landing) __builtin_setjmp(landing)
#define TAGWARDEN_JUMP_TO(landing) __builtin_longjmp(landing, 1)
#endif

namespace tw::order {

struct Failure {
  std::string reason;
  /// The call was left in the middle, so nothing that it used may be used again, or even destroyed.
  bool abandoned = false;
  Occasion occasion = Occasion::other;
  bool interrupted = false;  // Python left the call in good order, at its time limit.

  [[nodiscard]] std::string describe() const { return reason_for(occasion, reason); }
};

/// What one thread is doing in the module. Whoever owns the thread may watch this, and may end a call from a
/// signal handler by setting `why_abandoned` and jumping to `landing`.
struct Calls {
  /// Zero between calls. Otherwise a number for this call alone, with the federate's id in its low half.
  std::atomic<std::uint64_t> current = 0;
  std::uint64_t serial = 0;
  sigjmp_buf* landing = nullptr;
  const char* why_abandoned = nullptr;
  femode_t float_mode{};  // As it was before the first call.
  Occasion occasion = Occasion::other;

  static FederateId federate_of(std::uint64_t call) { return static_cast<FederateId>(call); }
};
[[gnu::tls_model("initial-exec")]] inline constinit thread_local Calls calls;

/// A call has been abandoned in this process, so any federate's state may be damaged.
inline constinit std::atomic<bool> memory_suspect = false;

/// Shows a call in `calls` for as long as this lasts. A floating-point mode that the call sets ends with it,
/// since another copy would not have made the same calls before the next.
class CallScope {
 public:
  CallScope() {
    if (calls.serial == 0) [[unlikely]]
      ::fegetmode(&calls.float_mode);
  }
  CallScope(const CallScope&) = delete;
  ~CallScope() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    calls.current.store(outer_, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    calls.landing = outer_landing_;
    femode_t left{};
    ::fegetmode(&left);
    if (std::memcmp(&left, &calls.float_mode, sizeof left) == 0) [[likely]]
      return;
    ::fesetmode(&calls.float_mode);
    ::fegetmode(&calls.float_mode);  // It also holds the flags of exceptions, which stay as they are.
  }

  static void enter(FederateId federate, sigjmp_buf& landing) {
    constexpr std::uint64_t step = std::uint64_t{1} << 33U;
    constexpr std::uint64_t never_zero = std::uint64_t{1} << 32U;
    calls.landing = &landing;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    calls.current.store((calls.serial += step) | never_zero | federate, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

 private:
  // A sink's delivery may call its fail-safe.
  const std::uint64_t outer_ = calls.current.load(std::memory_order_relaxed);
  sigjmp_buf* const outer_landing_ = calls.landing;
};

/// Runs `call`, which is that federate's code, and returns why it failed if it did.
template <class Call>
std::optional<Failure> attempt(FederateId federate, Call&& call) {
  const CallScope scope;
  sigjmp_buf landing;
  if (TAGWARDEN_SET_LANDING(landing) != 0) return Failure{calls.why_abandoned, true, calls.occasion};
  CallScope::enter(federate, landing);
  try {
    call();
    return std::nullopt;
  } catch (const abi::Overdue& error) {
    return Failure{.reason = error.what(), .occasion = calls.occasion, .interrupted = true};
  } catch (const std::exception& error) {
    return Failure{.reason = error.what(), .occasion = calls.occasion};
  } catch (...) {
    return Failure{.reason = "it threw something that is not a std::exception", .occasion = calls.occasion};
  }
}

/// The same for a call that uses or makes `instance`, which is let go undestroyed if the call is abandoned.
template <class Call>
std::optional<Failure> attempt(FederateId federate, std::unique_ptr<abi::Instance>& instance, Call&& call) {
  std::optional<Failure> failure = attempt(federate, call);
  if (failure && failure->abandoned) [[unlikely]]
    std::ignore = instance.release();
  return failure;
}

std::unique_ptr<abi::Instance> instantiate(const ShardSpec& shard, std::uint32_t federate,
                                           const abi::Type& type, const Bytes& params);
/// With the plan's params, which are all that a device ever has.
inline std::unique_ptr<abi::Instance> instantiate(const ShardSpec& shard, std::uint32_t federate,
                                                  const abi::Type& type) {
  return instantiate(shard, federate, type, shard.federates[federate].params);
}

/// A destructor is the user's code too.
void destroy(FederateId federate, std::unique_ptr<abi::Instance>& instance);

}  // namespace tw::order
