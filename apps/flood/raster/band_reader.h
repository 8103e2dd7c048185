#pragma once

#include <gdal_priv.h>

#include <span>

#include "flood/raster/mosaic.h"
#include "flood/raster/valid_range.h"
#include "flood/raster/zarr_chunks.h"

namespace tidemark::flood {

// Reads the stored values of a band, with NaN for the cells that its mask, its alpha band, its
// attributes or the gaps of a mosaic mark as missing. The no-data value is kept, because a mosaic
// can override that of its source. All functions throw std::runtime_error.
class BandReader {
 public:
  // Opens the band's dataset again, with further options.
  using Opener = std::function<GDALDatasetUniquePtr(CSLConstList open_options)>;

  // `band` must outlive the object.
  BandReader(std::string path, GDALRasterBand& band, const Opener& open_again,
             const SourceReplacer& replace_source);

  // Whether read_row() can give other values than GDAL, or refuse those of GDAL.
  bool changes_values() const;
  bool is_no_data(double value) const;
  void read_row(int row, int first_column, std::span<double> values) const;

 private:
  std::vector<double> read_cells(GDALRasterBand& band, int row, int first_column,
                                 size_t cell_count) const;
  double convert_value(double value) const;

  std::string path_;
  GDALDataType type_;
  bool is_packed_;
  // GDAL before 3.7 has no such type.
  bool is_signed_byte_;
  bool ignores_unsigned_attribute_;
  std::optional<double> no_data_value_;
  std::vector<double> missing_values_;
  ValidRange valid_range_;
  std::optional<ZarrChunks> required_chunks_;
  MosaicCopy copy_;
  GDALRasterBand* value_band_;
  // A cell is missing where one of the first is 0, or the second is NaN.
  std::vector<GDALRasterBand*> mask_bands_;
  GDALRasterBand* coverage_band_ = nullptr;
};

}  // namespace tidemark::flood
