// Options whose values are checked while they are parsed. Each keeps a reference to its target.
#pragma once

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>
#include <filesystem>

#include "cli/commands/require_condition.h"

namespace tidemark {

// CLI11 would read "010" as an octal number.
template <class Number>
Number parse_number(const std::string& name, const std::string& text, uint32_t minimum,
                    uint32_t maximum) {
  Number value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  require_condition(
      result.ec == std::errc() && result.ptr == end && value >= minimum && value <= maximum,
      "{} '{}' is not an integer from {} to {}", name, text, minimum, maximum);
  return value;
}

template <class Number>
CLI::Option* add_number(CLI::App& app, const std::string& name, Number& value, uint32_t minimum,
                        uint32_t maximum, const std::string& description) {
  const auto parse = [=, &value](const std::string& text) {
    value = parse_number<Number>(name, text, minimum, maximum);
  };
  return app.add_option_function<std::string>(name, parse, description)->type_name("N");
}

inline void add_timeout(CLI::App& app, const std::string& name, int64_t& timeout_ms,
                        const std::string& description) {
  const auto parse = [name, &timeout_ms](const std::string& text) {
    double seconds = 0;
    require_condition(
        CLI::detail::lexical_cast(text, seconds) && seconds >= 0.001 && seconds <= 1e8,
        "{} '{}' is not a number of seconds from 0.001 to 1e8", name, text);
    timeout_ms = std::llround(seconds * 1000);
  };
  app.add_option_function<std::string>(name, parse, description)->type_name("SECONDS");
}

inline void add_text(CLI::App& app, const std::string& name, const std::string& type_name,
                     const std::string& description,
                     std::function<void(const std::string&)> parse) {
  app.add_option_function<std::string>(name, parse, description)->type_name(type_name);
}

// The path is made absolute, so that it means the same in every process.
inline void add_directory(CLI::App& app, const std::string& name, std::string& path,
                          const std::string& description) {
  add_text(app, name, "DIR", description, [name, &path](const std::string& text) {
    require_condition(!text.empty(), "{} is empty", name);
    path = std::filesystem::absolute(text);
  });
}

}  // namespace tidemark
