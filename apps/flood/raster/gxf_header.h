#pragma once

#include <map>
#include <string>

namespace tidemark::flood {

// The keys of a GXF grid, each of which has its value in the next line.
class GxfHeader {
 public:
  void add_line(const std::string& previous_line, const std::string& line);

  // Returns an empty string if the header lacks `key`, which is in upper case.
  std::string get_value(const std::string& key) const;
  bool is_compressed() const { return get_number("#GTYPE", 0, 0) != 0; }
  // Throws std::runtime_error if the file `path` has a declaration that GDAL ignores.
  void check_declarations(const std::string& path) const;

 private:
  double get_number(const std::string& key, int index, double default_value) const;

  std::map<std::string, std::string> values_;
};

}  // namespace tidemark::flood
