// The column names of a CSV or XYZ file, of which GDAL understands only some.
#pragma once

#include <cpl_string.h>

#include <array>
#include <string>

namespace tidemark::flood {

// Returns the indices of the columns that GDAL reads as x, y and the elevation. Throws
// std::runtime_error unless `names`, from the header line of `path`, confirm these.
std::array<int, 3> select_columns(const std::string& path, const CPLStringList& names);

// Returns whether `words` name both coordinates, which makes a comment a header line.
bool has_coordinate_names(const CPLStringList& words);

// Throws std::runtime_error unless `names` confirm that x, y and the elevation come first.
void check_column_order(const std::string& path, const CPLStringList& names);

}  // namespace tidemark::flood
