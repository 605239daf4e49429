#pragma once

#include <atomic>

namespace tw::cli {

/// If the standard output is a file in which an earlier run left a line unfinished, ends that line.
void begin_on_a_new_line();

/// Throws Error if any of the standard output could not be written.
void flush_output();

/// Waits until what has been flushed is on the disk, or has been read from the pipe or the Unix socket. False
/// if `give_up` was set first. Throws Error if it never will be.
bool hand_output_over(const std::atomic<bool>& give_up);

}  // namespace tw::cli
