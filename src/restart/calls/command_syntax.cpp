#include "restart/calls/command_syntax.h"

#include <fcntl.h>
#include <fnmatch.h>

#include <algorithm>
#include <cctype>
#include <climits>
#include <cstdlib>
#include <initializer_list>
#include <optional>
#include <set>
#include <utility>

#include "restart/calls/path_changes.h"

namespace tidemark {
namespace {

constexpr std::string_view kOperatorCharacters = "\n;&|()<>";

struct SimpleCommand {
  std::vector<PathPattern> words;
  // Each has its operator and its target.
  std::vector<std::pair<std::string_view, PathPattern>> redirections;
};

struct CommandList {
  std::vector<SimpleCommand> commands = std::vector<SimpleCommand>(1);
  std::vector<std::string_view> separators;
  // The shell may expand or omit words, other than by wildcards.
  bool has_expansion = false;
};

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> values) {
  return std::ranges::count(values, text) != 0;
}

bool contains_character(std::string_view text, char character) {
  return text.find(character) != std::string_view::npos;
}

std::string_view get_program_name(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

// Removes one word from `script`, and returns it without its quotes.
PathPattern take_shell_word(std::string_view& script) {
  PathPattern word;
  for (char quote = '\0'; !script.empty(); script.remove_prefix(1)) {
    const char character = script.front();
    if (character == '\\' && quote != '\'' && script.size() > 1) {
      script.remove_prefix(1);
      word.text += script.front();
    } else if (quote != '\0' ? character == quote : contains_character("'\"", character)) {
      quote = quote != '\0' ? '\0' : character;
    } else if (quote == '\0' && (contains_character(" \t`", character) ||
                                 contains_character(kOperatorCharacters, character))) {
      break;
    } else {
      word.has_wildcard |= quote == '\0' && contains_character("*?[", character);
      word.text += character;
    }
  }
  return word;
}

CommandList parse_script(std::string_view script) {
  CommandList list{.has_expansion = script.find_first_of("{`$~#") != std::string_view::npos};
  std::optional<std::string_view> redirection;
  while (!script.empty()) {
    if (contains_character(" \t`", script.front()) ||
        is_one_of(script.substr(0, 2), {"1>", "2>"})) {
      script.remove_prefix(1);
    } else if (contains_character(kOperatorCharacters, script.front())) {
      const bool is_pair = is_one_of(script.substr(0, 2), {"&&", ">>", ">&", "<>", "<<"});
      const std::string_view token = script.substr(0, is_pair ? 2 : 1);
      script.remove_prefix(token.size());
      if (contains_character("<>", token.front())) {
        redirection = token;
      } else {
        list.separators.push_back(token == "\n" ? ";" : token);
        list.commands.emplace_back();
      }
    } else if (redirection) {
      list.commands.back().redirections.emplace_back(*redirection, take_shell_word(script));
      redirection.reset();
    } else {
      list.commands.back().words.push_back(take_shell_word(script));
    }
  }
  return list;
}

CommandList parse_arguments(std::span<const std::string_view> arguments) {
  CommandList list;
  if (arguments.size() > 2 && is_one_of(get_program_name(arguments[0]), {"sh", "bash"}) &&
      arguments[1] == "-c") {
    const size_t script_index = arguments.size() > 3 && arguments[2] == "--" ? 3 : 2;
    list = parse_script(arguments[script_index]);
    // The script's parameters count as operands of the shell.
    arguments = arguments.subspan(script_index + 1);
    if (!arguments.empty()) list.commands.emplace_back().words.push_back({"sh"});
  }
  for (const std::string_view argument : arguments) {
    list.commands.back().words.push_back({std::string(argument)});
  }
  return list;
}

bool has_run_each_command(const CommandList& list, bool has_succeeded) {
  const auto has_only_separator = [&](std::string_view separator) {
    return std::ranges::count(list.separators, separator) == std::ssize(list.separators);
  };
  const auto changes_control_flow = [](const SimpleCommand& command) {
    return !command.words.empty() &&
           is_one_of(command.words[0].text, {"if", "case", "for", "while", "until", "exit", "exec",
                                             "eval", "set", ".", "source", "pushd"});
  };
  return !list.has_expansion &&
         (list.separators.empty() ||
          (has_succeeded && (has_only_separator("&&") || has_only_separator(";")) &&
           std::ranges::none_of(list.commands, changes_control_flow)));
}

void remove_leading_keywords(SimpleCommand& command) {
  while (!command.words.empty() &&
         is_one_of(command.words[0].text, {"if", "then", "else", "fi", "do", "done"})) {
    command.words.erase(command.words.begin());
  }
}

// Whether `list` only tests and removes one operand, as `if [ -f FILE ]; then rm FILE; fi` does.
bool is_conditional_removal(const CommandList& list) {
  bool has_removal = false;
  std::set<std::string_view> operands;
  for (const SimpleCommand& command : list.commands) {
    if (command.words.empty()) continue;
    // A loop with more words than `for NAME in PATTERN` may have a command substitution.
    if (command.words[0].text == "for" && command.words.size() == 4) continue;
    const std::string_view program = get_program_name(command.words[0].text);
    if (!is_one_of(program, {"rm", "test", "["})) return false;
    has_removal |= program == "rm";
    for (const PathPattern& word : std::span(command.words).subspan(1)) {
      if (!word.text.starts_with('-') && word.text != "]") operands.insert(word.text);
    }
  }
  return has_removal && operands.size() == 1;
}

bool has_short_option(const SimpleCommand& command, std::string_view letters) {
  return std::ranges::any_of(command.words, [&](const PathPattern& word) {
    return word.text.starts_with('-') && !word.text.starts_with("--") &&
           word.text.find_first_of(letters) != std::string::npos;
  });
}

// Whether the command reads the files below its operand at `index`. Other programs may get a
// directory only for their outputs.
bool reads_recursively(const SimpleCommand& command, size_t index) {
  const std::string_view program = get_program_name(command.words[0].text);
  if (is_one_of(program, {"cp", "mv", "rsync", "scp"})) {
    return has_short_option(command, "t") && is_one_of(program, {"cp", "mv"})
               ? command.words[index - 1].text != "-t"
               : index + 1 < command.words.size();
  }
  const std::string& mode = command.words[1].text;
  return program == "zip" ||
         (program == "tar" && contains_character(mode, 'c') && !contains_character(mode, 'x'));
}

PathPattern resolve_pattern(const std::string& directory, PathPattern pattern, bool follows_link) {
  const std::string path =
      pattern.text.starts_with('/') ? pattern.text : directory + '/' + pattern.text;
  pattern.text = follows_link ? resolve_file_path(AT_FDCWD, path.c_str())
                              : resolve_entry_path(AT_FDCWD, path.c_str());
  return pattern;
}

void add_operands(std::string directory, const SimpleCommand& command, bool has_run,
                  CommandOperands& operands) {
  const std::string_view program = get_program_name(command.words[0].text);
  if (is_one_of(program, {"mkdir", "echo", "printf", "touch", "chmod", "tee"})) return;
  for (size_t index = 1; index < command.words.size(); ++index) {
    PathPattern word = command.words[index];
    if (word.text.empty() || word.text.size() >= PATH_MAX) continue;
    if (program == "tar" && command.words[index - 1].text == "-C") {
      directory = resolve_pattern(directory, word, /*follows_link=*/true).text;
      continue;
    }
    if (program == "rm") {
      word.is_recursive = has_short_option(command, "rR");
      if (has_run && has_short_option(command, "f")) {
        operands.removed_paths.push_back(resolve_pattern(directory, word, /*follows_link=*/false));
      }
      continue;
    }
    word.is_recursive = reads_recursively(command, index);
    operands.possible_inputs.push_back(resolve_pattern(directory, word, /*follows_link=*/true));
    // The value of an option, as in --input=PATH.
    if (const size_t offset = word.text.find('=') + 1; offset != 0) {
      operands.possible_inputs.push_back(
          resolve_pattern(directory, {word.text.substr(offset)}, /*follows_link=*/true));
    }
  }
  if (contains_character(command.words[0].text, '/')) {
    operands.possible_inputs.push_back(
        resolve_pattern(directory, command.words[0], /*follows_link=*/true));
  }
}

}  // namespace

bool matches_any_pattern(std::span<const PathPattern> patterns, const std::string& path) {
  return std::ranges::any_of(patterns, [&](const PathPattern& pattern) {
    if (!pattern.has_wildcard) {
      return path == pattern.text || (pattern.is_recursive && path.starts_with(pattern.text + '/'));
    }
    return fnmatch(pattern.text.c_str(), path.c_str(),
                   FNM_PATHNAME | FNM_PERIOD | (pattern.is_recursive ? FNM_LEADING_DIR : 0)) == 0;
  });
}

std::string expand_variables(std::string_view argument) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  };
  std::string result;
  bool is_quoted = false;
  for (std::string_view text = argument; !text.empty();) {
    is_quoted ^= text.front() == '\'';
    if (!is_quoted && text.front() == '$') {
      const size_t brace_count = text.starts_with("${") ? 1 : 0;
      const std::string_view suffix = text.substr(1 + brace_count);
      const std::string name(suffix.begin(), std::ranges::find_if_not(suffix, is_name_character));
      const char* const value = std::getenv(name.c_str());
      if (value != nullptr && result.find(name) == std::string::npos &&
          (brace_count == 0 || suffix.substr(name.size()).starts_with('}'))) {
        result += value;
        text = suffix.substr(name.size() + brace_count);
        continue;
      }
    }
    result += text.front();
    text.remove_prefix(1);
  }
  return result;
}

bool add_command_operands(std::string directory, std::span<const std::string_view> arguments,
                          bool has_succeeded, CommandOperands& operands) {
  CommandList list = parse_arguments(arguments);
  const bool has_run = has_run_each_command(list, has_succeeded);
  std::ranges::for_each(list.commands, remove_leading_keywords);
  const size_t input_count = operands.possible_inputs.size();
  bool may_use_files = list.has_expansion;
  for (const SimpleCommand& command : list.commands) {
    for (const auto& [token, target] : command.redirections) {
      may_use_files = true;
      if (!is_one_of(token, {"<", ">"})) continue;
      (token == "<" ? operands.possible_inputs : operands.truncated_paths)
          .push_back(resolve_pattern(directory, target, /*follows_link=*/true));
    }
    if (command.words.empty()) continue;
    may_use_files |= command.words[0].text != "mkdir";
    if (command.words[0].text == "cd") {
      directory = resolve_pattern(directory, command.words.back(), /*follows_link=*/true).text;
    } else {
      add_operands(directory, command, has_run, operands);
    }
  }
  if (has_succeeded && is_conditional_removal(list)) operands.possible_inputs.resize(input_count);
  return may_use_files;
}

}  // namespace tidemark
