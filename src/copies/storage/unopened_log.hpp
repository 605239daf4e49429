#pragma once

#include <memory>

#include "storage/open_log.hpp"

namespace tw::storage {

/// Stands for a log that is too damaged to open, until its owner gives that up. It is empty, always in doubt,
/// and leaves the disk alone.
std::unique_ptr<Log> unopened_log(std::string damage, std::function<void()> wake);

/// Stands for one that could not be opened for another reason. It has failed from the start.
std::unique_ptr<Log> failed_log(std::string failure);

}  // namespace tw::storage
