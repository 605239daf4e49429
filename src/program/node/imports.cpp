#include "node/imports.hpp"

#include <dlfcn.h>
#include <link.h>

#include <cstdint>
#include <ranges>

#include "folder/modules.hpp"
#include "module/elf_image.hpp"

namespace tw::node {
namespace {

/// The last of the objects that the program itself started with. Whatever is loaded later follows it.
const link_map* const last_of_program = []() noexcept {
  const link_map* object = _r_debug.r_map;
  while (object->l_next != nullptr) object = object->l_next;
  return object;
}();

template <class Table>
const Table* table_of(const link_map& object, ElfW(Sxword) tag) {
  for (const ElfW(Dyn)* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    if (entry->d_tag == tag) return reinterpret_cast<const Table*>(entry->d_un.d_ptr);
  }
  return nullptr;
}

/// The system's libraries that it needs are loaded, since only the loader knows where they are.
void add_imports_of(const module::Source& source, std::set<std::string>& imported) {
  for (const std::string& name : std::views::keys(source.files)) {
    const module::ElfImage image{source.read(name)};
    std::ranges::copy(image.imported(), std::inserter(imported, imported.end()));
    for (const std::string& library : image.needed()) {
      if (!source.files.contains(std::string{module::companions} +
                                 std::filesystem::path{library}.filename().string()))
        ::dlopen(library.c_str(), RTLD_LAZY | RTLD_LOCAL);
    }
  }
}

}  // namespace

std::set<std::string> imported_symbols(const std::filesystem::path& folder, bool runs_python) {
  std::set<std::string> imported;
  if (runs_python) {
    imported = {"acos",  "acosh", "asin", "asinh", "atan",   "atan2", "atanh", "cbrt", "cos",
                "cosh",  "erf",   "erfc", "exp",   "exp2",   "expm1", "hypot", "log",  "log10",
                "log1p", "log2",  "pow",  "sin",   "sincos", "sinh",  "tan",   "tanh"};
  }
  for (const CodeId code : folder::stored_codes(folder)) {
    const module::Source source = module::read_kept(folder::module_path(folder, code));
    if (source.id == code && !source.is_python()) add_imports_of(source, imported);
  }
  for (const link_map* object = last_of_program->l_next; object != nullptr; object = object->l_next) {
    // The second word of either hash table is a number of symbols that covers all the undefined ones.
    const auto* hashes = table_of<std::uint32_t>(*object, DT_GNU_HASH);
    if (hashes == nullptr) hashes = table_of<std::uint32_t>(*object, DT_HASH);
    const auto* symbols = table_of<ElfW(Sym)>(*object, DT_SYMTAB);
    const auto* names = table_of<char>(*object, DT_STRTAB);
    for (std::uint32_t i = 1; hashes != nullptr && i < hashes[1]; ++i) {
      if (symbols[i].st_shndx == SHN_UNDEF) imported.insert(names + symbols[i].st_name);
    }
  }
  return imported;
}

}  // namespace tw::node
