#include "module/elf_image.hpp"

#include <link.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "base/error.hpp"

namespace tw::module {
namespace {

using Section = ElfW(Shdr);
using Dynamic = ElfW(Dyn);
using Symbol = ElfW(Sym);

template <class T>
T read_at(ByteView bytes, std::size_t offset) {
  if (offset > bytes.size() || bytes.size() - offset < sizeof(T)) throw Error("a shared object is cut short");
  T value{};
  std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

/// Visits each item of the sections of that type, with its offset and that of the section's strings.
template <class Item>
void each_item(ByteView bytes, std::uint32_t type, const auto& visit) {
  const auto header = read_at<ElfW(Ehdr)>(bytes, 0);
  const auto section_at = [&](std::size_t place) {
    return read_at<Section>(bytes, header.e_shoff + place * sizeof(Section));
  };
  for (std::size_t place = 0; place < header.e_shnum; ++place) {
    const Section section = section_at(place);
    if (section.sh_type != type) continue;
    const std::size_t strings = section_at(section.sh_link).sh_offset;
    for (std::size_t at = section.sh_offset; at < section.sh_offset + section.sh_size; at += sizeof(Item))
      visit(read_at<Item>(bytes, at), at, strings);
  }
}

std::string text_at(ByteView bytes, std::size_t offset) {
  std::string text;
  while (const char letter = read_at<char>(bytes, offset + text.size())) text += letter;
  return text;
}

}  // namespace

std::vector<std::string> ElfImage::needed() const {
  std::vector<std::string> names;
  each_item<Dynamic>(bytes_, SHT_DYNAMIC, [&](const Dynamic& entry, std::size_t /*at*/, std::size_t strings) {
    if (entry.d_tag == DT_NEEDED) names.push_back(text_at(bytes_, strings + entry.d_un.d_val));
  });
  return names;
}

std::vector<std::string> ElfImage::imported() const {
  std::vector<std::string> names;
  each_item<Symbol>(bytes_, SHT_DYNSYM, [&](const Symbol& symbol, std::size_t /*at*/, std::size_t strings) {
    if (symbol.st_shndx == SHN_UNDEF) names.push_back(text_at(bytes_, strings + symbol.st_name));
  });
  return names;
}

void ElfImage::set_apart(const std::map<std::string, std::string>& names, const std::string& own) {
  const auto write = [&](std::size_t offset, const auto& value) {
    read_at<std::remove_cvref_t<decltype(value)>>(bytes_, offset);
    std::memcpy(&bytes_[offset], &value, sizeof value);
  };
  const auto write_name = [&](std::size_t offset, const std::string& name) {
    write(offset, std::array{name.at(0), name.at(1), name.at(2), '\0'});
  };
  std::map<std::int64_t, std::size_t> places;  // Of the entries, by their tags.
  each_item<Dynamic>(bytes_, SHT_DYNAMIC, [&](const Dynamic& entry, std::size_t at, std::size_t strings) {
    places[entry.d_tag] = at;
    if (entry.d_tag != DT_NEEDED) return;
    const std::size_t offset = strings + entry.d_un.d_val;
    const auto name = names.find(std::filesystem::path{text_at(bytes_, offset)}.filename());
    if (name != names.end()) write_name(offset, name->second);
  });
  if (!own.empty()) {
    // A library need not have a name, or room for one. But the loader maps the first program header, and
    // reads neither its physical address nor the size of a symbol.
    const std::size_t room = read_at<ElfW(Ehdr)>(bytes_, 0).e_phoff + offsetof(ElfW(Phdr), p_paddr);
    const std::size_t strings = read_at<Dynamic>(bytes_, places.at(DT_STRTAB)).d_un.d_ptr;
    write_name(room, own);
    write(places.at(places.contains(DT_SONAME) ? DT_SONAME : DT_SYMENT),
          Dynamic{DT_SONAME, {room - strings}});
  }
  // The loader gives a process one definition of a unique symbol, even across objects that are loaded
  // locally.
  each_item<Symbol>(bytes_, SHT_DYNSYM, [&](const Symbol& symbol, std::size_t at, std::size_t /*strings*/) {
    if (ELF64_ST_BIND(symbol.st_info) == STB_GNU_UNIQUE)
      bytes_[at + offsetof(Symbol, st_info)] = ELF64_ST_INFO(STB_WEAK, ELF64_ST_TYPE(symbol.st_info));
  });
}

}  // namespace tw::module
