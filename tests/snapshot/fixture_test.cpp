// Every release must read fixtures/version-1. Never change it: add one for each new version.
// Word i of its region "grid" is i in pages 0 and 65, which two parts hold, and otherwise 0.
#include <gmock/gmock.h>

#include <cstring>

#include "snapshot/directory.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

constexpr const char* kFixture = FIXTURE_DIRECTORY "/version-1";
constexpr uint64_t kWordsPerPage = kPageSize / sizeof(uint64_t);
constexpr uint64_t kWordCount = 66 * kWordsPerPage - 2;

std::string get_expected_words(uint64_t begin, uint64_t end) {
  std::string bytes;
  for (uint64_t index = begin; index < end; ++index) {
    const uint64_t word = index / kWordsPerPage % 65 == 0 ? index : 0;
    bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  return bytes;
}

TEST(Fixture, HeaderOfVersionOneIsRead) {
  const Manifest manifest = open_newest_generation(kFixture).get_manifest();
  EXPECT_EQ(manifest.header.barrier_count, 42);
  EXPECT_EQ(manifest.base_address, uint64_t{1} << 45);
  ASSERT_EQ(manifest.header.regions.size(), 2);
  EXPECT_EQ(manifest.header.regions[0].name, "100% \xff");
  EXPECT_LT(manifest.header.regions[0].creation_number, manifest.header.regions[1].creation_number);
  EXPECT_EQ(manifest.header.reduction_results,
            (ReductionResults{{{3, ReductionOperation::sum}, ReductionValue::from_real(-0.1)}}));
  EXPECT_EQ(encode_manifest(manifest),
            read_file(open_newest_generation(kFixture).get_manifest_path()));
}

TEST(Fixture, ManifestKeepsEveryKindOfReduction) {
  using enum ReductionKind;
  Manifest manifest = open_newest_generation(kFixture).get_manifest();
  manifest.header.reduction_results = {{{.kind = real}, {{1, 2, 3}}},
                                       {{.kind = integer}, {.is_undefined = true}},
                                       {{.kind = located_real}, {{4, UINT64_MAX}}},
                                       {{.kind = broadcast}, {{3, 0x616263}}}};
  EXPECT_EQ(decode_manifest(encode_manifest(manifest)).header.reduction_results,
            manifest.header.reduction_results);
  manifest.header.reduction_results[{.kind = broadcast}].words = {9, 0x616263};
  EXPECT_THROW(decode_manifest(encode_manifest(manifest)), std::runtime_error);
}

TEST(Fixture, ManifestThatIsTooLargeToReadIsNotPublished) {
  Manifest manifest = open_newest_generation(kFixture).get_manifest();
  manifest.header.reduction_results[{}].words = std::vector<uint64_t>(kMaxManifestSize / 16);
  const TemporaryDirectory directory;
  EXPECT_THAT(
      [&] {
        publish_generation(directory.get_scratch_path(), manifest, directory.get_scratch_path());
      },
      testing::ThrowsMessage<std::runtime_error>(HasSubstr("the limit is")));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_scratch_path()));
}

class Export : public testing::Test {
 protected:
  ProcessResult run_export(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {get_tidemark_executable(), "export", kFixture});
    return Process(directory_, arguments).wait_for_exit();
  }

  TemporaryDirectory directory_;
};

TEST_F(Export, ListsRegions) {
  EXPECT_THAT(run_export({}).output, HasSubstr("grid (270320 bytes)"));
}

TEST_F(Export, WritesRawBytes) {
  EXPECT_EQ(run_export({"--region=grid", "--output=grid.bin"}).exit_status, 0);
  EXPECT_TRUE(read_file(directory_.get_path() / "grid.bin") == get_expected_words(0, kWordCount));
}

TEST_F(Export, WritesNumPyArray) {
  const ProcessResult result = run_export({"--region=grid", "--output=grid.npy", "--dtype=Int64",
                                           "--shape=2, 3", "--offset=16", "--fortran-order"});
  ASSERT_EQ(result.exit_status, 0) << result;
  std::string header("\x93NUMPY\x01\x00\x76\x00", 10);
  header += "{'descr': '<i8', 'fortran_order': True, 'shape': (2, 3,)}";
  header.resize(127, ' ');
  EXPECT_EQ(read_file(directory_.get_path() / "grid.npy"),
            header + "\n" + get_expected_words(2, 8));
}

TEST_F(Export, SymbolicLinkKeepsItsTargetAfterAnError) {
  namespace fs = std::filesystem;
  const fs::path link = directory_.get_path() / "latest.bin";
  fs::create_symlink("first.bin", link);
  ASSERT_EQ(run_export({"--region=grid", "--output=latest.bin"}).exit_status, 0);

  const fs::path copy = directory_.get_path() / "corrupt";
  fs::copy(kFixture, copy);
  const fs::path part = copy / open_newest_generation(copy).get_manifest().parts.at(0).file_name;
  std::string contents = read_file(part);
  contents[100] ^= 1;
  write_file(part, contents);
  const ProcessResult result = Process(directory_, {get_tidemark_executable(), "export", copy,
                                                    "--region=grid", "--output=latest.bin"})
                                   .wait_for_exit();
  EXPECT_THAT(result.error_output, HasSubstr("does not match its checksum"));
  EXPECT_TRUE(fs::is_symlink(link));
  EXPECT_TRUE(read_file(link) == get_expected_words(0, kWordCount));
}

TEST_F(Export, OpenGenerationSurvivesItsRemoval) {
  const std::filesystem::path copy = directory_.get_path() / "snapshots";
  std::filesystem::copy(kFixture, copy);
  Generation generation = open_newest_generation(copy);
  const BlockId first_block = generation.get_manifest().header.regions.at(1).first_block;
  const Generation closed_generation = open_newest_generation(copy);
  generation.keep_parts_open();
  std::filesystem::remove_all(copy);
  std::string block(kBlockSize, '\0');
  auto* bytes = reinterpret_cast<std::byte*>(block.data());
  EXPECT_EQ(generation.read_pages({first_block, kAllPages}, bytes), 1);
  EXPECT_TRUE(block == get_expected_words(0, kPagesPerBlock * kWordsPerPage));
  EXPECT_THAT(
      [&] {
        closed_generation.read_pages({first_block, kAllPages}, bytes);
      },
      testing::ThrowsMessage<DamagedSnapshot>(HasSubstr("repeat the command")));
}

TEST_F(Export, WritesToStandardOutput) {
  EXPECT_EQ(run_export({"--region=grid", "--output=/dev/stdout", "--shape=64"}).output,
            get_expected_words(0, 8));
}

TEST_F(Export, BadInputKeepsExistingOutput) {
  write_file(directory_.get_path() / "old.npy", "old");
  for (const auto& [option, message] : {std::pair("--shape=270321", "does not fit"),
                                        {"--shape=4294967296,4294967296", "does not fit"},
                                        {"--shape=-1", "--shape '-1'"},
                                        {"--offset=270321", "--offset 270321"},
                                        {"--dtype=real", "--dtype"}}) {
    const ProcessResult result = run_export({"--region=grid", "--output=old.npy", option});
    EXPECT_EQ(result.exit_status, 2) << result;
    EXPECT_THAT(result.error_output, HasSubstr(message));
  }
  EXPECT_THAT(run_export({"--region=depth", "--output=old.npy"}).error_output,
              HasSubstr("--region 'depth' is not among"));
  EXPECT_EQ(read_file(directory_.get_path() / "old.npy"), "old");
}

}  // namespace
}  // namespace tidemark::test
