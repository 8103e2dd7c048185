#include <gmock/gmock.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "node/pages/shared_page_store.h"
#include "snapshot/directory_lock.h"
#include "snapshot/owned_directory.h"
#include "snapshot/part_writer.h"
#include "snapshot/publication.h"
#include "snapshot/resume_point.h"
#include "snapshot/staging_directory.h"
#include "support/process.h"

namespace tidemark::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr PageMask kPages = 0b1101;
constexpr uint64_t kBaseAddress = uint64_t{1} << 45;

class SnapshotStorage : public testing::Test {
 protected:
  std::vector<PageSet> fill_blocks(uint32_t block_count, int value) {
    std::vector<PageSet> pages;
    for (uint32_t index = 0; index < block_count; ++index) {
      std::memset(store_.get_block(Area::replica, BlockId{index}), value, 4 * kPageSize);
      pages.push_back({BlockId{index}, kPages});
    }
    return pages;
  }

  Manifest write_parts(uint64_t barrier) {
    const auto pages = store_.freeze_pages(fill_blocks(2, static_cast<int>(barrier)), 8);
    return {{barrier}, kBaseAddress, {write_part_file(directory_, barrier, *pages)}};
  }

  Publication publish_manifest(const Manifest& manifest) const {
    Publication publication(directory_, manifest, "");
    publication.add_inventory(
        NodeId{0}, OwnedDirectory{directory_}.publish_manifest(publication.build_request()));
    return publication;
  }

  fs::path write_generation(uint64_t barrier) {
    const Publication publication = publish_manifest(write_parts(barrier));
    results_.push_back(publication.build_result());
    OwnedDirectory{directory_}.apply_result(results_.back());
    return publication.get_outcome().manifest_path;
  }

  uint64_t get_newest_barrier() const {
    return open_newest_generation(directory_).get_manifest().header.barrier_count;
  }

  size_t count_files() const { return std::distance(fs::directory_iterator(directory_), {}); }

  void SetUp() override { fs::create_directory(directory_); }

  TemporaryDirectory storage_;
  const fs::path directory_ = storage_.get_path() / "snapshots";
  std::vector<SnapshotResult> results_;
  SharedPageStore shared_store_{1};
  CopyOnWriteStore store_{shared_store_};
};

TEST_F(SnapshotStorage, FilesAreClosedToOtherUsers) {
  write_generation(1);
  for (const auto& entry : fs::directory_iterator(directory_)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms{0600}) << entry.path();
  }
}

TEST_F(SnapshotStorage, RegionsThatOverlapOrLeaveTheAddressSpaceAreRefused) {
  for (const Region& region : {Region{"b", 1, BlockId{0}}, Region{"b", 1, BlockId{9}},
                               Region{"b", kAddressSpaceSize, BlockId{8}}}) {
    const std::string text = encode_manifest({{1, {{"a", 1, BlockId{0}}, region}}});
    EXPECT_THROW(decode_manifest(text), std::runtime_error);
  }
}

TEST_F(SnapshotStorage, RegionsKeepTheirCreationNumbers) {
  const std::vector<Region> regions =
      decode_manifest(
          encode_manifest(
              {{1,
                {{.name = "a", .size = 1, .creation_number = 7},
                 {.name = "b", .size = 1, .first_block = BlockId{8}, .creation_number = 3}}}}))
          .header.regions;
  EXPECT_EQ(regions.at(0).creation_number, 7);
  EXPECT_EQ(regions.at(1).creation_number, 3);
}

TEST_F(SnapshotStorage, FreedRegionsMustBeFreeBlocksBelowTheEndBlock) {
  const auto decode_header = [](std::set<BlockId> freed_regions, uint32_t end_block) {
    return decode_manifest(encode_manifest({{.regions = {{"a", 1, BlockId{8}}},
                                             .freed_regions = std::move(freed_regions),
                                             .end_block = BlockId{end_block}}}))
        .header;
  };
  const SnapshotHeader header = decode_header({BlockId{0}, BlockId{16}}, 24);
  EXPECT_EQ(header.freed_regions, (std::set{BlockId{0}, BlockId{16}}));
  EXPECT_EQ(header.end_block, BlockId{24});
  // Both keys are absent here.
  EXPECT_EQ(decode_header({}, 0).end_block, BlockId{0});
  EXPECT_THROW(decode_header({BlockId{8}}, 24), std::runtime_error);
  EXPECT_THROW(decode_header({BlockId{24}}, 24), std::runtime_error);
  EXPECT_THROW(decode_header({}, 25), std::runtime_error);
  EXPECT_THROW(decode_header({}, kBlockCount + 8), std::runtime_error);
}

TEST_F(SnapshotStorage, ArrayTypeMustHaveTheSizeOfItsRegion) {
  const auto decode_type = [](const ArrayType& type) {
    const Region region{"grid", 48, BlockId{0}, type};
    return decode_manifest(encode_manifest({{1, {region}}})).header.regions.at(0).array_type;
  };
  const ArrayType type{{ElementKind::real, 8}, {2, 3}, true};
  EXPECT_EQ(decode_type(type), type);
  EXPECT_THROW(decode_type({type.element, {2, 4}}), std::runtime_error);
  EXPECT_THROW(decode_type({type.element, {(uint64_t{1} << 61) + 6}}), std::runtime_error);
  EXPECT_THROW(decode_type({{ElementKind::real, 0}, {6}}), std::runtime_error);
}

// The background thread copies only the first 8 blocks until a copy is taken.
TEST_F(SnapshotStorage, ChangesAfterFreezingAreNotSaved) {
  const auto pages = store_.freeze_pages(fill_blocks(40, 7), 16);
  std::memset(store_.get_block(Area::replica, BlockId{39}), 1, kBlockSize);
  store_.discard_pages(Area::replica, {BlockId{38}, kAllPages});
  BlockDiff diff = read_image(shared_store_, Area::replica, {BlockId{39}, 1}, 1).contents;
  diff.block = BlockId{37};
  store_.apply_diff(diff);
  ASSERT_NE(*shared_store_.get_block(Area::replica, BlockId{37}), std::byte{7});

  size_t saved_size = 0;
  while (const auto copy = pages->take_copy()) {
    saved_size += std::ranges::count(copy->contents.get_view(), std::byte{7});
  }
  EXPECT_EQ(saved_size, 40 * count_pages(kPages) * kPageSize);
}

// The background thread copies only the first 40 view blocks until a copy is taken.
TEST_F(SnapshotStorage, PermutedPagesAreSavedAtTheirAddressesDespiteLaterChanges) {
  constexpr uint32_t kRegionBlockCount = 72;
  const PageOrders orders({{.size = kRegionBlockCount * kBlockSize + 1, .row_size_bytes = 21000}});
  std::vector<PageSet> page_sets;
  for (uint32_t index = 0; index <= kRegionBlockCount; ++index) {
    const BlockId block{index};
    page_sets.push_back({block, index == kRegionBlockCount ? 1 : kPages << index % 60});
    for_each_page(page_sets.back().pages, [&](unsigned page) {
      const uint64_t view_page = orders.translate_page(block, page, Numbering::view);
      std::memcpy(store_.get_block(Area::replica, block) + page * kPageSize, &view_page, 8);
    });
  }
  const auto pages = store_.freeze_pages(page_sets, 80, orders);
  for (const PageSet& set : page_sets)
    std::memset(store_.get_block(Area::replica, set.block), 1, kBlockSize);

  std::set<BlockId> blocks;
  size_t page_count = 0;
  while (const auto copy = pages->take_copy()) {
    EXPECT_TRUE(blocks.insert(copy->pages.block).second);
    const std::byte* contents = copy->contents.data();
    for_each_page(copy->pages.pages, [&](unsigned page) {
      EXPECT_EQ(load_unaligned<uint64_t>(contents),
                to_index(copy->pages.block) * kPagesPerBlock + page);
      contents += kPageSize;
      ++page_count;
    });
  }
  EXPECT_EQ(page_count, kRegionBlockCount * count_pages(kPages) + 1);
}

TEST_F(SnapshotStorage, StalledDiskFailsSnapshotInsteadOfExceedingMemory) {
  const auto pages = store_.freeze_pages(fill_blocks(40, 7), 4);
  fill_blocks(40, 8);
  EXPECT_THAT([&] { write_part_file(directory_, 1, *pages); },
              ThrowsMessage<std::runtime_error>(HasSubstr("the disk accepted nothing")));
  EXPECT_EQ(count_files(), 0);
}

TEST_F(SnapshotStorage, EveryDamageToManifestOrIndexGivesPreviousGeneration) {
  write_generation(1);
  const fs::path manifest = write_generation(2);
  const fs::path part =
      directory_ / open_newest_generation(directory_).get_manifest().parts.at(0).file_name;
  for (const fs::path& path : {manifest, part}) {
    const std::string intact = read_file(path);
    std::string corrupt = intact;
    corrupt[corrupt.size() - 10] ^= 4;
    for (const std::string& damaged :
         {corrupt, intact.substr(0, 50), intact + "x", std::string()}) {
      write_file(path, damaged);
      EXPECT_EQ(get_newest_barrier(), 1) << path;
    }
    write_file(path, intact);
    EXPECT_EQ(get_newest_barrier(), 2);
  }
}

TEST_F(SnapshotStorage, DelayedCoordinatorCannotHarmGenerations) {
  const Manifest removed = write_parts(1);
  write_generation(2);
  write_generation(4);
  EXPECT_THROW(publish_generation(directory_, removed, directory_), DamagedSnapshot);
  write_generation(1);
  const fs::path newest = write_generation(5);
  for (const SnapshotResult& result : results_) OwnedDirectory{directory_}.apply_result(result);
  EXPECT_EQ(count_files(), 4);
  EXPECT_EQ(get_newest_barrier(), 5);
  fs::remove(newest);
  EXPECT_EQ(get_newest_barrier(), 4);
}

TEST_F(SnapshotStorage, DamagedGenerationDoesNotDisplaceIntactOne) {
  write_generation(1);
  write_file(write_generation(2), "");
  fs::remove(write_generation(3));
  EXPECT_EQ(get_newest_barrier(), 1);
}

TEST_F(SnapshotStorage, RemovesAbandonedPartsButNoForeignFile) {
  write_file(directory_ / "barrier-1-notes.part", "");
  write_parts(1);
  write_generation(2);
  write_parts(3);
  OwnedDirectory{directory_, 7}.remove_final_parts();
  EXPECT_EQ(count_files(), 4) << "only the job of the newest manifest may remove parts";
  OwnedDirectory{directory_, 0}.remove_final_parts();
  EXPECT_EQ(count_files(), 3);
  EXPECT_EQ(get_newest_barrier(), 2);
}

TEST_F(SnapshotStorage, ResumedJobInheritsOnlyEarlierAndSkippedGenerations) {
  constexpr uint64_t kOwnJobId = 7;
  write_generation(1);
  write_generation(2);
  const std::set<SnapshotFileName> files = list_files(directory_);
  const auto check_directory = [&](uint64_t barrier,
                                   const std::set<SnapshotFileName>& initial_files) {
    OwnedDirectory{directory_, kOwnJobId, 0, InheritedGenerations{barrier}, initial_files}
        .check_no_other_job();
  };
  EXPECT_NO_THROW(check_directory(2, {}));
  EXPECT_THROW(check_directory(1, files), std::runtime_error);
  // The part is now damaged, or on another host.
  fs::remove(directory_ / open_newest_generation(directory_).get_manifest().parts.at(0).file_name);
  EXPECT_NO_THROW(check_directory(1, files));
  EXPECT_THROW(check_directory(1, {}), std::runtime_error);
}

TEST_F(SnapshotStorage, SkippedGenerationMayBecomeComplete) {
  write_generation(1);
  const SnapshotFileName skipped = parse_file_name(write_generation(2).filename()).value();
  OwnedDirectory directory{directory_, 7, 0, InheritedGenerations{1, skipped.id}};
  EXPECT_NO_THROW(directory.check_no_other_job());
  directory.lineage_id = 7;
  EXPECT_THROW(directory.check_no_other_job(), std::runtime_error);
}

TEST_F(SnapshotStorage, SkippedGenerationDoesNotReplaceTheResumedOne) {
  const fs::path resumed_path = write_generation(1);
  const SnapshotFileName skipped = parse_file_name(write_generation(2).filename()).value();
  const InheritedGenerations inherited{1, skipped.id,
                                       parse_file_name(resumed_path.filename()).value().id};
  const OwnedDirectory directory{directory_, 7, 0, inherited};
  Manifest manifest = write_parts(3);
  manifest.job_id = directory.job_id;
  Publication publication(directory_, manifest, "");
  publication.add_inventory(NodeId{0}, directory.publish_manifest(publication.build_request()));
  EXPECT_TRUE(publication.build_result().kept_names.contains(resumed_path.filename()));
}

// One of the two has a corrupt page, so a job has repeated its barrier.
TEST_F(SnapshotStorage, GenerationOfTheSameBarrierDoesNotReplaceTheResumedOne) {
  const std::array paths{write_generation(1), write_generation(1)};
  Manifest manifest = write_parts(2);
  manifest.job_id = 7;
  for (const fs::path& resumed_path : paths) {
    const InheritedGenerations inherited{
        .barrier_count = 1, .checksum = parse_file_name(resumed_path.filename()).value().id};
    const OwnedDirectory directory{directory_, manifest.job_id, 0, inherited};
    Publication publication(directory_, manifest, "");
    publication.add_inventory(NodeId{0}, directory.publish_manifest(publication.build_request()));
    EXPECT_TRUE(publication.build_result().kept_names.contains(resumed_path.filename()));
  }
}

TEST_F(SnapshotStorage, LineagesMayShareADirectoryOnlyIfEachContinuesThePrevious) {
  const auto write_manifest = [&](uint64_t barrier, uint64_t lineage_id,
                                  uint64_t predecessor_checksum) {
    Manifest manifest = write_parts(barrier);
    manifest.lineage_id = lineage_id;
    manifest.predecessor_checksum = predecessor_checksum;
    return parse_file_name(publish_generation(directory_, manifest, directory_).filename()).value();
  };
  const uint64_t first_checksum = write_manifest(1, 1, 0).id;
  write_manifest(4, 3, write_manifest(3, 2, first_checksum).id);
  EXPECT_EQ(get_newest_barrier(), 4);
  // The first job has gone on, or another one has resumed from it too.
  for (const uint64_t lineage_id : {1, 4}) {
    const SnapshotFileName name =
        write_manifest(2, lineage_id, lineage_id == 1 ? 0 : first_checksum);
    EXPECT_THROW(get_newest_barrier(), std::runtime_error);
    fs::remove(directory_ / format_file_name(name));
  }
}

TEST_F(SnapshotStorage, ManifestWithoutLineageIdBeginsTheLineageOfItsJob) {
  const auto write_manifest = [&](uint64_t barrier, uint64_t job_id, uint64_t lineage_id) {
    Manifest manifest = write_parts(barrier);
    manifest.job_id = job_id;
    manifest.lineage_id = lineage_id;
    nlohmann::json fields = nlohmann::json::parse(encode_manifest(manifest));
    if (lineage_id == 0) fields.erase("lineage_id");
    const std::string text = fields.dump();
    fs::path path = directory_ / format_file_name(compute_manifest_name(barrier, text));
    write_file(path, text);
    return path;
  };
  write_manifest(1, 7, 0);
  write_manifest(2, 7, 0);
  EXPECT_EQ(get_newest_barrier(), 2);
  const fs::path other_path = write_manifest(3, 8, 0);
  EXPECT_THAT([&] { get_newest_barrier(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("different jobs")));
  fs::remove(other_path);
  // A job of this release has resumed from barrier 2.
  write_manifest(3, 8, 7);
  EXPECT_EQ(get_newest_barrier(), 3);
}

TEST_F(SnapshotStorage, SnapshotWithRemovedPartIsNotConfirmed) {
  write_generation(1);
  Manifest manifest = write_parts(2);
  OwnedDirectory{directory_}.remove_abandoned_parts(3);
  manifest.parts.push_back(write_parts(2).parts.at(0));
  const Publication publication = publish_manifest(manifest);
  EXPECT_THAT(publication.get_outcome().error, HasSubstr(manifest.parts[0].file_name));
  OwnedDirectory{directory_}.apply_result(publication.build_result());
  EXPECT_EQ(count_files(), 2);
  EXPECT_EQ(get_newest_barrier(), 1);
}

TEST_F(SnapshotStorage, AbandonedPartsAreRemovedBeforeTheNextSnapshot) {
  const auto write_part = [&](uint64_t barrier) {
    return directory_ / write_parts(barrier).parts.at(0).file_name;
  };
  const fs::path resumed_part = write_part(2);
  const fs::path earlier_job_part = write_part(9);
  const OwnedDirectory directory{directory_, 0, 0, InheritedGenerations{2}, list_files(directory_)};
  publish_manifest(write_parts(3));
  const fs::path interrupted_part = write_part(4);
  const fs::path current_part = write_part(5);
  directory.remove_abandoned_parts(5);
  EXPECT_TRUE(fs::exists(resumed_part)) << "another host may have its manifest";
  EXPECT_TRUE(fs::exists(current_part));
  EXPECT_FALSE(fs::exists(earlier_job_part));
  EXPECT_FALSE(fs::exists(interrupted_part));
  EXPECT_EQ(count_files(), 4);
  EXPECT_EQ(get_newest_barrier(), 3);
}

TEST_F(SnapshotStorage, PartsInTheDirectoryOfAnotherJobRemain) {
  write_generation(1);
  write_parts(2);
  EXPECT_THROW((OwnedDirectory{directory_, 7, 7}.remove_abandoned_parts(3)), std::runtime_error);
  EXPECT_EQ(count_files(), 3);
}

TEST_F(SnapshotStorage, SupersededJobNeitherPublishesNorRemoves) {
  constexpr uint64_t kAttemptId = 5;
  const fs::path manifest_path = write_generation(1);
  const Manifest manifest = write_parts(2);
  ASSERT_EQ(DirectoryLock(directory_ / "undo", kAttemptId).try_lock_shared(),
            DirectoryLock::Result::locked);
  // The job is paused after its last check.
  const StagingDirectory staging(directory_, 2, kAttemptId);
  DirectoryLock successor(directory_ / "undo", kAttemptId + 1);
  ASSERT_EQ(successor.try_lock_exclusive(), DirectoryLock::Result::locked);
  remove_staging_directories(directory_);

  EXPECT_THROW(publish_generation(directory_, manifest, staging.get_path()), std::system_error);
  staging.remove_entry(manifest_path);
  const OwnedDirectory directory{.path = directory_, .attempt_id = kAttemptId};
  EXPECT_THAT(directory.publish_manifest({encode_manifest(manifest)}).error,
              HasSubstr("another job has taken over"));
  directory.apply_result({.barrier_count = 2});
  EXPECT_EQ(get_newest_barrier(), 1);
}

TEST_F(SnapshotStorage, LaterVersionIsRefusedWithoutFallback) {
  write_generation(1);
  const std::string text = R"({"version": 3})";
  const uint64_t checksum = compute_snapshot_checksum(std::as_bytes(std::span(text)));
  write_file(directory_ / format_file_name({2, SnapshotFileKind::manifest, checksum}), text);
  EXPECT_THAT([&] { get_newest_barrier(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("format version is 3")));
}

TEST_F(SnapshotStorage, NodesThatReadDifferentGenerationsRefuse) {
  const SnapshotOptions options{.resume_directory = directory_};
  const auto pass_message = [](const ResumePoint& source, ResumePoint& destination) {
    std::vector<Bytes> pieces;
    source.append_id(pieces);
    return destination.check_id(pieces.at(0));
  };
  ResumePoint first(options, kBaseAddress);
  ResumePoint second(options, kBaseAddress);
  first.record_generation({.barrier_count = 10, .checksum = 1}, kBaseAddress);
  EXPECT_TRUE(pass_message(first, second).empty());
  EXPECT_EQ(second.get_id().barrier_count, 10);
  EXPECT_THROW(second.record_generation({.barrier_count = 20, .checksum = 2}, kBaseAddress),
               ResumeError);
}

}  // namespace
}  // namespace tidemark::test
