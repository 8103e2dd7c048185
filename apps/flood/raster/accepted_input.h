// The closed lists of the formats and attributes whose meaning is known. Any other input needs
// options that state its meaning.
#pragma once

#include <gdal_priv.h>

#include "flood/raster/raster.h"

namespace tidemark::flood {

// Checks `band` of the file `path`, which is that of `source` or a source of its mosaic. Throws
// std::runtime_error if the options of `source` do not state what the file leaves ambiguous.
void check_accepted_input(const RasterSource& source, const std::string& path,
                          GDALRasterBand& band);

}  // namespace tidemark::flood
