#include "worker/restart/log_reader.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

class LogReaderTest : public ::testing::Test {
 protected:
  template <class Value>
  void append_record(InputKind kind, const Value& value) {
    const Bytes payload = encode_value(value);
    const InputHeader header{kind, static_cast<uint32_t>(payload.size())};
    for (const auto bytes : {std::as_bytes(std::span(&header, 1)), payload.get_view()}) {
      log_.insert(log_.end(), bytes.begin(), bytes.end());
    }
  }
  void append_commit(uint64_t lock_id) {
    append_record(InputKind::commit, LoggedCommit{.lock = LockId{lock_id}});
  }
  void append_call(std::byte record, bool is_last_part = true) {
    append_record(InputKind::system_calls,
                  LoggedCalls{Bytes::copy_from({&record, 1}), 0, is_last_part});
  }
  void append_restart(size_t committed_size) {
    append_record(InputKind::restart, LoggedRestart{log_.size() - committed_size});
  }

  std::vector<std::byte> log_;
};

TEST_F(LogReaderTest, SkipsCommitsThatFailuresDiscardedButKeepsTheirCalls) {
  append_commit(1);
  const size_t committed_size = log_.size();
  append_call(std::byte{1});
  append_commit(2);
  append_restart(committed_size);
  append_commit(3);
  append_restart(committed_size);
  append_commit(4);
  const size_t final_committed_size = log_.size();
  append_call(std::byte{2});
  append_commit(5);

  LogReader reader(log_, 2);
  EXPECT_EQ(reader.read_next_commit().lock, LockId{1});
  reader.skip_record();
  EXPECT_EQ(reader.peek_record().kind, InputKind::restart);
  EXPECT_EQ(reader.read_next_commit().lock, LockId{4});
  EXPECT_EQ(reader.get_tail_size(), log_.size() - final_committed_size);
  const LogReader::SystemCalls calls = reader.collect_system_calls();
  EXPECT_TRUE(std::ranges::equal(calls.committed_records, std::vector{std::byte{1}}));
  EXPECT_TRUE(std::ranges::equal(calls.tail_records, std::vector{std::byte{2}}));
}

TEST_F(LogReaderTest, CompletesACommitFromThePreviewOfItsOwnInterval) {
  using Blocks = std::vector<OpenedBlock>;
  const auto describe_block = [](uint32_t index, uint64_t hash) {
    return OpenedBlock{BlockId{index}, kAllPages, kAllPages, hash};
  };
  append_record(InputKind::commit_preview, Blocks{describe_block(9, 1)});
  append_restart(0);
  append_record(InputKind::commit_preview, Blocks{describe_block(1, 2), describe_block(3, 3)});
  append_record(InputKind::commit,
                LoggedCommit{.blocks = {describe_block(2, 4), describe_block(3, 5)},
                             .extends_preview = true});
  EXPECT_EQ(LogReader(log_, 1).read_next_commit().blocks,
            (Blocks{describe_block(1, 2), describe_block(2, 4), describe_block(3, 5)}));
}

TEST_F(LogReaderTest, IgnoresCallsWhoseLastPartWasLost) {
  append_call(std::byte{1}, false);
  append_restart(0);
  append_call(std::byte{2}, false);
  append_call(std::byte{3});
  append_call(std::byte{4}, false);
  EXPECT_TRUE(std::ranges::equal(LogReader(log_, 0).collect_system_calls().tail_records,
                                 std::vector{std::byte{2}, std::byte{3}}));
}

TEST_F(LogReaderTest, FindsOnlyTheGrantThatCompletesTheLastCommit) {
  append_commit(1);
  append_record(InputKind::grant, LoggedGrant{std::nullopt, {.status = TDM_TIMED_OUT}});
  append_commit(2);
  EXPECT_FALSE(LogReader(log_, 2).find_tail_grant());
  append_record(InputKind::grant, LoggedGrant{LockId{3}});
  EXPECT_FALSE(LogReader(log_, 2).find_tail_grant());
  EXPECT_EQ(LogReader(log_, 1).find_tail_grant().value_or(Granted{}).status, TDM_TIMED_OUT);
}

TEST_F(LogReaderTest, OnlyAnAuditEndsAtTheLastTrialCommit) {
  append_record(InputKind::trial_commit, LoggedCommit{.lock = LockId{1}});
  append_commit(1);
  append_record(InputKind::trial_commit, LoggedCommit{.lock = LockId{2}});
  EXPECT_THROW(LogReader(log_, 2), std::runtime_error);
  LogReader reader(log_, 2, /*accepts_trial_commit=*/true);
  EXPECT_EQ(reader.peek_record().kind, InputKind::trial_commit);
  reader.skip_record();
  reader.skip_record();
  EXPECT_EQ(reader.read_next_commit().lock, LockId{2});
  append_commit(2);
  EXPECT_THROW(LogReader(log_, 3, /*accepts_trial_commit=*/true), std::runtime_error);
}

TEST_F(LogReaderTest, RejectsALogThatEndsEarly) {
  append_commit(1);
  EXPECT_THROW(LogReader(log_, 2), std::runtime_error);
  log_.pop_back();
  EXPECT_THROW(LogReader(log_, 0), std::runtime_error);
}

}  // namespace
}  // namespace tidemark
