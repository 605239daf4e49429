#pragma once

#include "base/scratch_directory.hpp"

namespace tw::storage {
using tw::ScratchDirectory;
}  // namespace tw::storage
