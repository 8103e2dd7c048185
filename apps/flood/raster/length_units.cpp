#include "flood/raster/length_units.h"

#include <regex>

namespace tidemark::flood {

std::optional<double> parse_length_unit(const std::string& unit) {
  const std::string datum = R"(([ _]((above|relative)[ _].*|\(.*\)|a?msl))?)";
  for (const auto& [names, metres] : {std::pair{"(m|met(er|re)s?)", 1.0},
                                      {"(mm|millimet(er|re)s?)", 0.001},
                                      {"(cm|centimet(er|re)s?)", 0.01},
                                      {"(dm|decimet(er|re)s?)", 0.1},
                                      {"(km|kilomet(er|re)s?)", 1000},
                                      {"(ft|(international[ _])?f(oo|ee)t)", 0.3048},
                                      {"(ftus|us-ft|foot_us|us.survey.f(oo|ee)t)", 1200.0 / 3937},
                                      {"(in|inch(es)?)", 0.0254},
                                      {"(fm|fathoms?)", 1.8288}}) {
    if (std::regex_match(unit, std::regex(" *" + (names + datum) + " *", std::regex::icase))) {
      return metres;
    }
  }
  return std::nullopt;
}

bool has_unit_other_than_metres(const std::string& name) {
  static const std::regex case_change("([a-z])([A-Z])");
  static const std::regex word_pattern(R"([a-z\d]+)", std::regex::icase);
  static const std::regex joined_prefix(
      R"(^([hz]|alt(itude)?|elev(ation)?|height|depth|level|n[ag]vd\d*)?(us)?)", std::regex::icase);
  // These are no elevation units, or are ordinary words.
  static const std::regex other_word(R"(in|fm|km|kilo.*)", std::regex::icase);
  // At the end of a name and in brackets, those words are units too, and so is a multiple of a
  // metre.
  static const std::regex bracketed_unit(R"([(\[] *(in|km|fm|(0?\.0*1|1e-\d) *m) *[)\]]\W*$)",
                                         std::regex::icase);
  if (std::regex_search(name, bracketed_unit)) return true;
  const std::string text = std::regex_replace(name, case_change, "$1 $2");
  bool follows_number = false;
  for (std::sregex_iterator word(text.begin(), text.end(), word_pattern), end; word != end;
       ++word) {
    const std::string unit = std::regex_replace(word->str(), joined_prefix, "");
    if (!follows_number && !std::regex_match(unit, other_word) &&
        parse_length_unit(unit).value_or(1) != 1)
      return true;
    // A year, also the short one of a datum, is no resolution.
    follows_number =
        std::regex_match(word->str(), std::regex(R"(\d{1,3})")) &&
        !std::regex_search(text.substr(0, word->position()),
                           std::regex(R"((vd|egm|nad|wgs|geoid)[\W_]*$)", std::regex::icase));
  }
  return false;
}

}  // namespace tidemark::flood
