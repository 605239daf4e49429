#pragma once

#include <atomic>

namespace tw::cli {

/// Throws Error if any of the standard output could not be written.
void flush_output();

/// Waits until what has been flushed is on the disk, or has been read from the pipe. False if `give_up` was
/// set first. Throws Error if it never will be.
bool hand_output_over(const std::atomic<bool>& give_up);

}  // namespace tw::cli
