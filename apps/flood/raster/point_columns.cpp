#include "flood/raster/point_columns.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <regex>

#include "flood/raster/gdal_scope.h"
#include "flood/raster/length_units.h"

namespace tidemark::flood {
namespace {

// These patterns also cover surveyors' abbreviations, and German and Romance names.
constexpr const char* kXName =
    R"((.*[\W_])?(e([\W_\d].*)?|este?|rw|(x|lon|lng|east|rechts|ost).*)|(utm|coord|pos|grid)[xe])";
constexpr const char* kYName =
    R"((.*[\W_])?(n([\W_\d].*)?|hw|(y|lat|nor[td]|hoch).*)|(utm|coord|pos|grid)[yn])";
constexpr const char* kElevationName = R"(z([\W_].*)?|.*(alt|height|elev|depth|bathy|topo).*)";

bool matches_name(const char* name, const std::string& pattern) {
  return std::regex_match(name, std::regex("\"?(" + pattern + ")\"?", std::regex::icase));
}

// Returns the index of the last match, or -1.
int find_column(const CPLStringList& names, const std::string& pattern) {
  int index = names.size() - 1;
  while (index >= 0 && !matches_name(names[index], pattern)) --index;
  return index;
}

// Names such as V1, V2 and V3 only number the columns, so the format's order applies.
bool are_columns_numbered(const CPLStringList& names) {
  static const std::regex numbered_names(R"((\D*)\d(\W*),\1\d\2,\1\d\2)");
  return std::regex_match(fmt::format("{},{},{}", names[0], names[1], names[2]), numbered_names);
}

// A name such as "x_north" matches both patterns.
bool is_coordinate_pair(const char* x_name, const char* y_name) {
  return matches_name(x_name, kXName) && !matches_name(x_name, kYName) &&
         matches_name(y_name, kYName) && !matches_name(y_name, kXName);
}

bool is_in_default_order(const CPLStringList& names) {
  if (names.size() < 3) return false;
  if (are_columns_numbered(names)) return true;
  return is_coordinate_pair(names[0], names[1]) &&
         (names.size() == 3 || find_column(names, kElevationName) == 2);
}

void require_order(bool condition, const std::string& path, const CPLStringList& names) {
  require(condition,
          "'{}' has the columns '{:.80}'; name those of the coordinates and the elevation x, y and "
          "z in a first line that is no comment, and give every column a name",
          path, fmt::to_string(fmt::join(names.List(), names.List() + names.size(), ",")));
}

// GDAL takes the last of several matching columns. Only `exact_name` confirms that choice.
void require_unambiguous_column(const std::string& path, const CPLStringList& names, int column,
                                const char* exact_name, const char* pattern) {
  if (matches_name(names[column], exact_name)) pattern = exact_name;
  for (int index = 0; index < names.size(); ++index) {
    require(
        index == column || !matches_name(names[index], pattern),
        "'{}' has the columns '{:.40}' and '{:.40}', and either may be {}; rename or remove one",
        path, names[index], names[column], exact_name);
  }
}

// This pair is a complete position, whichever other coordinates the file has. Longitude and
// latitude are not exempt: a --crs that describes the other columns would make their degrees
// metres.
bool is_projected_pair(const char* x_name, const char* y_name) {
  const std::string unit_suffix = R"(([\W_]+m\W*)?)";
  return matches_name(x_name, "easting" + unit_suffix) &&
         matches_name(y_name, "northing" + unit_suffix);
}

// Returns whether the coordinate names before `next_index` name columns. Prose also has such
// pairs, as in "North East coast".
bool is_column_list(const CPLStringList& words, int next_index) {
  const char* next_word = CSLGetField(words.List(), next_index);
  return words.size() == 2 || matches_name(next_word, kElevationName) ||
         matches_name(next_word, R"((h|hoehe|rl|value)([\W_].*)?)") ||
         find_column(words, R"((col(umn)?s?|fields|format|order)\W*)") >= 0;
}

}  // namespace

// GDAL selects the columns by name only if it knows the names of all three, and otherwise takes the
// first three.
std::array<int, 3> select_columns(const std::string& path, const CPLStringList& names) {
  constexpr const char* kGdalXName = "x|(lon|east).*";
  constexpr const char* kGdalYName = "y|(lat|north).*";
  const std::array columns{find_column(names, kGdalXName), find_column(names, kGdalYName),
                           find_column(names, "z|alt.*|height")};
  // GDAL does not count a column without a name.
  const int unnamed_column = find_column(names, "");
  require_order(unnamed_column < 0 || unnamed_column > std::ranges::max(columns), path, names);
  if (std::ranges::min(columns) >= 0) {
    if (!is_projected_pair(names[columns[0]], names[columns[1]])) {
      require_unambiguous_column(path, names, columns[0], "x", kGdalXName);
      require_unambiguous_column(path, names, columns[1], "y", kGdalYName);
    }
    require_unambiguous_column(path, names, columns[2], "z", kElevationName);
    return columns;
  }
  check_column_order(path, names);
  return {0, 1, 2};
}

CPLStringList split_comment(const std::string& comment) {
  static const std::regex unit_prefix(
      R"(\b[ \t]+(in +)?(?=[(\[]|([cdkm]?m|met(er|re)s|f(ee)?t|fathoms|deg(rees)?)\b))",
      std::regex::icase);
  const std::string text = std::regex_replace(comment, unit_prefix, "_");
  return CPLStringList(CSLTokenizeString2(text.c_str(), " \t,;#/", 0));
}

std::string find_coordinate_pair(const std::string& path, const CPLStringList& words) {
  for (int index = 1; index < words.size(); ++index) {
    if (is_coordinate_pair(words[index - 1], words[index])) {
      return fmt::format("{},{}", words[index - 1], words[index]);
    }
    if (is_coordinate_pair(words[index], words[index - 1])) {
      require_order(!is_column_list(words, index + 1), path, words);
    }
  }
  return "";
}

std::array<std::string, 3> read_column_descriptions(const std::string& path,
                                                    const std::vector<std::string>& comments) {
  static const std::regex label_pattern(R"(\b(?:col|column|field)[ .#]*(\d{1,3})\b|^\W*z *[:=])",
                                        std::regex::icase);
  // The last element describes all further columns.
  std::array<std::string, 4> descriptions;
  std::map<int, std::string> numbered_descriptions;
  for (const std::string& comment : comments) {
    for (std::sregex_iterator label(comment.begin(), comment.end(), label_pattern), end;
         label != end; ++label) {
      const auto next_label = std::next(label);
      std::string& description =
          (*label)[1].matched ? numbered_descriptions[std::stoi(label->str(1))] : descriptions[2];
      append_name(
          description,
          std::regex_replace((next_label == end ? label->suffix() : next_label->prefix()).str(),
                             std::regex(R"(^\W+)"), ""));
    }
  }
  const int first_number = numbered_descriptions.contains(0) ? 0 : 1;
  for (const auto& [number, description] : numbered_descriptions) {
    append_name(descriptions[std::min(number - first_number, 3)], description);
  }
  const auto has_name = [&](int index, const char* pattern) {
    return find_column(split_comment(descriptions[index]), pattern) >= 0;
  };
  const auto require_column = [&](int index, const char* name, const char* pattern) {
    if (has_name(index, pattern)) return;
    for (int other_index = 0; other_index < std::ssize(descriptions); ++other_index) {
      require(descriptions[index].empty() || !has_name(other_index, pattern),
              "'{}' describes the column of {} as '{:.40}', and another as '{:.40}'; name the "
              "columns x, y and z in a first line that is no comment",
              path, name, descriptions[index], descriptions[other_index]);
    }
  };
  require_column(0, "x", kXName);
  require_column(1, "y", kYName);
  require_column(2, "z", kElevationName);
  return {descriptions[0], descriptions[1], descriptions[2]};
}

void append_name(std::string& names, const std::string& name) {
  names += names.empty() || name.empty() ? name : " / " + name;
}

bool has_coordinate_names(const CPLStringList& words) {
  return find_column(words, kXName) >= 0 && find_column(words, kYName) >= 0;
}

bool is_header_comment(const CPLStringList& words) {
  if (!has_coordinate_names(words)) return false;
  CPLStringList stems;
  for (int index = 0; index < words.size(); ++index) {
    const std::string word = words[index];
    stems.AddString(word.substr(0, word.find("_(")).c_str());
  }
  return find_column(words, kElevationName) >= 0 ||
         (find_column(stems, kXName) >= 0) == (find_column(stems, kYName) >= 0);
}

void check_column_order(const std::string& path, const CPLStringList& names) {
  require_order(is_in_default_order(names), path, names);
}

std::string get_coordinate_names(const std::string& header_line,
                                 const std::array<int, 3>& columns) {
  const std::string line = std::regex_replace(header_line, std::regex(R"( +(?=[(\[]))"), "");
  const char* separators = line.find_first_of(",;\t") == std::string::npos ? " " : ",;\t";
  const CPLStringList names(CSLTokenizeString2(line.c_str(), separators, 0));
  return fmt::format("{},{}", CSLGetField(names.List(), columns[0]),
                     CSLGetField(names.List(), columns[1]));
}

void check_coordinate_names(const RasterSource& source, const OGRSpatialReference& reference,
                            const std::string& path, GDALDataset& dataset) {
  const char* item = dataset.GDALMajorObject::GetMetadataItem(kCoordinateNamesItem);
  if (item == nullptr || !source.coordinate_unit.empty()) return;
  // Only feet and "km" count as units also directly after a name, as in "XFt".
  static const std::regex unit_pattern(
      R"((?:(?:[\W_xy]|us|ing)(f(?:oo|ee)?t|km)(?:us)?|)"
      R"([\W_]([cdm]?m|[a-z]*met(?:er|re)s?|mi|miles?|yd|yards?))(?![a-z]))",
      std::regex::icase);
  const std::string names = item;
  for (std::sregex_iterator match(names.begin(), names.end(), unit_pattern), end; match != end;
       ++match) {
    const double metres = parse_length_unit(match->str(1) + match->str(2)).value_or(0);
    require(std::abs(metres / reference.GetLinearUnits() - 1) < 1e-5,
            "'{}' calls its coordinates '{:.80}', and has no coordinate system in that unit; pass "
            "--units",
            path, names);
  }
}

}  // namespace tidemark::flood
