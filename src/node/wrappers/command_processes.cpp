#include "node/wrappers/command_processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <random>

#include "common/subprocess.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Limits with the highest bit are negative for shells.
constexpr rlim_t kMaxMark = (rlim_t{1} << 62) - 1;
// Under a finite `ulimit -x`, other commands may have the same limit.
constexpr rlim_t kMinUniqueMark = rlim_t{1} << 40;

// Returns the rest of the line of `text` that begins with the word `key`.
std::string_view find_field(std::string_view text, std::string_view key) {
  while (!text.empty()) {
    std::string_view line = take_word(text, "\n");
    if (take_word(line) == key)
      return line.substr(std::min(line.find_first_not_of(" \t"), line.size()));
  }
  return {};
}

}  // namespace

CommandMark create_command_mark() {
  rlimit limit{};
  ::getrlimit(RLIMIT_LOCKS, &limit);
  const rlim_t max_mark = std::min(std::max<rlim_t>(limit.rlim_max, 1) - 1, kMaxMark);
  std::random_device device;
  return {std::uniform_int_distribution<rlim_t>(max_mark / 2, max_mark)(device),
          fmt::format("TIDEMARK_COMMAND_MARK={}",
                      std::uniform_int_distribution<rlim_t>(kMaxMark / 2, kMaxMark)(device))};
}

std::optional<rlimit> read_lock_limit(pid_t process_id) {
  rlimit limit{};
  if (::prlimit(process_id, RLIMIT_LOCKS, nullptr, &limit) == 0) return limit;
  if (errno != EPERM) return std::nullopt;
  // The process belongs to another user, but may descend from the command through sudo.
  constexpr std::string_view kLabel = "Max file locks";
  const std::string text = read_proc_file(process_id, "limits");
  const size_t position = text.find(kLabel);
  if (position == std::string::npos) return std::nullopt;
  std::string_view words = std::string_view(text).substr(position + kLabel.size());
  for (rlim_t* value : {&limit.rlim_cur, &limit.rlim_max}) {
    const std::string_view word = take_word(words);
    *value = word == "unlimited" ? RLIM_INFINITY : parse_integer<rlim_t>(word);
  }
  return limit;
}

bool ProcessInfo::is_running() const {
  const std::optional<ProcessInfo> current = read_process_info(process_id);
  return current && current->start_time_ticks == start_time_ticks &&
         (current->state != 'Z' || current->thread_count > 1);
}

std::optional<ProcessInfo> read_process_info(pid_t process_id) {
  // Indices of the fields that follow the name.
  constexpr size_t kUserTimeIndex = 11;
  constexpr size_t kSystemTimeIndex = 12;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  const std::string text = read_proc_file(process_id, "stat");
  // The name, in parentheses, may contain any character.
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const size_t name_begin = text.find('(') + 1;
  std::string_view words = std::string_view(text).substr(name_end + 1);
  std::array<std::string_view, kStartTimeIndex + 1> fields;
  for (std::string_view& field : fields) field = take_word(words);
  return ProcessInfo{.process_id = process_id,
                     .parent_id = parse_integer<pid_t>(fields[1]),
                     .name = text.substr(name_begin, name_end - name_begin),
                     .state = text[name_end + 2],
                     .thread_count = parse_integer<unsigned>(fields[kThreadCountIndex]),
                     .start_time_ticks = parse_integer<uint64_t>(fields[kStartTimeIndex]),
                     .processor_time_ticks = parse_integer<uint64_t>(fields[kUserTimeIndex]) +
                                             parse_integer<uint64_t>(fields[kSystemTimeIndex])};
}

std::chrono::milliseconds read_tracer_time(pid_t process_id) {
  uint64_t tick_count = 0;
  for_each_numeric_entry("/proc", [&](int candidate_id) {
    const std::optional<ProcessInfo> process = read_process_info(candidate_id);
    if (process && process->parent_id == process_id && process->name == kTracerProcessName)
      tick_count += process->processor_time_ticks;
  });
  return std::chrono::milliseconds(tick_count * 1000 / ::sysconf(_SC_CLK_TCK));
}

std::vector<ProcessInfo> list_marked_processes(const CommandMark& mark) {
  const auto has_entry = [&](pid_t process_id) {
    return read_proc_file(process_id, "environ").find(mark.environment_entry + '\0') !=
           std::string::npos;
  };
  std::vector<ProcessInfo> processes;
  for_each_numeric_entry("/proc", [&](pid_t process_id) {
    if (process_id <= 0) return;
    const std::optional<rlimit> limit = read_lock_limit(process_id);
    if (!limit) return;
    const bool has_limit = limit->rlim_max == mark.lock_limit;
    if (!has_limit && limit->rlim_max >= mark.lock_limit / 2) return;
    if ((!has_limit || mark.lock_limit < kMinUniqueMark) && !has_entry(process_id)) return;
    std::optional<ProcessInfo> process = read_process_info(process_id);
    if (process && process->name != kTracerProcessName) processes.push_back(std::move(*process));
  });
  return processes;
}

bool OpenDescriptor::is_writable() const { return (flags & O_ACCMODE) != O_RDONLY; }

std::optional<OpenDescriptor> read_descriptor(pid_t process_id, int number) {
  std::string target = read_proc_link(process_id, fmt::format("fd/{}", number));
  const std::string text = read_proc_file(process_id, fmt::format("fdinfo/{}", number));
  if (target.empty() || text.empty()) return std::nullopt;
  return OpenDescriptor{number, parse_integer<int>(find_field(text, "flags:"), 8),
                        parse_integer<uint64_t>(find_field(text, "pos:")), std::move(target)};
}

std::vector<OpenDescriptor> list_descriptors(pid_t process_id) {
  std::vector<OpenDescriptor> descriptors;
  for_each_numeric_entry(get_proc_path(process_id, "fd").c_str(), [&](int number) {
    if (auto descriptor = read_descriptor(process_id, number))
      descriptors.push_back(std::move(*descriptor));
  });
  return descriptors;
}

std::string get_proc_path(pid_t process_id, std::string_view name) {
  return fmt::format("/proc/{}/{}", process_id, name);
}

std::string read_proc_file(pid_t process_id, std::string_view name) {
  const RawFile file(get_proc_path(process_id, name).c_str());
  std::string text;
  std::array<char, 4096> buffer;
  for (long size = 0; (size = call_kernel(SYS_read, file.get(), buffer.data(), buffer.size())) > 0;)
    text.append(buffer.data(), size);
  return text;
}

std::string read_proc_link(pid_t process_id, std::string_view name) {
  std::error_code error;
  return std::filesystem::read_symlink(get_proc_path(process_id, name), error);
}

std::string read_proc_field(pid_t process_id, std::string_view name, std::string_view key) {
  return std::string(find_field(read_proc_file(process_id, name), key));
}

}  // namespace tidemark
