// The stored format is the fields of these structs, in order. This covers the records that are too rare to be
// in the committed folders.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <sstream>

#include "backup/file.hpp"
#include "black_box/block.hpp"
#include "change/files.hpp"
#include "gather/usage.hpp"
#include "history/excerpt.hpp"
#include "node/arithmetic.hpp"
#include "node/clock_record.hpp"
#include "storage/state_file.hpp"
#include "tagwarden/describe.hpp"

namespace tw {
namespace {

constexpr std::array<std::size_t, format_version> notes_in_format{27, 30, 33,
                                                                  48, 49, std::variant_size_v<history::Note>};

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
      return fmt::format("{}[{}]", add<typename T::value_type>(), stored_elements<T>(format_));
    } else if constexpr (detail::is_a<T, std::vector>) {
      return add<typename T::value_type>() + "[]";
    } else if constexpr (detail::is_a<T, std::optional>) {
      return add<typename T::value_type>() + "?";
    } else if constexpr (detail::is_a<T, std::variant>) {
      std::vector<std::string> kinds;
      boost::mp11::mp_for_each<T>([&]<class Kind>(const Kind&) {
        if (kinds.size() < notes_in_format.at(format_ - 1)) kinds.push_back(add<Kind>());
      });
      lines_.insert(fmt::format("one of: {}\n", fmt::join(kinds, ", ")));
      return "variant";
    } else {
      if constexpr (Reshaped<T>) {
        if (format_ <= 5) return add<typename T::UpToFormat5>();
      }
      std::vector<std::string> fields;
      boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto place) {
        if (place >= stored_fields<T>(format_)) return;
        fields.push_back(detail::field_name<T, place>() + " " + add<boost::pfr::tuple_element_t<place, T>>());
      });
      lines_.insert(fmt::format("{}: {}\n", detail::type_name<T>(), fmt::join(fields, ", ")));
      return detail::type_name<T>();
    }
  }

  template <class... Types>
  static std::string of(std::uint32_t format) {
    Layouts layouts;
    layouts.format_ = format;
    (layouts.add<Types>(), ...);
    return fmt::to_string(fmt::join(layouts.lines_, ""));
  }

 private:
  std::uint32_t format_ = 0;
  std::set<std::string> lines_;
};

class Formats : public testing::TestWithParam<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Layouts, Formats, testing::Range(1U, format_version + 1));

TEST_P(Formats, AreReadWithTheFieldsThatTheyWereWrittenWith) {
  const std::string since_format_2 = GetParam() < 2 ? "" : Layouts::of<node::LastArithmetic>(GetParam());
  const std::string since_format_3 =
      GetParam() < 3 ? "" : Layouts::of<node::LastClock, history::CarriedPiece>(GetParam());
  const std::string since_format_4 =
      GetParam() < 4 ? "" : Layouts::of<backup::Record, KnownNodes, black_box::Label>(GetParam());
  const std::string now =
      since_format_2 + since_format_3 + since_format_4 +
      Layouts::of<folder::Label, Plan, folder::NodePlan, storage::State, storage::SegmentHeader,
                  history::BatchHeader, history::Note, history::IncidentPage, gather::Reading, change::Export,
                  change::Manifest, change::Seed>(GetParam());
  std::ostringstream frozen;
  frozen << std::ifstream{fmt::format("{}/format-{}/layouts.txt", FORMATS, GetParam())}.rdbuf();
  const std::string written = fmt::format("{}/layouts-{}.txt", OUTPUT, GetParam());
  std::ofstream{written} << now;
  EXPECT_EQ(now, frozen.str())
      << "See \"Changing the format\" in docs/internals/formats.md. The layouts are now as in " << written;
}

}  // namespace
}  // namespace tw
