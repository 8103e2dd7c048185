// A file is read alike on its own, and as a source at each level of a VRT.
#include <fmt/format.h>

#include "flood/application/raster_files.h"

namespace tidemark::test {
namespace {

using testing::ElementsAre;
using testing::IsNan;

// Runs gdalwarp.
std::string warp_raster(const std::string& input_path, const std::string& output_name,
                        const char* arguments) {
  std::string path = std::filesystem::path(input_path).replace_filename(output_name);
  const GDALDatasetUniquePtr input(GDALDataset::Open(input_path.c_str()));
  GDALDatasetH handle = input.get();
  GDALWarpAppOptions* options =
      GDALWarpAppOptionsNew(CPLStringList(CSLTokenizeString(arguments)).List(), nullptr);
  GDALClose(GDALWarp(path.c_str(), nullptr, 1, &handle, options, nullptr));
  GDALWarpAppOptionsFree(options);
  return path;
}

// Returns `path`, a mosaic of it, a mosaic of that mosaic, and a warped VRT of the latter.
std::vector<std::string> build_levels(const std::string& path) {
  const std::string inner_path = build_mosaic({path}, "inner.vrt");
  const std::string outer_path = build_mosaic({inner_path}, "outer.vrt");
  return {path, inner_path, outer_path, warp_raster(outer_path, "warped.vrt", "-of VRT")};
}

void expect_values(const std::string& path, const testing::Matcher<std::vector<float>>& matcher) {
  for (const std::string& level_path : build_levels(path)) {
    EXPECT_THAT(flood::read_raster({.path = level_path, .coordinate_unit = "m"}).values, matcher)
        << level_path;
  }
}

void expect_refusals(const std::vector<std::string>& paths, const std::string& expected) {
  for (const std::string& path : paths) {
    SCOPED_TRACE(path);
    expect_refusal({.path = path, .coordinate_unit = "m"}, expected);
  }
}

class RasterSources : public NetcdfFile {
 protected:
  std::string write_tile(const std::string& name, const std::string& arguments) {
    return translate_raster(write_input(), name, ("-a_nodata none " + arguments).c_str());
  }
  std::string write_text(const std::string& name, const std::string& text) const {
    write_file(directory.get_path() / name, text);
    return directory.get_path() / name;
  }
  // `line_format` receives x, y and the elevations 1, 2.5, 3 and 4.
  std::string write_points(std::string header, const std::string& line_format) const {
    for (const auto& [x, y, z] :
         {std::tuple{1000, 2010, 1.0}, {1010, 2010, 2.5}, {1000, 2000, 3.0}, {1010, 2000, 4.0}}) {
      header.append("\n").append(fmt::format(fmt::runtime(line_format), x, y, z));
    }
    return write_text("points.csv", header + "\n");
  }
};

TEST_F(RasterSources, GapIsMissingAndShowsAnEarlierSource) {
  const std::string mosaic = build_mosaic(
      {write_tile("north.tif", "-srcwin 0 0 3 1"), write_tile("south.tif", "-srcwin 1 1 1 1")});
  expect_values(mosaic, ElementsAre(1, 2, 3, IsNan(), 5, IsNan()));
  expect_values(build_mosaic({write_tile("west.tif", "-srcwin 0 0 2 2"), mosaic}, "overlay.vrt"),
                ElementsAre(1, 2, 3, 4, 5, IsNan()));
}

TEST_F(RasterSources, CellsOutsideTheSourceOfAWarpAreMissing) {
  const std::string tile = write_tile("tile.tif", "-srcwin 0 0 2 1");
  for (const auto& [name, format] : {std::pair{"wide.vrt", "-of VRT"},
                                     {"alpha.vrt", "-of VRT -dstalpha"},
                                     {"alpha.tif", "-dstalpha"}}) {
    const std::string arguments = fmt::format("{} -te 9.5 60 12.5 61 -tr 1 1", format);
    expect_values(warp_raster(tile, name, arguments.c_str()), ElementsAre(1, 2, IsNan()));
  }
}

TEST_F(RasterSources, UnitOrDirectionThatOnlyASourceDeclaresIsRefused) {
  for (const auto& [name, text, expected] :
       {std::tuple{"units", "ft", "differ in unit"}, {"positive", "down", "differ in direction"}}) {
    bed.text_attributes = {{name, text}};
    const std::vector<std::string> paths = build_levels(write_input());
    expect_refusals({paths.begin() + 1, paths.end()}, expected);
  }
}

TEST_F(RasterSources, SignedBytesStayNegative) {
  bed.type = NC_BYTE;
  bed.values = {4, 5, 6, -100, -2, 3};
  expect_values(write_input(), ElementsAre(-100, -2, 3, 4, 5, 6));
}

TEST_F(RasterSources, TypeOfTheValidRangeDecidesWhetherItIsPacked) {
  bed.type = NC_SHORT;
  bed.values = {4, 5, 6, 1, 2, 30};
  bed.numeric_attributes = {{"scale_factor", 0.5}, {"valid_min", -4}, {"valid_max", 4}};
  expect_values(write_input(), ElementsAre(0.5, 1, IsNan(), 2, 2.5, 3));
  expect_refusals({translate_raster(write_input(), "copy.vrt", "")}, "does not say whether");
  bed.limit_type = NC_SHORT;
  expect_values(write_input(), ElementsAre(0.5, 1, IsNan(), 2, IsNan(), IsNan()));
}

TEST_F(RasterSources, LimitOfAnUnsignedVariableIsUnsigned) {
  bed.type = bed.limit_type = NC_SHORT;
  bed.values = {4, 5, 6, 1, 2, -1};
  bed.text_attributes["_Unsigned"] = "true";
  bed.numeric_attributes = {{"valid_max", -6}};
  expect_values(write_input(), ElementsAre(1, 2, IsNan(), 4, 5, 6));
}

TEST_F(RasterSources, MissingValueBesideAFillValueIsMissing) {
  bed.numeric_attributes = {{"_FillValue", 2}, {"missing_value", 3}};
  expect_values(write_input(), ElementsAre(1, IsNan(), IsNan(), 4, 5, 6));
}

TEST_F(RasterSources, TruncatedRawFileIsRefused) {
  const std::string path = write_tile("raw.dat", "-of ENVI");
  expect_values(path, ElementsAre(1, 2, 3, 4, 5, 6));
  std::vector<std::string> paths = build_levels(path);
  paths.push_back(write_text(
      "raw.vrt",
      "<VRTDataset rasterXSize='3' rasterYSize='2'><GeoTransform>0,1,0,0,0,-1</GeoTransform>"
      "<VRTRasterBand band='1' dataType='Float64' subClass='VRTRawRasterBand'>"
      "<SourceFilename relativeToVRT='1'>raw.dat</SourceFilename></VRTRasterBand></VRTDataset>"));
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  expect_refusals(paths, "raw.dat' is truncated");
}

TEST_F(RasterSources, MissingZarrChunkIsRefusedWithinTheWindow) {
  for (const auto& [name, options, key] : {std::tuple{"flat.zarr", "", "/1.1"},
                                           {"nested.zarr", "-co DIM_SEPARATOR=/", "/1/1"},
                                           {"version3.zarr", "-co FORMAT=ZARR_V3", "1/1"}}) {
    const std::string path =
        translate_raster(write_tile("tile.tif", "-ot Int16 -a_srs EPSG:4326"), name,
                         fmt::format("-of Zarr -co BLOCKSIZE=1,2 {}", options).c_str());
    expect_values(path, ElementsAre(1, 2, 3, 4, 5, 6));
    const std::vector<std::string> paths = build_levels(path);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
      if (entry.path().string().ends_with(key)) std::filesystem::remove(entry);
    }
    expect_refusals(paths, fmt::format("{}' is missing", key));
    EXPECT_THAT(flood::read_raster({path, {{9.6, 59.1, 11.4, 60.9}}}).values,
                ElementsAre(1, 2, 4, 5));
    // A VRT's source is read in blocks that are wider than this raster.
    EXPECT_THAT(flood::read_raster({paths[2], {{9.6, 60.1, 12.4, 60.9}}}).values,
                ElementsAre(1, 2, 3));
  }
}

TEST_F(RasterSources, MissingZarrChunkIsRefusedOnlyInItsSlices) {
  const std::string path =
      translate_raster(write_tile("tile.tif", "-a_srs EPSG:4326"), "bed.zarr", "-of Zarr");
  std::filesystem::remove(path + "/.zmetadata");
  write_text("bed.zarr/bed/.zattrs", R"({"_ARRAY_DIMENSIONS": ["time", "Y", "X"]})");
  write_text("bed.zarr/bed/.zarray",
             R"({"zarr_format": 2, "shape": [4, 2, 3], "chunks": [2, 2, 3], "dtype": "|u1",)"
             R"( "fill_value": null, "order": "C", "compressor": null, "filters": null})");
  write_text("bed.zarr/bed/1.0.0", std::string(12, 7));
  const auto select_slice = [&](int index) {
    return flood::RasterSource{.path = fmt::format("ZARR:\"{}\":/bed:{}", path, index),
                               .coordinate_unit = "m"};
  };
  EXPECT_THAT(flood::read_raster(select_slice(3)).values, testing::Each(7));
  expect_refusal(select_slice(1), "0.0.0' is missing");
}

TEST_F(RasterSources, PointThatGdalSplitsDifferentlyIsRefused) {
  for (const auto& [header, line_format] : {std::pair{"x,y,cover,z", "{:d}.0,{},salt marsh,{}"},
                                            {"x,y,cover,z", R"({:d}.0,{},"salt marsh",{})"},
                                            {"x,y,zones,z", R"({},{},"6,7,8",{})"},
                                            {"x;y;cover;z", "{};{};zone 7;{}"},
                                            {"x\ty\tcover\tz", "{}\t{}\tzone 7\t{}"},
                                            {"x,y,land use,z,change", "{},{},7,{},8"},
                                            {"x y land use z change", "{} {} 7 {} 8"},
                                            {"x,y,z", "{}, {}, {}"}}) {
    SCOPED_TRACE(line_format);
    expect_refusals(build_levels(write_points(header, line_format)), "points.csv', line ");
  }
}

TEST_F(RasterSources, AmbiguousColumnIsRefused) {
  for (const char* header : {"x,y,z,height", "x,y,elevation,altitude", "x,y,z,Z"}) {
    expect_refusals(build_levels(write_points(header, "{},{},{},7")), "either may be z");
  }
  expect_refusals(build_levels(write_points("x,y,z,northness", "{0},{1},{2},-{1}")),
                  "either may be y");
  for (const char* header : {"lon,northing,easting,lat,z", "lon,lat,easting.sd,northing.sd,z",
                             "easting,northing,lon,lat,z", "x,y,lon,lat,z"}) {
    expect_refusals(build_levels(write_points(header, "7,8,{},{},{}")), "either may be x");
  }
}

TEST_F(RasterSources, FurtherColumnsThatShiftNothingAreIgnored) {
  for (const auto& [header, line_format] : {std::pair{"x,y,z,cover", "{:d}.0,{},{},salt marsh"},
                                            {R"(x,y,"land use",z)", "{},{},marsh,{}"},
                                            {"x,y,height,z", "{},{},7,{}"},
                                            {"lon,lat,easting,northing,z", "7,8,{},{},{}"},
                                            {"x,y,id,z", "{},{},7,{},"},
                                            {"x;y;id;z;", "{};{};7;{}"},
                                            {"x\ty\tid\tz\tnote", "{}\t{}\t7\t{}\t"},
                                            {"x\ty\tid\tz\tland use", "{}\t{}\t7\t{}\t8"},
                                            {"x,y,z,depth", "{},{},{},7"}}) {
    SCOPED_TRACE(header);
    expect_values(write_points(header, line_format), ElementsAre(1, 2.5, 3, 4));
  }
}

TEST_F(RasterSources, WordAmongTextValuesIsRefused) {
  // GDAL identifies a format by the first kilobyte.
  std::string points = "x,y,z\n";
  for (int index = 0; index < 200; ++index) {
    points += fmt::format("{},{},1.5\n", index % 2, 200 - index / 2);
  }
  for (const auto& [name, text] :
       {std::pair<const char*, std::string>{"points.csv", points + "0,100,1.5\n1,100,{}\n"},
        {"grid.asc", "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 1\n1.5 2\n3 {}\n"},
        {"grass.txt", "north: 2\nsouth: 0\neast: 2\nwest: 0\nrows: 2\ncols: 2\n1.5 2\n3 {}\n"},
        {"surfer.grd", "DSAA\n2 2\n0 1\n0 1\n1 4\n1.5 2\n3 {}\n"}}) {
    const std::string path = write_text(name, fmt::format(fmt::runtime(text), "4"));
    expect_values(path, testing::Contains(4));
    const std::vector<std::string> paths = build_levels(path);
    write_text(name, fmt::format(fmt::runtime(text), "NA"));
    expect_refusals(paths, "'NA' is not a number");
  }
}

TEST_F(RasterSources, OmittedPointIsMissingBesideAnyMarker) {
  for (const std::string marker : {"NaN", "-99999"}) {
    const std::string path =
        write_text("points.xyz", "x y z\n1000 2010 " + marker +
                                     "\n1010 2010 2\n1020 2010 3\n1000 2000 0\n1020 2000 6.5\n");
    for (const std::string& level_path : build_levels(path)) {
      EXPECT_THAT(flood::read_raster({.path = level_path, .no_data_value = -99999}).values,
                  ElementsAre(IsNan(), 2, 3, 0, IsNan(), 6.5))
          << level_path;
    }
  }
}

TEST_F(RasterSources, EmptyColumnIsOmittedOnlyBetweenAreasThatNarrow) {
  const std::string first_row = "x y z\n1000 2010 1\n1010 2010 2\n1030 2010 3\n1040 2010 4\n";
  expect_values(write_text("points.xyz", first_row + "1000 2000 5\n1040 2000 6.5\n"),
                ElementsAre(1, 2, IsNan(), 3, 4, 5, IsNan(), IsNan(), IsNan(), 6.5));
  for (const std::string x : {"1010", "1030"}) {
    const std::string points =
        fmt::format("{}1000 2000 5\n{} 2000 6\n1040 2000 6.5\n", first_row, x);
    expect_refusals({write_text("points.xyz", points)}, "not evenly spaced");
  }
}

TEST_F(RasterSources, PointListThatEndsInsideRowIsRefused) {
  const std::string points =
      "x y z\n1000 2010 1\n1010 2010 2\n1020 2010 3\n1000 2000 4\n1010 2000 5.5\n";
  expect_refusals(build_levels(write_text("points.xyz", points)), "truncated");
  expect_values(write_text("points.xyz", points + "1020 2000 NaN\n"),
                ElementsAre(1, 2, 3, 4, 5.5, IsNan()));
}

TEST_F(RasterSources, ConvertedIntegersWithTextualScaleFactorAreRefused) {
  bed.type = NC_SHORT;
  bed.text_attributes["scale_factor"] = "0.5";
  expect_refusals(build_levels(write_tile("packed.tif", "")), "scale_factor");
  bed.text_attributes.erase("scale_factor");
  bed.numeric_attributes = {{"scale_factor", 0.5}};
  flood::RasterSource source{.path = write_tile("tile.tif", ""), .coordinate_unit = "m"};
  EXPECT_THAT(flood::read_raster(source).values, ElementsAre(0.5, 1, 1.5, 2, 2.5, 3));
  // This file has the attributes of one whose textual scale_factor was not applied.
  source.path = write_tile("tile.tif", "-unscale -ot Float32");
  expect_refusal(source, "pass --scale");
  source.packing = flood::Packing{1, 0};
  EXPECT_THAT(flood::read_raster(source).values, ElementsAre(0.5, 1, 1.5, 2, 2.5, 3));
}

}  // namespace
}  // namespace tidemark::test
