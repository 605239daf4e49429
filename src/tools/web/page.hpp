#pragma once

#include <optional>

#include "web/http.hpp"

namespace tw::web {

/// One of the files in page/, which are compiled in. They say nothing about the federation.
std::optional<Response> page_file(const Request& request);

}  // namespace tw::web
