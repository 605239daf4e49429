#pragma once

// As a program starts, the C library picks its code for `sin`, `exp`, `pow` and the like by the processor.
// The code that fuses multiplications with additions rounds some results differently from the plain code,
// which every processor can run.

namespace tw::os {

bool math_library_fuses();

/// Makes the C library take the plain code. That may start the program again, with the same arguments and
/// process id, so call it before anything has been done that cannot be done twice. Throws Error.
void use_plain_math();

}  // namespace tw::os
