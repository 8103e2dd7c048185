#include "worker/memory/input_log.h"

#include <algorithm>

#include "common/checksum.h"

namespace tidemark {
namespace {

// Records travel while the program computes, in requests of about this size.
constexpr size_t kRequestSizeBytes = size_t{128} << 10;

}  // namespace

uint64_t hash_page(const std::byte* page) { return compute_checksum(page, kPageSize, 0); }

uint64_t hash_contributions(const Contributions& contributions) {
  if (contributions.is_empty()) return 0;
  const Bytes bytes = encode_value(contributions);
  return compute_checksum(bytes.data(), bytes.size(), 0);
}

void InputLog::start_recording(uint64_t input_offset) {
  stop_recording();
  input_offset_ = input_offset;
  is_recording_ = true;
}

void InputLog::stop_recording() {
  is_recording_ = is_buffer_binding_ = false;
  buffer_.clear();
  preview_.clear();
  size_bytes_ = buffered_input_bytes_ = 0;
}

void InputLog::append_preview(std::vector<OpenedBlock> blocks) {
  if (!is_recording_) return;
  append_value(InputKind::commit_preview, blocks);
  preview_ = std::move(blocks);
}

void InputLog::append_commit(LoggedCommit commit) {
  const std::vector<OpenedBlock> preview = std::exchange(preview_, {});
  commit.extends_preview =
      !preview.empty() &&
      std::ranges::includes(commit.blocks, preview, {}, &OpenedBlock::block, &OpenedBlock::block);
  if (commit.extends_preview) {
    std::erase_if(commit.blocks, [&](const OpenedBlock& opened) {
      const auto entry = std::ranges::lower_bound(preview, opened.block, {}, &OpenedBlock::block);
      return entry != preview.end() && *entry == opened;
    });
  }
  append_value(InputKind::commit, commit);
}

void InputLog::append_system_calls(const LoggedCalls& calls, bool is_binding,
                                   const std::set<LockId>& later_locks) {
  if (calls.records.empty() || !is_recording_) return;
  Bytes rest = calls.records;
  for (; rest.size() > kRequestSizeBytes;
       rest = rest.get_slice(kRequestSizeBytes, rest.size() - kRequestSizeBytes)) {
    append_value(InputKind::system_calls,
                 LoggedCalls{rest.get_slice(0, kRequestSizeBytes), 0, /*is_last_part=*/false});
  }
  const uint64_t previous_offset =
      std::exchange(input_offset_, std::max(input_offset_, calls.input_offset));
  buffered_input_bytes_ += input_offset_ - previous_offset;
  is_buffer_binding_ |= is_binding;
  if (is_binding) later_locks_ = later_locks;
  append_value(InputKind::system_calls, LoggedCalls{rest, calls.input_offset});
}

void InputLog::append_record(InputKind kind, PageSet pages, std::span<const std::byte> payload) {
  if (!is_recording_) return;
  const InputHeader header{kind, static_cast<uint32_t>(payload.size()), pages.pages, pages.block};
  const auto header_bytes = std::as_bytes(std::span(&header, 1));
  buffer_.insert(buffer_.end(), header_bytes.begin(), header_bytes.end());
  buffer_.insert(buffer_.end(), payload.begin(), payload.end());
  size_bytes_ += sizeof header + payload.size();
  if (buffer_.size() >= kRequestSizeBytes) flush_records();
}

void InputLog::flush_records() {
  if (buffer_.empty()) return;
  // The channel copies the bytes before it returns.
  channel_.queue_request(InputLogRequest{Bytes(nullptr, buffer_),
                                         {.input = std::exchange(buffered_input_bytes_, 0)},
                                         std::exchange(is_buffer_binding_, false),
                                         std::exchange(later_locks_, {})});
  buffer_.clear();
  if (buffer_.capacity() > 8 * kRequestSizeBytes) buffer_.shrink_to_fit();
}

}  // namespace tidemark
