#include "flood/raster/ascii_grid.h"

#include <cpl_string.h>

#include <cmath>
#include <map>
#include <memory>
#include <regex>

#include "flood/raster/gdal_scope.h"
#include "flood/raster/number_separators.h"

namespace tidemark::flood {
namespace {

// Accepts a decimal comma and Fortran's exponent letter D.
std::optional<double> parse_number(std::string token) {
  for (char& character : token) {
    if (character == ',') character = '.';
    if (character == 'd' || character == 'D') character = 'e';
  }
  char* end = nullptr;
  const double value = std::strtod(token.c_str(), &end);
  return *end == '\0' ? std::optional(value) : std::nullopt;
}

struct HeaderKey {
  const char* canonical_name;
  // An origin with this key is the centre of the south-west cell, not its corner.
  bool is_cell_centre = false;
};

const HeaderKey* find_header_key(const char* token) {
  static const std::map<std::string, HeaderKey> keys = {{"ncols", {"ncols"}},
                                                        {"mx", {"ncols"}},
                                                        {"nrows", {"nrows"}},
                                                        {"my", {"nrows"}},
                                                        {"xllcorner", {"xllcorner"}},
                                                        {"xllcenter", {"xllcorner", true}},
                                                        {"xlower", {"xllcorner", true}},
                                                        {"yllcorner", {"yllcorner"}},
                                                        {"yllcenter", {"yllcorner", true}},
                                                        {"ylower", {"yllcorner", true}},
                                                        {"cellsize", {"cellsize"}},
                                                        {"dx", {"dx"}},
                                                        {"dy", {"dy"}},
                                                        {"nodata_value", {"NODATA_value"}}};
  const auto key = keys.find(CPLString(token).tolower());
  return key != keys.end() ? &key->second : nullptr;
}

class AsciiGridReader {
 public:
  explicit AsciiGridReader(const std::string& path)
      : path_(path), file_(VSIFOpenL(path.c_str(), "rb"), VSIFCloseL) {
    require(file_ != nullptr, "cannot open '{}'", path);
  }

  GDALDatasetUniquePtr read_dataset() {
    while (read_line() && is_header_line()) parse_header_line();
    const int column_count = get_count("ncols");
    const int row_count = get_count("nrows");
    const std::array<double, 6> transform = compute_transform(row_count);
    return create_memory_grid(path_, column_count, row_count, transform,
                              read_values(column_count, row_count));
  }

 private:
  struct HeaderEntry {
    double value;
    bool is_cell_centre;
  };

  // Splits the next line that is not blank into `tokens_`, which is empty at the end of the file.
  bool read_line() {
    tokens_.Clear();
    while (tokens_.empty()) {
      const char* line = CPLReadLineL(file_.get());
      if (line == nullptr) return false;
      if (++line_number_ == 1 && STARTS_WITH(line, "\xef\xbb\xbf")) line += 3;
      // Old Windows editors end a file with 0x1a.
      tokens_.Assign(CSLTokenizeString2(line, " \t\x1a", 0));
    }
    return true;
  }

  bool is_header_line() const {
    for (int index = 0; index < std::min(tokens_.size(), 3); ++index) {
      if (find_header_key(tokens_[index]) != nullptr) return true;
    }
    constexpr size_t kRequiredKeyCount = 5;
    return header_.size() < kRequiredKeyCount &&
           !(parse_number(tokens_[0]) && parse_number(tokens_[tokens_.size() - 1]));
  }

  void parse_header_line() {
    require(tokens_.size() == 2,
            "'{}', line {}: expected a header key and one value, as in 'ncols 40'; give unequal "
            "cell sizes as dx and dy",
            path_, line_number_);
    const int key_index = parse_number(tokens_[0]) ? 1 : 0;
    const HeaderKey* key = find_header_key(tokens_[key_index]);
    require(key != nullptr,
            "'{}', line {}: unknown header key '{:.40}'; expected ncols, nrows, xllcorner or "
            "xllcenter, yllcorner or yllcenter, cellsize and NODATA_value",
            path_, line_number_, tokens_[key_index]);
    const std::string name = key->canonical_name;
    const std::optional<double> value = parse_number(tokens_[1 - key_index]);
    require(value && (std::isfinite(*value) || name == "NODATA_value"),
            "'{}', line {}: the header's {} is '{:.40}', which is not a number", path_,
            line_number_, tokens_[key_index], tokens_[1 - key_index]);
    separators_.add_header_number(tokens_[1 - key_index]);
    require(header_.emplace(name, HeaderEntry{*value, key->is_cell_centre}).second,
            "'{}', line {}: the header gives {} twice", path_, line_number_, name);
  }

  const HeaderEntry& get_entry(const char* name) const {
    require(header_.contains(name), "the header of '{}' has no {}", path_, name);
    return header_.at(name);
  }

  int get_count(const char* name) const {
    const double count = get_entry(name).value;
    require(count >= 1 && count <= INT_MAX && count == std::floor(count),
            "the header of '{}' has {} {}; expected a positive integer", path_, name, count);
    return count;
  }

  std::array<double, 6> compute_transform(int row_count) const {
    const bool is_square = !header_.contains("dx") && !header_.contains("dy");
    require(is_square || !header_.contains("cellsize"),
            "the header of '{}' has both cellsize and dx or dy", path_);
    const double width = get_entry(is_square ? "cellsize" : "dx").value;
    const double height = get_entry(is_square ? "cellsize" : "dy").value;
    require(width > 0 && height > 0,
            "the header of '{}' has cell size {} x {}; expected positive numbers", path_, width,
            height);
    const auto get_corner = [&](const char* name, double cell_size) {
      const HeaderEntry& origin = get_entry(name);
      return origin.value - (origin.is_cell_centre ? cell_size / 2 : 0);
    };
    const double north = get_corner("yllcorner", height) + row_count * height;
    return {get_corner("xllcorner", width), width, 0, north, 0, -height};
  }

  std::vector<float> read_values(int64_t column_count, int64_t row_count) {
    const float no_data = header_.contains("NODATA_value") ? get_entry("NODATA_value").value : NAN;
    std::vector<float> values;
    bool has_swapped_counts = column_count != row_count && std::min(column_count, row_count) > 1;
    for (; !tokens_.empty(); read_line()) {
      has_swapped_counts = has_swapped_counts && tokens_.size() == row_count;
      for (int index = 0; index < tokens_.size(); ++index) {
        const std::optional<double> value = parse_number(tokens_[index]);
        require(value.has_value(),
                "'{}', line {}: '{:.40}' is not a number; separate values with spaces, and mark "
                "missing cells with the header's NODATA_value",
                path_, line_number_, tokens_[index]);
        separators_.add_value(tokens_[index]);
        values.push_back(static_cast<float>(*value) == no_data ? NAN : *value);
      }
    }
    separators_.check_separators(path_);
    require(std::ssize(values) == column_count * row_count,
            "'{}' has {} values, but ncols x nrows is {}", path_, values.size(),
            column_count * row_count);
    require(!has_swapped_counts,
            "'{0}' has {1} lines of {2} values, but its header has ncols {1} and nrows {2}", path_,
            column_count, row_count);
    return values;
  }

  std::string path_;
  std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> file_;
  int64_t line_number_ = 0;
  CPLStringList tokens_;
  NumberSeparators separators_;
  std::map<std::string, HeaderEntry> header_;
};

}  // namespace

GDALDatasetUniquePtr create_memory_grid(const std::string& path, int column_count, int row_count,
                                        std::array<double, 6> transform,
                                        std::vector<float> values) {
  GDALDatasetUniquePtr dataset(GetGDALDriverManager()->GetDriverByName("MEM")->Create(
      "", column_count, row_count, 1, GDT_Float32, nullptr));
  require(dataset != nullptr && dataset->SetGeoTransform(transform.data()) == CE_None &&
              dataset->GetRasterBand(1)->RasterIO(GF_Write, 0, 0, column_count, row_count,
                                                  values.data(), column_count, row_count,
                                                  GDT_Float32, 0, 0, nullptr) == CE_None,
          "cannot store the values of '{}': {}", path, CPLGetLastErrorMsg());
  return dataset;
}

bool has_ascii_grid_header(const std::string& path) {
  const GDALOpenInfo file(path.c_str(), GA_ReadOnly);
  const std::regex key_line(R"((^|[\r\n])[-+.\d\sde]*(ncols|nrows|mx|cellsize|xlower)\b)",
                            std::regex::icase);
  return file.nHeaderBytes > 0 &&
         std::regex_search(reinterpret_cast<const char*>(file.pabyHeader), key_line);
}

GDALDatasetUniquePtr read_ascii_grid(const std::string& path) {
  return AsciiGridReader(path).read_dataset();
}

}  // namespace tidemark::flood
