#include "worker/restart/log_reader.h"

#include <fmt/format.h>

#include "restart/log/record.h"

namespace tidemark {

LogReader::LogReader(std::span<const std::byte> log, uint64_t commit_count,
                     bool accepts_trial_commit)
    : log_(log) {
  for (size_t offset = 0; offset < log_.size();) {
    const InputRecord record = read_record(offset);
    if (record.kind == InputKind::restart) {
      const auto restart = record.decode_payload<LoggedRestart>();
      if (restart.discarded_size_bytes > offset) {
        throw std::runtime_error(fmt::format("the input log discards {} bytes before offset {}",
                                             restart.discarded_size_bytes, offset));
      }
      discarded_ranges_[offset - restart.discarded_size_bytes] = offset;
      last_restart_count_ = restart.restart_count;
    }
    if (record.kind == InputKind::commit) trial_end_offset_.reset();
    offset = record.end_offset;
    if (record.kind == InputKind::trial_commit && accepts_trial_commit) trial_end_offset_ = offset;
  }
  for (uint64_t index = 0; index < commit_count; ++index) {
    committed_size_ = find_commit(committed_size_).end_offset;
  }
}

InputRecord LogReader::read_record(size_t offset) const {
  InputHeader header;
  const size_t payload_offset = offset + sizeof header;
  if (payload_offset <= log_.size()) std::memcpy(&header, &log_[offset], sizeof header);
  const size_t end_offset = payload_offset + header.payload_size;
  if (end_offset > log_.size() || header.kind > InputKind::commit) {
    throw std::runtime_error(fmt::format(
        "the input log of {} bytes has no complete record at offset {}", log_.size(), offset));
  }
  return {end_offset == trial_end_offset_ ? InputKind::commit : header.kind,
          {header.block, header.pages},
          log_.subspan(payload_offset, header.payload_size),
          end_offset};
}

InputRecord LogReader::read_kept_record(size_t offset) const {
  const auto range = discarded_ranges_.find(offset);
  return read_record(range == discarded_ranges_.end() ? offset : range->second);
}

InputRecord LogReader::find_commit(size_t offset) const {
  InputRecord record = read_kept_record(offset);
  while (record.kind != InputKind::commit) record = read_kept_record(record.end_offset);
  return record;
}

LoggedCommit LogReader::read_next_commit() const {
  std::vector<OpenedBlock> preview;
  InputRecord record = peek_record();
  for (; record.kind != InputKind::commit; record = read_kept_record(record.end_offset)) {
    if (record.kind == InputKind::commit_preview)
      preview = record.decode_payload<std::vector<OpenedBlock>>();
  }
  auto commit = record.decode_payload<LoggedCommit>();
  if (!commit.extends_preview) return commit;
  std::map<BlockId, OpenedBlock> blocks;
  for (const auto* part : {&preview, &commit.blocks}) {
    for (const OpenedBlock& opened : *part) blocks[opened.block] = opened;
  }
  commit.blocks.clear();
  for (const auto& [block, opened] : blocks) commit.blocks.push_back(opened);
  return commit;
}

std::vector<PageSet> LogReader::list_dropped_pages() const {
  std::vector<PageSet> page_sets;
  for (InputRecord record = peek_record(); record.kind != InputKind::commit;
       record = read_kept_record(record.end_offset)) {
    if (record.kind == InputKind::dropped_pages) page_sets.push_back(record.pages);
  }
  return page_sets;
}

std::optional<Granted> LogReader::find_tail_grant() const {
  for (size_t offset = committed_size_; offset < log_.size();) {
    const InputRecord record = read_record(offset);
    if (record.kind == InputKind::grant) {
      auto logged = record.decode_payload<LoggedGrant>();
      return logged.lock ? std::nullopt : std::optional(std::move(logged.grant));
    }
    offset = record.end_offset;
  }
  return std::nullopt;
}

LogReader::SystemCalls LogReader::collect_system_calls(RecordMapper map_memory) const {
  SystemCalls calls;
  std::vector<Bytes> committed_parts;
  std::vector<Bytes> tail_parts;
  std::vector<Bytes> open_parts;
  for (size_t offset = 0; offset < log_.size();) {
    const InputRecord record = read_record(offset);
    auto& parts = offset < committed_size_ ? committed_parts : tail_parts;
    offset = record.end_offset;
    if (record.kind != InputKind::system_calls) {
      open_parts.clear();
      continue;
    }
    const auto logged = record.decode_payload<LoggedCalls>();
    open_parts.push_back(logged.records);
    if (!logged.is_last_part) continue;
    std::ranges::move(std::exchange(open_parts, {}), std::back_inserter(parts));
    calls.input_offset = std::max(calls.input_offset, logged.input_offset);
  }
  // The process had not called mark_commit() yet.
  const CallRecord mark{.kind = CallRecordKind::commit};
  if (committed_size_ == trial_end_offset_)
    committed_parts.emplace_back(nullptr, std::as_bytes(std::span(&mark, 1)));

  size_t size = 0;
  for (const auto* parts : {&committed_parts, &tail_parts}) {
    for (const Bytes& part : *parts) size += part.size();
  }
  if (size == 0) return calls;
  calls.memory = map_memory(size);
  std::byte* end = calls.memory.data();
  const auto append_parts = [&end](const std::vector<Bytes>& parts) {
    const std::byte* const begin = end;
    for (const Bytes& part : parts) end = std::copy_n(part.data(), part.size(), end);
    return std::span<const std::byte>(begin, end);
  };
  calls.committed_records = append_parts(committed_parts);
  calls.tail_records = append_parts(tail_parts);
  return calls;
}

}  // namespace tidemark
