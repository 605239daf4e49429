#pragma once

namespace tw::cli {

/// Opens /dev/null in place of any standard stream that is closed. Another file would get its number, and
/// with it all that is printed.
void fill_standard_streams();

}  // namespace tw::cli
