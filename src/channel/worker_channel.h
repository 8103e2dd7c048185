// The worker's end of the channel to its node.
#pragma once

#include <atomic>
#include <chrono>
#include <csignal>
#include <stdexcept>
#include <string>

#include "channel/frames.h"
#include "channel/node_memory.h"
#include "channel/worker_settings.h"

namespace tidemark {

using Deadline = std::chrono::steady_clock::time_point;
inline constexpr Deadline kNoDeadline = Deadline::max();

// The node has closed the channel.
struct ChannelClosed : std::runtime_error {
  ChannelClosed() : std::runtime_error("the node of this worker has ended") {}
};

// One thread at a time uses the requests and their replies. Another may be in receive_grant(), and
// any may use the remaining functions. Functions that communicate throw ChannelClosed.
class WorkerChannel {
 public:
  // Takes over the descriptors that `descriptor_list`, the value of kChannelVariable, names.
  // Throws std::invalid_argument if they are not open, or if another process has taken them over.
  explicit WorkerChannel(const std::string& descriptor_list);
  // Returns whether a process has taken those descriptors over.
  static bool is_claimed(const std::string& descriptor_list);

  const WorkerSettings& get_settings() const { return settings_; }
  const NodeMemory& get_node_memory() const { return node_memory_; }
  NodeMemory& get_node_memory() { return node_memory_; }
  StagingArena& get_arena() { return arena_; }

  // Buffers a request until send_requests(), or until enough bytes have accumulated.
  void queue_request(WorkerRequest request, ArenaRange diff_range = {},
                     ArenaRange checked_range = {});
  void send_requests();
  // Passes the memory file of the worker's view. It precedes the InitializeRequest.
  void send_view_file(int descriptor) const { send_notice({Notice::Kind::view_file}, descriptor); }
  // Blocks until an immediate reply or Refused arrives.
  WorkerReply receive_reply() { return receive_value<WorkerReply>(requests_); }
  // Returns true once receive_grant() has something to read, or false at `deadline`. Meanwhile the
  // calling thread's signal mask is `blocked_signals`, and it is outside malloc(), so handlers may
  // access shared memory.
  bool wait_for_grant(const sigset_t& blocked_signals, Deadline deadline = kNoDeadline) const;
  // Blocks until Granted or Refused arrives.
  WorkerReply receive_grant() { return receive_value<WorkerReply>(grants_); }
  void wait_until_closed() const;
  // Tells the node that this process ends by itself. A wrapper may hide its `wait_status`.
  void send_exit_notice(int wait_status) const {
    send_notice({Notice::Kind::wait_status, wait_status});
  }

  // Returns an empty file without a name in the checkpoint directory. Throws std::system_error.
  FileDescriptor create_checkpoint_file() const;
  // Passes the complete file to the node. A CheckpointRequest follows.
  void send_checkpoint_file(int descriptor) const {
    send_notice({Notice::Kind::checkpoint_file}, descriptor);
  }
  // Also sends the queued requests.
  void send_replay_report(ReplayReport report);

 private:
  struct Descriptors {
    FileDescriptor requests, grants, arena, node_memory;
  };
  struct Connection {
    FileDescriptor socket;
    FrameBuffer input;
  };

  explicit WorkerChannel(Descriptors descriptors);
  static Descriptors claim_descriptors(const std::string& descriptor_list);
  void send_notice(Notice notice, int descriptor = -1) const;
  void encode_batch();
  Bytes receive_frame(Connection& connection) const;
  Deadline compute_polling_deadline() const;
  bool is_polling(std::chrono::steady_clock::time_point deadline) const;

  template <class Value>
  Value receive_value(Connection& connection) const {
    if (auto value = decode_value<Value>(receive_frame(connection))) return std::move(*value);
    throw std::invalid_argument(
        "the node sent a malformed reply: libtidemark and the tidemark command must have the same "
        "version");
  }

  bool has_spare_core_ = false;
  // All waits poll at least until this time.
  std::atomic<Deadline> lock_polling_deadline_;
  Connection requests_;
  Connection grants_;
  WorkerSettings settings_;
  StagingArena arena_;
  NodeMemory node_memory_;
  RequestBatch batch_;
  std::vector<std::byte> output_;
  // Including the diffs in the arena.
  size_t queued_size_ = 0;
};

}  // namespace tidemark
