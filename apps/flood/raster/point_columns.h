// The column names of a CSV or XYZ file, of which GDAL understands only some.
#pragma once

#include <cpl_string.h>
#include <gdal_priv.h>

#include <array>
#include <string>
#include <vector>

#include "flood/raster/raster.h"

namespace tidemark::flood {

// Returns the indices of the columns that GDAL reads as x, y and the elevation. Throws
// std::runtime_error unless `names`, from the header line of `path`, confirm these.
std::array<int, 3> select_columns(const std::string& path, const CPLStringList& names);

// Returns the words of `comment`. A unit is joined to the preceding word.
CPLStringList split_comment(const std::string& comment);

// Returns the first adjacent `words` that name both coordinates, or an empty string. Throws
// std::runtime_error if y precedes x in a list of columns.
std::string find_coordinate_pair(const std::string& path, const CPLStringList& words);

// Returns what `comments` such as "/ column 3: depth" or "/ z = depth" say about the first three
// columns. Throws std::runtime_error if they put x, y or the elevation in another column.
std::array<std::string, 3> read_column_descriptions(const std::string& path,
                                                    const std::vector<std::string>& comments);

// Separates the parts of `names` by " / ". Each part may end in a unit.
void append_name(std::string& names, const std::string& name);

// Returns whether `words` name both coordinates.
bool has_coordinate_names(const CPLStringList& words);

// Returns whether `words`, one for each field, are column names. Without a name of the elevation,
// both coordinates or neither must be in parentheses, unlike in "North Sea (east) survey".
bool is_header_comment(const CPLStringList& words);

// Throws std::runtime_error unless `names` confirm that x, y and the elevation come first.
void check_column_order(const std::string& path, const CPLStringList& names);

// The metadata item in which open_raster() stores the result of get_coordinate_names().
constexpr const char* kCoordinateNamesItem = "COORDINATE_COLUMNS";

// Returns the names of the x and y `columns` in `header_line`, with their units.
std::string get_coordinate_names(const std::string& header_line, const std::array<int, 3>& columns);

// Throws std::runtime_error if those names in `dataset`, the file `path`, have another unit than
// `reference`, or than metres if that is empty. --units overrides the names.
void check_coordinate_names(const RasterSource& source, const OGRSpatialReference& reference,
                            const std::string& path, GDALDataset& dataset);

}  // namespace tidemark::flood
