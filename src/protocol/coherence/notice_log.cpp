#include "protocol/coherence/notice_log.h"

#include <algorithm>

namespace tidemark {
namespace {

bool covers_interval(const VectorTimestamp& timestamp, NodeId node, uint64_t interval) {
  const auto entry = timestamp.find(node);
  return entry != timestamp.end() && entry->second >= interval;
}

// The entries of `timestamp` that `other` does not cover.
VectorTimestamp subtract_timestamp(const VectorTimestamp& timestamp, const VectorTimestamp& other) {
  VectorTimestamp difference;
  for (const auto& [node, interval] : timestamp) {
    if (!covers_interval(other, node, interval)) {
      difference.emplace_hint(difference.end(), node, interval);
    }
  }
  return difference;
}

void merge_timestamp(VectorTimestamp& timestamp, const VectorTimestamp& other) {
  for (const auto& [node, interval] : other) timestamp[node] = std::max(timestamp[node], interval);
}

}  // namespace

void NoticeLog::add_interval(const SealAck& ack) {
  if (ack.shared_pages.empty()) return;
  const uint64_t interval = timestamp_[node_.self] = node_.clock.advance_time();
  for (const WrittenPages& pages : ack.shared_pages) {
    add_notice({pages, ack.version, node_.self, interval});
  }
  enforce_bound();
}

void NoticeLog::add_combined_writes(Rank writer, WriteRuns writes) {
  if (writes.is_empty()) return;
  writes.set_time(timestamp_[node_.self] = node_.clock.advance_time());
  combined_.add_writes(writes, writer);
}

NoticeBatch NoticeLog::collect_notices(const VectorTimestamp& timestamp) const {
  NoticeBatch batch{node_.barrier_count, subtract_timestamp(timestamp_, timestamp),
                    subtract_timestamp(dropped_, timestamp)};
  for (const auto& [pages, newest] : notices_) {
    for (const WriteNotice& notice : newest) {
      if (!covers_interval(timestamp, notice.origin, notice.origin_time)) {
        batch.notices.push_back(notice);
      }
    }
  }
  batch.combined_writes = combined_.get_writes().select_runs([&](const WriteRuns::Run& run) {
    return !covers_interval(timestamp, run.origin, run.lamport_time);
  });
  return batch;
}

void NoticeLog::receive_notices(const NoticeBatch& batch) {
  if (batch.barrier_count < node_.barrier_count) return;
  const VectorTimestamp missing = subtract_timestamp(batch.dropped, timestamp_);
  if (!missing.empty()) cache_.invalidate_all_pages();
  merge_timestamp(dropped_, missing);
  for (const WriteNotice& notice : batch.notices) {
    if (covers_interval(timestamp_, notice.origin, notice.origin_time)) continue;
    cache_.apply_notice(notice.pages, notice.version);
    add_notice(notice);
  }
  combined_.add_writes(batch.combined_writes, std::nullopt);
  merge_timestamp(timestamp_, batch.timestamp);
  enforce_bound();
}

void NoticeLog::clear_notices() {
  timestamp_.clear();
  dropped_.clear();
  notices_.clear();
}

void NoticeLog::add_notice(const WriteNotice& notice) {
  std::vector<WriteNotice>& newest = notices_[notice.pages];
  auto entry = std::find_if(newest.begin(), newest.end(), [&](const WriteNotice& other) {
    return other.origin == notice.origin;
  });
  if (entry == newest.end() && newest.size() < 2) entry = newest.insert(entry, notice);
  WriteNotice& replaced = entry == newest.end() ? newest.back() : *entry;
  if (notice.version > replaced.version) replaced = notice;
  if (newest.back().version > newest.front().version) std::swap(newest.front(), newest.back());
}

void NoticeLog::enforce_bound() {
  if (notices_.size() <= node_.options.max_notice_count) return;
  notices_.clear();
  dropped_ = timestamp_;
}

}  // namespace tidemark
