#include "flood/raster/text_values.h"

#include <cpl_string.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <regex>
#include <utility>

#include "flood/raster/gdal_scope.h"
#include "flood/raster/gxf_header.h"
#include "flood/raster/number_separators.h"
#include "flood/raster/point_columns.h"

namespace tidemark::flood {
namespace {

bool is_number(std::string token) {
  std::ranges::replace(token, ',', '.');
  char* end = nullptr;
  CPLStrtod(token.c_str(), &end);
  return !token.empty() && *end == '\0';
}

class LineReader {
 public:
  explicit LineReader(const std::string& path)
      : path_(path), file_(VSIFOpenL(path.c_str(), "rb"), VSIFCloseL) {
    require(file_ != nullptr, "cannot open '{}'", path);
  }

  // Skips blank lines, and returns false at the end of the file.
  bool read_line_or_comment() {
    while (const char* line = CPLReadLineL(file_.get())) {
      if (++line_number_ == 1 && STARTS_WITH(line, "\xef\xbb\xbf")) line += 3;
      require(
          line_number_ != 1 || !(STARTS_WITH(line, "\xff\xfe") || STARTS_WITH(line, "\xfe\xff")),
          "'{}' is encoded in UTF-16; save it as UTF-8", path_);
      line_ = line;
      if (line_.find_first_not_of(" \t,;\x1a") != std::string::npos) return true;
    }
    return false;
  }

  // Also skips comments.
  bool read_line() {
    while (read_line_or_comment()) {
      if (line_[0] != '/') return true;
    }
    return false;
  }

  const std::string& get_path() const { return path_; }
  int64_t get_line_number() const { return line_number_; }
  const std::string& get_line() const { return line_; }
  CPLStringList split_line(const char* separators, int flags = 0) const {
    return CPLStringList(CSLTokenizeString2(line_.c_str(), separators, flags));
  }

  void require_number(const char* token) const {
    require(is_number(token),
            "'{}', line {}: '{:.40}' is not a number; mark missing cells with a number such as "
            "-9999, and pass it as --no-data",
            path_, line_number_, token);
  }

  void require_value(const char* token) {
    require_number(token);
    separators_.add_value(token);
  }
  void check_separators() const { separators_.check_separators(path_); }

 private:
  std::string path_;
  std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> file_;
  int64_t line_number_ = 0;
  std::string line_;
  NumberSeparators separators_;
};

constexpr int kQuoteFlags = CSLT_HONOURSTRINGS | CSLT_PRESERVEQUOTES;

bool is_comma_separated(const LineReader& reader) {
  if (reader.get_line().find(';') != std::string::npos) return false;
  // Between blanks, a comma is a decimal comma, except in a header such as "X (m),Y (m),Z (m)".
  const CPLStringList words = reader.split_line(" \t", kQuoteFlags);
  return words.size() < 3 || std::string_view(words[0]).ends_with(',') || words[1][0] == ',' ||
         (std::isalpha(static_cast<unsigned char>(words[0][0])) != 0 &&
          std::ranges::count(reader.get_line(), ',') >= 2);
}

// Returns the fields as the file means them, which GDAL may split in another way.
CPLStringList split_point(const LineReader& reader) {
  constexpr int kFieldFlags =
      kQuoteFlags | CSLT_ALLOWEMPTYTOKENS | CSLT_STRIPLEADSPACES | CSLT_STRIPENDSPACES;
  if (is_comma_separated(reader)) return reader.split_line(",", kFieldFlags);
  if (reader.get_line().find(';') != std::string::npos) return reader.split_line(";", kFieldFlags);
  return reader.split_line(" \t", kQuoteFlags);
}

// GDAL ignores the names in a comment. One with a name for each field overrides the others, whose
// words may describe any column.
void read_comment_names(const std::string& path, const std::vector<std::string>& comments,
                        int field_count, TextValues& values) {
  for (auto comment = comments.rbegin(); comment != comments.rend(); ++comment) {
    const CPLStringList names = split_comment(*comment);
    if (names.size() != field_count || !is_header_comment(names)) continue;
    check_column_order(path, names);
    values.column_name = names[2];
    values.coordinate_names = fmt::format("{},{}", names[0], names[1]);
    return;
  }
  for (const std::string& comment : comments) {
    const CPLStringList words = split_comment(comment);
    if (!has_coordinate_names(words)) continue;
    append_name(values.column_name, comment);
    append_name(values.coordinate_names, find_coordinate_pair(path, words));
  }
}

// How a line divides into fields, which shows whether a separator has shifted the elevation.
struct FieldLayout {
  FieldLayout(const LineReader& reader, const CPLStringList& fields, int elevation_column)
      : min_count(fields.size()),
        max_count(fields.size()),
        is_tab_delimited(EQUAL(CSLGetField(reader.split_line("\t").List(), elevation_column),
                               CSLGetField(fields.List(), elevation_column))) {
    while (min_count > 0 && *fields[min_count - 1] == '\0') --min_count;
  }

  bool matches_layout(const FieldLayout& other) const {
    return (is_tab_delimited && other.is_tab_delimited) ||
           (min_count <= other.max_count && other.min_count <= max_count);
  }

  // The number of fields without and with the empty ones at the end.
  int min_count;
  int max_count;
  // Whether splitting only at tabs gives the same elevation field.
  bool is_tab_delimited;
};

// Refuses comma-separated points in which a comma may also be a decimal separator.
class DecimalCommaCheck {
 public:
  void set_name_count(int name_count) { name_count_ = name_count; }

  void add_point(const LineReader& reader, const CPLStringList& fields, int elevation_column) {
    has_decimal_point_ |= std::strchr(fields[elevation_column], '.') != nullptr;
    if (fields.size() <= std::max(name_count_, 3) || !is_comma_separated(reader)) return;
    if (name_count_ != 0) {
      const int field_count = FieldLayout(reader, fields, elevation_column).min_count;
      require(field_count <= name_count_,
              "'{}', line {}: {} fields for {} column names; name every column, and use decimal "
              "points or separate the fields by semicolons",
              reader.get_path(), reader.get_line_number(), field_count, name_count_);
      return;
    }
    const std::string_view next_field = fields[elevation_column + 1];
    if (!next_field.empty() && next_field.find_first_not_of("0123456789") == std::string::npos)
      ambiguous_line_number_ = ambiguous_line_number_.value_or(reader.get_line_number());
  }

  void check_points(const std::string& path) const {
    require(has_decimal_point_ || !ambiguous_line_number_,
            "'{}', line {}: the fourth field may be a column or the decimals of the elevation; "
            "name every column in a first line, or use decimal points",
            path, ambiguous_line_number_.value_or(0));
  }

 private:
  // It is 0 without a header line.
  int name_count_ = 0;
  bool has_decimal_point_ = false;
  std::optional<int64_t> ambiguous_line_number_;
};

using PointVisitor = std::function<void(double x, double y, double elevation)>;

// Other columns than the coordinates and the elevation may have any text.
TextValues check_points(LineReader& reader, const PointVisitor& visit_point = {}) {
  TextValues values;
  std::array columns{0, 1, 2};
  std::vector<std::string> header_comments;
  std::optional<FieldLayout> header_layout;
  DecimalCommaCheck decimal_commas;
  for (bool is_first_line = true; reader.read_line_or_comment();) {
    const std::string& line = reader.get_line();
    if (line[0] == '#' || line[0] == '/') {
      static const std::regex spreadsheet_error(R"(#(N/A|[A-Z/0]+[!?])[,;\t])");
      require(!std::regex_search(line.substr(0, 16), spreadsheet_error,
                                 std::regex_constants::match_continuous),
              "'{}', line {}: '{:.40}' begins with a spreadsheet's error value instead of a number",
              reader.get_path(), reader.get_line_number(), line);
      if (is_first_line) header_comments.push_back(line);
      continue;
    }
    const CPLStringList fields = split_point(reader);
    const auto get_field = [&](int index) { return index < fields.size() ? fields[index] : ""; };
    if (std::exchange(is_first_line, false)) {
      if (!is_number(fields[0])) {
        columns = select_columns(reader.get_path(), fields);
        decimal_commas.set_name_count(FieldLayout(reader, fields, columns[2]).min_count);
        values.column_name = get_field(columns[2]);
        values.coordinate_names = get_coordinate_names(line, columns);
        // A separator inside a column after the coordinates would shift the elevation alone.
        if (columns[2] > std::max(columns[0], columns[1]) + 1) {
          header_layout.emplace(reader, fields, columns[2]);
        }
        continue;
      }
      read_comment_names(reader.get_path(), header_comments, fields.size(), values);
      const auto descriptions = read_column_descriptions(reader.get_path(), header_comments);
      append_name(values.coordinate_names, descriptions[0]);
      append_name(values.coordinate_names, descriptions[1]);
      append_name(values.column_name, descriptions[2]);
    }
    require(!header_layout || header_layout->matches_layout({reader, fields, columns[2]}),
            "'{}', line {}: {} fields for {} column names; keep only the columns x, y and z",
            reader.get_path(), reader.get_line_number(), fields.size(),
            header_layout ? header_layout->max_count : 0);
    reader.require_number(get_field(columns[0]));
    reader.require_number(get_field(columns[1]));
    reader.require_value(get_field(columns[2]));
    decimal_commas.add_point(reader, fields, columns[2]);
    if (!visit_point) continue;
    visit_point(CPLAtofM(fields[columns[0]]), CPLAtofM(fields[columns[1]]),
                CPLAtofM(fields[columns[2]]));
  }
  decimal_commas.check_points(reader.get_path());
  return values;
}

LineReader open_text(const std::string& path) {
  // GDAL decompresses a file with this extension.
  const bool is_compressed = path.ends_with(".xyz.gz") && !path.starts_with("/vsigzip/");
  return LineReader(is_compressed ? "/vsigzip/" + path : path);
}

// The values follow the first line that matches `last_header_line`, except for `other_lines`.
struct GridSyntax {
  const char* last_header_line;
  const char* other_lines;
  bool has_decimal_commas = false;
  // The numbers among the values that are no cells.
  int header_number_count = 0;
};

// GDAL ignores a multiplier, and the minutes of a bound.
void check_grass_header_line(const LineReader& reader) {
  const CPLStringList tokens = reader.split_line(" \t:");
  if (tokens.size() < 2) return;
  const bool is_bound =
      std::regex_match(tokens[0], std::regex("north|south|east|west", std::regex::icase));
  require(!is_bound || (tokens.size() == 2 && is_number(tokens[1])),
          "'{}' has the bound '{:.40}'; write it as one decimal number", reader.get_path(),
          reader.get_line());
  require(!EQUAL(tokens[0], "multiplier") || CPLAtofM(tokens[1]) == 1,
          "'{}' has '{:.40}', which GDAL ignores; remove that line, and multiply the values or "
          "pass --elevation-units",
          reader.get_path(), reader.get_line());
}

TextValues check_grid(LineReader& reader, const std::string& format, const GridSyntax& syntax) {
  const std::regex last_header_line(syntax.last_header_line, std::regex::icase);
  const std::regex other_lines(syntax.other_lines, std::regex::icase);
  const auto starts_with = [&](const std::regex& pattern) {
    return std::regex_search(reader.get_line().substr(0, 40), pattern,
                             std::regex_constants::match_continuous);
  };
  GxfHeader gxf_header;
  const auto check_header_line = [&] {
    if (format == "GRASSASCIIGrid") check_grass_header_line(reader);
    // GDAL 3.6 writes a printf format for some no-data values, and reads that as 0.
    require(format != "ZMap" || reader.get_line().starts_with('!') ||
                reader.get_line().find("%.") == std::string::npos,
            "'{}' has a no-data value that is no number in the header line '{:.60}'; correct it",
            reader.get_path(), reader.get_line());
  };
  for (std::string key; reader.read_line(); key = reader.get_line()) {
    check_header_line();
    if (starts_with(last_header_line)) break;
    if (format == "GXF") gxf_header.add_line(key, reader.get_line());
  }
  gxf_header.check_declarations(reader.get_path());
  // The values of a compressed grid are no numbers.
  if (gxf_header.is_compressed()) return {};
  const std::string missing_token = gxf_header.get_value("#DUMMY");
  int64_t value_count = -syntax.header_number_count;
  while (reader.read_line()) {
    if (starts_with(other_lines)) {
      check_header_line();
      continue;
    }
    require(syntax.has_decimal_commas || reader.get_line().find(',') == std::string::npos,
            "'{}' has a comma among its values, which GDAL misreads in the format {}; save it with "
            "decimal points, and without thousands separators",
            reader.get_path(), format);
    const CPLStringList tokens = reader.split_line(" \t\x1a");
    value_count += tokens.size();
    for (int index = 0; index < tokens.size(); ++index) {
      if (tokens[index] != missing_token) reader.require_value(tokens[index]);
    }
  }
  return {value_count};
}

// GDAL takes the smallest spacing for the cell size, and a larger one for omitted points. Lines
// without a point count as omitted only between two areas that narrow towards them, because a line
// between two larger spacings has no neighbour with more points.
void require_even_spacing(const std::string& path, const char* axis_name,
                          const std::vector<int64_t>& point_counts, double origin, double spacing) {
  const auto get_count = [&](int64_t index) {
    return index >= 0 && index < std::ssize(point_counts) ? point_counts[index] : 0;
  };
  for (int64_t index = 0; index < std::ssize(point_counts); ++index) {
    const auto is_gap_plausible = [&](int64_t direction) {
      const int64_t border_count = get_count(index + direction);
      return border_count == 0 || border_count < get_count(index + 2 * direction);
    };
    require(point_counts[index] != 0 || (is_gap_plausible(-1) && is_gap_plausible(1)),
            "'{}' is not evenly spaced: no point has {} = {:.10g}; resample it to a regular grid, "
            "or list a missing point there with the value of --no-data",
            path, axis_name, origin + (index + 0.5) * spacing);
  }
}

}  // namespace

TextValues check_text_values(const std::string& path, const std::string& format) {
  static const std::map<std::string, GridSyntax> grid_syntaxes{
      {"GRASSASCIIGrid", {"", R"(\s*[a-z]+\s*:)", true}},
      {"GSAG", {"DSAA", "$", false, 8}},
      {"GXF", {"#GRID\\b", "$"}},
      {"ISG", {"end_of_head", "$", true}},
      {"ZMap", {R"(@\s*$)", "[!+]", true}}};
  if (format != "XYZ" && !grid_syntaxes.contains(format)) return {};
  LineReader reader = open_text(path);
  TextValues values =
      format == "XYZ" ? check_points(reader) : check_grid(reader, format, grid_syntaxes.at(format));
  reader.check_separators();
  return values;
}

TextValues copy_points(const std::string& path, const std::string& copy_path) {
  const std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> copy(VSIFOpenL(copy_path.c_str(), "wb"),
                                                              VSIFCloseL);
  LineReader reader = open_text(path);
  TextValues values = check_points(reader, [&](double x, double y, double elevation) {
    require(VSIFPrintfL(copy.get(), "%.17g %.17g %.17g\n", x, y, elevation) > 0,
            "cannot store the points of '{}'", path);
  });
  reader.check_separators();
  return values;
}

std::vector<float> read_point_values(const std::string& path, GDALDataset& dataset) {
  std::array<double, 6> transform{};
  dataset.GetGeoTransform(transform.data());
  LineReader reader = open_text(path);
  const int64_t column_count = dataset.GetRasterXSize();
  std::vector<float> values(column_count * dataset.GetRasterYSize(), NAN);
  std::vector<int64_t> counts_by_row(dataset.GetRasterYSize());
  std::vector<int64_t> counts_by_column(column_count);
  int last_row = 0;
  int last_column = 0;
  check_points(reader, [&](double x, double y, double elevation) {
    const int column = static_cast<int>((x - transform[0]) / transform[1]);
    const int row = static_cast<int>((y - transform[3]) / transform[5]);
    double value = NAN;
    const CPLErr error = dataset.GetRasterBand(1)->RasterIO(GF_Read, column, row, 1, 1, &value, 1,
                                                            1, GDT_Float64, 0, 0, nullptr);
    require(
        error == CE_None && (std::isnan(elevation) ? std::isnan(value)
                                                   : ARE_REAL_EQUAL(static_cast<float>(value),
                                                                    static_cast<float>(elevation))),
        "'{}', line {}: GDAL reads the elevation {:g} as {:g}; keep only the columns x, y and z, "
        "with one character between them, and list each point once, row by row",
        path, reader.get_line_number(), elevation, value);
    values.at(row * column_count + column) = static_cast<float>(value);
    ++counts_by_row.at(row);
    ++counts_by_column.at(column);
    last_row = row;
    last_column = column;
  });
  require_even_spacing(path, "x", counts_by_column, transform[0], transform[1]);
  require_even_spacing(path, "y", counts_by_row, transform[3], transform[5]);
  const bool lacks_only_last_points =
      last_column + 1 < column_count && counts_by_row[last_row] == last_column + 1 &&
      std::ranges::count(counts_by_row, column_count) + 1 == std::ssize(counts_by_row);
  require(!lacks_only_last_points,
          "'{}' seems truncated: it ends after {} of the {} points of a row; if it is complete, "
          "list the others with the value of --no-data",
          path, last_column + 1, column_count);
  return values;
}

}  // namespace tidemark::flood
