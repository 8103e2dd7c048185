#include "simulator/model_log.h"

#include "common/check.h"

namespace tidemark::simulator {
namespace {

enum RecordKind : uint8_t {
  kInput,
  kCommit,
  kUnloggedCommit,
  kTrialCommit,
  kRestart,
  kCheckpoint,
  kCommitCheckpoint,
  kIntervalCheckpoint
};

// `size` includes this header and a filler that follows from `id`.
struct Record {
  uint64_t kind = kInput;
  uint64_t id = 0;
  LogPosition previous;
  uint64_t size = 0;
};

std::byte get_filler(const Record& record, size_t offset) {
  return static_cast<std::byte>(record.id + offset + offset / 251);
}

Bytes encode_record(const Record& record) {
  return Bytes::create(record.size, [&](std::span<std::byte> bytes) {
    for (size_t offset = 0; offset < bytes.size(); ++offset)
      bytes[offset] = get_filler(record, offset);
    std::memcpy(bytes.data(), &record, sizeof record);
  });
}

Record take_record(std::span<const std::byte>& bytes) {
  Record record;
  TIDEMARK_CHECK(bytes.size() >= sizeof record);
  std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof record);
  TIDEMARK_CHECK(record.size >= sizeof record && record.size <= bytes.size());
  for (size_t offset = sizeof record; offset < record.size; ++offset) {
    TIDEMARK_CHECK(bytes[offset] == get_filler(record, offset));
  }
  bytes = bytes.subspan(record.size);
  return record;
}

}  // namespace

InputLogRequest ModelLogWriter::create_record(uint64_t kind) {
  const Record record{kind, random_.draw_bits(), point_, sizeof(Record) + random_.draw_below(64)};
  point_.last_record = record.id;
  return {encode_record(record)};
}

InputLogRequest ModelLogWriter::record_restart() { return create_record(kRestart); }

InputLogRequest ModelLogWriter::record_trial_commit() { return create_record(kTrialCommit); }

InputLogRequest ModelLogWriter::record_input() { return create_record(kInput); }

InputLogRequest ModelLogWriter::record_commit(uint64_t state_index, bool is_unlogged) {
  point_.state_index = state_index;
  return create_record(is_unlogged ? kUnloggedCommit : kCommit);
}

Bytes ModelLogWriter::create_checkpoint(bool is_part_of_commit) {
  return encode_record({is_part_of_commit ? kCommitCheckpoint : kCheckpoint, random_.draw_bits(),
                        point_, sizeof(Record) + random_.draw_below(400)});
}

Bytes ModelLogWriter::create_interval_checkpoint() {
  return encode_record(
      {kIntervalCheckpoint, random_.draw_bits(), point_, sizeof(Record) + random_.draw_below(400)});
}

ReplayPoint replay_model_log(std::span<const std::byte> checkpoint, std::span<const std::byte> log,
                             uint64_t commit_count, bool is_audit) {
  const Record image = take_record(checkpoint);
  TIDEMARK_CHECK(image.kind >= kCheckpoint && checkpoint.empty());
  const bool is_part_of_commit = image.kind == kCommitCheckpoint;
  TIDEMARK_CHECK(!is_part_of_commit || commit_count != 0 || is_audit);
  const bool is_inside_interval = image.kind == kIntervalCheckpoint;
  TIDEMARK_CHECK(!is_inside_interval || commit_count == 0);
  std::set<uint64_t> unlogged_states;
  std::vector<uint64_t> state_indices{image.previous.state_index};
  uint64_t last_record = image.previous.last_record;
  bool has_trial_commit = false;
  while (!log.empty()) {
    const Record record = take_record(log);
    TIDEMARK_CHECK(record.previous.last_record == std::exchange(last_record, record.id));
    if (record.kind != kInput) has_trial_commit = record.kind == kTrialCommit;
    if (record.kind == kUnloggedCommit) unlogged_states.insert(record.previous.state_index);
    if (record.kind == kCommit || record.kind == kUnloggedCommit)
      state_indices.push_back(record.previous.state_index);
    if (record.kind != kRestart) continue;
    const auto resumed = std::ranges::find(state_indices, record.previous.state_index);
    TIDEMARK_CHECK(resumed != state_indices.end());
    state_indices.erase(std::next(resumed), state_indices.end());
  }
  if (has_trial_commit && is_audit) state_indices.push_back(image.previous.state_index);
  // Only the last commit record can lack its CommitEntry.
  TIDEMARK_CHECK(commit_count < state_indices.size() &&
                 (is_audit || state_indices.size() <= commit_count + 2));
  for (size_t index = is_part_of_commit ? 2 : 1; index <= commit_count; ++index) {
    TIDEMARK_CHECK(!unlogged_states.contains(state_indices[index]));
  }
  return {{state_indices[commit_count], last_record}, is_inside_interval};
}

}  // namespace tidemark::simulator
