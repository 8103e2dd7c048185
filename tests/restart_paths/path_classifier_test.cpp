#include "restart/paths/path_classifier.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>
#include <memory>

#include "support/process.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;
using PathAccess::change, PathAccess::create_directory, PathAccess::list;
using PathAccess::replace, PathAccess::status, PathAccess::update;
using testing::HasSubstr;

constexpr uid_t kNobodyId = 65534;

class PathClassifierTest : public testing::Test {
 protected:
  PathClassifierTest() {
    for (const char* name : {"local/a", "common", "scratch", "prefix/lib", "prefix/data"}) {
      fs::create_directories(root_ / name);
      std::ofstream(root_ / name / "file") << "contents";
    }
  }

  // Returns an empty string if the path is in a class.
  std::string check_path(const fs::path& path, PathAccess access = PathAccess::read,
                         int directory = AT_FDCWD) {
    const PathClassifier classifier(first_host_, *changed_paths_);
    const std::string text = directory == AT_FDCWD ? root_ / path : path;
    return classifier.check_path(::getpid(), directory, text, access)
        .value_or(FixedMessage())
        .get_text();
  }

  test::TemporaryDirectory directory_;
  const fs::path root_ = fs::canonical(directory_.get_path());
  FirstHost first_host_{.mounts = MountTable(""),
                        .working_directory = root_ / "local",
                        .installation_prefix = root_ / "prefix",
                        .common_directories = {root_ / "common"},
                        .scratch_directory = root_ / "scratch"};
  const std::unique_ptr<ChangedPaths> changed_paths_ = std::make_unique<ChangedPaths>();
};

TEST_F(PathClassifierTest, PresentAndAbsentLocalPathsAreInNoClass) {
  EXPECT_THAT(check_path("local/a/file"), HasSubstr("local/a/file, which may differ"));
  EXPECT_THAT(check_path("local/absent/file", status), HasSubstr("local/absent/file"));
  EXPECT_NE(check_path("common-2/file"), "");
  EXPECT_NE(check_path("/dev/shm/file"), "");
}

TEST_F(PathClassifierTest, ScratchAndCommonPathsAllowChanges) {
  EXPECT_EQ(check_path("scratch/absent/file", change), "");
  EXPECT_EQ(check_path("common/file", update), "");
  EXPECT_EQ(check_path("/dev/null", replace), "");
}

TEST_F(PathClassifierTest, InstallationIsReadOnlyExceptForBytecode) {
  EXPECT_EQ(check_path("/etc/passwd"), "");
  EXPECT_EQ(check_path("prefix/lib/file"), "");
  EXPECT_EQ(check_path("prefix/lib/__pycache__/module.pyc", change), "");
  EXPECT_NE(check_path("prefix/lib/file", change), "");
  EXPECT_NE(check_path("prefix/data/file"), "");
}

TEST_F(PathClassifierTest, WorkingDirectoryIsNotInstalled) {
  first_host_.working_directory = root_ / "prefix/lib";
  EXPECT_NE(check_path("prefix/lib/file"), "");
}

TEST_F(PathClassifierTest, AncestorOfAClassHasAStatusButNoListing) {
  EXPECT_EQ(check_path(root_, status), "");
  EXPECT_EQ(check_path(root_, create_directory), "");
  EXPECT_NE(check_path(root_, list), "");
  EXPECT_NE(check_path("local/a", status), "");
}

TEST_F(PathClassifierTest, EachLinkAndEachLeftDirectoryIsChecked) {
  fs::create_symlink("../local/a", root_ / "scratch/outward");
  fs::create_symlink(root_ / "common", root_ / "local/inward");
  fs::create_symlink("../local/absent", root_ / "scratch/dangling");
  fs::create_symlink("loop", root_ / "scratch/loop");
  EXPECT_THAT(check_path("scratch/outward/file"), HasSubstr("local/a/file"));
  EXPECT_THAT(check_path("local/inward/file"), HasSubstr("local/inward,"));
  EXPECT_THAT(check_path("scratch/dangling", replace), HasSubstr("local/absent"));
  EXPECT_THAT(check_path("local/a/../../common/file"), HasSubstr("local/a,"));
  EXPECT_EQ(check_path("scratch/loop"), "");
}

TEST_F(PathClassifierTest, LinkInTheNameOfACommonDirectoryIsCommon) {
  fs::create_symlink(root_, root_ / "local/alias");
  first_host_.declared_directories = {root_ / "local/alias/common"};
  EXPECT_EQ(check_path("local/alias/common/file"), "");
  EXPECT_NE(check_path("local/alias/local/a/file"), "");
}

TEST_F(PathClassifierTest, RelativePathsAndProcLinksStartAtTheirDescriptor) {
  const FileDescriptor directory(::open((root_ / "local/a").c_str(), O_DIRECTORY));
  EXPECT_THAT(check_path("file", PathAccess::read, directory.get()), HasSubstr("local/a/file"));
  EXPECT_NE(check_path("", list, directory.get()), "");
  EXPECT_EQ(check_path("../../common/file", PathAccess::read, directory.get()), "");
  EXPECT_NE(check_path(fmt::format("/proc/self/fd/{}/file", directory.get())), "");
  const FileDescriptor file(::open((root_ / "local/a/file").c_str(), O_RDONLY));
  fs::remove(root_ / "local/a/file");
  EXPECT_EQ(check_path(fmt::format("/dev/fd/{}", file.get())), "");
}

TEST_F(PathClassifierTest, ChangeOnAnEarlierHostExcludesACommonPath) {
  changed_paths_->record_change((root_ / "common/file").native(), /*is_local=*/true);
  changed_paths_->record_change((root_ / "common/new").native(), /*is_local=*/true);
  EXPECT_EQ(check_path("common/file"), "");
  changed_paths_->mark_changes_missing();
  EXPECT_THAT(check_path("common/file"), HasSubstr("changed on another host"));
  EXPECT_NE(check_path("common", list), "");
  EXPECT_NE(check_path("common/new/output", replace), "");
  EXPECT_EQ(check_path("common/other"), "");
  EXPECT_EQ(check_path("common/file", replace), "");
  changed_paths_->record_replacement((root_ / "common/file").native());
  EXPECT_EQ(check_path("common/file"), "");
}

TEST_F(PathClassifierTest, ChangeOfADirectoryExcludesAllPathsBelowIt) {
  fs::create_directories(root_ / "common/moved/inner");
  changed_paths_->record_change((root_ / "common/moved").native(), /*is_local=*/false);
  EXPECT_NE(check_path("common/moved", status), "");
  EXPECT_NE(check_path("common/moved", replace), "");
  EXPECT_NE(check_path("common/moved/inner", list), "");
  EXPECT_NE(check_path("common/moved/inner/output", replace), "");
  EXPECT_EQ(check_path("common/moved-2", status), "");
  EXPECT_EQ(check_path("common", status), "");
}

TEST_F(PathClassifierTest, CreatedDirectoryIsMissingOnlyIfItIsAbsent) {
  changed_paths_->record_directory_creation((root_ / "common/new").native(), /*is_local=*/false);
  EXPECT_NE(check_path("common/new", replace), "");
  EXPECT_NE(check_path("common/new/output", replace), "");
  fs::create_directory(root_ / "common/new");
  EXPECT_EQ(check_path("common/new", create_directory), "");
  EXPECT_EQ(check_path("common/new/output", replace), "");
}

TEST_F(PathClassifierTest, DirectoryWithAChangedDescendantCannotBeRenamed) {
  fs::create_directories(root_ / "common/a/b");
  changed_paths_->record_change((root_ / "common/a/b/file").native(), /*is_local=*/false);
  EXPECT_NE(check_path("common/a", change), "");
  EXPECT_EQ(check_path("common/a", list), "");
}

TEST_F(PathClassifierTest, UnmodifiablePathIsInstalledUnlessItsMountIsMissing) {
  const auto check_as_user = [&](const char* mounts) {
    if (::geteuid() == 0 && ::setuid(kNobodyId) != 0) std::_Exit(2);
    ::prctl(PR_SET_DUMPABLE, 1);
    first_host_.mounts = MountTable(mounts);
    std::_Exit(check_path("/usr/share/absent").empty() ? 0 : 1);
  };
  EXPECT_EXIT(check_as_user(""), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(check_as_user("9 1 0:9 / /usr/share rw - nfs4 server:/ rw\n"),
              testing::ExitedWithCode(1), "");
}

// The read-only directory is the root of a mount, so no directory above it is examined.
TEST_F(PathClassifierTest, ReadOnlyPathIsNotInstalledIfTheUserOwnsIt) {
  if (::geteuid() != 0) GTEST_SKIP() << "files of two owners need root";
  const fs::path directory = root_ / "local";
  fs::permissions(root_, fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add);
  const auto check_as_user = [&](uid_t owner_id) {
    const std::string options = fmt::format("mode=555,uid={}", owner_id);
    if (::unshare(CLONE_NEWNS) != 0 ||
        ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        ::mount("tmpfs", directory.c_str(), "tmpfs", 0, options.c_str()) != 0) {
      std::_Exit(2);
    }
    if (::setuid(kNobodyId) != 0) std::_Exit(2);
    ::prctl(PR_SET_DUMPABLE, 1);
    first_host_.mounts =
        MountTable(fmt::format("9 1 0:9 / {} rw - tmpfs tmpfs rw\n", directory.native()));
    fmt::print(stderr, "{}", check_path("local/absent"));
    std::_Exit(0);
  };
  EXPECT_EXIT(check_as_user(0), testing::ExitedWithCode(0), "^$");
  EXPECT_EXIT(check_as_user(kNobodyId), testing::ExitedWithCode(0), "absent, which may differ");
}

TEST(MountTable, FindsTheInnermostAndLatestMount) {
  const MountTable table(
      "2 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n"
      "3 2 0:3 / /my\\040data rw shared:2 master:3 - lustre server:/data rw\n"
      "4 3 0:4 / /my\\040data/cache rw - nfs server:/cache rw\n"
      "5 4 0:5 / /my\\040data/cache rw - tmpfs tmpfs rw\n"
      "6 2 0:6 / /image rw - fuse.squashfuse squashfuse ro\n");
  EXPECT_TRUE(table.find_mount("/my data/file").may_be_shared);
  EXPECT_FALSE(table.find_mount("/my data/cache/file").may_be_shared);
  EXPECT_FALSE(table.find_mount("/my database").may_be_shared);
  EXPECT_FALSE(table.find_mount("/image").may_be_shared);
}

}  // namespace
}  // namespace tidemark
