#include "flood/raster/gxf_header.h"

#include <cpl_string.h>

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {

void GxfHeader::add_line(const std::string& previous_line, const std::string& line) {
  if (!previous_line.starts_with('#')) return;
  CPLString key(previous_line.substr(0, previous_line.find_first_of(" \t")));
  values_[key.toupper()] = CPLString(line).Trim();
}

std::string GxfHeader::get_value(const std::string& key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? "" : entry->second;
}

double GxfHeader::get_number(const std::string& key, int index, double default_value) const {
  const CPLStringList tokens(
      CSLTokenizeString2(get_value(key).c_str(), " \t,", CSLT_HONOURSTRINGS));
  return index < tokens.size() ? CPLAtof(tokens[index]) : default_value;
}

void GxfHeader::check_declarations(const std::string& path) const {
  const auto require_applied = [&](bool is_applied, const char* key, const char* remedy) {
    require(is_applied, "'{}' has {} '{:.40}', which GDAL ignores; {}", path, key, get_value(key),
            remedy);
  };
  require_applied(is_compressed() ||
                      (get_number("#TRANSFORM", 0, 1) == 1 && get_number("#TRANSFORM", 1, 0) == 0),
                  "#TRANSFORM", "remove it, and pass --scale");
  require_applied(values_.contains("#MAP_PROJECTION") || get_number("#UNIT_LENGTH", 1, 1) == 1,
                  "#UNIT_LENGTH", "remove it, and pass --units");
  require_applied(get_number("#ROTATION", 0, 0) == 0, "#ROTATION",
                  "resample the grid to a north-up one");
}

}  // namespace tidemark::flood
