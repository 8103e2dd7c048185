// One-way connections for bulk messages, and the threads that serve them. The sender dials, and the
// opposite direction carries only acknowledgements, so these never queue behind data.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <thread>

#include "transport/bulk_queue.h"
#include "transport/connection.h"

namespace tidemark::transport {

class BulkThreadPool {
 public:
  explicit BulkThreadPool(unsigned thread_count);

  // Round robin, separately for each direction. Called on the main thread.
  asio::io_context& select_context(bool is_outgoing);

 private:
  // Its destruction waits until its streams have closed.
  struct Worker {
    asio::io_context io_context{1};
    std::jthread thread;
    asio::executor_work_guard<asio::io_context::executor_type> work_guard{
        io_context.get_executor()};
  };

  std::vector<std::unique_ptr<Worker>> workers_;
  std::array<size_t, 2> selection_counts_{};
};

// Written by a stream's thread and read by the main thread.
struct BulkStreamStatus {
  // The latest of: the handshake, a read, and is_busy becoming true.
  std::atomic<TimePoint> activity_time = Clock::now();
  // The sender has unacknowledged messages, or the receiver has a partial one.
  std::atomic<bool> is_busy = false;
  std::atomic<bool> has_acknowledged_message = false;
  std::atomic<bool> is_closed = false;
  // Set before `is_closed`, if the peer's FIN ended the connection.
  std::atomic<bool> is_close_orderly = false;
};

// What the streams of a Transport share. Outlives them.
struct BulkServices {
  BulkInbox inbox;
  // Runs on the main thread after a stream of the peer has failed.
  std::function<void(Peer)> on_disconnection;
  BulkThreadPool threads;
};

class BulkStreamEnd;

// The main thread's handle of a connection that a bulk thread serves. Destruction closes it.
class BulkStream {
 public:
  // An outgoing session sends from `outbox`. `evict` destroys this object.
  BulkStream(Context& context, BulkServices& services, Session session,
             std::shared_ptr<BulkOutbox> outbox, std::function<void()> evict);
  BulkStream(const BulkStream&) = delete;
  ~BulkStream();

  const BulkStreamStatus& get_status() const;
  // See Connection::set_abortive_close().
  void set_abortive_close();

 private:
  asio::io_context& io_context_;
  std::unique_ptr<ConnectionSlot> slot_;
  std::shared_ptr<BulkStreamEnd> end_;
};

}  // namespace tidemark::transport
