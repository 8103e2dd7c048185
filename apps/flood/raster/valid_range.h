// The attributes valid_min, valid_max and valid_range of the CF conventions.
#pragma once

#include <gdal_priv.h>

#include <cmath>
#include <string>

namespace tidemark::flood {

// The limits of packed integers are stored values if they have an integer type or end at the
// maximum of the stored type, and otherwise unpacked ones. Only netCDF and Zarr record that type.
class ValidRange {
 public:
  ValidRange(std::string path, GDALRasterBand& band);

  bool is_declared() const { return min_value_ != -HUGE_VAL || max_value_ != HUGE_VAL; }
  // Whether GDAL's netCDF driver would discard valid cells.
  bool is_misread_by_gdal() const { return is_misread_by_gdal_; }
  // Throws std::runtime_error if the answer depends on the unknown type of the limits.
  bool contains_value(double stored_value) const;

 private:
  enum class LimitKind { stored, unpacked, unknown };

  bool is_within_limits(double value) const;

  std::string path_;
  double scale_;
  double offset_;
  double min_value_ = -HUGE_VAL;
  double max_value_ = HUGE_VAL;
  LimitKind limit_kind_ = LimitKind::stored;
  bool is_misread_by_gdal_ = false;
};

// The numbers of a band's attribute, such as "{-200,200}".
std::vector<double> read_numeric_attribute(GDALRasterBand& band, const char* name);

}  // namespace tidemark::flood
