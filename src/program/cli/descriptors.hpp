#pragma once

namespace tw::cli {

/// Another file would get the number of a standard stream that is closed, and with it all that is printed.
/// Using closed input or output still fails afterwards, and a closed log goes nowhere.
void fill_standard_streams();

/// For a command whose work does not depend on its output.
void discard_closed_output();

}  // namespace tw::cli
