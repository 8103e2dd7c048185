// Tells the decimal commas of a text raster from thousands separators.
#pragma once

#include <string>
#include <string_view>

namespace tidemark::flood {

class NumberSeparators {
 public:
  // A header's numbers may have another decimal separator than the values.
  void add_header_number(std::string_view token);
  void add_value(std::string_view token);
  // Throws std::runtime_error if a comma or a point may separate thousands.
  void check_separators(const std::string& path) const;

 private:
  // The first token of each kind. A grouped one has the form of 1,250.
  std::string grouped_number_;
  std::string decimal_comma_number_;
  std::string comma_value_;
  std::string point_value_;
  std::string integer_value_;
};

}  // namespace tidemark::flood
