#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>

#include "common/posix.h"

namespace tidemark {

// A pipe or a socket on an event loop. It makes the descriptor non-blocking, so no other process
// may use the same open file. No handler runs after the destructor.
class AsyncStream {
 public:
  using DataHandler = std::function<void(std::string_view bytes)>;

  // The stream is read only if `on_data` is given. The end of the stream is passed as no bytes.
  AsyncStream(asio::io_context& io_context, FileDescriptor descriptor, DataHandler on_data = {});
  AsyncStream(const AsyncStream&) = delete;

  void set_reading_paused(bool is_paused);
  // Reads all that has been written so far, even while reading is paused.
  void drain_input();

  // Queues the bytes that cannot be written at once. An error discards the queue.
  void write_bytes(std::string_view bytes);
  size_t get_queued_size() const;
  int get_descriptor() const;
  // Lets the peer of a socket read the end of the stream.
  void shut_down_output();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace tidemark
