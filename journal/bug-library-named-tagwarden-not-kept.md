# A module's library was not part of its code if its name began with `libtagwarden`

Closes `tools-library-named-libtagwarden-not-kept`. Found by a model testing new code from outside.

**How it showed.** A tariff in `libtagwarden_tariff.so` was replaced after a kill. The old steps were made again with it, so 1,000 was billed as 2,000.

**Cause.** The rule that leaves out our own client library matched only a prefix. Beside it, a path such as `/usr/lib/../../opt` passed for the system's.

**Fix.** The rule names `libtagwarden-client.so`, and the path is made normal first.

**Test.** `Load.ALibraryThatIsNamedAfterTagwardenIsPartOfTheCode`, seen to fail first. The path has no test, since it needs a file under `/usr/lib`'s name.

**Cost.** Such a module counts as new code at its next start.
