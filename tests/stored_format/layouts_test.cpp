// The stored format is the fields of these structs, in order. This covers the records that are too rare to be
// in the committed folders.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <sstream>

#include "change/files.hpp"
#include "gather/usage.hpp"
#include "history/excerpt.hpp"
#include "storage/state_file.hpp"
#include "tagwarden/describe.hpp"

namespace tw {
namespace {

class Layouts {
 public:
  /// Takes note of the structs in `T`, and returns its name.
  template <class T>
  std::string add() {
    if constexpr (std::is_same_v<T, bool>) {
      return "bool";
    } else if constexpr (std::is_same_v<T, Duration> || std::is_same_v<T, std::string>) {
      return detail::type_name<T>();
    } else if constexpr (std::is_enum_v<T>) {
      return add<std::underlying_type_t<T>>();
    } else if constexpr (std::is_integral_v<T>) {
      return fmt::format("{}{}", std::is_signed_v<T> ? 'i' : 'u', 8 * sizeof(T));
    } else if constexpr (detail::is_array<T>) {
      return fmt::format("{}[{}]", add<typename T::value_type>(), std::tuple_size_v<T>);
    } else if constexpr (detail::is_a<T, std::vector>) {
      return add<typename T::value_type>() + "[]";
    } else if constexpr (detail::is_a<T, std::optional>) {
      return add<typename T::value_type>() + "?";
    } else if constexpr (detail::is_a<T, std::variant>) {
      std::vector<std::string> kinds;
      boost::mp11::mp_for_each<T>([&]<class Kind>(const Kind&) { kinds.push_back(add<Kind>()); });
      lines_.insert(fmt::format("one of: {}\n", fmt::join(kinds, ", ")));
      return "variant";
    } else {
      std::vector<std::string> fields;
      boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto place) {
        fields.push_back(detail::field_name<T, place>() + " " + add<boost::pfr::tuple_element_t<place, T>>());
      });
      lines_.insert(fmt::format("{}: {}\n", detail::type_name<T>(), fmt::join(fields, ", ")));
      return detail::type_name<T>();
    }
  }

  template <class... Types>
  static std::string of() {
    Layouts layouts;
    (layouts.add<Types>(), ...);
    return fmt::to_string(fmt::join(layouts.lines_, ""));
  }

 private:
  std::set<std::string> lines_;
};

TEST(Layouts, AreThoseOfFormatOne) {
  const std::string now =
      Layouts::of<folder::Label, Plan, folder::NodePlan, storage::State, storage::SegmentHeader,
                  history::BatchHeader, history::Note, history::IncidentPage, gather::Reading, change::Export,
                  change::Manifest, change::Seed>();
  std::ostringstream frozen;
  frozen << std::ifstream{LAYOUTS}.rdbuf();
  std::ofstream{CURRENT_LAYOUTS} << now;
  EXPECT_EQ(now, frozen.str()) << "See \"Changing the format\" in docs/formats.md. The layouts are now as in "
                               << CURRENT_LAYOUTS;
}

}  // namespace
}  // namespace tw
