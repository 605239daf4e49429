# Enumerators above 255 were never compared

Closes `large-enumerators-swap-silently`. Found by a model testing the clients from outside.

**How it showed.** C++ had `day = 1000, night = 2000`, Python had them swapped, `check` passed, and a day tariff was billed as night.

**Cause.** C++20 cannot list enumerators. The SDK asked the compiler to spell each value from -16 to 255, and an end may know fewer values.

**Fix.** It has two parts. The search covers -999 to 9999, each bit and the largest value. Then the compiler proves that nothing was missed: for each gap between two found values, a `switch` covers everything but that gap, with `-Wswitch` as an error. The error names the enumerator, and the user lists it in `tw::large_enumerators`.

| Option | Verdict |
|---|---|
| A wider search alone | Any range leaves the same bug outside it. |
| One instantiation for each value | It would take 11,000. Instead a block of values is spelt at once, and divided by ten only if its text is not all casts. A file with seven enums took 1.7 s of processor time, and 0.66 s with one. |
| Refuse a connection whose other end names a number out of range | Two C++ ends, or two versions, would both hide it. |
| Debug information | Modules and clients may be stripped. |

**What failed.** The first `switch` caught nothing under `-isystem`, which is how an installed SDK is included. A line marker makes that one header an ordinary file again.

**Tests.** `sdk.unlisted_enumerators`, whose file compiled under the earlier headers, and `Ends.AreComparedOnLargeEnumeratorsToo`.

**Elsewhere.** Flags from the ninth bit up are found. Clients, states and params get their facts from the same function.

**Cost.** About 0.2 s of compiling for each enum in a file. A program with an enumerator such as 123456 needs one more line.

**Left.** `-w` silences the proof. A module that has not been rebuilt still hides its large values, and its facts do not say which kind it is. So a client may still name a large number that its C++ port lacks.

**What a tester of this fix found.** Clang refused an enum of 250 enumerators, since deducing an array's type folds over all its items. The type is now stated. Clang 14 also warned of a pragma. The tester's script passes now; no test here runs Clang.
A newly seen sentinel without a `k` kept `kIdle` from matching `IDLE`. Large enumerators no longer count for that rule (`Ends.MayLeaveOutAK...`).
Clang finds no enumerator of an unused scoped enum inside a class template, and does not stop. That is left, since only g++ is supported.
