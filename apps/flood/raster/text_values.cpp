#include "flood/raster/text_values.h"

#include <cpl_string.h>

#include <map>
#include <memory>
#include <regex>
#include <utility>

#include "flood/raster/gdal_scope.h"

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

  // Skips blank lines and comments, and returns false at the end of the file.
  bool read_line() {
    while (const char* line = CPLReadLineL(file_.get())) {
      if (++line_number_ == 1 && STARTS_WITH(line, "\xef\xbb\xbf")) line += 3;
      line_ = line;
      if (line_.find_first_not_of(" \t,;\x1a") != std::string::npos && line[0] != '/') return true;
    }
    return false;
  }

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

 private:
  std::string path_;
  std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> file_;
  int64_t line_number_ = 0;
  std::string line_;
};

// GDAL merges adjacent separators, so an empty field would take the value of the next column.
CPLStringList split_point(const LineReader& reader) {
  constexpr int kFieldFlags = CSLT_ALLOWEMPTYTOKENS | CSLT_STRIPLEADSPACES | CSLT_STRIPENDSPACES;
  const std::string& line = reader.get_line();
  if (line.find(';') != std::string::npos) return reader.split_line(";", kFieldFlags);
  // Between blanks, a comma is a decimal comma.
  CPLStringList words = reader.split_line(" \t");
  if (words.size() >= 3 && !std::string_view(words[0]).ends_with(',') && words[1][0] != ',') {
    return words;
  }
  return reader.split_line(",", kFieldFlags);
}

// Other columns than the coordinates and the elevation may have any text.
void check_points(LineReader& reader) {
  std::vector<int> columns{0, 1, 2};
  const std::regex column_name("\"?(x|y|z|(lon|east|lat|north|alt).*|height)\"?",
                               std::regex::icase);
  for (bool is_first_line = true; reader.read_line();) {
    if (reader.get_line()[0] == '#') continue;
    const CPLStringList fields = split_point(reader);
    if (std::exchange(is_first_line, false) && !is_number(fields[0])) {
      std::vector<int> named_columns;
      for (int index = 0; index < fields.size(); ++index) {
        if (std::regex_match(fields[index], column_name)) named_columns.push_back(index);
      }
      if (named_columns.size() >= columns.size()) columns = named_columns;
      continue;
    }
    for (const int column : columns) {
      reader.require_number(column < fields.size() ? fields[column] : "");
    }
  }
}

// The values follow the first line that matches `last_header_line`, except for `other_lines`.
struct GridSyntax {
  const char* last_header_line;
  const char* other_lines;
};

void check_grid(LineReader& reader, const GridSyntax& syntax) {
  const std::regex last_header_line(syntax.last_header_line, std::regex::icase);
  const std::regex other_lines(syntax.other_lines, std::regex::icase);
  const auto starts_with = [&](const std::regex& pattern) {
    return std::regex_search(reader.get_line().substr(0, 40), pattern,
                             std::regex_constants::match_continuous);
  };
  while (reader.read_line() && !starts_with(last_header_line)) continue;
  while (reader.read_line()) {
    if (starts_with(other_lines)) continue;
    const CPLStringList tokens = reader.split_line(" \t\x1a");
    for (int index = 0; index < tokens.size(); ++index) reader.require_number(tokens[index]);
  }
}

}  // namespace

void check_text_values(const std::string& path, const std::string& format) {
  static const std::map<std::string, GridSyntax> grid_syntaxes{
      {"GRASSASCIIGrid", {"", R"(\s*[a-z]+\s*:)"}},
      {"GSAG", {"DSAA", "$"}},
      {"ISG", {"end_of_head", "$"}},
      {"ZMap", {R"(@\s*$)", "[!+]"}}};
  if (format != "XYZ" && !grid_syntaxes.contains(format)) return;
  // GDAL decompresses a file with this extension.
  const bool is_compressed = path.ends_with(".xyz.gz") && !path.starts_with("/vsigzip/");
  LineReader reader(is_compressed ? "/vsigzip/" + path : path);
  format == "XYZ" ? check_points(reader) : check_grid(reader, grid_syntaxes.at(format));
}

}  // namespace tidemark::flood
