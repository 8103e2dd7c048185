#include "transport/bulk_queue.h"

#include <algorithm>
#include <asio/post.hpp>

namespace tidemark::transport {
namespace {

constexpr size_t kMaxInboxSize = size_t{64} << 20;
// Control traffic waits for at most one batch.
constexpr size_t kMaxBatchCount = 16;

size_t get_footprint(const Frame& frame) { return sizeof frame + frame.payload.size(); }

}  // namespace

void BulkOutbox::push_message(OutgoingMessage message) {
  const size_t size = message.get_size();
  const std::scoped_lock lock(mutex_);
  if (backlog_.message_count++ == 0) backlog_.progress_time = Clock::now();
  backlog_size_ += size;
  counters_.bulk_meter.add_backlog(size, Clock::now());
  record_unsent_message(message, 1);
  message.sequence = next_sequence_++;
  messages_.push_back(std::move(message));
  if (waiters_.empty()) return;
  waiters_.back()->wake_consumer();
  waiters_.pop_back();
}

std::optional<OutgoingMessage> BulkOutbox::pop_message(Consumer* waiter) {
  const std::scoped_lock lock(mutex_);
  std::erase(waiters_, waiter);
  if (messages_.empty()) {
    if (waiter != nullptr) waiters_.push_back(waiter);
    return std::nullopt;
  }
  std::optional<OutgoingMessage> message = std::move(messages_.front());
  messages_.pop_front();
  record_unsent_message(*message, -1);
  return message;
}

void BulkOutbox::remove_consumer(Consumer& consumer, std::deque<OutgoingMessage> unacknowledged) {
  const std::scoped_lock lock(mutex_);
  std::erase(waiters_, &consumer);
  if (is_discarded_) return;
  for (const OutgoingMessage& message : unacknowledged) record_unsent_message(message, 1);
  std::move(unacknowledged.begin(), unacknowledged.end(), std::back_inserter(messages_));
  std::sort(messages_.begin(), messages_.end(),
            [](const auto& first, const auto& second) { return first.sequence < second.sequence; });
  drop_received_messages();
  for (Consumer* waiter : std::exchange(waiters_, {})) waiter->wake_consumer();
}

void BulkOutbox::resume_at(uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  resume_sequence_ = std::max(resume_sequence_, sequence);
  drop_received_messages();
}

void BulkOutbox::drop_received_messages() {
  for (; !messages_.empty() && messages_.front().sequence < resume_sequence_;
       messages_.pop_front()) {
    reduce_backlog(1, messages_.front().get_size());
    record_unsent_message(messages_.front(), -1);
  }
}

void BulkOutbox::record_unsent_message(const OutgoingMessage& message, int64_t count_change) {
  counters_.bulk_meter.change_unsent_bytes(count_change * static_cast<int64_t>(message.get_size()));
}

void BulkOutbox::record_progress(size_t acknowledged_count, size_t acknowledged_size) {
  const std::scoped_lock lock(mutex_);
  if (!is_discarded_) reduce_backlog(acknowledged_count, acknowledged_size);
}

void BulkOutbox::reduce_backlog(size_t message_count, size_t size) {
  const TimePoint now = Clock::now();
  backlog_.message_count -= message_count;
  backlog_.progress_time = now;
  backlog_size_ -= size;
  counters_.bulk_meter.record_delivery(size, now);
}

void BulkOutbox::discard_messages() {
  const std::scoped_lock lock(mutex_);
  is_discarded_ = true;
  for (const OutgoingMessage& message : messages_) record_unsent_message(message, -1);
  messages_.clear();
  backlog_ = {};
  counters_.bulk_meter.discard_backlog(std::exchange(backlog_size_, 0));
}

BulkOutbox::Backlog BulkOutbox::get_backlog() const {
  const std::scoped_lock lock(mutex_);
  return backlog_;
}

void BulkInbox::push_frame(Peer source, Frame frame) {
  size_ += get_footprint(frame);
  std::unique_lock lock(mutex_);
  entries_.push_back({source, std::move(frame)});
  if (entries_.size() > 1) return;
  lock.unlock();
  asio::post(io_context_, [this] { deliver_batch(); });
}

bool BulkInbox::is_full() const { return size_ > kMaxInboxSize; }

void BulkInbox::deliver_batch() {
  std::vector<Entry> batch;
  {
    const std::scoped_lock lock(mutex_);
    while (!entries_.empty() && batch.size() < kMaxBatchCount) {
      size_ -= get_footprint(entries_.front().frame);
      batch.push_back(std::move(entries_.front()));
      entries_.pop_front();
    }
    if (!entries_.empty()) asio::post(io_context_, [this] { deliver_batch(); });
  }
  handler_(std::move(batch));
}

}  // namespace tidemark::transport
