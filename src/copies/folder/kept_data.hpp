#pragma once

// What a Python module's top level has read on this node, such as a tariff, and until when. It is kept in the
// folder of that code, so that a backlog gets the data of its time.

#include "module/source.hpp"
#include "tagwarden/time.hpp"

namespace tw::folder {

/// Folders of data, each by the time at which other data took its place.
using EarlierData = std::map<Time, std::filesystem::path>;

EarlierData earlier_data(const std::filesystem::path& kept);

/// The code in `kept` has just read this, as the node's own module or else as applied code. Throws Error.
void keep_data(const std::filesystem::path& kept, const module::Data& data, Time now, bool is_own);

/// Code that is brought back into use reads today's data, and no longer what it read as the node's own.
void unpin_data(const std::filesystem::path& kept);

/// Durably, and with the folders above it.
void write_kept_file(const std::filesystem::path& to, ByteView content);

}  // namespace tw::folder
