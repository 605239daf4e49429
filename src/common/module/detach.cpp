#include "module/detach.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "module/source.hpp"

namespace tw::module {
namespace {

using Segment = ElfW(Phdr);

struct Object {
  std::uintptr_t base = 0;
  std::span<const Segment> segments;
  const char* file = "";
};

Object object_at(const void* address) {
  struct Search {
    std::uintptr_t address = 0;
    Object found;
  } search{reinterpret_cast<std::uintptr_t>(address)};
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t /*size*/, void* context) {
        Search& wanted = *static_cast<Search*>(context);
        const Object object{info->dlpi_addr, {info->dlpi_phdr, info->dlpi_phnum}, info->dlpi_name};
        const auto has_it = [&](const Segment& segment) {
          return segment.p_type == PT_LOAD &&
                 wanted.address - object.base - segment.p_vaddr < segment.p_memsz;
        };
        if (std::ranges::any_of(object.segments, has_it)) wanted.found = object;
        return 0;
      },
      &search);
  return search.found;
}

/// The whole pages from the one that holds `begin` to the one before that which holds `end`.
std::span<std::byte> pages(std::uintptr_t begin, std::uintptr_t end) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
  return {reinterpret_cast<std::byte*>(begin / page * page), (end / page - begin / page) * page};
}

/// Not memcpy, which AddressSanitizer would stop at the gaps that it keeps between variables.
[[gnu::no_sanitize_address]] void copy_words(std::span<const std::byte> from, void* to) {
  const auto* words = reinterpret_cast<const volatile std::uint64_t*>(from.data());
  for (std::size_t i = 0; i < from.size() / sizeof *words; ++i) static_cast<std::uint64_t*>(to)[i] = words[i];
}

// Writing to each page of a private mapping is not enough: truncating the file drops such copies too.
bool replace_with_copy(std::span<std::byte> mapped, int protection) {
  const std::size_t size = mapped.size();
  void* const copy = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED) return false;
  copy_words(mapped, copy);
  return ::mprotect(copy, size, protection) == 0 &&
         ::mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, mapped.data()) != MAP_FAILED;
}

int protection_of(const Segment& segment) {
  return PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

bool detach_pages(const Object& object, bool writable_too) {
  const auto detach = [&](const Segment& segment) {
    if (segment.p_type != PT_LOAD || segment.p_filesz == 0) return true;
    if (!writable_too && (segment.p_flags & PF_W) != 0) return true;
    const std::uintptr_t begin = object.base + segment.p_vaddr;
    return replace_with_copy(pages(begin, begin + segment.p_filesz + ::getpagesize() - 1),
                             protection_of(segment));
  };
  const auto protect_relocations = [&](const Segment& segment) {
    if (segment.p_type != PT_GNU_RELRO) return true;
    const std::uintptr_t begin = object.base + segment.p_vaddr;
    const std::span<std::byte> relocated = pages(begin, begin + segment.p_memsz);
    return ::mprotect(relocated.data(), relocated.size(), PROT_READ) == 0;
  };
  // The loader knows an object by its inode, so that stays open for good: a later file that got its number
  // would be taken for this one.
  return ::open(object.file, O_PATH | O_CLOEXEC) >= 0 && std::ranges::all_of(object.segments, detach) &&
         std::ranges::all_of(object.segments, protect_relocations);
}

}  // namespace

bool detach_from_file(const void* address_in_object) {
  return detach_pages(object_at(address_in_object), true);
}

bool detach_libraries_of(const void* address_in_module, std::size_t threads_before) {
  Dl_info ignored{};
  void* module = nullptr;
  ::dladdr1(address_in_module, &ignored, &module, RTLD_DL_LINKMAP);
  const bool undisturbed = count_threads() <= threads_before;
  for (const link_map* library = static_cast<link_map*>(module)->l_next; library != nullptr;
       library = library->l_next) {
    if (is_installed(std::filesystem::path{library->l_name}.filename(), library->l_name)) continue;
    if (!detach_pages(object_at(library->l_ld), undisturbed)) return false;
  }
  return true;
}

std::size_t count_threads() {
  std::error_code unknown;
  return std::distance(std::filesystem::directory_iterator{"/proc/self/task", unknown}, {});
}

}  // namespace tw::module
