// Input outside the lists of accepted formats and attributes needs options that state its meaning.
#include "flood/application/raster_files.h"

namespace tidemark::test {
namespace {

using flood::Packing;
using flood::RasterSource;
using flood::read_raster;
using testing::ElementsAre;

class AcceptedInput : public NetcdfFile {
 protected:
  std::string convert_input(const std::string& name, const std::string& arguments) {
    return translate_raster(write_input(), name, ("-a_srs EPSG:4326 " + arguments).c_str());
  }

  static RasterSource state_meaning(const std::string& path, Packing packing) {
    return {.path = path, .elevation_unit = "m", .positive_direction = "up", .packing = packing};
  }
};

TEST_F(AcceptedInput, TextualScaleFactorNeedsTheOptionInEveryType) {
  bed.type = NC_SHORT;
  bed.text_attributes["scale_factor"] = "0.5";
  const std::string float_path = convert_input("float.tif", "-ot Float32");
  for (const std::string& path :
       {write_input(), convert_input("integer.tif", ""), float_path, build_mosaic({float_path})}) {
    SCOPED_TRACE(path);
    expect_refusal({path}, "scale_factor=\"0.5\"");
    EXPECT_THAT(read_raster({.path = path, .packing = Packing{0.5, -1}}).values,
                ElementsAre(-0.5, 0, 0.5, 1, 1.5, 2));
  }
}

TEST_F(AcceptedInput, ValidRangeWithUnappliedScaleIsRefusedDespiteTheOption) {
  bed.text_attributes["scale_factor"] = "0.5";
  bed.numeric_attributes["valid_max"] = 3;
  expect_refusal({.path = write_input(), .packing = Packing{0.5, 0}}, "remove the range");
}

TEST_F(AcceptedInput, AttributesOfTheWholeFileAreChecked) {
  bed.text_attributes.clear();
  expect_refusal({convert_input("scaled.tif", "-mo scale_factor=0.5")}, "pass --scale");
  expect_refusal({convert_input("feet.tif", "-mo units=ft")}, "pass --elevation-units");
  EXPECT_EQ(read_raster({convert_input("plain.tif", "-mo scale_factor=1.0")}).values[0], 1);
  global_attributes["add_offset"] = "-10";
  expect_refusal({write_input()}, "pass --scale");
}

TEST_F(AcceptedInput, GeoPackageThatLostItsAttributesNeedsAllOptions) {
  bed.type = NC_SHORT;
  bed.numeric_attributes["scale_factor"] = 0.5;
  const std::string path = convert_input("packed.gpkg", "");
  expect_refusal({path}, "has lost the variable's attributes");
  expect_refusal({.path = path, .packing = Packing{0.5, 0}}, "all of --scale");
  EXPECT_THAT(read_raster(state_meaning(path, {0.5, 0})).values,
              ElementsAre(0.5, 1, 1.5, 2, 2.5, 3));
}

TEST_F(AcceptedInput, GeoPackageIsRefusedOnlyIfALostAttributeCouldChangeItsValues) {
  bed.type = NC_FLOAT;
  bed.text_attributes = {{"units", "metres"}, {"positive", "up"}, {"long_name", "Elevation"}};
  EXPECT_EQ(read_raster({convert_input("plain.gpkg", "")}).values[0], 1);
  for (const auto& [name, text] :
       {std::pair{"positive", "down"}, {"units", "cm"}, {"long_name", "Water depth"}}) {
    bed.text_attributes = {{name, text}};
    expect_refusal({convert_input(std::string(name) + ".gpkg", "")}, std::string("bed#") + name);
  }
}

TEST_F(AcceptedInput, ConversionToZarrKeepsTheScaleButNotTheDirection) {
  bed.numeric_attributes = {{"scale_factor", 0.5}};
  EXPECT_EQ(read_raster({convert_input("packed.zarr", "-of Zarr")}).values[0], 0.5);
  bed.text_attributes["positive"] = "down";
  expect_refusal({convert_input("negated.zarr", "-of Zarr")}, "bed#positive=down");
}

TEST_F(AcceptedInput, ZmapWithMalformedNoDataValueIsRefused) {
  const std::string path = directory.get_path() / "terrain.dat";
  const auto write_grid = [&](const std::string& no_data_text) {
    write_file(path, "!\n@GRID FILE, GRID, 4\n5, " + no_data_text +
                         ", , 1, 1\n2, 2, 1000, 1020, 2000, 2020\n0.0, 0.0, 0.0\n@\n"
                         "  0.0  1.0\n  2.0  3.0\n");
  };
  write_grid("-99.0");
  EXPECT_THAT(read_raster({path}).values, ElementsAre(0, 2, 1, 3));
  write_grid("%.0-1g");
  expect_refusal({path}, "no-data value that is no number");
}

TEST_F(AcceptedInput, MosaicThatLacksTheScaleOfItsSourceNeedsTheOption) {
  const std::string tile_path = convert_input("packed.tif", "-a_scale 0.5");
  EXPECT_EQ(read_raster({build_mosaic({tile_path})}).values[0], 0.5);
  const std::string path = translate_raster(tile_path, "stored.vrt", "-a_scale 1");
  expect_refusal({path}, "lacks the scale 0.5");
  EXPECT_EQ(read_raster({.path = path, .packing = Packing{0.5, 0}}).values[0], 0.5);
}

TEST_F(AcceptedInput, UnlistedFormatNeedsAllOptions) {
  const std::string path = convert_input("terrain.rst", "-ot Float32");
  for (const std::string& input_path : {path, build_mosaic({path})}) {
    expect_refusal({input_path}, "has the format RST");
    EXPECT_THAT(read_raster(state_meaning(input_path, {})).values, ElementsAre(1, 2, 3, 4, 5, 6));
  }
}

TEST_F(AcceptedInput, SrtmTileNeedsNoOption) {
  const std::string path =
      convert_input("N60E010.hgt",
                    "-ot Int16 -outsize 1201 1201 -a_ullr 9.999583333333333 61.000416666666666 "
                    "11.000416666666666 59.999583333333333");
  EXPECT_EQ(read_raster({path}).values.back(), 6);
}

TEST_F(AcceptedInput, UnknownNumericAttributeNeedsTheOption) {
  bed.numeric_attributes = {{"actual_range", 6}, {"colorBarMinimum", -8000}};
  bed.text_attributes["sdn_uom_name"] = "Metres";
  EXPECT_EQ(read_raster({write_input()}).values[0], 1);
  bed.numeric_attributes["Slope"] = 0.5;
  expect_refusal({write_input()}, "unknown numeric attribute Slope=0.5");
  EXPECT_EQ(read_raster({.path = write_input(), .packing = Packing{0.5, 0}}).values[0], 0.5);
}

TEST_F(AcceptedInput, OptionReplacesTheDeclaredScaleAndPrecedesTheUnit) {
  bed.numeric_attributes = {{"scale_factor", 7}, {"add_offset", 7}};
  bed.text_attributes = {{"units", "cm"}, {"positive", "down"}};
  EXPECT_EQ(read_raster({.path = write_input(), .packing = Packing{100, 50}}).values[0], -1.5);
  for (const Packing packing : {Packing{0, 0}, {NAN, 0}, {1, INFINITY}})
    expect_refusal({.path = write_input(), .packing = packing}, "are invalid");
}

}  // namespace
}  // namespace tidemark::test
