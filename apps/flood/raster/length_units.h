// The names of length units in raster files and options.
#pragma once

#include <optional>
#include <string>

namespace tidemark::flood {

// Returns the metres per `unit`, or nothing if it is not a known length. Ignores letter case and a
// trailing datum, as in "Metres above sea level".
std::optional<double> parse_length_unit(const std::string& unit);

// Whether a word of the values' `name` is such a unit. After a number, as in "DEM 50 cm", a unit is
// that of the resolution.
bool has_unit_other_than_metres(const std::string& name);

}  // namespace tidemark::flood
