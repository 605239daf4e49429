# A state that was saved could not be loaded

Closes the finds `order-array-state-cannot-load` and `order-empty-struct-list-cannot-load`. A model found both, testing from outside. Each ran and stopped cleanly, and was quarantined at the next start.

| State | Cause | Fix |
|---|---|---|
| An array of 9 MB | `load` built the whole State on the worker's 8 MiB stack. So did `decode` for each item of a vector. | Both are built on the heap. |
| A struct with such an array | It never compiled: Boost.PFR begins its search for the number of fields at one for each bit, and GCC grew to 60 GB. | Above 4 KiB, `tagwarden/fields.hpp` begins at 256. |
| A vector of an empty struct | `decode` refuses a count that is over the bytes left, and these items take none. | It is refused when compiled, with the advice to keep a count. |

Decoding such a vector was turned down. Four bytes from a client could claim 4 GB, and a limit of 65,536 items would still let a nested list of 1 MiB claim 16 GB.
Decoding in place was too: a failure would leave half a state, and `migrate` returns a value anyway.

**Tests.** `LargeState.*` and `sdk.Compiler.RefusesCarelessHandlers` in tests/sdk.

**Cost.** A load holds two States for a moment, as before. `fields.hpp` uses three names from Boost.PFR's `detail` namespace. A program with a vector of empty items no longer compiles; it could never have read one back.
A module must be compiled again to get the fix.
