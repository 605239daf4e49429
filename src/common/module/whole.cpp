#include "module/whole.hpp"

#include <link.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/error.hpp"

namespace tw::module {
namespace {

template <class Header>
bool read(std::istream& file, Header& header) {
  return file.read(reinterpret_cast<char*>(&header), sizeof header).good();
}

}  // namespace

void require_whole(const std::filesystem::path& library) {
  std::ifstream file{library, std::ios::binary};
  ElfW(Ehdr) head{};
  if (!read(file, head) || std::memcmp(head.e_ident, ELFMAG, SELFMAG) != 0 ||
      head.e_phentsize != sizeof(ElfW(Phdr)))
    return;
  std::uintmax_t needed = head.e_shoff + std::uintmax_t{head.e_shnum} * head.e_shentsize;
  file.seekg(static_cast<std::streamoff>(head.e_phoff));
  ElfW(Phdr) segment{};
  for (int i = 0; i < head.e_phnum && read(file, segment); ++i)
    needed = std::max(needed, segment.p_offset + segment.p_filesz);
  if (const std::uintmax_t size = file_size(library); size < needed) {
    throw Error("the module {} is cut short: it has {} of its {} bytes. Build or copy it again",
                library.string(), size, needed);
  }
}

}  // namespace tw::module
