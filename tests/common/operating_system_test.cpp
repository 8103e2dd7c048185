// Files, memory files and subprocesses.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "common/files.h"
#include "common/locked_directory.h"
#include "common/posix.h"
#include "common/subprocess.h"
#include "support/process.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Files, PrivateDirectoryMustNotBeALinkOrWritableByOthers) {
  const test::TemporaryDirectory parent;
  const fs::path path = parent.get_path() / "private";
  create_private_directory(path);
  create_private_directory(path);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  fs::create_directory_symlink(path, parent.get_path() / "link");
  EXPECT_THROW(create_private_directory(parent.get_path() / "link"), std::system_error);
  fs::permissions(path, fs::perms{0770});
  EXPECT_THAT([&] { create_private_directory(path); },
              ThrowsMessage<std::system_error>(HasSubstr("mode 0770")));
}

TEST(Files, DurableDirectoriesAreCreatedWithTheirAncestors) {
  const test::TemporaryDirectory parent;
  const fs::path path = parent.get_path() / "a/b/";
  create_durable_directories(path);
  EXPECT_TRUE(fs::is_directory(path));
  test::write_file(path / "file", "");
  EXPECT_THROW(create_durable_directories(path / "file"), std::system_error);
}

TEST(MemoryFile, SizeBeyondTheFileSizeLimitIsAnErrorAndNotASignal) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit limit{1 << 30, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
  EXPECT_THAT([&] { create_memory_file("test", limit.rlim_cur + 1); },
              ThrowsMessage<std::system_error>(HasSubstr("ulimit -f")));
  EXPECT_GE(create_memory_file("test", limit.rlim_cur).get(), 0);
  ::setrlimit(RLIMIT_FSIZE, &original);
}

// The reaper of a killed node's etcd member removes its files while the node starts again.
TEST(LockedDirectory, IsEmptiedWhileAnotherProcessRemovesItsContents) {
  const test::TemporaryDirectory parent;
  const std::filesystem::path old_path = parent.get_path() / "job-1/etcd";
  for (unsigned round = 0; round < 10; ++round) {
    for (unsigned index = 0; index < 300; ++index) {
      std::filesystem::create_directories(old_path / std::to_string(index) / "data");
    }
    Subprocess reaper({.command = {"rm", "-rf", old_path}});
    const LockedDirectory directory(parent.get_path() / "job-", "1");
    EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
    reaper.wait_for_status();
  }
}

TEST(PublishFile, ErrorOrExistingFileChangesNothing) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_scratch_path() / "file";
  EXPECT_TRUE(publish_file(path, "first", {.can_replace = false, .is_durable = true}));
  EXPECT_FALSE(publish_file(path, "second", {.can_replace = false}));
  EXPECT_THROW(publish_file(path, [](int) { throw std::runtime_error("full"); }),
               std::runtime_error);
  EXPECT_EQ(test::read_file(path), "first");
  EXPECT_TRUE(publish_file(path, "third"));
  EXPECT_EQ(test::read_file(path), "third");
  std::filesystem::remove(path);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_scratch_path()));
}

TEST(Subprocess, IsolatedChildInheritsOnlyWhatIsNamed) {
  ::setenv("INHERITED", "1", 1);
  const FileDescriptor inheritable(::open("/dev/null", O_RDONLY));
  record_inheritable_descriptors();
  const FileDescriptor named(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const char* script = R"(test -e /dev/fd/$0 && open=2; test -e /dev/fd/$1 && named=4
                          exit $((INHERITED + open + named + GIVEN)))";
  for (const bool is_isolated : {false, true}) {
    const int status =
        Subprocess({.command = {"sh", "-c", script, std::to_string(inheritable.get()),
                                std::to_string(named.get())},
                    .environment = {"GIVEN=8"},
                    .is_isolated = is_isolated,
                    .descriptors = {{named.get(), named.get()}}})
            .wait_for_status();
    EXPECT_EQ(WEXITSTATUS(status), is_isolated ? 12 : 15);
  }
}

TEST(Subprocess, ChildInheritsNoDescriptorThatALibraryHasOpened) {
  const FileDescriptor reused(::open("/dev/null", O_RDONLY));
  record_inheritable_descriptors();
  const FileDescriptor later(::open("/dev/zero", O_RDONLY));
  ASSERT_GE(::dup2(later.get(), reused.get()), 0);
  for (const int descriptor : {later.get(), reused.get()}) {
    Subprocess child({.command = {"sh", "-c", "test ! -e /dev/fd/$0", std::to_string(descriptor)}});
    EXPECT_EQ(child.wait_for_status(), 0) << descriptor;
  }
}

TEST(Subprocess, FailedExecutionThrowsAndTheDestructorKills) {
  EXPECT_THAT([] { Subprocess({.command = {"/nonexistent/program"}}); },
              ThrowsMessage<std::system_error>(HasSubstr("\"/nonexistent/program\": No such")));
  const pid_t process_id = Subprocess({.command = {"sleep", "1000"}}).get_process_id();
  EXPECT_EQ(::waitpid(process_id, nullptr, WNOHANG), -1);
}

}  // namespace
}  // namespace tidemark
