// The checkpoints of a node share the read-only data of their images.
#include <gmock/gmock.h>

#include <filesystem>
#include <random>

#include "channel/unnamed_file.h"
#include "common/files.h"
#include "node/checkpoints/checkpoint_store.h"
#include "node/checkpoints/chunked_file.h"
#include "restart/image/image_format.h"
#include "support/process.h"

namespace tidemark {
namespace {

constexpr CheckpointId kCheckpoint{10};
constexpr size_t kLibrarySize = size_t{2} << 20;
constexpr size_t kPrivateSize = size_t{64} << 10;
// Smaller than a chunk, and no divisor of its size.
constexpr size_t kPartSize = 100'000;

std::string create_random_text(size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string text(size, '\0');
  std::ranges::generate(text, random);
  return text;
}

std::string read_text(const FileDescriptor& file) {
  std::string text(16 << 20, '\0');
  text.resize(check_system_call(::pread(file.get(), text.data(), text.size(), 0), "pread"));
  return text;
}

// The offset of the library depends on `private_size`.
std::string create_image(const std::string& library, size_t private_size) {
  const FileDescriptor file = create_memory_file("image", 0);
  const auto writer = std::make_unique<ImageWriter>(file.get(), ImageHeader{});
  uintptr_t address = uintptr_t{1} << 30;
  for (const auto& [contents, protection] :
       {std::pair{create_random_text(private_size, private_size), PROT_READ | PROT_WRITE},
        {library, PROT_READ | PROT_EXEC}}) {
    writer->write_region({address, address + contents.size()}, protection, /*is_stack=*/false);
    writer->write_pages(address, std::as_bytes(std::span(contents)));
    address += contents.size();
  }
  writer->finish_image();
  return read_text(file);
}

class SharedChunks : public testing::Test {
 protected:
  void adopt_image(ShardId shard, const std::string& image) {
    FileDescriptor file = create_unnamed_file(directory_.get_path());
    write_text(file.get(), image, "the checkpoint");
    primary_.open_checkpoint(shard, kCheckpoint);
    primary_.adopt_checkpoint(shard, kCheckpoint, std::move(file), image.size(),
                              /*is_extensible=*/false);
  }

  void run_until(const bool& condition) {
    const auto work = asio::make_work_guard(io_context_);
    io_context_.restart();
    while (!condition) io_context_.run_one();
  }

  // Returns the number of bytes that have reached the backup.
  size_t send_part(PartAddress address, size_t size) {
    size_t sent_size = 0;
    bool has_answer = false;
    bool is_chunk_missing = false;
    primary_.read_part(address, size, [&](const Bytes& bytes) {
      sent_size = bytes.size();
      backup_.store_part(
          address, bytes, [&] { has_answer = true; },
          [&] { has_answer = is_chunk_missing = true; });
    });
    run_until(has_answer);
    address.encoding = PartEncoding::chunk_contents;
    return sent_size + (is_chunk_missing ? send_part(address, size) : 0);
  }

  size_t copy_image(ShardId shard, const std::string& image) {
    adopt_image(shard, image);
    backup_.open_checkpoint(shard, kCheckpoint);
    size_t sent_size = 0;
    for (size_t offset = 0; offset < image.size(); offset += kPartSize) {
      sent_size += send_part({.shard = shard,
                              .checkpoint = kCheckpoint,
                              .offset = offset,
                              .encoding = PartEncoding::chunk_references},
                             std::min(kPartSize, image.size() - offset));
    }
    return sent_size;
  }

  std::string read_image(CheckpointStore& store, ShardId shard,
                         CheckpointId checkpoint = kCheckpoint) {
    std::string image;
    bool is_open = false;
    store.open_replay_files(shard, checkpoint, [&](const ReplayFiles& files) {
      image = files.error.empty() ? read_text(files.checkpoint) : files.error;
      is_open = true;
    });
    run_until(is_open);
    return image;
  }

  CheckpointStore create_store() {
    return {io_context_, {directory_.get_path(), 1 << 20}, [](ShardId) { FAIL(); }};
  }

  const test::TemporaryDirectory directory_;
  const std::string library_ = create_random_text(kLibrarySize, 1);
  asio::io_context io_context_;
  CheckpointStore primary_ = create_store();
  CheckpointStore backup_ = create_store();
};

TEST_F(SharedChunks, LibraryIsStoredAndSentOnce) {
  const std::array images{create_image(library_, kPrivateSize),
                          create_image(library_, 2 * kPrivateSize)};
  EXPECT_GT(copy_image(ShardId{0}, images[0]), kLibrarySize);
  EXPECT_LT(copy_image(ShardId{1}, images[1]), 3 * kPrivateSize);
  for (CheckpointStore* store : {&primary_, &backup_}) {
    EXPECT_EQ(store->count_bytes(), images[0].size() + images[1].size() - kLibrarySize);
    store->retain_checkpoints(ShardId{0}, {});
    EXPECT_TRUE(read_image(*store, ShardId{1}) == images[1]);
    EXPECT_EQ(store->count_bytes(), images[1].size());
  }
}

TEST_F(SharedChunks, MappedAccessFindsTheLibraryInThePoolAfterTheCheckpointIsRetired) {
  adopt_image(ShardId{0}, create_image(library_, kPrivateSize));
  ReplayFiles files;
  bool is_open = false;
  const auto store_files = [&](ReplayFiles opened) {
    files = std::move(opened);
    is_open = true;
  };
  primary_.open_replay_files(ShardId{0}, kCheckpoint, store_files, CheckpointAccess::mapped);
  run_until(is_open);
  // This library would take the offsets of released chunks.
  primary_.retain_checkpoints(ShardId{0}, {});
  adopt_image(ShardId{1}, create_image(create_random_text(kLibrarySize, 2), kPrivateSize));
  read_image(primary_, ShardId{1});

  EXPECT_THROW(read_image_index(files.checkpoint.get(), 0), std::runtime_error);
  const std::vector<ImageExtent> extents =
      read_image_index(files.checkpoint.get(), 0, 0, ImageCheck::structure).regions.at(1).extents;
  const std::string table = read_text(files.external_chunks->table);
  ASSERT_EQ(table.size(), extents.size() * sizeof(ExternalExtent));
  const std::string pool = read_text(files.external_chunks->pool_file);
  std::string library;
  for (size_t index = 0; index < extents.size(); ++index) {
    ExternalExtent external;
    std::memcpy(static_cast<void*>(&external), &table[index * sizeof external], sizeof external);
    EXPECT_EQ(external.file_offset, extents[index].file_offset);
    library += pool.substr(external.external_offset, extents[index].range.size());
  }
  EXPECT_TRUE(library == library_);
}

TEST_F(SharedChunks, ChangedLibraryKeepsItsOwnContents) {
  std::string changed_library = library_;
  changed_library[kLibrarySize / 2] ^= 1;
  const std::array images{create_image(library_, kPrivateSize),
                          create_image(changed_library, kPrivateSize)};
  copy_image(ShardId{0}, images[0]);
  EXPECT_LT(copy_image(ShardId{1}, images[1]), kMaxDataRecordSize + 2 * kPrivateSize);
  for (CheckpointStore* store : {&primary_, &backup_}) {
    EXPECT_TRUE(read_image(*store, ShardId{0}) == images[0]);
    EXPECT_TRUE(read_image(*store, ShardId{1}) == images[1]);
  }
}

TEST_F(SharedChunks, MostlyPrivateImageIsNotCopiedButSentWithoutTheLibrary) {
  const std::string image = create_image(library_, 3 * kLibrarySize);
  copy_image(ShardId{0}, create_image(library_, kPrivateSize));
  const uint64_t stored_size = primary_.count_bytes();
  EXPECT_LT(copy_image(ShardId{1}, image), 3 * kLibrarySize + kPrivateSize);
  EXPECT_EQ(primary_.count_bytes(), stored_size + image.size());
  EXPECT_TRUE(read_image(backup_, ShardId{1}) == image);
}

TEST_F(SharedChunks, DeltaReadsTheChunksOfItsBase) {
  constexpr CheckpointId kNewer{20};
  copy_image(ShardId{0}, create_image(library_, kPrivateSize));
  const std::string image = create_image(library_, 2 * kPrivateSize);
  for (CheckpointStore* store : {&primary_, &backup_}) store->open_checkpoint(ShardId{0}, kNewer);
  primary_.store_part({ShardId{0}, kNewer}, Bytes::copy_from(std::as_bytes(std::span(image))),
                      [] {});
  EXPECT_LT(send_part({.checkpoint = kNewer, .base = kCheckpoint}, image.size()), kLibrarySize / 2);
  EXPECT_TRUE(read_image(backup_, ShardId{0}, kNewer) == image);
}

TEST_F(SharedChunks, ReplayOpensACheckpointWhoseHolesCannotBeFilled) {
  const std::string image = create_image(library_, kPrivateSize);
  copy_image(ShardId{0}, image);
  // The stores' files are the only ones in the directory. All writes to them now fail.
  for (const auto& link : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(link, error);
    if (!target.starts_with(std::filesystem::canonical(directory_.get_path()).string())) continue;
    const FileDescriptor read_only_file(::open(link.path().c_str(), O_RDONLY));
    ASSERT_GE(::dup2(read_only_file.get(), std::stoi(link.path().filename())), 0);
  }
  EXPECT_TRUE(read_image(backup_, ShardId{0}) == image);
}

}  // namespace
}  // namespace tidemark
