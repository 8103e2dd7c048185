#include "worker/restart/restore_startup.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gnu/lib-names.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cereal/types/array.hpp>
#include <charconv>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "channel/worker_channel.h"
#include "output_guard/guard_table.h"
#include "restart/calls/call_log.h"
#include "restart/calls/descendants.h"
#include "restart/calls/guarded_outputs.h"
#include "restart/calls/output_sizes.h"
#include "restart/image/process_image.h"
#include "restart/system/proc_files.h"
#include "worker/restart/log_reader.h"
#include "worker/restart/setup_appends.h"
#include "worker/restart/standard_streams.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChannelDescriptorCount = 4;
// The Python package sets it to the name of the main script while it loads this library.
constexpr const char* kScriptVariable = "TIDEMARK_SCRIPT";
// Marks the process that execute_with_library_preloaded() has started.
constexpr const char* kPreloadVariable = "TIDEMARK_RESTORE_PRELOADED";

struct RestoreMessage {
  std::string descriptors;
  Invocation invocation;
  // Those that the wrapper has added to the node's environment.
  PathVariables variables;
  int64_t rerun_start_time_ns = 0;
  std::array<bool, 3> wrapper_pipes{};
  // See kGuardTableVariable and kGuardStartVariable. With the second, the image only fills the
  // table.
  std::string guard_locator;
  std::string guard_start;
  TIDEMARK_FIELDS(descriptors, invocation, variables, rerun_start_time_ns, wrapper_pipes,
                  guard_locator, guard_start)
};

// That of the rank's first process, which images keep. Never destroyed.
constinit const Invocation* first_invocation = nullptr;
constinit char** program_arguments = nullptr;
constinit const PathVariables* first_variables = nullptr;
// No code of the job's command has preceded the restore.
constinit bool is_first_code = false;
constinit bool is_in_first_constructor = false;

// Calls nothing that may allocate with malloc().
std::vector<int> parse_descriptors(const std::string& list) {
  std::vector<int> descriptors{0};
  for (const char character : list) {
    if (character == ',') {
      descriptors.push_back(0);
    } else {
      descriptors.back() = 10 * descriptors.back() + (character - '0');
    }
  }
  return descriptors;
}

// Returns the list of the new descriptors, which those of the program cannot collide with.
std::string move_descriptors(const std::string& list) {
  std::vector<int> descriptors = parse_descriptors(list);
  for (int& descriptor : descriptors) {
    const FileDescriptor original(descriptor);
    descriptor = check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor),
                                   "moving an inherited descriptor (ulimit -n)");
  }
  return fmt::to_string(fmt::join(descriptors, ","));
}

// Tells the programs of one wrapper apart. It omits the arguments' values and the directories,
// which the wrapper may choose anew, as with `$$` or mktemp.
uint64_t hash_program_identity(const Invocation& invocation) {
  std::error_code ignored_error;
  const char* script_name = std::getenv(kScriptVariable);
  return std::hash<std::string>{}(
      fmt::format("{}/{}/{}", fs::read_symlink("/proc/self/exe", ignored_error).filename().string(),
                  script_name == nullptr ? "" : script_name, invocation.size()));
}

// Whether the arguments are the job's command, after at most `max_prefix_count` of them.
bool is_job_command(size_t max_prefix_count) {
  const char* command_hash = std::getenv(kCommandHashVariable);
  std::vector<std::string> words;
  for (char** word = program_arguments; *word != nullptr; ++word) words.emplace_back(*word);
  for (size_t index = 0; index < std::min(words.size(), max_prefix_count + 1); ++index) {
    if (command_hash != nullptr && hash_command(std::span(words).subspan(index)) == command_hash)
      return true;
  }
  return false;
}

// See kUnwrappedScriptLabel.
bool is_unwrapped_script() {
  std::error_code error;
  // The node leads the process group. Only the script itself could merge its streams again.
  if (std::getenv(kScriptVariable) == nullptr || ::getppid() != ::getpgrp() ||
      fs::read_symlink("/proc/self/fd/1", error) == fs::read_symlink("/proc/self/fd/2", error)) {
    return false;
  }
  // A line "#!" inserts the interpreter, and perhaps one option.
  return is_job_command(2);
}

bool is_restore_requested() {
  return std::getenv(kChannelVariable) != nullptr && std::getenv(kRestoreVariable) != nullptr;
}

// True if another process of this rank has initialized, or has restored the checkpoint.
bool is_channel_claimed() { return WorkerChannel::is_claimed(std::getenv(kChannelVariable)); }

// The new process has one thread and no timer, and restores the checkpoint in its first
// constructor.
[[noreturn]] void execute_with_library_preloaded() {
  if (std::getenv(kPreloadVariable) != nullptr) {
    throw std::runtime_error("a library starts threads before libtidemark can restore the process");
  }
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&restore_checkpoint_if_requested), &library);
  // The new process must describe the same invocation. The library's path may be relative to it.
  fs::current_path(first_invocation->front());
  // LD_PRELOAD has no escape for the spaces and colons of a path.
  const int descriptor = check_system_call(::open(library.dli_fname, O_PATH), library.dli_fname);
  // Only the last library with -z initfirst is first, and before glibc 2.34 libpthread has it too.
  ::setenv("LD_PRELOAD", fmt::format("{} /proc/self/fd/{}", LIBPTHREAD_SO, descriptor).c_str(), 1);
  ::setenv(kPreloadVariable, "1", 1);
  ::execv("/proc/self/exe", program_arguments);
  throw std::system_error(errno, std::generic_category(), "executing /proc/self/exe");
}

RestoreMessage build_restore_message(const std::string& descriptors) {
  RestoreMessage message{descriptors, *first_invocation};
  message.wrapper_pipes = find_wrapper_pipes();
  if (const char* locator = std::getenv(kGuardTableVariable)) message.guard_locator = locator;
  if (const char* guard_start = std::getenv(kGuardStartVariable)) {
    message.guard_start = guard_start;
    return message;
  }
  const char* start_time = std::getenv(kStartTimeVariable);
  const char* inherited_names = std::getenv(kInheritedNamesVariable);
  if (is_first_code || start_time == nullptr || inherited_names == nullptr) return message;
  std::from_chars(start_time, start_time + std::strlen(start_time), message.rerun_start_time_ns);
  for (const auto& [name, path] : *first_variables) {
    if (std::strstr(inherited_names, fmt::format("={}=", name).c_str()) == nullptr) {
      message.variables[name] = path;
    }
  }
  return message;
}

// Updates `channel_descriptors` when it moves them.
[[noreturn]] void replace_process(std::string& channel_descriptors) {
  const std::string files = move_descriptors(std::getenv(kRestoreVariable));
  channel_descriptors = move_descriptors(channel_descriptors);
  const Bytes bytes = encode_value(build_restore_message(channel_descriptors + "," + files));
  if (!is_first_code && std::getenv(kGuardStartVariable) == nullptr) open_program_pipes();
  const char* size = std::getenv(kCheckpointSizeVariable);
  if (size == nullptr)
    throw std::runtime_error(fmt::format("{} is unset", kCheckpointSizeVariable));
  restore_image(parse_descriptors(files).at(0), 0,
                {reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                std::strtoull(size, nullptr, 10));
}

// The separator is a colon, because a wrapper may expand the variable without quotes.
void append_to_variable(const char* name, const char* element) {
  const char* list = std::getenv(name);
  ::setenv(name, list == nullptr ? element : fmt::format("{}:{}", list, element).c_str(), 1);
}

// Only the image knows the rank's outputs, so a child restores it to fill the guard's table.
[[noreturn]] void execute_guarded_command(std::string& channel_descriptors) {
  const pid_t child_id = check_system_call(::fork(), "fork");
  if (child_id == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    replace_process(channel_descriptors);
  }
  int wait_status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child_id, &wait_status, 0));
  // The node restarts a rank whose process is killed.
  if (WIFSIGNALED(wait_status)) ::kill(::getpid(), WTERMSIG(wait_status));
  GuardTable table;
  if (!table.map_file(std::getenv(kGuardTableVariable)) || !table.is_active()) {
    throw std::runtime_error("its output files cannot be listed for the wrapper's guard");
  }
  append_to_variable("LD_PRELOAD", std::strrchr(std::getenv(kGuardStartVariable), ' ') + 1);
  // A program with AddressSanitizer otherwise refuses to start after a preloaded library.
  append_to_variable("ASAN_OPTIONS", "verify_asan_link_order=0");
  ::unsetenv(kGuardStartVariable);
  char** const command = program_arguments + 1;
  table.update_flags(GuardTable::get_program_key(::getpid(), command[0]), GuardTable::started);
  ::execvp(command[0], command);
  throw std::system_error(errno, std::generic_category(),
                          fmt::format("cannot execute \"{}\"", command[0]));
}

// For the child of execute_guarded_command(), which now is the image.
[[noreturn]] void fill_guard_table(const RestoreMessage& message, int log_descriptor) {
  std::string_view words = message.guard_start;
  const auto commit_count = parse_integer<uint64_t>(take_word(words));
  const auto log_size = parse_integer<size_t>(take_word(words));
  try {
    const Mapping log =
        log_size == 0 ? Mapping() : Mapping(log_size, PROT_READ, MAP_SHARED, log_descriptor);
    const auto calls = LogReader({log.data(), log.size()}, commit_count).collect_system_calls();
    activate_output_guard(message.guard_locator, calls.committed_records, calls.tail_records);
  } catch (const std::exception&) {
    // The parent reports the inactive table.
  }
  for (;;) call_kernel(SYS_exit_group, 0);
}

// The wrapper's commands after the program run for the first time.
void deactivate_output_guard() {
  GuardTable table;
  if (!table.map_file(std::getenv(kGuardTableVariable))) return;
  // No code of this program has run then, not even the constructor of the guard.
  if (is_in_first_constructor) table.mark_own_program_loaded();
  table.update_flags(GuardTable::get_pipe_key(STDOUT_FILENO), GuardTable::inherited);
  table.set_active(false);
}

[[noreturn]] void restore_checkpoint(bool needs_new_process) {
  std::string channel_descriptors = std::getenv(kChannelVariable);
  std::string reason;
  try {
    if (std::getenv(kGuardStartVariable) != nullptr) execute_guarded_command(channel_descriptors);
    const sigset_t signals = get_signals_blocked_for_restore();
    ::sigprocmask(SIG_BLOCK, &signals, nullptr);
    deactivate_output_guard();
    if (needs_new_process) execute_with_library_preloaded();
    replace_process(channel_descriptors);
  } catch (const std::exception& error) {
    reason = fmt::format("its checkpoint cannot be restored: {}", error.what());
  }
  try {
    WorkerChannel channel(channel_descriptors);
    channel.send_replay_report(ReplayFailed{reason});
    channel.wait_until_closed();
  } catch (const std::exception& error) {
    fmt::print(stderr, "tidemark: {}; {}\n", reason, error.what());
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

void restore_checkpoint_if_requested(char** arguments, char** environment) {
  // With -z initfirst, this precedes the constructor of the C library, which assigns the same.
  const bool is_first_constructor = environ == nullptr;
  if (is_first_constructor) environ = environment;
  program_arguments = arguments;
  first_variables = new PathVariables(describe_path_variables(environ));
  first_invocation = new Invocation(describe_invocation(arguments));
  const uint64_t program_hash =
      (hash_program_identity(*first_invocation) & ~kWrappedLabelBit) |
      (is_job_command(0) && std::getenv(kScriptVariable) == nullptr ? 0 : kWrappedLabelBit);
  set_image_label(is_unwrapped_script() ? kUnwrappedScriptLabel : program_hash);
  if (!is_restore_requested()) {
    if (std::getenv(kChannelVariable) != nullptr) begin_setup_tracking(is_unwrapped_script());
    note_inherited_files();
    record_initial_streams();
    begin_append_tracking();
    if (std::getenv(kChannelVariable) != nullptr) mark_future_descendants();
    return start_pipe_watch(find_wrapper_pipes());
  }
  const char* command = std::getenv(kCommandVariable);
  if (command != nullptr && std::getenv(kPreloadVariable) == nullptr &&
      std::getenv(kGuardStartVariable) == nullptr) {
    const int checkpoint = parse_descriptors(std::getenv(kRestoreVariable)).at(0);
    const std::optional<uint64_t> label = read_image_label(checkpoint);
    const bool is_substitute = label == kUnwrappedScriptLabel;
    is_first_code =
        is_substitute || (is_first_constructor && std::string_view(command) == arguments[0]);
    if ((!is_substitute && label != program_hash) || is_channel_claimed()) return;
  }
  is_in_first_constructor = is_first_constructor;
  // An interpreter may have started threads before it loaded this library.
  restore_checkpoint(/*needs_new_process=*/count_threads() > 1);
}

void restore_deferred_checkpoint() {
  if (is_restore_requested() && !is_channel_claimed())
    restore_checkpoint(/*needs_new_process=*/true);
}

void prepare_standard_streams() {
  end_append_tracking();
  if (std::getenv(kChannelVariable) == nullptr || is_restore_requested()) return;
  record_stream_duplicates();
  start_pipe_watch(find_wrapper_pipes());
  if (!is_job_command(0)) open_program_pipes();
}

RestoreInputs decode_restore_inputs(const std::string& message) {
  auto decoded =
      decode_value<RestoreMessage>(Bytes(nullptr, std::as_bytes(std::span(message)))).value();
  rerun_start_time_ns = decoded.rerun_start_time_ns;
  repeat_stream_duplicates(decoded.wrapper_pipes);
  restore_wrapper_pipes(decoded.wrapper_pipes);
  for (const auto& [name, first_path] : *first_variables) {
    const auto variable = decoded.variables.find(name);
    decoded.invocation.push_back(variable == decoded.variables.end() ? first_path
                                                                     : variable->second);
  }
  const std::vector<int> descriptors = parse_descriptors(decoded.descriptors);
  if (!decoded.guard_start.empty()) {
    fill_guard_table(decoded, descriptors.at(kChannelDescriptorCount + 1));
  }
  set_guard_locator(decoded.guard_locator);
  return {fmt::to_string(fmt::join(std::span(descriptors).first(kChannelDescriptorCount), ",")),
          FileDescriptor(descriptors.at(kChannelDescriptorCount)),
          FileDescriptor(descriptors.at(kChannelDescriptorCount + 1)),
          std::move(decoded.invocation), decoded.wrapper_pipes[STDIN_FILENO]};
}

Invocation get_first_invocation() {
  Invocation invocation = *first_invocation;
  for (const auto& [name, path] : *first_variables) invocation.push_back(path);
  return invocation;
}

}  // namespace tidemark
