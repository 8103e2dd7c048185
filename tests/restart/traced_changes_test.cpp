#include "restart/paths/traced_changes.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <memory>
#include <string>

namespace tidemark {
namespace {

TEST(TracedChanges, KeepsOnlyUnchangedFilesOfFinishedCalls) {
  const std::string path = testing::TempDir() + "traced-" + std::to_string(::getpid());
  const auto changes = std::make_unique<TracedChanges>();
  const auto add_entry = [&] {
    PathEntry entry{.path = path, .existing_size = path.rfind('/'), .is_target = true};
    ::lstat(path.c_str(), &entry.status);
    changes->add_entry(entry, PathAccess::change);
  };
  const auto count_visits = [&] {
    int visit_count = 0;
    EXPECT_TRUE(changes->take_finished_changes([&](auto&&...) { ++visit_count; }));
    return visit_count;
  };

  // A creation is in progress.
  changes->begin_call(7);
  add_entry();
  EXPECT_EQ(count_visits(), 0);
  std::ofstream(path) << "first";
  changes->end_call(7);
  EXPECT_EQ(count_visits(), 1);
  EXPECT_TRUE(changes->is_empty());

  // A write follows the open after a visit.
  add_entry();
  EXPECT_EQ(count_visits(), 0);
  std::ofstream(path, std::ios::app) << "second";
  EXPECT_EQ(count_visits(), 1);

  // A temporary file is gone before the visit.
  std::filesystem::remove(path);
  add_entry();
  EXPECT_EQ(count_visits(), 0);
  EXPECT_TRUE(changes->is_empty());
}

}  // namespace
}  // namespace tidemark
