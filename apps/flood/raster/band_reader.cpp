#include "flood/raster/band_reader.h"

#include <algorithm>

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

// GDAL prints the attributes of a variable with single precision in that precision.
// Packed integers can be valid directly beside the fill value, so they need `is_exact`.
bool is_equal_value(double left, double right, bool is_exact) {
  if (is_exact) return left == right;
  return ARE_REAL_EQUAL(static_cast<float>(left), static_cast<float>(right));
}

bool is_zarr_band(GDALRasterBand& band) {
  return EQUAL(band.GetDataset()->GetDriverName(), "Zarr");
}

// GDAL ignores missing_value if a netCDF variable also has a _FillValue, and both in Zarr.
std::vector<double> list_missing_values(GDALRasterBand& band) {
  std::vector<double> values = read_numeric_attribute(band, "missing_value");
  if (is_zarr_band(band)) {
    std::ranges::copy(read_numeric_attribute(band, "_FillValue"), std::back_inserter(values));
  }
  return values;
}

}  // namespace

BandReader::BandReader(std::string path, GDALRasterBand& band, const Opener& open_again,
                       const SourceReplacer& replace_source)
    : path_(std::move(path)),
      type_(band.GetRasterDataType()),
      is_packed_(GDALDataTypeIsInteger(type_) != 0 && band.GetScale() != 1),
      is_signed_byte_(
          type_ == GDT_Byte &&
          EQUAL(CSLFetchNameValueDef(band.GetMetadata("IMAGE_STRUCTURE"), "PIXELTYPE", ""),
                "SIGNEDBYTE")),
      ignores_unsigned_attribute_(
          (is_zarr_band(band) || GDALGetDataTypeSizeBits(type_) >= 32) &&
          GDALDataTypeIsInteger(type_) != 0 &&
          CPLTestBool(CSLFetchNameValueDef(band.GetMetadata(), "_Unsigned", "false"))),
      missing_values_(list_missing_values(band)),
      valid_range_(path_, band),
      copy_(valid_range_.is_misread_by_gdal()
                ? MosaicCopy{open_again(std::array<const char*, 2>{"HONOUR_VALID_RANGE=NO"}.data()),
                             true}
                : copy_mosaic(band, replace_source)),
      value_band_(&band) {
  if (copy_.dataset) {
    (copy_.has_values ? value_band_ : coverage_band_) =
        copy_.dataset->GetRasterBand(band.GetBand());
  }
  int has_no_data_value = 0;
  if (const double value = band.GetNoDataValue(&has_no_data_value); has_no_data_value != 0) {
    no_data_value_ = value;
  } else if (is_zarr_band(band)) {
    required_chunks_.emplace(band);
  }
  if (const int flags = band.GetMaskFlags(); flags != GMF_ALL_VALID && flags != GMF_NODATA) {
    mask_bands_.push_back(band.GetMaskBand());
  }
  // GDAL's mask omits an alpha band that has a signed or floating-point type.
  for (GDALRasterBand* other : band.GetDataset()->GetBands()) {
    if (other != &band && other->GetColorInterpretation() == GCI_AlphaBand) {
      mask_bands_.push_back(other);
    }
  }
}

bool BandReader::changes_values() const {
  return copy_.dataset || is_signed_byte_ || ignores_unsigned_attribute_ || required_chunks_ ||
         valid_range_.is_declared() || !mask_bands_.empty() ||
         !std::ranges::all_of(missing_values_, [this](double value) { return is_no_data(value); });
}

bool BandReader::is_no_data(double value) const {
  return no_data_value_ && is_equal_value(value, *no_data_value_, is_packed_);
}

std::vector<double> BandReader::read_cells(GDALRasterBand& band, int row, int first_column,
                                           size_t cell_count) const {
  std::vector<double> values(cell_count);
  const int width = static_cast<int>(cell_count);
  CPLErrorReset();
  const CPLErr error = band.RasterIO(GF_Read, first_column, row, width, 1, values.data(), width, 1,
                                     GDT_Float64, 0, 0, nullptr);
  // The GeoPackage driver succeeds after it has reported a damaged tile.
  require(error == CE_None && CPLGetLastErrorType() < CE_Failure, "cannot read '{}': {}", path_,
          CPLGetLastErrorMsg());
  return values;
}

double BandReader::convert_value(double value) const {
  if (std::isnan(value)) return value;
  if (copy_.has_values && GDALDataTypeIsInteger(type_) != 0) {
    // The copy of a mosaic has a floating-point type. A mosaic of bytes may have signed sources.
    value = std::round(value);
    if (type_ != GDT_Byte || value < INT8_MIN || value > 0) {
      value = GDALAdjustValueToDataType(type_, value, nullptr, nullptr);
    }
  }
  if (is_signed_byte_ && value > INT8_MAX && !is_no_data(value)) value -= UINT8_MAX + 1;
  if (is_no_data(value)) return value;
  const auto is_equal = [&](double missing_value) {
    return is_equal_value(value, missing_value, is_packed_);
  };
  if (std::ranges::any_of(missing_values_, is_equal)) return NAN;
  require(value >= 0 || !ignores_unsigned_attribute_,
          "'{}' has the attribute _Unsigned, but GDAL reads the value {}; store the variable with "
          "an unsigned type",
          path_, value);
  return valid_range_.contains_value(value) ? value : NAN;
}

void BandReader::read_row(int row, int first_column, std::span<double> values) const {
  if (required_chunks_) {
    required_chunks_->require_chunks(row, {first_column, first_column + std::ssize(values)});
  }
  std::ranges::copy(read_cells(*value_band_, row, first_column, values.size()), values.begin());
  const auto apply_mask = [&](GDALRasterBand& band, auto is_missing) {
    const std::vector<double> mask = read_cells(band, row, first_column, values.size());
    for (size_t index = 0; index < values.size(); ++index) {
      if (is_missing(mask[index])) values[index] = NAN;
    }
  };
  for (GDALRasterBand* band : mask_bands_) {
    apply_mask(*band, [](double mask) { return mask == 0; });
  }
  if (coverage_band_ != nullptr) {
    apply_mask(*coverage_band_, [](double value) { return std::isnan(value); });
  }
  for (double& value : values) value = convert_value(value);
}

}  // namespace tidemark::flood
