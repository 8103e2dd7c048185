#include "transport/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/posix.h"

namespace tidemark::transport {
namespace {

// Returns the identity of a child that has exited, and has not been reaped.
ProcessIdentity create_zombie() {
  const pid_t child = check_system_call(::fork(), "fork");
  if (child == 0) ::_exit(0);
  siginfo_t info{};
  check_system_call(::waitid(P_PID, child, &info, WEXITED | WNOWAIT), "waitid");
  return {get_own_process_identity().namespace_hash, child};
}

void reap_zombie(const ProcessIdentity& process) {
  check_system_call(::waitpid(static_cast<pid_t>(process.process_id), nullptr, 0), "waitpid");
}

TEST(ProcessIdentity, RunningProcessHasNotExited) {
  EXPECT_FALSE(has_process_exited(get_own_process_identity()));
}

TEST(ProcessIdentity, ProcessHasExitedBeforeAndAfterItIsReaped) {
  const ProcessIdentity process = create_zombie();
  EXPECT_TRUE(has_process_exited(process));
  reap_zombie(process);
  EXPECT_TRUE(has_process_exited(process));
}

TEST(ProcessIdentity, UnusedIdProvesNothingAboutAnotherOrUnknownNamespace) {
  const ProcessIdentity process = create_zombie();
  reap_zombie(process);
  EXPECT_FALSE(has_process_exited({process.namespace_hash + 1, process.process_id}));
  EXPECT_FALSE(has_process_exited({0, process.process_id}));
}

}  // namespace
}  // namespace tidemark::transport
