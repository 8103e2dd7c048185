#include "restart/log/executable_link.h"

#include <fcntl.h>

#include <array>
#include <climits>
#include <string_view>

#include "restart/image/process_image.h"
#include "restart/log/cancellation.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// It is constant after the first process's constructors.
constinit std::array<char, PATH_MAX> executable_path{};

[[gnu::constructor]] void read_executable_path() {
  call_kernel(SYS_readlink, "/proc/self/exe", executable_path.data(), executable_path.size() - 1);
}

bool is_executable_link(std::string_view path) {
  if (!path.starts_with("/proc/") || !path.ends_with("/exe")) return false;
  take_word(path, "/");
  const std::string_view process = take_word(path, "/");
  if (path != "exe" && !path.starts_with("task/")) return false;
  const int process_id = translate_thread_id(parse_integer<int>(process));
  return process == "self" || process == "thread-self" || process_id == log_state.process_id ||
         process_id == get_real_process_id();
}

bool follows_link(long number, const SystemCallArguments& arguments) {
  if (number == SYS_newfstatat) return (arguments[3] & AT_SYMLINK_NOFOLLOW) == 0;
  if (number == SYS_statx) return (arguments[2] & AT_SYMLINK_NOFOLLOW) == 0;
  return number != SYS_lstat;
}

}  // namespace

std::optional<long> execute_on_executable_link(long number, SystemCallArguments arguments,
                                               size_t path_index) {
  const auto* path = reinterpret_cast<const char*>(arguments[path_index]);
  if (!log_state.is_restored || path == nullptr || !is_executable_link(path) ||
      !follows_link(number, arguments)) {
    return std::nullopt;
  }
  if (number == SYS_readlink || number == SYS_readlinkat) {
    auto* buffer = reinterpret_cast<char*>(arguments[path_index + 1]);
    const auto size = static_cast<int>(arguments[path_index + 2]);
    return size > 0 ? static_cast<long>(std::string_view(executable_path.data()).copy(buffer, size))
                    : -EINVAL;
  }
  arguments[path_index] = reinterpret_cast<long>(executable_path.data());
  return invoke_cancellable_call(number, arguments);
}

}  // namespace tidemark
