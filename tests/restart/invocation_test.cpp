#include "worker/restart/invocation.h"

#include <gmock/gmock.h>

#include "support/job.h"

namespace tidemark::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class LinkedOutputs : public ::testing::Test {
 protected:
  std::filesystem::path get_path(const std::string& name) { return directory_.get_path() / name; }

  void write_output(const std::string& name) {
    std::filesystem::create_directories(get_path(name).parent_path());
    write_file(get_path(name), "contents of " + name);
    written_paths_.push_back(get_path(name));
  }

  std::vector<std::string> change_argument(const std::string& first, const std::string& current) {
    const auto describe_option = [&](const std::string& name) {
      std::string argument = "--output=" + get_path(name).string();
      std::array<char*, 2> arguments{argument.data(), nullptr};
      return describe_invocation(arguments.data());
    };
    return link_outputs(written_paths_, describe_option(first), describe_option(current));
  }

 private:
  TemporaryDirectory directory_;
  std::vector<std::string> written_paths_;
};

TEST_F(LinkedOutputs, AnArgumentNamesAPrefixOrADirectory) {
  for (const char* name : {"run.12.nc", "run.12/maps/depth", "run.123"}) write_output(name);
  write_file(get_path("run.12/input"), "not written by the program");
  EXPECT_THAT(change_argument("run.12", "run.45/"), IsEmpty());
  EXPECT_EQ(read_file(get_path("run.45.nc")), "contents of run.12.nc");
  EXPECT_EQ(read_file(get_path("run.45/maps/depth")), "contents of run.12/maps/depth");
  EXPECT_FALSE(std::filesystem::exists(get_path("run.453")));
  EXPECT_FALSE(std::filesystem::exists(get_path("run.45/input")));
}

TEST_F(LinkedOutputs, AnEmptyFileFromMktempIsReplaced) {
  write_output("first");
  write_file(get_path("second"), "");
  EXPECT_THAT(change_argument("first", "second"), IsEmpty());
  EXPECT_EQ(read_file(get_path("second")), "contents of first");
}

TEST_F(LinkedOutputs, AFileWithContentsIsKeptAndNamedInAnError) {
  write_output("first");
  write_file(get_path("second"), "other contents");
  EXPECT_THAT(change_argument("first", "second"), ElementsAre(HasSubstr("second, but the link")));
  EXPECT_EQ(read_file(get_path("second")), "other contents");
  EXPECT_EQ(read_file(get_path("first")), "contents of first");
}

}  // namespace
}  // namespace tidemark::test
