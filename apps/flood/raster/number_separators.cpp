#include "flood/raster/number_separators.h"

#include <regex>

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

void keep_first(std::string& first_token, std::string_view token) {
  if (first_token.empty()) first_token = token;
}

}  // namespace

void NumberSeparators::add_header_number(std::string_view token) {
  if (token.find(',') == std::string_view::npos || !decimal_comma_number_.empty()) return;
  static const std::regex grouped_pattern(R"([-+]?[1-9]\d{0,2},\d{3})");
  const bool is_grouped = std::regex_match(token.begin(), token.end(), grouped_pattern);
  keep_first(is_grouped ? grouped_number_ : decimal_comma_number_, token);
}

void NumberSeparators::add_value(std::string_view token) {
  add_header_number(token);
  const size_t index = token.find_first_of(",.");
  keep_first(index == std::string_view::npos ? integer_value_
             : token[index] == ','           ? comma_value_
                                             : point_value_,
             token);
}

void NumberSeparators::check_separators(const std::string& path) const {
  const auto require_consistent = [&](const std::string& with_comma, const std::string& other) {
    require(with_comma.empty() || other.empty(),
            "'{}' has the numbers '{:.40}' and '{:.40}', so it may have thousands separators; save "
            "it without them, and with decimal points",
            path, with_comma, other);
  };
  require_consistent(comma_value_, point_value_);
  if (!decimal_comma_number_.empty()) return;
  require_consistent(grouped_number_, point_value_.empty() ? integer_value_ : point_value_);
}

}  // namespace tidemark::flood
