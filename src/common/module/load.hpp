#pragma once

// Every load runs the module's own code, and for Python waits for a new process. So no worker may call one.
// The types last as long as anything refers to them, whatever happens to a C++ module's files.

#include <filesystem>

#include "module/declared.hpp"
#include "module/source.hpp"
#include "tagwarden/abi.hpp"

namespace tw::module {

/// The types of a module in its author's folder. Python that reads an undeclared file is refused. Throws
/// Error.
abi::Catalog load(const Declared& module);
inline abi::Catalog load(const std::filesystem::path& main) { return load(Declared{main}); }

/// The types of them all, whose names must differ.
abi::Catalog load_all(std::span<const Declared> modules);

/// The types of a module in a folder of kept code, which must stay there. Any number of modules and versions
/// may be loaded at once. Python runs in child processes. Throws Error.
abi::Catalog load_kept(const Source& kept);

/// The same for a node's devices, whose Python runs in this process. The catalog then has an interpreter.
abi::Catalog load_for_devices(const Source& kept);

/// Whether a call of that type would not have to wait for a process to start. If it would, one is started.
/// It never waits. A call that is made too early is only slow.
bool is_ready(const abi::Type& type);

/// What that type was loaded from. Null if it was not loaded here.
const Source* source_of(const abi::Type& type);

/// See PortMeanings. Null unless that type is from a C++ module that gives them.
const std::vector<std::string>* meanings_of(const abi::Type& type, const std::string& port);

}  // namespace tw::module
