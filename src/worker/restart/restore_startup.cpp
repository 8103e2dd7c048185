#include "worker/restart/restore_startup.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdlib>

#include "channel/worker_channel.h"
#include "restart/image/process_image.h"

namespace tidemark {
namespace {

constexpr size_t kChannelDescriptorCount = 4;

struct RestoreMessage {
  std::string descriptors;
  Invocation invocation;
  TIDEMARK_FIELDS(descriptors, invocation)
};

// That of the rank's first process, which images keep. Never destroyed.
constinit const Invocation* first_invocation = nullptr;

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

// An interpreter may have started threads before it loaded this library.
[[noreturn]] void execute_with_library_preloaded(char** arguments) {
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&restore_checkpoint_if_requested), &library);
  const char* preloaded_path = std::getenv("LD_PRELOAD");
  if (preloaded_path != nullptr && std::string_view(preloaded_path) == library.dli_fname) {
    throw std::runtime_error("a library starts threads before libtidemark can restore the process");
  }
  ::setenv("LD_PRELOAD", library.dli_fname, 1);
  ::execv("/proc/self/exe", arguments);
  throw std::system_error(errno, std::generic_category(), "executing /proc/self/exe");
}

}  // namespace

void restore_checkpoint_if_requested(char** arguments) {
  const char* channel_variable = std::getenv(kChannelVariable);
  const char* restore_variable = std::getenv(kRestoreVariable);
  first_invocation = new Invocation(describe_invocation(arguments));
  if (channel_variable == nullptr || restore_variable == nullptr) return;
  std::string channel_descriptors = channel_variable;
  std::string reason;
  try {
    if (count_threads() > 1) execute_with_library_preloaded(arguments);
    const std::string files = move_descriptors(restore_variable);
    channel_descriptors = move_descriptors(channel_descriptors);
    const RestoreMessage message{channel_descriptors + "," + files, *first_invocation};
    const Bytes bytes = encode_value(message);
    restore_image(parse_descriptors(files).at(0), 0,
                  {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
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

RestoreInputs decode_restore_inputs(const std::string& message) {
  auto decoded =
      decode_value<RestoreMessage>(Bytes(nullptr, std::as_bytes(std::span(message)))).value();
  const std::vector<int> descriptors = parse_descriptors(decoded.descriptors);
  return {fmt::to_string(fmt::join(std::span(descriptors).first(kChannelDescriptorCount), ",")),
          FileDescriptor(descriptors.at(kChannelDescriptorCount)),
          FileDescriptor(descriptors.at(kChannelDescriptorCount + 1)),
          std::move(decoded.invocation)};
}

const Invocation& get_first_invocation() { return *first_invocation; }

}  // namespace tidemark
