#pragma once

namespace tw::os {

/// From now on, touching a mapped file past its end, as the loader does with a library that was copied in
/// part, ends the process with code 1 and the file's name. Otherwise it would die of SIGBUS, with no word.
void name_files_that_are_cut_short();

}  // namespace tw::os
