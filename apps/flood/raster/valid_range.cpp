#include "flood/raster/valid_range.h"

#include <cfloat>

#include "flood/raster/array_variable.h"
#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

// Only GDAL's multidimensional interface has the types of attributes.
GDALDataType read_limit_type(GDALRasterBand& band) {
  const CPLErrorHandlerPusher handler(CPLQuietErrorHandler);
  const auto [container, variable] = open_array_variable(*band.GetDataset());
  if (!variable) return GDT_Unknown;
  for (const char* attribute_name : {"valid_range", "valid_min", "valid_max"}) {
    if (const auto attribute = variable->GetAttribute(attribute_name)) {
      return attribute->GetDataType().GetNumericDataType();
    }
  }
  return GDT_Unknown;
}

}  // namespace

std::vector<double> read_numeric_attribute(GDALRasterBand& band, const char* name) {
  const CPLStringList tokens(
      CSLTokenizeString2(CSLFetchNameValueDef(band.GetMetadata(), name, ""), "{,}", 0));
  std::vector<double> numbers;
  for (int index = 0; index < tokens.size(); ++index) {
    if (CPLGetValueType(tokens[index]) == CPL_VALUE_STRING) continue;
    numbers.push_back(CPLAtof(tokens[index]));
  }
  return numbers;
}

ValidRange::ValidRange(std::string path, GDALRasterBand& band)
    : path_(std::move(path)), scale_(band.GetScale()), offset_(band.GetOffset()) {
  for (const double limit : read_numeric_attribute(band, "valid_min")) min_value_ = limit;
  for (const double limit : read_numeric_attribute(band, "valid_max")) max_value_ = limit;
  // GDAL has applied valid_range to a file that it has converted from netCDF.
  const bool is_netcdf = EQUAL(band.GetDataset()->GetDriverName(), "netCDF");
  const bool is_array = is_netcdf || EQUAL(band.GetDataset()->GetDriverName(), "Zarr");
  if (const auto limits = read_numeric_attribute(band, "valid_range");
      is_array && limits.size() == 2) {
    min_value_ = limits[0];
    max_value_ = limits[1];
  }
  const GDALDataType type = band.GetRasterDataType();
  if (!is_declared() || GDALDataTypeIsInteger(type) == 0) return;
  const GDALDataType limit_type = read_limit_type(band);
  // The maximum of a 16-bit or wider type is no elevation in any unit.
  const bool has_stored_maximum =
      type != GDT_Byte && max_value_ == GDALAdjustValueToDataType(type, DBL_MAX, nullptr, nullptr);
  if (GDALDataTypeIsFloating(limit_type) != 0 && !has_stored_maximum) {
    limit_kind_ = LimitKind::unpacked;
    is_misread_by_gdal_ = is_netcdf && (scale_ != 1 || offset_ != 0);
    return;
  }
  if (limit_type == GDT_Unknown) limit_kind_ = LimitKind::unknown;
  // A classic netCDF file has only signed types, also for the limits.
  if (!EQUAL(CSLFetchNameValueDef(band.GetMetadata(), "_Unsigned", ""), "true")) return;
  for (double* limit : {&min_value_, &max_value_}) {
    if (*limit >= 0 || std::isinf(*limit)) continue;
    *limit += std::ldexp(1, 8 * GDALGetDataTypeSizeBytes(type));
    is_misread_by_gdal_ = is_netcdf;
  }
}

// GDAL prints the attributes of a variable with single precision in that precision.
bool ValidRange::is_within_limits(double value) const {
  return static_cast<float>(value) >= static_cast<float>(min_value_) &&
         static_cast<float>(value) <= static_cast<float>(max_value_);
}

bool ValidRange::contains_value(double stored_value) const {
  if (limit_kind_ == LimitKind::stored) return is_within_limits(stored_value);
  const double unpacked_value = stored_value * scale_ + offset_;
  require(limit_kind_ == LimitKind::unpacked ||
              is_within_limits(stored_value) == is_within_limits(unpacked_value),
          "'{}' has valid_min {} and valid_max {}, but does not say whether they apply to the "
          "stored value {} or to its unpacked value {:g}; use the original netCDF file, or remove "
          "these attributes",
          path_, min_value_, max_value_, stored_value, unpacked_value);
  return is_within_limits(unpacked_value);
}

}  // namespace tidemark::flood
