// Usage: image_test_program SCENARIO, or image_test_program restore.
#include <fcntl.h>
#include <fmt/format.h>

#include "common/check.h"
#include "restart/image/process_image.h"
#include "restart_image/program/scenarios.h"

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kMessage = "a message for the restored process";
constexpr std::string_view kPrefix = "bytes before the image";

[[noreturn]] void exit_with_reason(const std::string& reason) {
  fmt::print(stderr, "{}\n", reason);
  std::_Exit(kRefusedStatus);
}

void install_suspend_handler() {
  struct sigaction action {};
  action.sa_sigaction = [](int, siginfo_t* info, void* context) {
    TIDEMARK_CHECK(handle_suspend_signal(*info, context));
  };
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  ::sigfillset(&action.sa_mask);
  ::sigaction(kSuspendSignal, &action, nullptr);
}

}  // namespace

uint64_t continue_in_new_process() {
  const FileDescriptor file(::open("image", O_WRONLY | O_CREAT | O_TRUNC, 0600));
  TIDEMARK_CHECK(::write(file.get(), kPrefix.data(), kPrefix.size()) > 0);
  if (const auto reason = suspend_threads(120s)) exit_with_reason(*reason);
  const SaveResult result = save_image(file.get(), {});
  if (result.kind == SaveResult::Kind::failed) exit_with_reason(result.message);
  if (result.kind == SaveResult::Kind::saved) std::_Exit(kSavedStatus);
  TIDEMARK_CHECK(result.message == kMessage);
  resume_threads();
  // The restoring process has opened the image with the same number.
  return ::lseek(file.get(), 0, SEEK_END);
}

}  // namespace tidemark::test

int main(int argument_count, char** arguments) try {
  using namespace tidemark;
  using namespace tidemark::test;
  TIDEMARK_CHECK(argument_count == 2);
  if (std::string_view(arguments[1]) == "restore") {
    isolate_library_resources();
    const FileDescriptor file(::open("image", O_RDONLY));
    restore_image(file.get(), kPrefix.size(), kMessage);
  }
  if (const auto reason = prepare_images()) exit_with_reason(*reason);
  install_suspend_handler();
  Scenarios scenarios = get_memory_scenarios();
  scenarios.merge(get_thread_scenarios());
  scenarios.merge(get_signal_scenarios());
  scenarios.at(arguments[1])();
  fmt::print("passed\n");
} catch (const std::runtime_error& error) {
  tidemark::test::exit_with_reason(error.what());
}
