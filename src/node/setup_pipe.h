#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <memory>

#include "common/subprocess.h"
#include "stdio/output_forwarder.h"

namespace tidemark {

// Forwards the records of channel/setup_append.h as pieces of `stream`, so that they reach a
// launcher, which outlives this node.
class SetupPipe : public std::enable_shared_from_this<SetupPipe> {
 public:
  // Throws std::system_error.
  SetupPipe(asio::io_context& io_context, OutputForwarder& forwarder, StreamId stream);

  // Continues until the destruction.
  void forward_records();
  int get_descriptor() const { return pipe_.write_end.get(); }

 private:
  OutputForwarder& forwarder_;
  const StreamId stream_;
  Pipe pipe_ = create_pipe();
  asio::posix::stream_descriptor reader_;
};

}  // namespace tidemark
