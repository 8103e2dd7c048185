// Raster files for the tests.
#pragma once

#include <gdal_priv.h>
#include <gdal_utils.h>
#include <gmock/gmock.h>
#include <netcdf.h>

#include <map>

#include "flood/programs.h"
#include "flood/raster/raster.h"

namespace tidemark::test {

inline void expect_refusal(const flood::RasterSource& source, const std::string& expected) {
  EXPECT_THAT([&] { flood::read_raster(source); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected)));
}

// Runs gdal_translate, and returns the path of its output beside `input_path`.
inline std::string translate_raster(const std::string& input_path, const std::string& output_name,
                                    const char* arguments) {
  GDALAllRegister();
  std::string path = std::filesystem::path(input_path).replace_filename(output_name);
  const GDALDatasetUniquePtr input(GDALDataset::Open(input_path.c_str()));
  GDALTranslateOptions* options =
      GDALTranslateOptionsNew(CPLStringList(CSLTokenizeString(arguments)).List(), nullptr);
  GDALClose(GDALTranslate(path.c_str(), input.get(), options, nullptr));
  GDALTranslateOptionsFree(options);
  return path;
}

// Runs gdalbuildvrt.
inline std::string build_mosaic(const std::vector<std::string>& tile_paths,
                                const std::string& output_name = "mosaic.vrt") {
  GDALAllRegister();
  std::string path = std::filesystem::path(tile_paths.front()).replace_filename(output_name);
  CPLStringList names;
  for (const std::string& tile_path : tile_paths) names.AddString(tile_path.c_str());
  GDALClose(GDALBuildVRT(path.c_str(), names.size(), nullptr, names.List(), nullptr, nullptr));
  return path;
}

struct Variable {
  std::string name;
  std::vector<double> values;
  std::map<std::string, std::string> text_attributes;
  std::map<std::string, double> numeric_attributes;
  nc_type type = NC_DOUBLE;
  // The type of the attributes whose names start with "valid".
  nc_type limit_type = NC_DOUBLE;
};

class NetcdfFile : public testing::Test {
 protected:
  std::string write_input(int format = NC_CLOBBER) {
    std::string path = directory.get_path() / "input.nc";
    int file = 0;
    EXPECT_EQ(nc_create(path.c_str(), format, &file), NC_NOERR);
    for (const auto& [name, text] : global_attributes) {
      nc_put_att_text(file, NC_GLOBAL, name.c_str(), text.size(), text.c_str());
    }
    std::array<int, 2> dimensions{};
    nc_def_dim(file, outer.name.c_str(), outer.values.size(), dimensions.data());
    nc_def_dim(file, inner.name.c_str(), inner.values.size(), &dimensions[1]);
    const auto add_variable = [&](const Variable& variable, int rank, const int* dimension_ids) {
      int id = 0;
      nc_def_var(file, variable.name.c_str(), variable.type, rank, dimension_ids, &id);
      for (const auto& [name, text] : variable.text_attributes) {
        nc_put_att_text(file, id, name.c_str(), text.size(), text.c_str());
      }
      for (const auto& [name, value] : variable.numeric_attributes) {
        const nc_type type = name.starts_with("valid") ? variable.limit_type : NC_DOUBLE;
        nc_put_att_double(file, id, name.c_str(), type, 1, &value);
      }
      nc_enddef(file);
      EXPECT_EQ(nc_put_var_double(file, id, variable.values.data()), NC_NOERR);
      nc_redef(file);
    };
    add_variable(outer, 1, dimensions.data());
    add_variable(inner, 1, &dimensions[1]);
    for (const Variable& variable : other_grids) add_variable(variable, 2, dimensions.data());
    add_variable(bed, 2, dimensions.data());
    EXPECT_EQ(nc_close(file), NC_NOERR);
    return path;
  }

  TemporaryDirectory directory;
  Variable outer{"j", {59.5, 60.5}, {{"units", "degrees_north"}}};
  Variable inner{"i", {10, 11, 12}, {{"units", "degrees_east"}}};
  Variable bed{"bed", {4, 5, 6, 1, 2, 3}, {{"units", "m"}}};
  std::vector<Variable> other_grids;
  std::map<std::string, std::string> global_attributes;
};

}  // namespace tidemark::test
