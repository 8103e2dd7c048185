// The values of text formats, among which GDAL reads any word as 0.
#pragma once

#include <string>

namespace tidemark::flood {

// Throws std::runtime_error with the line if a value is not a number. `format` is the short name of
// GDAL's driver; the function does nothing for a binary format.
void check_text_values(const std::string& path, const std::string& format);

}  // namespace tidemark::flood
