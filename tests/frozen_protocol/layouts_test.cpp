// Bytes alone would not show that two fields of one type had changed places.

#include "frozen_protocol/record.hpp"
#include "protocol/directory.hpp"
#include "protocol/handshake.hpp"
#include "tagwarden/describe.hpp"

namespace tw::test {
namespace {

using namespace boost::mp11;  // NOLINT(google-build-using-namespace)

class Layouts {
 public:
  explicit Layouts(const std::filesystem::path& file) : record_(file) {}

  /// Those of `List` from the position `from` up to `end`.
  template <class List>
  void expect_kinds(std::string_view list, std::size_t from, std::size_t end) {
    mp_for_each<mp_iota<mp_size<List>>>([&](auto kind) {
      if (kind >= from && kind < end)
        record_.expect_text(fmt::format("{} {}", list, kind()), expect<mp_at_c<List, kind>>());
    });
  }

  /// Checks the structs in `T`, and returns its name.
  template <class T>
  std::string expect() {
    if constexpr (std::is_same_v<T, bool>) {
      return "bool";
    } else if constexpr (std::is_same_v<T, Duration> || std::is_same_v<T, std::string>) {
      return detail::type_name<T>();
    } else if constexpr (std::is_enum_v<T>) {
      return expect<std::underlying_type_t<T>>();
    } else if constexpr (std::is_arithmetic_v<T>) {
      const bool is_signed = std::is_signed_v<T> && !std::is_same_v<T, char>;
      return fmt::format("{}{}", std::is_floating_point_v<T> ? 'f' : is_signed ? 'i' : 'u', 8 * sizeof(T));
    } else if constexpr (detail::is_array<T>) {
      return fmt::format("{}[{}]", expect<typename T::value_type>(), std::tuple_size_v<T>);
    } else if constexpr (detail::is_a<T, std::vector>) {
      return expect<typename T::value_type>() + "[]";
    } else if constexpr (detail::is_a<T, std::optional>) {
      return expect<typename T::value_type>() + "?";
    } else if constexpr (detail::is_a<T, std::variant>) {
      std::vector<std::string> kinds;
      mp_for_each<T>([&]<class Kind>(const Kind&) { kinds.push_back(expect<Kind>()); });
      return fmt::format("({})", fmt::join(kinds, " | "));
    } else {
      return expect_struct<T>();
    }
  }

 private:
  template <class T>
  std::string expect_struct() {
    std::vector<std::string> fields;
    mp_for_each<mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto place) {
      fields.push_back(detail::field_name<T, place>() + " " +
                       expect<boost::pfr::tuple_element_t<place, T>>());
    });
    const std::string layout = fmt::format("{{{}}}", fmt::join(fields, ", "));
    // Two structs may have one name.
    for (std::string name = detail::type_name<T>();; name += '\'') {
      const auto [known, is_new] = seen_.try_emplace(name, layout);
      if (is_new) record_.expect_text(name, layout);
      if (known->second == layout) return name;
    }
  }

  Record record_;
  std::map<std::string, std::string> seen_;
};

TEST(Layouts, ThoseOfClientsAreAsInVersion7) {
  Layouts layouts{"version-7/layouts.txt"};
  layouts.expect<protocol::Hello>();
  layouts.expect_kinds<protocol::HelloReply>("HelloReply", 0, SIZE_MAX);
  layouts.expect_kinds<protocol::Request>("Request", 0, mp_size<protocol::ClientRequest>::value);
  layouts.expect<protocol::PublishItem>();
  layouts.expect_kinds<protocol::Reply>("Reply", 0, mp_size<protocol::ClientReply>::value);
  layouts.expect_kinds<protocol::Question>("Question", 0, mp_size<protocol::ClientQuestion>::value);
  layouts.expect_kinds<protocol::Answer>("Answer", 0, mp_size<protocol::ClientAnswer>::value);
}

// A command of this release must be understood by the nodes of the next.
TEST(Layouts, ThoseOfOperatorsAreAsAtLevel6) {
  Layouts layouts{"level-6/layouts.txt"};
  layouts.expect_kinds<protocol::Request>("Request", mp_size<protocol::ClientRequest>::value, SIZE_MAX);
  layouts.expect_kinds<protocol::Reply>("Reply", mp_size<protocol::ClientReply>::value, SIZE_MAX);
  layouts.expect_kinds<protocol::Question>("Question", mp_size<protocol::ClientQuestion>::value, SIZE_MAX);
  layouts.expect_kinds<protocol::Answer>("Answer", mp_size<protocol::ClientAnswer>::value, SIZE_MAX);
}

}  // namespace
}  // namespace tw::test
