#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "common/check.h"

namespace tidemark {

// A fixture with an empty directory.
class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest() {
    std::string pattern = testing::TempDir() + "tidemark-membership-XXXXXX";
    TIDEMARK_CHECK(::mkdtemp(pattern.data()) != nullptr);
    root_ = pattern;
  }
  // A thread of a store may still be removing old records, which fails a concurrent removal.
  ~DirectoryTest() override {
    for (std::error_code error; std::filesystem::exists(root_);)
      std::filesystem::remove_all(root_, error);
  }

  // Its last name is unique, like that of a job's directory.
  std::filesystem::path get_store_directory() const { return root_ / "jobs" / root_.filename(); }

 private:
  std::filesystem::path root_;
};

}  // namespace tidemark
