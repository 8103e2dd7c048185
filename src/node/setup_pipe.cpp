#include "node/setup_pipe.h"

#include <unistd.h>

#include <system_error>

#include "channel/setup_append.h"

namespace tidemark {

SetupPipe::SetupPipe(asio::io_context& io_context, OutputForwarder& forwarder, StreamId stream)
    : forwarder_(forwarder), stream_(stream), reader_(io_context, pipe_.read_end.release()) {
  reader_.non_blocking(true);
}

void SetupPipe::forward_records() {
  SetupAppendRecord record;
  while (::read(reader_.native_handle(), &record, sizeof record) == sizeof record) {
    record.written_path.back() = '\0';
    forwarder_.add_stream_text({.stream = stream_,
                                .setup_append = SetupAppend{record.file_id, record.initial_size,
                                                            record.written_path.data()}});
  }
  reader_.async_wait(asio::posix::descriptor_base::wait_read,
                     [owner = weak_from_this()](std::error_code error) {
                       if (const auto pipe = owner.lock(); pipe && !error) pipe->forward_records();
                     });
}

}  // namespace tidemark
