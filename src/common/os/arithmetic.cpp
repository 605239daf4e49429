#include "os/arithmetic.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "base/error.hpp"
#include "os/own_process.hpp"

#ifdef __x86_64__
// Its functions return C's `_Bool`, which Clang does not know in strict C++.
#define _Bool bool  // NOLINT(*-reserved-identifier,*-identifier-naming)
#include <sys/platform/x86.h>
#endif

namespace tw::os {
namespace {

constexpr const char* tunables = "GLIBC_TUNABLES";
constexpr const char* users_tunables = "TAGWARDEN_USERS_TUNABLES";

/// The last mention of a tunable counts, so this one repeats the features that the user has turned off.
std::string without_fusing(const std::string& given) {
  const std::string key = "glibc.cpu.hwcaps=";
  std::string features = key;
  std::istringstream settings{given};
  for (std::string setting; std::getline(settings, setting, ':');) {
    if (setting.starts_with(key)) features = setting + ',';
  }
  return fmt::format("{}{}{}-FMA,-FMA4", given, given.empty() ? "" : ":", features);
}

}  // namespace

bool math_library_fuses() {
#ifdef __x86_64__
  return (CPU_FEATURE_ACTIVE(FMA) && CPU_FEATURE_ACTIVE(AVX2)) || CPU_FEATURE_ACTIVE(FMA4);
#else
  return false;  // There is no choice.
#endif
}

void use_plain_math() {
  if (const char* given = std::getenv(users_tunables)) {
    // This is the second start. Programs that it starts in turn get the environment as the user gave it.
    *given == '\0' ? ::unsetenv(tunables) : ::setenv(tunables, given, 1);
    ::unsetenv(users_tunables);
    ::prctl(PR_SET_NAME, "tagwarden");
    return;
  }
  if (!math_library_fuses()) return;
  const char* const found = std::getenv(tunables);
  const std::string given = found != nullptr ? found : "";
  ::setenv(users_tunables, given.c_str(), 1);
  ::setenv(tunables, without_fusing(given).c_str(), 1);
  std::vector<std::string> arguments = own_arguments();
  ::execv(own_program, pointers_to(arguments).data());
  throw Error("cannot start again through {}: {}", own_program, std::strerror(errno));
}

}  // namespace tw::os
