#pragma once

#include <filesystem>

#include "module/source.hpp"
#include "tagwarden/abi.hpp"

namespace tw::module {

inline bool is_python(const std::filesystem::path& path) { return path.extension() == ".py"; }

/// The types of the shared module or Python file at `path`, which stays loaded until the process ends,
/// whatever happens to the file. Throws Error.
abi::Catalog load(const std::filesystem::path& path);

/// The types of them all, whose names must differ.
abi::Catalog load_all(std::span<const std::filesystem::path> paths);

/// What `load` made that type from. Null for any other type.
const Source* source_of(const abi::Type& type);

/// See PortMeanings. Null unless `load` made that type from a C++ module that gives them.
const std::vector<std::string>* meanings_of(const abi::Type& type, const std::string& port);

/// The types of an earlier version of the modules that are `loaded`, with which it shares nothing that
/// differs. One in Python must be the only Python that the process loads. Throws Error.
abi::Catalog load_kept(const Source& kept, std::span<const Source* const> loaded);

/// The types of another version of a Python module that is loaded. Throws Error, also if the two could not be
/// kept apart.
abi::Catalog load_python_beside(const Source& kept, const Source& loaded);

/// What `load` gave while those `files` were the same as the `kept` copy of them. Throws Error.
abi::Catalog load_in_place_of(Files files, const Source& kept);

/// The Python modules that were loaded so far will not be used, and other versions may take their place.
void forget_python();

}  // namespace tw::module
