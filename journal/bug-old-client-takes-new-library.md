# A client of 0.1.0 loaded the new library, and booked charges twice

Closes `tools-old-client-takes-new-library`. Found by a model testing upgrades from outside.

**How it showed.** A C++ client that nobody had rebuilt resumed at `saved_earlier / 2`, which was right in 0.1.0. Ten charges of 100 came to 1,500.

**Cause.** The project's version was never raised, so the library kept its soname. The handshake carries the library's protocol, and says nothing of the headers that the program was compiled with.

**Fix.** The version is 0.2.0, and the library `libtagwarden-client.so.0.2`. An old program finds no library, or its own old one, which the nodes refuse. `find_package(Tagwarden 0.1)` still works, since sources do.

**Test.** `install.cmake_test` requires that the old soname is not installed. The build before the fix had that file.

**Cost.** C++ clients must be rebuilt, as the upgrade steps always said.
