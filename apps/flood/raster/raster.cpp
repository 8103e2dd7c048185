#include "flood/raster/raster.h"

#include <fmt/ranges.h>

#include <cmath>
#include <limits>

#include "flood/raster/band_reader.h"
#include "flood/raster/dataset_opener.h"
#include "flood/raster/elevation_decoder.h"
#include "flood/raster/gdal_scope.h"
#include "flood/raster/georeference.h"
#include "flood/raster/point_columns.h"
#include "flood/raster/source_driver.h"

namespace tidemark::flood {
namespace {

constexpr int64_t kMaxWindowCellCount = int64_t{1} << 30;
constexpr double kMaxElevationM = 12'000;
// In some units these are possible elevations, but they almost always mark missing cells.
constexpr std::array<double, 5> kCommonNoDataValues{-9999, -99'999, -32'767, -32'768, 32'767};

// Returns GDAL's name of the subdataset that --variable selects.
std::string select_variable(const RasterSource& source, GDALDataset& container) {
  constexpr size_t kMaxListedNameCount = 40;
  std::vector<std::string> names;
  while (const char* subdataset =
             CSLFetchNameValue(container.GetMetadata("SUBDATASETS"),
                               fmt::format("SUBDATASET_{}_NAME", names.size() + 1).c_str())) {
    const std::string_view text = subdataset;
    if (names.emplace_back(text.substr(text.rfind(':') + 1)) == source.variable) return subdataset;
  }
  require(!names.empty(), "'{}' has no two-dimensional variable", source.path);
  const size_t name_count = names.size();
  if (name_count > kMaxListedNameCount) {
    names.resize(kMaxListedNameCount);
    names.emplace_back("and others that gdalinfo lists");
  }
  throw std::runtime_error(fmt::format("'{}' has {} variables; pass --variable with one of {}",
                                       source.path, name_count, fmt::join(names, ", ")));
}

// Sets `name` to GDAL's name of the selected grid.
GDALDatasetUniquePtr open_dataset(const RasterSource& source, std::string& name) {
  GDALDatasetUniquePtr dataset = open_raster(name = source.path);
  if (dataset->GetRasterCount() == 0) return open_raster(name = select_variable(source, *dataset));
  const char* variable = dataset->GetRasterBand(1)->GetMetadataItem("NETCDF_VARNAME");
  require(source.variable.empty() || (variable != nullptr && source.variable == variable),
          "'{}' holds one grid, which is not named '{}'; omit --variable", source.path,
          source.variable);
  return dataset;
}

GDALRasterBand& select_band(const RasterSource& source, GDALDataset& dataset) {
  const int band_count = dataset.GetRasterCount();
  const int band_number = source.band_number.value_or(1);
  require(band_number >= 1 && band_number <= band_count, "--band is {}, but '{}' has {} bands",
          band_number, source.path, band_count);
  if (band_count > 1 && !source.band_number) {
    source.report_warning(
        fmt::format("'{}' has {} bands; using the default, --band 1", source.path, band_count));
  }
  return *dataset.GetRasterBand(band_number);
}

// The selected indices along one dimension of the file, and their offsets in Raster::values.
struct IndexMapping {
  Range file_indices;
  bool is_reversed;
  int64_t stride;

  IndexMapping(Range cells, int64_t cell_count, bool is_reversed, int64_t stride)
      : file_indices(is_reversed ? Range{cell_count - cells.end, cell_count - cells.begin} : cells),
        is_reversed(is_reversed),
        stride(stride) {}

  int64_t get_offset(int64_t file_index) const {
    return stride *
           (is_reversed ? file_indices.end - 1 - file_index : file_index - file_indices.begin);
  }
};

std::vector<float> read_elevations(const RasterSource& source, const BandReader& reader,
                                   const RasterAxes& axes, const Rectangle& cells,
                                   const ElevationDecoder& decoder) {
  IndexMapping rows(cells.rows, axes.y.cell_count, axes.y.spacing > 0, cells.columns.size());
  IndexMapping columns(cells.columns, axes.x.cell_count, axes.x.spacing < 0, 1);
  if (axes.is_transposed) std::swap(rows, columns);
  const int width = columns.file_indices.size();
  std::vector<float> elevations(cells.count_cells());
  std::vector<double> row_values(width);
  for (int64_t row = rows.file_indices.begin; row < rows.file_indices.end; ++row) {
    reader.read_row(row, columns.file_indices.begin, row_values);
    for (int index = 0; index < width; ++index) {
      const int64_t column = columns.file_indices.begin + index;
      const double value = row_values[index];
      const double elevation = reader.is_no_data(value) ? NAN : decoder.decode_value(value);
      const bool is_sentinel =
          !source.no_data_value && std::ranges::count(kCommonNoDataValues, value) > 0;
      require(std::isnan(elevation) || (std::abs(elevation) <= kMaxElevationM && !is_sentinel),
              "'{0}' has elevation {1} in row {2}, column {3}; pass --no-data={1} if it marks "
              "missing cells, or else {4}",
              source.path, value, row + 1, column + 1,
              is_sentinel ? "--no-data=nan" : "--elevation-units");
      elevations[rows.get_offset(row) + columns.get_offset(column)] = elevation;
    }
  }
  return elevations;
}

}  // namespace

void print_warning(const std::string& message) {
  fmt::print(stderr, "tidemark-flood: warning: {}\n", message);
}

Raster read_raster(const RasterSource& source) {
  const GdalScope scope(source.report_warning);
  // GDAL otherwise omits the vertical coordinate system of a GeoTIFF 1.0 file.
  const CPLConfigOptionSetter vertical_system("GTIFF_REPORT_COMPD_CS", "YES", false);
  std::string name;
  const GDALDatasetUniquePtr dataset = open_dataset(source, name);
  GDALRasterBand& band = select_band(source, *dataset);
  const RasterAxes axes = read_axes(source, *dataset);
  const DeclaredSystem declared_system = read_declared_system(*dataset);
  const OGRSpatialReference reference = read_coordinate_system(source, declared_system);
  check_coordinate_names(source, reference, source.path, *dataset);
  const auto [geometry, cells] = locate_cells(source, axes, reference);
  require(cells.count_cells() <= kMaxWindowCellCount,
          "{} cells of '{}' are selected and the limit is {}; pass a smaller --window",
          cells.count_cells(), source.path, kMaxWindowCellCount);
  // A horizontal system in --crs leaves the file's vertical one in force.
  const bool keeps_vertical_system =
      reference.GetAxesCount() < 3 && declared_system.reference.IsVertical() != 0;
  const ElevationDecoder decoder(source, band,
                                 keeps_vertical_system ? declared_system.reference : reference);
  SourceDriver driver([&](const MosaicSource& mosaic_source, GDALRasterBand& source_band) {
    const std::string& source_name = mosaic_source.name;
    decoder.check_mosaic_source(source_name, source_band);
    check_source_axes(source, reference, source_name, *source_band.GetDataset(),
                      mosaic_source.is_geolocated);
    check_coordinate_names(source, reference, source_name, *source_band.GetDataset());
  });
  Raster raster{geometry};
  driver.run_action([&, &cells = cells] {
    const BandReader reader(source.path, band, std::bind_front(open_raster, name),
                            driver.get_replacer());
    raster.values = read_elevations(source, reader, axes, cells, decoder);
  });
  return raster;
}

void write_geotiff(const std::string& path, const Raster& raster) {
  const GdalScope scope(print_warning);
  const Geometry& geometry = raster.geometry;
  const int width = geometry.column_count;
  const int height = geometry.row_count;
  const std::array<const char*, 3> options{"COMPRESS=DEFLATE", "BIGTIFF=IF_SAFER", nullptr};
  GDALDatasetUniquePtr dataset(GetGDALDriverManager()->GetDriverByName("GTiff")->Create(
      path.c_str(), width, height, 1, GDT_Float32, const_cast<char**>(options.data())));
  require(dataset != nullptr, "cannot create '{}': {}", path, CPLGetLastErrorMsg());
  // Create() opens the file that it replaces, and sets an error if that one is incomplete.
  CPLErrorReset();
  std::array<double, 6> transform{geometry.west,        geometry.cell_width, 0, geometry.north, 0,
                                  -geometry.cell_height};
  dataset->SetGeoTransform(transform.data());
  const bool assumes_wgs84 = geometry.is_geographic && geometry.coordinate_system.empty();
  dataset->SetProjection(assumes_wgs84 ? SRS_WKT_WGS84_LAT_LONG
                                       : geometry.coordinate_system.c_str());
  GDALRasterBand& band = *dataset->GetRasterBand(1);
  band.SetNoDataValue(std::numeric_limits<double>::quiet_NaN());
  band.SetUnitType("m");
  const CPLErr error =
      band.RasterIO(GF_Write, 0, 0, width, height, const_cast<float*>(raster.values.data()), width,
                    height, GDT_Float32, 0, 0, nullptr);
  dataset.reset();
  require(error == CE_None && CPLGetLastErrorType() < CE_Failure, "cannot write '{}': {}", path,
          CPLGetLastErrorMsg());
}

}  // namespace tidemark::flood
