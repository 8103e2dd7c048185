// What a raster file declares is applied, or the file is refused with the cause.
#include <fmt/format.h>

#include "flood/application/raster_files.h"

namespace tidemark::test {
namespace {

using flood::Raster;
using flood::RasterSource;
using flood::read_raster;
using testing::Contains;
using testing::ElementsAre;
using testing::FloatEq;
using testing::HasSubstr;
using testing::IsNan;

std::vector<std::string> collect_warnings(RasterSource source) {
  std::vector<std::string> warnings;
  source.report_warning = [&](const std::string& message) { warnings.push_back(message); };
  read_raster(source);
  return warnings;
}

TEST_F(NetcdfFile, AppliesEveryOrderAndDirectionOfAxes) {
  const Variable latitude = outer;
  const Variable longitude = inner;
  for (int variant = 0; variant < 16; ++variant) {
    SCOPED_TRACE(variant);
    const bool is_transposed = (variant & 1) != 0;
    outer = is_transposed ? longitude : latitude;
    inner = is_transposed ? latitude : longitude;
    if ((variant & 2) != 0) std::ranges::reverse(outer.values);
    if ((variant & 4) != 0) std::ranges::reverse(inner.values);
    bed.values.clear();
    for (const double first : outer.values) {
      for (const double second : inner.values) bed.values.push_back(first * second);
    }
    const std::string path = write_input((variant & 8) != 0 ? NC_NETCDF4 : NC_CLOBBER);
    const Raster raster = read_raster({path});
    EXPECT_THAT(raster.values, ElementsAre(605, 665.5, 726, 595, 654.5, 714));
    EXPECT_EQ(raster.geometry.west, 9.5);
    EXPECT_EQ(raster.geometry.north, 61);
    EXPECT_NEAR(raster.geometry.compute_cell_width_m(), 55'597, 1);
    EXPECT_THAT(read_raster({path, {{10.5, 59, 12.5, 60}}}).values, ElementsAre(654.5, 714));
  }
}

TEST_F(NetcdfFile, NegatesDepths) {
  for (const auto& [name, text] :
       {std::pair{"positive", "Down"}, {"standard_name", "sea_floor_depth_below_geoid"}}) {
    bed.text_attributes = {{name, text}};
    EXPECT_THAT(read_raster({write_input()}).values, ElementsAre(-1, -2, -3, -4, -5, -6)) << name;
  }
}

TEST_F(NetcdfFile, NegatesDepthsThatTheUnitOrAGlobalAttributeDeclares) {
  bed.text_attributes = {{"units", "m (positive down)"}};
  EXPECT_EQ(read_raster({write_input()}).values[0], -1);
  bed.text_attributes = {{"units", "m"}};
  global_attributes = {{"geospatial_vertical_positive", "down"}};
  EXPECT_EQ(read_raster({write_input()}).values[0], -1);
}

TEST_F(NetcdfFile, DefaultDirectionIsRefusedIfTheFileContradictsIt) {
  bed.text_attributes = {{"units", "m"}, {"long_name", "bed level (positive down)"}};
  expect_refusal({write_input()}, "--positive");
  bed.text_attributes = {{"units", "m"}};
  global_attributes = {{"positive", "down"}};
  expect_refusal({write_input()}, "--positive");
  bed.text_attributes = {{"units", "m"}, {"positive", "up"}};
  EXPECT_EQ(read_raster({write_input()}).values[0], 1);
}

TEST_F(NetcdfFile, DefaultUnitIsRefusedIfAGlobalAttributeContradictsIt) {
  bed.text_attributes = {};
  global_attributes = {{"geospatial_vertical_units", "feet"}};
  expect_refusal({write_input()}, "--elevation-units");
  global_attributes = {{"geospatial_vertical_units", "meters"}};
  EXPECT_EQ(read_raster({write_input()}).values[0], 1);
}

TEST_F(NetcdfFile, MosaicKeepsTheRowOrderOfItsTile) {
  const std::string mosaic = build_mosaic({write_input()});
  EXPECT_THAT(read_raster({.path = mosaic, .coordinate_unit = "degrees"}).values,
              ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(NetcdfFile, MosaicOfDepthsRequiresOption) {
  bed.text_attributes = {{"positive", "down"}};
  RasterSource source{.path = build_mosaic({write_input()}), .coordinate_unit = "degrees"};
  expect_refusal(source, "differ in direction");
  source.positive_direction = "down";
  EXPECT_EQ(read_raster(source).values[0], -1);
}

TEST_F(NetcdfFile, RefusesFileThatLacksItsLastByte) {
  const std::string path = write_input();
  const std::string mosaic = build_mosaic({path});
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  expect_refusal({path}, "is truncated");
  expect_refusal({mosaic}, "is truncated");
}

TEST_F(NetcdfFile, GapInMosaicIsMissing) {
  const std::string path = write_input();
  const std::string mosaic =
      build_mosaic({translate_raster(path, "north.tif", "-a_nodata none -srcwin 0 0 3 1"),
                    translate_raster(path, "south.tif", "-a_nodata none -srcwin 1 1 1 1")});
  EXPECT_THAT(read_raster({.path = mosaic, .coordinate_unit = "degrees"}).values,
              ElementsAre(1, 2, 3, IsNan(), 5, IsNan()));
}

TEST_F(NetcdfFile, ConvertedFormatsKeepTheirDirection) {
  const std::string path = write_input();
  const std::string depths =
      translate_raster(path, "depth.tif", "-a_srs EPSG:4326+5715 -co GEOTIFF_VERSION=1.0");
  EXPECT_EQ(read_raster({depths}).values[0], -1);
  EXPECT_EQ(read_raster({translate_raster(path, "survey.bag", "-a_srs EPSG:4326")}).values[0], 1);
}

TEST_F(NetcdfFile, RequiresOptionForContradictoryOrAmbiguousDirection) {
  bed.text_attributes = {{"positive", "up"}, {"standard_name", "sea_floor_depth_below_geoid"}};
  expect_refusal({write_input()}, "declares both positive=\"up\" and standard_name");
  bed.text_attributes = {{"standard_name", "bathymetry"}};
  expect_refusal({write_input()}, "calls its values 'bathymetry'");
  bed = {"depth", bed.values};
  expect_refusal({write_input()}, "calls its values 'depth'");
  EXPECT_EQ(read_raster({.path = write_input(), .positive_direction = "down"}).values[0], -1);
  EXPECT_EQ(read_raster({.path = write_input(), .positive_direction = "up"}).values[0], 1);
}

TEST_F(NetcdfFile, AppliesLengthUnitAndScaleOfCoordinates) {
  outer = {"y", {0, 0.05}, {{"units", "km"}}};
  inner = {"x", {0, 2, 4}, {{"units", "kilometres"}}, {{"scale_factor", 0.01}}};
  const flood::Geometry geometry = read_raster({write_input()}).geometry;
  EXPECT_DOUBLE_EQ(geometry.compute_cell_width_m(), 20);
  EXPECT_DOUBLE_EQ(geometry.compute_cell_height_m(), 50);
  // Web Mercator doubles distances at this northing.
  outer.values = {8400, 8401};
  EXPECT_EQ(read_raster({.path = write_input(), .coordinate_system = "EPSG:3857"})
                .geometry.compute_cell_height_m(),
            500);
}

TEST_F(NetcdfFile, RefusesUnusableCoordinatesAndUnits) {
  bed.text_attributes = {{"units", "m s-1"}};
  expect_refusal({write_input()}, "unit 'm s-1'");
  inner.values = {10, 10.001, 10.003};
  expect_refusal({write_input()}, "not evenly spaced: index 1 is 10.001 instead of 10.0015");
  inner = {"x", {0, 1, 2}, {{"units", "m"}}};
  expect_refusal({write_input()}, "has x in 'm' and y in 'degrees'");
  inner.name = "level";
  expect_refusal({write_input()}, "'j' and 'level'");
}

TEST_F(NetcdfFile, MasksEveryDeclaredMissingValue) {
  bed.numeric_attributes = {{"_FillValue", 2},
                            {"missing_value", 3},
                            {"valid_min", 1.5},
                            {"valid_max", 5},
                            {"scale_factor", 10}};
  EXPECT_THAT(read_raster({write_input()}).values,
              ElementsAre(IsNan(), IsNan(), IsNan(), 40, 50, IsNan()));
}

TEST_F(NetcdfFile, ListsAndSelectsVariables) {
  expect_refusal({.path = write_input(), .variable = "roughness"}, "not named 'roughness'");
  other_grids = {{"roughness", std::vector<double>(6, 0.025)}};
  expect_refusal({write_input()}, "pass --variable with one of roughness, bed");
  EXPECT_THAT(read_raster({.path = write_input(), .variable = "bed"}).values,
              ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(read_raster({"NETCDF:" + write_input() + ":bed"}).values[0], 1);
}

TEST_F(NetcdfFile, ForwardsWarningsOfGdal) {
  bed.numeric_attributes = {{"valid_range", 1}};
  std::swap(outer, inner);
  const std::string path = write_input();
  int file = 0;
  ASSERT_EQ(nc_open(path.c_str(), NC_WRITE, &file), NC_NOERR);
  nc_redef(file);
  nc_put_att_text(file, NC_GLOBAL, "Conventions", 6, "CF-1.6");
  nc_close(file);
  EXPECT_THAT(collect_warnings({path}), Contains(HasSubstr("GDAL: dimension")));
}

class AsciiGrid : public testing::Test {
 protected:
  static constexpr const char* kHeader =
      "ncols 2\nnrows 2\nxllcorner 500000\nyllcorner 3300000\ncellsize 100\n";

  std::string write_input(const std::string& values = "-100 0\n10 100\n",
                          const std::string& header = kHeader) const {
    write_file(directory.get_path() / "input.asc", header + values);
    return directory.get_path() / "input.asc";
  }
  void write_projection(const std::string& text) const {
    write_file(directory.get_path() / "input.prj", text);
  }

  TemporaryDirectory directory;
};

TEST_F(AsciiGrid, ReadsMissingCells) {
  for (const char* values :
       {"NaN -1\n2 nan\n", "nan\n-1\n2\n-NAN\n", " \n  NODATA_value -9\n-9 -1\n2 -9.0\n",
        "NODATA_value -3.4028235e38\n-3.4028234663852886e38 -1D0\n2 nan\n"}) {
    EXPECT_THAT(read_raster({write_input(values)}).values, ElementsAre(IsNan(), -1, 2, IsNan()))
        << values;
  }
}

TEST_F(AsciiGrid, RequiresOptionForUndeclaredNoDataValueInAnyUnit) {
  RasterSource source{.path = write_input("-9999 0\n0 0\n"), .elevation_unit = "cm"};
  expect_refusal(source, "--no-data=-9999");
  source.no_data_value = -9999;
  EXPECT_THAT(read_raster(source).values[0], IsNan());
  source.no_data_value = NAN;
  EXPECT_FLOAT_EQ(read_raster(source).values[0], -99.99F);
}

TEST_F(AsciiGrid, ReadsEveryFormOfOrigin) {
  for (const char* header :
       {"ncols 2\nnrows 2\nxlower 1005\nylower 2005\ncellsize 10\n",
        "ncols 2\nnrows 2\nxllcorner 1000\nyllcenter 2005\ndx 10\ndy 10\n",
        "2 mx\r\n2 my\r\n1.005D3 xlower\r\n2005 ylower\r\n10 cellsize\r\n-9999 nodata_value\r\n"}) {
    const Raster raster = read_raster({write_input("1 2\n3 4\n", header)});
    EXPECT_THAT(raster.values, ElementsAre(1, 2, 3, 4)) << header;
    EXPECT_EQ(raster.geometry.west, 1000) << header;
    EXPECT_EQ(raster.geometry.north, 2020) << header;
  }
}

TEST_F(AsciiGrid, NamesErrorsInHeader) {
  for (const auto& [lines, expected] :
       {std::pair{"ncols 3\nnrows 2\nxorigin 1000\n", "line 5: unknown header key 'xorigin'"},
        {"ncols 3\nnrows 2\n", "has no xllcorner"},
        {"ncols 3\nnrows 2\nxllcorner 1000\nxllcenter 1005\n", "gives xllcorner twice"},
        {"ncols 3\nnrows 2\nxllcorner 88W\n", "'88W', which is not a number"},
        {"ncols 3.5\nnrows 2\nxllcorner 1000\n", "ncols 3.5"},
        {"ncols 2\nnrows 3\nxllcorner 1000\n", "2 lines of 3 values"}}) {
    expect_refusal(
        {write_input("1 2 3\n4 5 6\n", std::string("cellsize 10\nyllcorner 0\n") + lines)},
        expected);
  }
}

TEST_F(AsciiGrid, RequiresUnitsForWaveTanksAndReportsDefaults) {
  const auto write_grid = [&](double west, double south, double cell_size) {
    return write_input("1 2\n3 4\n",
                       fmt::format("ncols 2\nnrows 2\nxllcorner {}\nyllcorner {}\ncellsize {}\n",
                                   west, south, cell_size));
  };
  expect_refusal({write_grid(0, 0, 0.002)}, "--units degrees or --units metres");
  expect_refusal({write_grid(33, -13, 0.02)}, "--units degrees or --units metres");
  EXPECT_THAT(collect_warnings({write_grid(-88, 30, 1.0 / 240)}),
              ElementsAre(HasSubstr("--units degrees"), HasSubstr("--elevation-units metres")));
  const RasterSource source{
      .path = write_grid(0, 0, 2), .coordinate_unit = "cm", .elevation_unit = "mm"};
  EXPECT_THAT(collect_warnings(source), ElementsAre());
  EXPECT_EQ(read_raster(source).geometry.compute_cell_width_m(), 0.02);
  EXPECT_FLOAT_EQ(read_raster(source).values[3], 0.004F);
}

TEST_F(AsciiGrid, AppliesUnitAndDirectionOfVerticalCoordinateSystem) {
  for (const float direction : {1, -1}) {
    write_projection(fmt::format(
        R"(GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137,298.257223563]],)"
        R"(PRIMEM["Greenwich",0],UNIT["Degree",0.0174532925199433]],VERTCS["Chart",)"
        R"(VDATUM["Chart"],PARAMETER["Direction",{}],UNIT["Foot_US",0.304800609601219]])",
        direction));
    const Raster raster = read_raster(
        {write_input("3937\n", "ncols 1\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\n")});
    EXPECT_THAT(raster.values, ElementsAre(FloatEq(direction * 1200)));
    EXPECT_THAT(raster.geometry.coordinate_system, testing::StartsWith("GEOGCS"));
  }
}

TEST_F(AsciiGrid, AppliesElevationUnitOfArcInfoProjection) {
  write_projection("Projection UTM\nZone 16\nDatum NAD83\nZunits FEET\nUnits METERS\n");
  EXPECT_FLOAT_EQ(read_raster({write_input()}).values[0], -30.48F);
}

TEST_F(AsciiGrid, RefusesUnusableCoordinateSystems) {
  write_projection("unknown\n");
  expect_refusal({write_input()}, "input.prj'; pass --crs");
  for (const auto& [coordinate_system, expected] :
       {std::pair{"unknown", "--crs 'unknown'"},
        {"EPSG:2236", "'US survey foot' and no elevation unit"},
        {"EPSG:2048", "axis that points west"}}) {
    expect_refusal({.path = write_input(), .coordinate_system = coordinate_system}, expected);
  }
  // EPSG:6358 is depth in US survey feet.
  EXPECT_FLOAT_EQ(
      read_raster({.path = write_input(), .coordinate_system = "EPSG:26916+6358"}).values[0],
      30.480061F);
}

TEST_F(AsciiGrid, SelectsBandOfVirtualRaster) {
  const std::string path = write_input(
      "",
      "<VRTDataset rasterXSize='1' rasterYSize='1'><GeoTransform>1000,5,0,0,0,-5</GeoTransform>"
      "<VRTRasterBand band='1'><Offset>1</Offset></VRTRasterBand>"
      "<VRTRasterBand band='2'><Offset>2</Offset></VRTRasterBand></VRTDataset>");
  EXPECT_THAT(collect_warnings({path}), Contains(HasSubstr("has 2 bands")));
  EXPECT_THAT(read_raster({.path = path, .band_number = 2}).values, ElementsAre(2));
  expect_refusal({.path = path, .band_number = 3}, "--band is 3");
}

}  // namespace
}  // namespace tidemark::test
