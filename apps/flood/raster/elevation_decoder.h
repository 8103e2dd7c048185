// Converts a band's stored values to elevations.
#pragma once

#include <gdal_priv.h>

#include "flood/raster/raster.h"

namespace tidemark::flood {

// Applies the scale, offset, unit and direction that the band, the vertical coordinate system
// and the options declare. Options take precedence over the file.
class ElevationDecoder {
 public:
  // `source` must outlive the object. `reference` may be empty. Throws std::runtime_error if the
  // scale, the unit or the direction is unknown, ambiguous or declared inconsistently.
  ElevationDecoder(const RasterSource& source, GDALRasterBand& band,
                   const OGRSpatialReference& reference);

  // Returns metres, positive up, or NaN for NaN and for the value of --no-data.
  double decode_value(double stored_value) const;

  // Throws std::runtime_error if a source of a mosaic declares another scale, unit or direction. A
  // mosaic does not repeat the attributes of its sources, and may or may not rescale their values.
  void check_mosaic_source(const std::string& name, GDALRasterBand& band) const;

 private:
  const RasterSource& source_;
  // These are empty if neither an option nor the file declares them.
  std::optional<double> sign_;
  std::optional<double> metres_per_value_;
  Packing packing_;
  double scale_;
  double offset_;
};

}  // namespace tidemark::flood
