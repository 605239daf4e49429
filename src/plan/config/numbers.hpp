#pragma once

// Numbers as spreadsheets write them: 61,5 and 1.234,5 and 1,234.5 and 12 500. A unit may follow.

#include <string>
#include <string_view>

namespace tw::config {

enum class DecimalSign { unknown, point, comma };

/// The decimal sign that this cell shows to be in use, if it can be read in one way only.
DecimalSign decimal_sign_of(std::string_view cell);

/// The cell with a decimal point and no thousands marks. One that is no number is returned as it is. Throws
/// Error if its meaning depends on the sign, and that is unknown.
std::string plain_number(std::string_view cell, DecimalSign sign);

}  // namespace tw::config
