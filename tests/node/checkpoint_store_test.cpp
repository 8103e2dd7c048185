#include "node/checkpoints/checkpoint_store.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>
#include <random>

#include "channel/unnamed_file.h"
#include "common/files.h"
#include "common/subprocess.h"
#include "node/checkpoints/file_delta.h"

namespace tidemark {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{3};
constexpr CheckpointId kOlder{10};
constexpr CheckpointId kNewer{20};

Bytes to_bytes(std::string_view text) { return Bytes::copy_from(std::as_bytes(std::span(text))); }

std::string read_text(const FileDescriptor& file) {
  std::string text(4 << 20, '\0');
  text.resize(check_system_call(::read(file.get(), text.data(), text.size()), "read"));
  return text;
}

class CheckpointStoreTest : public testing::Test {
 protected:
  CheckpointStoreTest() { std::filesystem::create_directory(directory_); }
  ~CheckpointStoreTest() override { std::filesystem::remove_all(directory_); }

  // Also runs the callbacks of all earlier operations.
  ReplayFiles open_files(CheckpointId checkpoint) {
    std::optional<ReplayFiles> result;
    store_.open_replay_files(kShard, checkpoint,
                             [&](ReplayFiles files) { result = std::move(files); });
    const auto work = asio::make_work_guard(io_context_);
    io_context_.restart();
    while (!result) io_context_.run_one();
    return std::move(*result);
  }

  const std::string directory_ = testing::TempDir() + "checkpoints-" + std::to_string(::getpid());
  asio::io_context io_context_;
  std::vector<ShardId> failed_shards_;
  CheckpointStore store_{io_context_, {directory_, 1 << 20}, [this](ShardId shard) {
                           failed_shards_.push_back(shard);
                         }};
};

TEST_F(CheckpointStoreTest, PartWithABaseHasLittleMoreThanTheChangedPages) {
  constexpr CheckpointId kCopy{30};
  std::mt19937 random(1);  // NOLINT(*-msc51-cpp,*-random-generator-seed)
  std::string older((1 << 20) + 3, '\0');
  std::ranges::generate(older, random);
  // The encoder must find the base again after an insertion, a change and a removal.
  std::string newer = older;
  newer.insert(5000, 24, 'x').replace(300'001, 3, "abc").erase(700'000, 40'000);
  for (const auto& [checkpoint, text] : {std::pair{kOlder, older}, {kNewer, newer}}) {
    store_.open_checkpoint(kShard, checkpoint);
    store_.store_part({kShard, checkpoint}, to_bytes(text), [] {});
  }
  store_.open_checkpoint(kShard, kCopy);
  constexpr size_t kPartSize = 256 << 10;
  size_t sent_size = 0;
  for (size_t offset = 0; offset < newer.size(); offset += kPartSize) {
    store_.read_part(
        {kShard, kNewer, CheckpointFile::image, offset, kOlder},
        std::min(kPartSize, newer.size() - offset), [&, offset](const Bytes& bytes) {
          sent_size += bytes.size();
          store_.store_part({kShard, kCopy, CheckpointFile::image, offset, kOlder}, bytes, [] {});
        });
  }
  open_files(kNewer);
  EXPECT_TRUE(read_text(open_files(kCopy).checkpoint) == newer);
  EXPECT_LT(sent_size, 8 * 4096);
  EXPECT_EQ(store_.count_bytes(), older.size() + 2 * newer.size());
}

TEST(FileDelta, FindsTheStartOfALongMatchAfterManyNewBytes) {
  std::mt19937 random(1);  // NOLINT(*-msc51-cpp,*-random-generator-seed)
  std::string base(1 << 20, '\0');
  std::ranges::generate(base, random);
  std::string text = base;
  std::generate_n(text.begin() + 8, 100'000, random);
  const BaseReader read_base = [&](uint64_t offset, size_t size) {
    return to_bytes(base.substr(offset, size));
  };
  const FileDelta delta = FileDeltaEncoder(read_base, base.size()).encode_bytes(to_bytes(text));
  size_t new_size = 0;
  for (const FileDelta::Piece& piece : delta.pieces) new_size += piece.new_bytes.size();
  EXPECT_LE(new_size, 100'008);
  EXPECT_TRUE(
      std::ranges::equal(delta.decode_bytes(read_base).get_view(), std::as_bytes(std::span(text))));
}

TEST_F(CheckpointStoreTest, ExtendedFileTravelsAndIsStoredWithoutItsBase) {
  constexpr ShardId kPrimaryShard{4};
  constexpr size_t kPartSize = 256 << 10;
  const std::string older(600'000, 'a');
  const std::string newer = older + std::string(200'000, 'b');
  const FileDescriptor file = create_unnamed_file(directory_);
  write_text(file.get(), newer, "the checkpoint");
  for (const auto& [checkpoint, text] : {std::pair{kOlder, older}, {kNewer, newer}}) {
    store_.open_checkpoint(kShard, checkpoint);
    store_.open_checkpoint(kPrimaryShard, checkpoint);
    store_.adopt_checkpoint(kPrimaryShard, checkpoint, FileDescriptor(::dup(file.get())),
                            text.size());
  }
  store_.store_part({kShard, kOlder}, to_bytes(older), [] {});
  EXPECT_EQ(store_.count_shared_bytes({kPrimaryShard, kNewer, CheckpointFile::image, 0, kOlder}),
            older.size());
  size_t sent_size = 0;
  for (const size_t offset : {3 * kPartSize, 0 * kPartSize, 2 * kPartSize, kPartSize}) {
    store_.read_part(
        {kPrimaryShard, kNewer, CheckpointFile::image, offset, kOlder},
        std::min(kPartSize, newer.size() - offset), [&, offset](const Bytes& bytes) {
          sent_size += bytes.size();
          store_.store_part({kShard, kNewer, CheckpointFile::image, offset, kOlder}, bytes, [] {});
        });
  }
  EXPECT_EQ(open_files(kOlder).checkpoint_size, older.size());
  EXPECT_LT(sent_size, newer.size() - older.size() + 1000);
  EXPECT_EQ(store_.count_bytes(), 2 * newer.size());
  store_.retain_checkpoints(kShard, {kNewer});
  const ReplayFiles files = open_files(kNewer);
  EXPECT_EQ(files.checkpoint_size, newer.size());
  EXPECT_TRUE(read_text(files.checkpoint) == newer);
}

TEST_F(CheckpointStoreTest, EachCheckpointHasTheInputsAfterIt) {
  store_.store_inputs(kShard, to_bytes("without a checkpoint"));
  store_.open_checkpoint(kShard, kOlder);
  store_.store_inputs(kShard, to_bytes("first,"));
  store_.open_checkpoint(kShard, kNewer);
  store_.store_inputs(kShard, to_bytes("second"));
  EXPECT_EQ(read_text(open_files(kOlder).log), "first,second");
  EXPECT_EQ(store_.count_bytes(), 18);

  store_.retain_checkpoints(kShard, {kNewer});
  const ReplayFiles files = open_files(kNewer);
  EXPECT_EQ(read_text(files.log), "second");
  EXPECT_EQ(files.log_size, 6);
  EXPECT_EQ(store_.count_bytes(), 6);
}

TEST_F(CheckpointStoreTest, PartsMayArriveInAnyOrderAndLeaveOnlyPrivateFilesWithoutNames) {
  unsigned stored_count = 0;
  store_.open_checkpoint(kShard, kOlder);
  store_.store_part({kShard, kOlder, CheckpointFile::image, 3}, to_bytes("def"),
                    [&] { ++stored_count; });
  store_.store_part({kShard, kOlder, CheckpointFile::image, 0}, to_bytes("abc"),
                    [&] { ++stored_count; });
  const ReplayFiles files = open_files(kOlder);
  EXPECT_EQ(stored_count, 2);
  // A replay keeps its files, and its own offsets.
  EXPECT_EQ(read_text(open_files(kOlder).checkpoint), "abcdef");
  store_.retain_checkpoints(kShard, {});
  EXPECT_EQ(read_text(files.checkpoint), "abcdef");

  struct stat status {};
  ASSERT_EQ(::fstat(files.checkpoint.get(), &status), 0);
  EXPECT_EQ(status.st_mode & 0777, 0600);
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(CheckpointStoreTest, SmallAndLargeInputsKeepTheirOrder) {
  store_.open_checkpoint(kShard, kOlder);
  std::string expected;
  for (const size_t size : {10, 70'000, 40'000, 40'000, 1, 2'000'000, 5}) {
    const std::string input(size, static_cast<char>('a' + expected.size() % 26));
    store_.store_inputs(kShard, to_bytes(input));
    expected += input;
  }
  EXPECT_TRUE(read_text(open_files(kOlder).log) == expected);
}

TEST_F(CheckpointStoreTest, AdoptedFileIsReadInParts) {
  FileDescriptor file = create_unnamed_file(directory_);
  write_text(file.get(), "0123456789", "the checkpoint");
  store_.open_checkpoint(kShard, kOlder);
  store_.adopt_checkpoint(kShard, kOlder, std::move(file), 10);
  std::string part;
  store_.read_part({kShard, kOlder, CheckpointFile::image, 4}, 3, [&](const Bytes& bytes) {
    part.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  });
  EXPECT_EQ(read_text(open_files(kOlder).checkpoint), "0123456789");
  EXPECT_EQ(part, "456");
}

TEST_F(CheckpointStoreTest, CopiedInputsPrecedeThoseThatArriveDuringTheCopy) {
  store_.open_checkpoint(kShard, kOlder, {.longest_gap_ns = 7'000'000'000'000});
  store_.store_inputs(kShard, to_bytes("copied,"));
  Bytes part;
  store_.read_part({kShard, kOlder, CheckpointFile::input_log}, 7,
                   [&](Bytes bytes) { part = std::move(bytes); });
  const InputLogSummary summary = store_.summarize_input_log(kShard, kOlder);
  open_files(kOlder);
  store_.retain_checkpoints(kShard, {});

  store_.open_checkpoint(kShard, kOlder, summary);
  store_.store_inputs(kShard, to_bytes("later"));
  store_.store_part({kShard, kOlder, CheckpointFile::input_log}, part, [] {});
  store_.store_part({kShard, kNewer}, to_bytes("not open"), [] { ADD_FAILURE(); });
  const ReplayFiles files = open_files(kOlder);
  EXPECT_EQ(read_text(files.log), "copied,later");
  EXPECT_EQ(files.longest_input_gap, std::chrono::seconds(7000));
}

TEST_F(CheckpointStoreTest, OnlyACommitEndsTheTimeThatBoundsAReplay) {
  constexpr uint64_t kHourNs = 3'600'000'000'000;
  store_.open_checkpoint(kShard, kOlder, {.current_gap_ns = kHourNs});
  store_.store_inputs(kShard, to_bytes("output"));
  EXPECT_GE(store_.summarize_input_log(kShard, kOlder).current_gap_ns, kHourNs);
  store_.record_commit(kShard);
  const InputLogSummary summary = store_.summarize_input_log(kShard, kOlder);
  EXPECT_LT(summary.current_gap_ns, kHourNs);
  EXPECT_GE(summary.longest_gap_ns, kHourNs);
}

TEST_F(CheckpointStoreTest, FailedWriteIsReportedOnceAndPreventsReplays) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit limit{1 << 20, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
  store_.open_checkpoint(kShard, kOlder);
  store_.store_part({kShard, kOlder, CheckpointFile::image, 1 << 20}, to_bytes("x"),
                    [] { ADD_FAILURE(); });
  store_.store_inputs(kShard, to_bytes("later"));
  const ReplayFiles files = open_files(kOlder);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &original), 0);
  EXPECT_THAT(files.error, HasSubstr("ulimit -f"));
  EXPECT_EQ(store_.get_error(kShard), files.error);
  EXPECT_THAT(failed_shards_, testing::ElementsAre(kShard));

  store_.retain_checkpoints(kShard, {});
  store_.open_checkpoint(kShard, kNewer);
  EXPECT_EQ(open_files(kNewer).error, "");
}

TEST_F(CheckpointStoreTest, FullDiskKeepsTheStoredCheckpointAndAllItsInputs) {
  store_.open_checkpoint(kShard, kOlder);
  store_.store_part({kShard, kOlder, CheckpointFile::image, 3}, to_bytes("image"), [] {});
  std::string expected(100'000, 'a');
  store_.store_inputs(kShard, to_bytes(expected));
  open_files(kOlder);

  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit limit{150'000, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
  store_.open_checkpoint(kShard, kNewer);
  store_.store_part({kShard, kNewer, CheckpointFile::image, 1 << 20}, to_bytes("x"), [] {});
  for (const char character : {'b', 'c'}) {
    const std::string input(100'000, character);
    store_.store_inputs(kShard, to_bytes(input));
    expected += input;
    EXPECT_THAT(open_files(kNewer).error, HasSubstr("ulimit -f"));
  }
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &original), 0);

  const ReplayFiles files = open_files(kOlder);
  ASSERT_EQ(files.error, "");
  EXPECT_TRUE(read_text(files.log) == expected);
  EXPECT_EQ(read_text(files.checkpoint).substr(3), "image");
  EXPECT_THAT(failed_shards_, testing::ElementsAre(kShard));
}

TEST_F(CheckpointStoreTest, CheckpointWithFewInputsTakesOneDescriptor) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  store_.open_checkpoint(kShard, kOlder);
  open_files(kOlder);
  const auto initial_count = count_descriptors();
  store_.open_checkpoint(kShard, kNewer);
  EXPECT_EQ(read_text(open_files(kNewer).log), "");
  store_.store_inputs(kShard, to_bytes("input"));
  EXPECT_EQ(count_descriptors(), initial_count + 1);
  EXPECT_EQ(read_text(open_files(kNewer).log), "input");
}

TEST_F(CheckpointStoreTest, ShortLogIsReadWithoutItsDirectory) {
  store_.open_checkpoint(kShard, kOlder);
  open_files(kOlder);
  std::filesystem::remove(directory_);
  std::string expected(40'000, 'a');
  store_.store_inputs(kShard, to_bytes(expected));
  Bytes part;
  store_.read_part({kShard, kOlder, CheckpointFile::input_log, 7}, 3,
                   [&](const Bytes& bytes) { part = bytes; });
  EXPECT_TRUE(read_text(open_files(kOlder).log) == expected);
  EXPECT_TRUE(std::ranges::equal(part.get_view(), to_bytes("aaa").get_view()));
  EXPECT_THAT(failed_shards_, testing::IsEmpty());

  // The error shows as soon as the log needs a file, and loses no input.
  store_.store_inputs(kShard, to_bytes(std::string(40'000, 'b')));
  expected.append(40'000, 'b');
  const auto work = asio::make_work_guard(io_context_);
  io_context_.restart();
  while (failed_shards_.empty()) io_context_.run_one();
  EXPECT_TRUE(read_text(open_files(kOlder).log) == expected);
}

TEST_F(CheckpointStoreTest, ShortLogBecomesThePrefixOfItsFile) {
  store_.open_checkpoint(kShard, kOlder);
  std::string expected;
  for (const char character : {'a', 'b', 'c', 'd'}) {
    store_.store_inputs(kShard, to_bytes(std::string(25'000, character)));
    expected.append(25'000, character);
    EXPECT_TRUE(read_text(open_files(kOlder).log) == expected);
  }
}

TEST_F(CheckpointStoreTest, CheckpointsLeaveDescriptorsForTheSearchOfProcesses) {
  constexpr uint32_t kLimit = 200;
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit lowered_limit{kLimit, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &lowered_limit), 0);
  for (uint32_t index = 0; index < kLimit; ++index) store_.open_checkpoint(ShardId{index}, kOlder);
  open_files(kOlder);
  EXPECT_THAT(store_.get_error(ShardId{kLimit - 1}), HasSubstr("Too many open files"));
  std::vector<pid_t> process_ids;
  EXPECT_NO_THROW(process_ids = list_process_tree_ids(::getpid()));
  EXPECT_THAT(process_ids, testing::Contains(::getpid()));
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

TEST_F(CheckpointStoreTest, FilesInMemoryHaveABound) {
  CheckpointStore store(io_context_, {"/dev/shm", 1 << 20, 5}, [](ShardId) {});
  store.open_checkpoint(kShard, kOlder);
  store.store_part({kShard, kOlder, CheckpointFile::image, 0}, to_bytes("12345"), [] {});
  EXPECT_EQ(store.get_error(kShard), "");
  store.store_part({kShard, kOlder, CheckpointFile::image, 5}, to_bytes("6"), [] {});
  EXPECT_THAT(store.get_error(kShard), HasSubstr("/dev/shm is in memory"));
}

TEST_F(CheckpointStoreTest, FullQueueIsAnErrorOnlyAfterTheWriteTimeout) {
  // With max_queued_bytes = 0, the queue is always full.
  CheckpointStore store(io_context_,
                        {.directory = directory_, .write_timeout = std::chrono::seconds(0)},
                        [](ShardId) {});
  store.open_checkpoint(kShard, kOlder);
  store.store_inputs(kShard, to_bytes(std::string(1 << 20, 'x')));
  EXPECT_FALSE(store.has_input_backlog());
  EXPECT_THAT(store.get_error(kShard), HasSubstr("has completed no write for 0 s"));

  store_.open_checkpoint(kShard, kOlder);
  for (int count = 0; count < 8; ++count) {
    store_.store_inputs(kShard, to_bytes(std::string(1 << 20, 'x')));
  }
  EXPECT_EQ(open_files(kOlder).log_size, 8 << 20);
  EXPECT_FALSE(store_.has_input_backlog());
}

// The results of the disk thread take effect only while the event loop runs.
TEST_F(CheckpointStoreTest, HungDiskFailsItsShardsAndWaitingReplaysUntilItReturns) {
  store_.open_checkpoint(kShard, kOlder);
  store_.store_part({kShard, kOlder}, to_bytes("image"), [] {});
  std::vector<std::string> errors;
  store_.open_replay_files(kShard, kOlder,
                           [&](const ReplayFiles& files) { errors.push_back(files.error); });
  store_.advance_time(std::chrono::seconds(29));
  EXPECT_EQ(store_.get_error(kShard), "");
  store_.advance_time(std::chrono::seconds(1));
  EXPECT_THAT(store_.get_error(kShard), HasSubstr("has completed no write for 30 s"));
  EXPECT_THAT(errors, testing::ElementsAre(HasSubstr(directory_)));
  open_files(kOlder);
  EXPECT_THAT(failed_shards_, testing::ElementsAre(kShard));
  EXPECT_EQ(errors.size(), 1);

  store_.retain_checkpoints(kShard, {});
  store_.open_checkpoint(kShard, kNewer);
  EXPECT_EQ(open_files(kNewer).error, "");
}

TEST_F(CheckpointStoreTest, ReplayOutlastsTheWriteTimeout) {
  CheckpointStore store(io_context_,
                        {.directory = directory_, .replay_timeout = std::chrono::seconds(600)},
                        [](ShardId) {});
  store.open_checkpoint(kShard, kOlder);
  store.store_part({kShard, kOlder}, to_bytes("image"), [] {});
  std::optional<std::string> error;
  store.open_replay_files(kShard, kOlder, [&](const ReplayFiles& files) { error = files.error; });
  store.advance_time(std::chrono::seconds(599));
  const auto work = asio::make_work_guard(io_context_);
  while (!error) io_context_.run_one();
  EXPECT_EQ(*error, "");
}

TEST_F(CheckpointStoreTest, ErrorNamesAMissingDirectory) {
  std::filesystem::remove(directory_);
  store_.open_checkpoint(kShard, kOlder);
  EXPECT_THAT(open_files(kOlder).error, HasSubstr(directory_));
}

}  // namespace
}  // namespace tidemark
