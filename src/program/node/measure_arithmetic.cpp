#include "node/measure_arithmetic.hpp"

#include <dlfcn.h>
#include <fmt/core.h>
#include <gnu/lib-names.h>
#include <gnu/libc-version.h>
#include <sys/utsname.h>

#include <bit>
#include <cmath>
#include <limits>
#include <random>
#include <regex>

#include "os/arithmetic.hpp"

namespace tw::node {
namespace {

constexpr int samples = 4096;

class Digest {
 public:
  Digest& add_bits(std::uint64_t bits) {
    sum_ = std::rotl((sum_ ^ bits) * 0x9e37'79b9'7f4a'7c15, 29);
    return *this;
  }

  /// As two doubles, since a long double has padding.
  template <class Real>
  Digest& add(Real value) {
    const auto high = static_cast<double>(value);
    const auto low = static_cast<double>(std::isfinite(high) ? value - static_cast<Real>(high) : 0);
    return add_bits(std::bit_cast<std::uint64_t>(high)).add_bits(std::bit_cast<std::uint64_t>(low));
  }

  [[nodiscard]] std::uint32_t value() const { return static_cast<std::uint32_t>(sum_ ^ (sum_ >> 32U)); }

 private:
  std::uint64_t sum_ = 1;
};

/// Its rounding, and whether it flushes tiny numbers to zero.
std::uint32_t mode() {
  const volatile double one = 1;
  const volatile double tiny = std::numeric_limits<double>::denorm_min();
  const volatile long double wide = 1;
  return Digest{}.add(one / 10).add(-one / 10).add(one / 3).add(tiny * one).add(wide / 10).value();
}

/// Architectures differ in the sign of a NaN that they make, and in the width of a long double.
std::uint32_t processor() {
  const volatile double zero = 0;
  return Digest{}.add(zero / zero).add_bits(std::numeric_limits<long double>::digits).value();
}

/// Whether it is a function of the math library whose results the standards do not fix to the last bit.
bool may_round_differently(const std::string& name) {
  static void* const math = ::dlopen(LIBM_SO, RTLD_LAZY);
  static void* const rest = ::dlopen(LIBC_SO, RTLD_LAZY);
  static const std::regex exact{
      "(sqrt|floor|ceil|trunc|l?l?r(ound|int)|roundeven|nearbyint|fma|fmod|remainder|remquo|fabs|fmin|fmax|"
      "fdim|"
      "nextafter|nexttoward|i?logb|nan|__fpclassify)[fl]?|fe.*|(__)?signgam"};
  return ::dlsym(math, name.c_str()) != nullptr && ::dlsym(rest, name.c_str()) == nullptr &&
         !std::regex_match(name, exact);
}

enum class Shape : std::uint8_t { unary, binary, sine_and_cosine };

template <class Real>
void sample(void* function, Shape shape, Digest& digest) {
  std::mt19937_64 random;  // NOLINT(cert-msc*): every host must draw the same.
  const auto draw = [&] {
    const std::uint64_t bits = random();
    return static_cast<Real>(std::ldexp(static_cast<double>(bits >> 11U), static_cast<int>(bits % 8) - 55));
  };
  for (int i = 0; i < samples; ++i) {
    const Real x = draw();
    if (shape == Shape::unary) {
      digest.add(reinterpret_cast<Real (*)(Real)>(function)(x));
    } else if (shape == Shape::binary) {
      digest.add(reinterpret_cast<Real (*)(Real, Real)>(function)(x, draw()));
    } else {
      Real sine{};
      Real cosine{};
      reinterpret_cast<void (*)(Real, Real*, Real*)>(function)(x, &sine, &cosine);
      digest.add(sine).add(cosine);
    }
  }
}

/// Samples can miss a rare difference, so the library's version counts as well. They find one that has been
/// patched or replaced.
std::uint32_t results_of(const std::string& name, const std::string& library) {
  static const std::regex sampled{
      "(?:(a?(?:sin|cos|tan)h?|exp(?:2|10|m1)?|log(?:2|10|1p)?|cbrt|erfc?|[lt]gamma|[jy][01])|(atan2|pow|"
      "hypot)|"
      "sincos)([fl]?)"};
  Digest digest;
  for (const char letter : library) digest.add_bits(static_cast<std::uint8_t>(letter));
  if (std::smatch parts; std::regex_match(name, parts, sampled)) {
    const Shape shape = parts[1].matched   ? Shape::unary
                        : parts[2].matched ? Shape::binary
                                           : Shape::sine_and_cosine;
    const auto at_its_width = parts[3] == "f"   ? sample<float>
                              : parts[3] == "l" ? sample<long double>
                                                : sample<double>;
    at_its_width(::dlsym(RTLD_DEFAULT, name.c_str()), shape, digest);
  }
  return digest.value();
}

}  // namespace

Arithmetic measure_arithmetic(const std::set<std::string>& imported) {
  utsname system{};
  ::uname(&system);
  Arithmetic arithmetic{fmt::format("glibc {} on {}{}", ::gnu_get_libc_version(), system.machine,
                                    os::math_library_fuses() ? " with fused multiply-add" : ""),
                        {{"the floating-point mode", mode()}, {"NaN and long double", processor()}}};
  for (const std::string& name : imported) {
    if (may_round_differently(name)) arithmetic.traits.push_back({name, results_of(name, arithmetic.host)});
  }
  return arithmetic;
}

}  // namespace tw::node
