#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tw::os {

/// Throws Error if the kernel does not tell it.
std::string kernels_boot_id();

/// Names the boot clock that this process reads. Clones of a virtual machine share the kernel's id, and so do
/// time namespaces, so the user's name and the namespace's offsets are part of it.
std::uint64_t boot_clock_id(std::string_view user);

}  // namespace tw::os
