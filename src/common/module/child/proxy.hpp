#pragma once

// Types whose instances live in child processes: one for a module's federates, and one for its sinks.

#include "module/child/home.hpp"
#include "module/declared.hpp"

namespace tw::module {

/// Throws Error if its top level fails in its author's folder, as it does on reading an undeclared file.
void try_in_authors_folder(const Declared& module);

/// Throws Error.
abi::Catalog load_in_children(const Source& source, Home::Origin origin);

/// See `is_ready`. True for a type that has no child.
bool has_ready_child(const abi::Type& type);

}  // namespace tw::module
