// Declarations that GDAL's drivers ignore are applied, or the file is refused with the cause.
#include <fmt/format.h>

#include "flood/application/raster_files.h"

namespace tidemark::test {
namespace {

using flood::read_raster;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsNan;

// A grid of 3 x 2 cells of 100 m, at a northing where Web Mercator doubles distances.
class ZarrStore : public testing::Test {
 protected:
  template <class Value>
  void write_array(const std::string& name, const std::string& shape,
                   const std::vector<Value>& values, const std::string& attributes) const {
    const std::filesystem::path array_path = path + "/" + name;
    std::filesystem::create_directories(array_path);
    write_file(array_path / ".zarray",
               fmt::format(R"({{"zarr_format": 2, "shape": [{0}], "chunks": [{0}], "dtype": "{1}",)"
                           R"("compressor": null, "filters": null, "order": "C",)"
                           R"("fill_value": null}})",
                           shape, sizeof(Value) == 2 ? "<i2" : "<f8"));
    write_file(array_path / ".zattrs", "{" + attributes + "}");
    write_file(
        array_path / (shape.size() > 1 ? "0.0" : "0"),
        std::string(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)));
  }

  const std::string& write_store(const std::string& attributes) const {
    write_array<double>("x", "3", {50, 150, 250}, R"("_ARRAY_DIMENSIONS": ["x"], "units": "m")");
    write_array<double>("y", "2", {8'400'050, 8'399'950},
                        R"("_ARRAY_DIMENSIONS": ["y"], "units": "m")");
    write_array<int16_t>("z", "2, 3", {-1, 2, 3, 4, 5, 6},
                         R"("_ARRAY_DIMENSIONS": ["y", "x"], "units": "m", )" + attributes);
    write_file(path + "/.zgroup", R"({"zarr_format": 2})");
    return path;
  }

  void write_grid_mapping(const std::string& attributes) const {
    write_array<double>("crs", "", {0}, R"("_ARRAY_DIMENSIONS": [], )" + attributes);
  }

  static std::string format_wkt_attribute(const char* name, const char* code) {
    OGRSpatialReference reference;
    reference.SetFromUserInput(code);
    char* text = nullptr;
    reference.exportToWkt(&text);
    CPLString wkt(text);
    CPLFree(text);
    return fmt::format(R"("{}": "{}")", name, wkt.replaceAll("\"", "\\\"").c_str());
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path() / "input.zarr";
};

TEST_F(ZarrStore, AppliesGridMapping) {
  for (const auto& [attribute, wkt_name] : {std::pair{R"("grid_mapping": "crs")", "crs_wkt"},
                                            {R"("grid_mapping": "crs: x y")", "spatial_ref"},
                                            {R"("coordinates": "band crs")", "crs_wkt"}}) {
    write_grid_mapping(format_wkt_attribute(wkt_name, "EPSG:3857"));
    const flood::Geometry geometry = read_raster({write_store(attribute)}).geometry;
    EXPECT_EQ(geometry.compute_cell_width_m(), 50) << attribute;
    EXPECT_THAT(geometry.coordinate_system, HasSubstr("Pseudo-Mercator")) << attribute;
  }
}

TEST_F(ZarrStore, AppliesVerticalSystemOfGridMapping) {
  write_grid_mapping(format_wkt_attribute("crs_wkt", "EPSG:3857+5715"));
  write_store(R"("grid_mapping": "crs")");
  EXPECT_EQ(read_raster({path}).values[1], -2);
  EXPECT_EQ(read_raster({.path = path, .coordinate_system = "EPSG:32632"}).values[1], -2);
}

TEST_F(ZarrStore, RequiresOptionForGridMappingThatIsUnreadableOrAbsentFromMosaic) {
  EXPECT_EQ(read_raster({write_store(R"("grid_mapping": "crs")")}).values[1], 2);
  write_grid_mapping(R"("grid_mapping_name": "mercator")");
  expect_refusal({path}, "grid mapping 'crs'");
  EXPECT_EQ(read_raster({.path = path, .coordinate_system = "EPSG:3857"}).values[1], 2);
  write_grid_mapping(format_wkt_attribute("crs_wkt", "EPSG:3857"));
  const std::string mosaic = build_mosaic({path});
  expect_refusal({mosaic}, "has a projection, which the VRT does not declare");
  EXPECT_EQ(read_raster({.path = mosaic, .coordinate_system = "EPSG:3857"}).values[1], 2);
}

TEST_F(ZarrStore, AppliesDirectionOfGroup) {
  write_store(R"("long_name": "bed")");
  write_file(path + "/.zattrs", R"({"geospatial_vertical_positive": "down", "history": {}})");
  EXPECT_THAT(read_raster({path}).values, ElementsAre(1, -2, -3, -4, -5, -6));
  expect_refusal({build_mosaic({path})}, "differ in direction");
}

TEST_F(ZarrStore, MasksEveryDeclaredMissingValue) {
  write_store(R"("valid_range": [0, 5], "missing_value": [2, 3], "_FillValue": 4)");
  for (const std::string& input_path : {path, build_mosaic({path})}) {
    EXPECT_THAT(read_raster({input_path}).values,
                ElementsAre(IsNan(), IsNan(), IsNan(), IsNan(), 5, IsNan()));
  }
}

TEST_F(ZarrStore, TypeOfTheValidRangeDecidesWhetherItIsPacked) {
  EXPECT_THAT(read_raster({write_store(R"("scale_factor": 0.5, "valid_range": [0, 2])")}).values,
              ElementsAre(IsNan(), 1, IsNan(), IsNan(), IsNan(), IsNan()));
  EXPECT_THAT(
      read_raster({write_store(R"("scale_factor": 0.5, "valid_range": [0.0, 2.0])")}).values,
      ElementsAre(IsNan(), 1, 1.5, 2, IsNan(), IsNan()));
}

TEST_F(ZarrStore, RefusesNegativeValueOfUnsignedVariable) {
  expect_refusal({write_store(R"("_Unsigned": "true")")}, "_Unsigned");
  EXPECT_EQ(read_raster({write_store(R"("_Unsigned": "true", "missing_value": -1)")}).values[1], 2);
}

class PointList : public testing::Test {
 protected:
  std::string write_points(const std::string& header) const {
    write_file(directory.get_path() / "points.csv",
               header + "\n1000,2010,1\n1010,2010,2\n1000,2000,3\n1010,2000,4\n");
    return directory.get_path() / "points.csv";
  }

  TemporaryDirectory directory;
};

TEST_F(PointList, ReadsColumnsThatConfirmOrOnlyNumberTheDefaultOrder) {
  for (const char* header :
       {"x,y,z", "E,N,Z", R"("E","N","H")", "POINT.X,POINT.Y,grid.code", "xcoord,ycoord,value",
        "lng,lat,elev.m", "UTM.E,UTM.N,RL", "Rechtswert,Hochwert,Hoehe", "V1,V2,V3",
        R"("field.1","field.2","field.3")", "/ X Y Z", "/ written by hand",
        "/ y points north and x points east"}) {
    EXPECT_THAT(read_raster({write_points(header)}).values, ElementsAre(1, 2, 3, 4)) << header;
  }
}

TEST_F(PointList, RefusesColumnsThatDoNotConfirmTheDefaultOrder) {
  for (const char* header : {"N,E,Z", "Hochwert,Rechtswert,Hoehe", "X.north,Y.east,H", "Z,a,b",
                             "szerokosc,dlugosc,z", "/ Y X Z", "/ lat lon z\n/ ==== ==== ===="}) {
    SCOPED_TRACE(header);
    expect_refusal({write_points(header)}, "has the columns");
  }
}

TEST_F(PointList, RequiresOptionForUnitOrDirectionInColumnName) {
  expect_refusal({write_points("/ x y depth")}, "--positive");
  expect_refusal({write_points("x,y,elevation.ft")}, "--elevation-units");
  EXPECT_FLOAT_EQ(read_raster({.path = write_points("x,y,z.cm"), .elevation_unit = "cm"}).values[0],
                  0.01F);
}

TEST_F(PointList, RequiresOptionForUnitThatIsJoinedToTheName) {
  for (const std::string name :
       {"ElevationFeet", "ElevFt", "ZFt", "HeightCm", "ELEVFT", "zft", "GroundFeet",
        "ElevationInFeet", "ElevFtNAVD88", "elev.ft.msl", "ElevationUSFeet", "z.NGVD29.ft",
        "z.NAVD.88.ft", "elevation.inches"}) {
    SCOPED_TRACE(name);
    expect_refusal({write_points("x,y," + name)}, "--elevation-units");
  }
  for (const std::string name : {"Tiefe", "profondeur", "sounding"})
    expect_refusal({write_points("x,y," + name)}, "--positive");
  for (const std::string name : {"ElevationM", "uplift", "SRTM", "DEM50cm", "DEM.50.cm"})
    EXPECT_THAT(read_raster({write_points("x,y," + name)}).values, ElementsAre(1, 2, 3, 4)) << name;
}

TEST_F(PointList, ReadsHeadersThatGdalDoesNotIdentify) {
  for (const char* header : {"x,y,elevation_m", "POINT_X,POINT_Y,grid_code", "X (m),Y (m),Z (m)"})
    EXPECT_THAT(read_raster({write_points(header)}).values, ElementsAre(1, 2, 3, 4)) << header;
  for (const std::string name :
       {"elevation_ft", "z [in]", "z [km]", "z [0.01 m]", "z Geoid 18 (ft)"})
    expect_refusal({write_points("x,y," + name)}, "--elevation-units");
  expect_refusal({write_points("x,y,z\n#N/A,2010,7")}, "line ");
  expect_refusal({write_points("x_km,y_km,z")}, "calls its coordinates");
  expect_refusal({write_points("POINT_Y,POINT_X,z_m")}, "has the columns");
  expect_refusal({write_points("\xff\xfe"
                               "x")},
                 "UTF-16");
}

TEST_F(PointList, RefusesCommasThatMayBeDecimalSeparators) {
  const std::string path = directory.get_path() / "points.csv";
  const std::string points = "1000,2010,1\n1010,2010,2,5\n1000,2000,3\n1010,2000,4\n";
  write_file(path, "x,y,z\n" + points);
  expect_refusal({path}, "line 3: 4 fields for 3 column names");
  write_file(path, points);
  expect_refusal({path}, "line 2: the fourth field");
  write_file(path, "x,y,z,quality\n" + points);
  EXPECT_THAT(read_raster({path}).values, ElementsAre(1, 2, 3, 4));
  write_file(path, "1000,2010,1,7\n1010,2010,2.5,7\n1000,2000,3,7\n1010,2000,4,7\n");
  EXPECT_THAT(read_raster({path}).values, ElementsAre(1, 2.5, 3, 4));
}

TEST_F(PointList, RequiresOptionForUnitInCoordinateName) {
  for (const char* header : {"x.ft,y.ft,z", "x.km,y.km,z", "z,easting.usft,northing.usft",
                             "x.cm,y.cm,z", "XFeet,YFeet,Z", "/ x_km y_km z"}) {
    SCOPED_TRACE(header);
    expect_refusal({write_points(header)}, "calls its coordinates");
  }
  const std::string path = write_points("x.km,y.km,z");
  expect_refusal({build_mosaic({path})}, "calls its coordinates");
  EXPECT_EQ(read_raster({.path = path, .coordinate_unit = "km"}).geometry.compute_cell_width_m(),
            10'000);
}

TEST_F(PointList, AcceptsCoordinateNamesInTheAssumedUnit) {
  for (const char* header :
       {"x.m,y.m,z", "x.utm,y.utm,z", "x.min,y.min,z", "x.left,y.left,z", "x.shift,y.shift,z"}) {
    EXPECT_EQ(read_raster({write_points(header)}).geometry.compute_cell_width_m(), 10) << header;
  }
  flood::RasterSource source{.path = write_points("x.ft,y.ft,z"), .elevation_unit = "m"};
  source.coordinate_system = "EPSG:2263";
  EXPECT_NEAR(read_raster(source).geometry.compute_cell_width_m(), 3.048, 0.001);
}

TEST_F(PointList, ChecksCommentWithFurtherWords) {
  for (const auto& [header, expected] :
       {std::pair{"/ x y depth (m)", "--positive"},
        {"/ Columns: x y depth below datum", "--positive"},
        {"/ x y depth\n/ y points north and x points east", "--positive"},
        {"/ x y z [ft]", "--elevation-units"},
        {"/ Columns: x y z in feet", "--elevation-units"},
        {"/ x (km) y (km) z (m)", "calls its coordinates"},
        {"/ Columns: x (km) y (km) z (m)", "calls its coordinates"},
        {"/ y (m) x (m) z (m)", "has the columns"},
        {"/ Columns: northing easting z", "has the columns"}}) {
    SCOPED_TRACE(header);
    expect_refusal({write_points(header)}, expected);
  }
  for (const char* header : {"/ x (m) y (m) z (m)", "/ Columns: x, y, elevation in metres"}) {
    EXPECT_THAT(read_raster({write_points(header)}).values, ElementsAre(1, 2, 3, 4)) << header;
  }
  EXPECT_THAT(
      read_raster({.path = write_points("/ x y depth (m)"), .positive_direction = "down"}).values,
      ElementsAre(-1, -2, -3, -4));
}

TEST_F(PointList, ChecksCommentsThatDescribeSingleColumns) {
  for (const auto& [header, expected] :
       {std::pair{"/ column 1: x\n/ column 2: y\n/ column 3: depth", "--positive"},
        {"/ col 0 = x, col 1 = y, col 2 = depth", "--positive"},
        {"/ x y z\n/ z = depth below datum", "--positive"},
        {"/ Column 3: elevation (ft)", "--elevation-units"},
        {"/ x y z_ft\n/ z: elevation", "--elevation-units"},
        {"/ Columns: x y z in feet\n/ y points north and x points east", "--elevation-units"},
        {"/ Field 1 - x (km)\n/ Field 2 - y (km)\n/ Field 3 - z", "calls its coordinates"},
        {"/ column 1: northing\n/ column 2: easting", "describes the column of x"},
        {"/ column 3: intensity\n/ column 4: elevation", "describes the column of z"}}) {
    SCOPED_TRACE(header);
    expect_refusal({write_points(header)}, expected);
  }
  for (const char* header :
       {"/ column 1: easting (m), zone 16 N\n/ column 2: northing (m)\n/ column 3: value",
        "/ column 0: x\n/ column 1: y\n/ column 2: z\n/ column 3: depth",
        "/ column 3: elevation\n/ column 4: depth (ft)"}) {
    EXPECT_THAT(read_raster({write_points(header)}).values, ElementsAre(1, 2, 3, 4)) << header;
  }
}

TEST_F(PointList, RefusesReversedCoordinateNamesOnlyInColumnList) {
  for (const char* header :
       {"/ New York Long Island lidar survey", "/ North East coast, survey of 2019",
        "/ Projected from lat/lon to UTM", "/ UTM zone 16 N, easting and northing in metres"}) {
    EXPECT_THAT(read_raster({write_points(header)}).values, ElementsAre(1, 2, 3, 4)) << header;
  }
  for (const char* header : {"/ y x metres", "/ WGS84 lat lon height", "/ Order: N E ground"}) {
    SCOPED_TRACE(header);
    expect_refusal({write_points(header)}, "has the columns");
  }
}

TEST_F(PointList, DistinguishesDirectionInParenthesesFromColumnName) {
  EXPECT_THAT(read_raster({write_points("/ North Sea (east) survey")}).values,
              ElementsAre(1, 2, 3, 4));
  for (const char* header :
       {"/ a (north) b (east) c", "/ lat lon (east) ground", "/ z north b (east)"}) {
    SCOPED_TRACE(header);
    expect_refusal({write_points(header)}, "has the columns");
  }
}

class SagaGrid : public PointList {
 protected:
  // Returns the paths of the grid and of its compressed form.
  std::vector<std::string> write_grids(const std::string& header_line) const {
    const std::string path = translate_raster(write_points("x,y,z"), "grid.sdat", "-of SAGA");
    const std::string header_path = directory.get_path() / "grid.sgrd";
    write_file(header_path, header_line + "\n" + read_file(header_path));
    const std::string archive_path = directory.get_path() / "grid.sg-grd-z";
    std::filesystem::remove(archive_path);
    for (const char* name : {"grid.sdat", "grid.sgrd"}) {
      CPLCopyFile(fmt::format("/vsizip/{{{}}}/{}", archive_path, name).c_str(),
                  (directory.get_path() / name).c_str());
    }
    return {path, archive_path};
  }
};

TEST_F(SagaGrid, RefusesScalingThatGdalIgnores) {
  for (const char* line : {"Z_FACTOR\t= 0.1", "Z_OFFSET\t= -2"}) {
    for (const std::string& path : write_grids(line)) {
      expect_refusal({path}, "which GDAL ignores");
      expect_refusal({build_mosaic({path})}, "which GDAL ignores");
    }
  }
}

TEST_F(SagaGrid, AppliesUnitThatIsALength) {
  for (const auto& [line, expected] : {std::pair{"UNIT\t= feet", 0.3048F}, {"UNIT\t= (null)", 1}}) {
    for (const std::string& path : write_grids(line)) {
      EXPECT_FLOAT_EQ(read_raster({path}).values[0], expected) << path;
    }
  }
}

TEST_F(PointList, RefusesProjectionOnlyWhereItIsSheared) {
  const auto write_grid = [&](const char* code, int x, int y) {
    const std::string arguments =
        fmt::format("-a_srs {} -a_ullr {} {} {} {}", code, x - 100, y + 100, x + 100, y - 100);
    return translate_raster(write_points("x,y,z"), "grid.tif", arguments.c_str());
  };
  for (const char* code : {"ESRI:54008", "ESRI:54009", "EPSG:8857"}) {
    expect_refusal({write_grid(code, 9'200'000, 2'450'000)}, "degrees on the ground");
    EXPECT_NO_THROW(read_raster({write_grid(code, 500'000, 2'450'000)})) << code;
  }
  // At the pole, at the antimeridian, and at the edges of two continental equal-area projections.
  for (const auto& [code, x, y] : {std::tuple{"EPSG:3413", 0, 0},
                                   {"EPSG:3832", 3'339'550, 0},
                                   {"EPSG:3035", 2'660'000, 1'940'000},
                                   {"EPSG:5070", -2'100'000, 3'100'000}}) {
    EXPECT_NO_THROW(read_raster({write_grid(code, x, y)})) << code;
  }
}

}  // namespace
}  // namespace tidemark::test
