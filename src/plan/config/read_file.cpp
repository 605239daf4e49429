#include "config/read_file.hpp"

#include <array>
#include <boost/locale/utf.hpp>
#include <cerrno>
#include <memory>
#include <system_error>

#include "base/error.hpp"

namespace tw::config {

std::string read_file(const std::filesystem::path& file, std::uint64_t limit) {
  const auto unreadable = [&] {
    return Error("cannot read {}: {}", file.string(), std::generic_category().message(errno));
  };
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream{std::fopen(file.c_str(), "rb"), std::fclose};
  if (!stream) throw unreadable();
  std::string text;
  std::array<char, 65'536> block{};
  while (std::feof(stream.get()) == 0) {
    const std::string_view got{block.data(), std::fread(block.data(), 1, block.size(), stream.get())};
    if (std::ferror(stream.get()) != 0) throw unreadable();
    if (got.find('\0') != std::string_view::npos) {
      throw Error("{} is not UTF-8 text; save it with that encoding", file.string());
    }
    text += got;
    if (text.size() > limit)
      throw Error("{} is larger than the limit of {} MiB", file.string(), limit >> 20U);
  }
  return text;
}

std::optional<std::uint32_t> line_not_in_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::uint32_t line = 1;
  for (const char* next = text.begin(); next != text.end();) {
    const utf::code_point letter = utf::utf_traits<char>::decode(next, text.end());
    if (letter == utf::illegal || letter == utf::incomplete) return line;
    if (letter == '\n') ++line;
  }
  return std::nullopt;
}

}  // namespace tw::config
