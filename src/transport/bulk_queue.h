// The queues between the main thread and the bulk threads. All functions are thread-safe.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "transport/context.h"
#include "transport/frame.h"

namespace tidemark::transport {

// The bulk messages for one peer. Its streams take the oldest whenever they can write.
class BulkOutbox {
 public:
  class Consumer {
   public:
    // Called on any thread, with the outbox locked.
    virtual void wake_consumer() = 0;

   protected:
    ~Consumer() = default;
  };

  struct Backlog {
    // Messages that are queued or unacknowledged.
    size_t message_count = 0;
    // The last acknowledgement, or when message_count became positive.
    TimePoint progress_time;
  };

  explicit BulkOutbox(Counters& counters) : counters_(counters) {}

  // Assigns the sequence number, and wakes one waiting consumer.
  void push_message(OutgoingMessage message);
  // If the queue is empty, registers `waiter` (unless null) for one wake-up.
  std::optional<OutgoingMessage> pop_message(Consumer* waiter);
  // Unregisters `consumer`, and queues its unacknowledged messages again.
  void remove_consumer(Consumer& consumer, std::deque<OutgoingMessage> unacknowledged);
  // The peer has all messages below `sequence`, although acknowledgements may have been lost.
  void resume_at(uint64_t sequence);
  // Both arguments are 0 for progress within a message.
  void record_progress(size_t acknowledged_count, size_t acknowledged_size);
  // Drops all messages, also those that consumers return later. No push_message() may follow.
  void discard_messages();
  Backlog get_backlog() const;

 private:
  // These require `mutex_`.
  void reduce_backlog(size_t message_count, size_t size);
  void drop_received_messages();
  void record_unsent_message(const OutgoingMessage& message, int64_t count_change);

  Counters& counters_;
  mutable std::mutex mutex_;
  // Ordered by sequence number.
  std::deque<OutgoingMessage> messages_;
  std::vector<Consumer*> waiters_;
  uint64_t next_sequence_ = 0;
  uint64_t resume_sequence_ = 0;
  Backlog backlog_;
  size_t backlog_size_ = 0;
  bool is_discarded_ = false;
};

// Received bulk messages of all peers, on their way to the main thread.
class BulkInbox {
 public:
  struct Entry {
    Peer source;
    Frame frame;
  };
  using Handler = std::function<void(std::vector<Entry>)>;

  // `handler` runs on the thread of `io_context`, with small batches.
  BulkInbox(asio::io_context& io_context, Handler handler)
      : io_context_(io_context), handler_(std::move(handler)) {}

  void push_frame(Peer source, Frame frame);
  // The main thread has fallen behind, and streams should stop reading.
  bool is_full() const;

 private:
  void deliver_batch();

  asio::io_context& io_context_;
  Handler handler_;
  std::mutex mutex_;
  // A call of deliver_batch() is pending whenever this is not empty.
  std::deque<Entry> entries_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace tidemark::transport
