#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <cstring>

#include "flood/programs.h"
#include "flood/raster/raster_terrain.h"

namespace tidemark::test {
namespace {

using flood::Raster;
using flood::read_raster;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// A beach that rises toward the north, with one no-data cell.
constexpr const char* kBeach =
    "ncols 4\nnrows 5\nxllcorner 270\nyllcorner 59.975\ncellsize 0.01\nNODATA_value -9999\n"
    "9 9 9 9\n1 1 1 -9999\n-1 -1 -1 -1\n-5 -5 -5 -5\n-9 -8 -7 -6\n";

class Application : public testing::Test {
 protected:
  std::string write_input() const {
    write_file(get_path("input.prj"), "Projection GEOGRAPHIC\nDatum WGS84\nUnits DD\n");
    return write_input(kBeach);
  }
  std::string write_input(const std::string& contents) const {
    write_file(get_path("input.asc"), contents);
    return get_path("input.asc");
  }
  std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  Arguments build_flood_command(const Arguments& arguments) const {
    return build_command(
        "tidemark-flood",
        join_arguments({write_input(), "--output-directory", get_path("output")}, arguments));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(Application, ConvertsDegreesToMetres) {
  const flood::Geometry geometry = read_raster({write_input()}).geometry;
  EXPECT_NEAR(geometry.compute_cell_height_m(), 1112, 1);
  EXPECT_NEAR(geometry.compute_cell_width_m(), 556, 1);
}

// A virtual raster of one cell, 100 units wide, whose value is -250.
std::string describe_cell(const char* coordinate_system, const char* x, const char* y,
                          const char* unit = "m") {
  return fmt::format(
      "<VRTDataset rasterXSize='1' rasterYSize='1'><SRS>{}</SRS>"
      "<GeoTransform>{},100,0,{},0,-100</GeoTransform><VRTRasterBand dataType='Float32' band='1'>"
      "<Offset>-250</Offset><UnitType>{}</UnitType></VRTRasterBand></VRTDataset>",
      coordinate_system, x, y, unit);
}

TEST_F(Application, MeasuresProjectedCellsOnTheGround) {
  // UTM, Web Mercator and an equidistant cylindrical projection, at 60 degrees north.
  const std::vector<std::tuple<std::string, double, double>> cases = {
      {describe_cell("EPSG:32632", "500000", "6651411"), 100, 100},
      {describe_cell("EPSG:3857", "1000000", "8399738"), 50, 50},
      {describe_cell("EPSG:4087", "1000000", "6679169"), 50, 100}};
  for (const auto& [raster, width_m, height_m] : cases) {
    const flood::Geometry geometry = read_raster({write_input(raster)}).geometry;
    EXPECT_EQ(geometry.compute_cell_width_m(), width_m) << raster;
    EXPECT_EQ(geometry.compute_cell_height_m(), height_m) << raster;
  }
}

TEST_F(Application, ConvertsElevationsToMetresAndRefusesOtherAngularUnits) {
  for (const auto& [unit, expected] :
       {std::pair{"cm", -2.5F}, {"Millimetres", -0.25F}, {"ft", -76.2F}, {"meters", -250}}) {
    const std::string path = write_input(describe_cell("EPSG:32632", "500000", "6651411", unit));
    EXPECT_FLOAT_EQ(read_raster({path}).get_value(0, 0), expected) << unit;
  }
  EXPECT_THAT([&] { read_raster({write_input(describe_cell("EPSG:4807", "0", "50"))}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("not in degrees")));
}

TEST_F(Application, SelectsWindowInEitherLongitudeConvention) {
  for (const double west : {270.01, -89.99}) {
    const Raster raster = read_raster({write_input(), {{west, 59.975, west + 0.02, 59.995}}});
    EXPECT_THAT(raster.values, ElementsAre(-5, -5, -8, -7));
    EXPECT_NEAR(raster.geometry.west, west, 1e-9);
  }
}

TEST_F(Application, RequiresUnitsWhenAmbiguous) {
  const std::string path =
      write_input("NCOLS 2\r\nNROWS 1\r\nXLLCORNER 0\r\nYLLCORNER 0\r\nCELLSIZE 5\r\n-1.5 2\r\n");
  EXPECT_THAT([&] { read_raster({path}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("--units")));
  const Raster raster = read_raster({.path = path, .coordinate_unit = "metres"});
  EXPECT_EQ(raster.geometry.compute_cell_width_m(), 5);
  EXPECT_THAT(raster.values, ElementsAre(-1.5, 2));
}

TEST_F(Application, RejectsAsciiGridsThatGdalWouldMisread) {
  const std::string header = "ncols 2\nnrows 2\nxllcorner 5000\nyllcorner 0\ncellsize 5\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"-1 2\n3\n", "has 3 values"},
      {"-1 2 3\n4 5 6\n", "has 6 values"},
      {"-1 2\nNA 4\n", "line 7: 'NA' is not a number"},
      {"-1 2\n-9999 4\n", "elevation -9999 in row 2, column 1"}};
  for (const auto& [values, expected] : cases) {
    const std::string path = write_input(header + values);
    EXPECT_THAT([&] { read_raster({path}); },
                ThrowsMessage<std::runtime_error>(HasSubstr(expected)));
  }
  EXPECT_THAT(read_raster({write_input(header + "-1,5 2\n\n3 4e1")}).values,
              ElementsAre(-1.5, 2, 3, 40));
}

TEST_F(Application, FlipsSouthUpRaster) {
  const flood::Geometry south_up{
      .row_count = 2, .column_count = 1, .north = 5000, .cell_height = -10};
  flood::write_geotiff(get_path("input.tif"), {south_up, {-3, 4}});
  const Raster raster = read_raster({get_path("input.tif")});
  EXPECT_THAT(raster.values, ElementsAre(4, -3));
  EXPECT_EQ(raster.geometry.north, 5020);
}

TEST_F(Application, InterpolatesAndTreatsNoDataAsWall) {
  const flood::RasterTerrain terrain(read_raster({write_input()}), 2, 100);
  EXPECT_EQ(terrain.interpolate_elevation(2, 0), 3);
  EXPECT_EQ(terrain.interpolate_elevation(3, 5), 0.5);
  EXPECT_EQ(terrain.get_bed(3, 7), flood::kWallElevationM);
}

TEST_F(Application, FloodsBeachOnNodesLikeSerialRun) {
  const ProcessResult result =
      run_job({.command = build_flood_command({"--refine", "5", "--hours", "1", "--wind-speed", "0",
                                               "--layout", "tiles", "--compare-serial"})});
  ASSERT_EQ(result.exit_status, 0) << result;
  for (const char* text :
       {"identical, bit for bit", "Steps per hour", "(50%)", "max_flood_depth.png"}) {
    EXPECT_THAT(result.output, HasSubstr(text));
  }
  const Raster depth = read_raster({get_path("output/max_flood_depth.tif")});
  EXPECT_NEAR(depth.geometry.north, 60.025, 1e-9);
  EXPECT_EQ(depth.get_value(0, 2), 0);
  EXPECT_NEAR(depth.get_value(7, 2), 2, 0.5);  // A surge of 3 m over land at 1 m.
  EXPECT_TRUE(std::isnan(depth.get_value(7, 17)));
  EXPECT_TRUE(std::isnan(depth.get_value(22, 2)));
  EXPECT_EQ(read_file(get_path("output/max_flood_depth.png")).substr(1, 3), "PNG");
}

TEST_F(Application, RanksWithDifferentRastersAreRefused) {
  // The second edit also changes the number of steps.
  for (const auto& [original, edited] : {std::pair{"1 1 1", "1 6 1"}, {"-8", "-80"}}) {
    std::string text = kBeach;
    write_file(get_path("0.asc"), text);
    write_file(get_path("1.asc"), text.replace(text.find(original), std::strlen(original), edited));
    const ProcessResult result = run_program(
        join_arguments({get_tidemark_executable(), "run", "--nodes=2", "--workers=2", "--", "sh",
                        "-c", R"(exec "$@" "$0$TIDEMARK_RANK.asc")", get_path("")},
                       build_command("tidemark-flood", {"--units", "degrees", "--hours", "1"})));
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.error_output, HasSubstr("needs the same version of the raster"));
  }
}

TEST_F(Application, SummarizesWaveTankAndPrintsEachWarningOnce) {
  const std::string path = write_input(
      "ncols 2\nnrows 3\nxllcorner 0\nyllcorner 0\ncellsize 0.2\n1 1\n0.01 0.01\n-0.1 -0.1\n");
  const ProcessResult result =
      run_job({.command = build_command(
                   "tidemark-flood",
                   {path, "--units", "m", "--hours", "0.005", "--surge", "0.05", "--wind-speed",
                    "0", "--flood-threshold", "0.005", "--output-directory", get_path("output")})});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("cells of 0.2 x 0.2 m"));
  EXPECT_THAT(result.output, HasSubstr("Land: 0.08 m² flooded by 0.005 m or more, up to 0.04"));
  EXPECT_THAT(result.error_output, HasSubstr("--elevation-units metres"));
  EXPECT_EQ(result.error_output.find("--elevation-units"),
            result.error_output.rfind("--elevation-units"));
}

TEST_F(Application, NamesCauseOfBadInput) {
  const std::vector<std::pair<Arguments, std::string>> cases = {
      {{"--window", "10,10,11,11"}, "--window 10,10,11,11 is not inside"},
      {{"--window", "270.02,59.98,270.01,60"}, "WEST < EAST"},
      {{"--window", "270,60.015,270.04,60.025"}, "no sea"},
      {{"--surge", "nan"}, "--surge: nan"},
      {{"--refine", "0"}, "--refine: 0"},
      {{"--refine", "0x2"}, "--refine: '0x2' is not a decimal integer"},
      {{"--band", "010"}, "--band is 10"},
      {{"--units", "metres"}, "steps with cells of 0.01 m"}};
  for (const auto& [arguments, expected] : cases) {
    const ProcessResult result =
        run_program(build_flood_command(join_arguments(arguments, {"--serial"})));
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.error_output, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace tidemark::test
