// Only for programs that use CLI11.
#pragma once

#include <CLI/CLI.hpp>
#include <regex>

namespace tidemark {

// CLI11 reads "010" as an octal number, and "" as 0. Call this after the last option has been
// added.
inline void require_decimal_integers(CLI::App& app) {
  const auto remove_leading_zeros = [](std::string& text) -> std::string {
    // A size may have a unit.
    std::smatch match;
    if (!std::regex_match(text, match, std::regex(R"(\s*([-+]?)0*([0-9][^xX]*))")))
      return "'" + text + "' is not a decimal integer";
    text = match.str(1) + match.str(2);
    return {};
  };
  for (CLI::Option* option : app.get_options()) {
    if (std::regex_search(option->get_type_name(), std::regex("^U?INT")) &&
        option->get_expected() != 0)
      option->transform(CLI::Validator(remove_leading_zeros, ""));
  }
}

}  // namespace tidemark
