// A worker process's connection to its node.
#pragma once

#include "channel/worker_channel.h"
#include "restart/system/library_thread.h"
#include "worker/process/lease_enforcer.h"

namespace tidemark {

// Owns the channel, and ties the process to its node. It outlives the engines, so the node
// supervises a replay too. A restored process destroys it and connects another.
class NodeLink {
 public:
  // Ends the process.
  using CloseHandler = void (*)();

  // `descriptor_list` is the value of kChannelVariable.
  explicit NodeLink(const std::string& descriptor_list) : channel_(descriptor_list) {}

  WorkerChannel& get_channel() { return channel_; }

  // After either of these two, only a restored process may destroy the link.
  void enforce_lease() {
    std::byte* const state = channel_.get_node_memory().map_node_state().release();
    tidemark::enforce_lease(*reinterpret_cast<SharedNodeState*>(state));
  }
  // Calls `close_handler` on a new thread once the node has closed the channel.
  void watch_node(CloseHandler close_handler) {
    LibraryThread("tidemark-watch", [this, close_handler](const std::stop_token&) {
      channel_.wait_until_closed();
      close_handler();
    }).detach();
  }

 private:
  WorkerChannel channel_;
};

}  // namespace tidemark
