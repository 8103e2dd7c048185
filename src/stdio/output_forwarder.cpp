#include "stdio/output_forwarder.h"

#include <poll.h>

#include <array>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <climits>

#include "common/subprocess.h"

namespace tidemark {
namespace {

// This bounds the final copy if a process that a worker started keeps writing.
constexpr unsigned kMaxFinalReadCount = 64;
constexpr std::chrono::milliseconds kFlushInterval{60};

}  // namespace

int write_output(int descriptor, std::string_view text) {
  while (!text.empty()) {
    // Writes of up to PIPE_BUF bytes are atomic among the writers of a pipe.
    size_t line_end = text.rfind('\n', PIPE_BUF - 1);
    if (line_end == std::string_view::npos) line_end = std::min(text.find('\n'), text.size() - 1);
    const ssize_t size = ::write(descriptor, text.data(), line_end + 1);
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd writable{descriptor, POLLOUT, 0};
      ::poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

// The number of the pipe's descriptor identifies the source to its LineMerger.
struct OutputForwarder::Source {
  asio::posix::stream_descriptor pipe;
  int target = -1;
};

OutputForwarder::OutputForwarder(bool is_interactive)
    : work_(io_context_.get_executor()),
      mergers_{{STDOUT_FILENO, LineMerger(is_interactive)},
               {STDERR_FILENO, LineMerger(is_interactive)}},
      thread_([this] { io_context_.run(); }) {}

OutputForwarder::~OutputForwarder() {
  asio::post(io_context_, [this] { io_context_.stop(); });
  thread_.join();
  for (Source& source : sources_) {
    for (unsigned count = 0; count < kMaxFinalReadCount && forward_text(source) > 0; ++count) {
    }
    finish_line(source);
  }
}

FileDescriptor OutputForwarder::open_pipe(int target) {
  Pipe pipe = create_pipe();
  asio::post(io_context_, [this, read_end = pipe.read_end.release(), target] {
    sources_.push_front({asio::posix::stream_descriptor(io_context_, read_end), target});
    sources_.front().pipe.non_blocking(true);
    await_output(sources_.begin());
  });
  return std::move(pipe.write_end);
}

void OutputForwarder::await_output(std::list<Source>::iterator source) {
  source->pipe.async_wait(asio::posix::descriptor_base::wait_read, [this, source](std::error_code) {
    if (forward_text(*source) != 0) {
      schedule_flush();
      return await_output(source);
    }
    finish_line(*source);
    sources_.erase(source);
  });
}

ssize_t OutputForwarder::forward_text(Source& source) {
  std::array<char, 65536> buffer;
  const int descriptor = source.pipe.native_handle();
  const ssize_t size = ::read(descriptor, buffer.data(), buffer.size());
  if (size <= 0) return size;
  const std::string_view text(buffer.data(), size);
  LineMerger& merger = mergers_.at(source.target);
  write_output(source.target,
               merger.append_text(descriptor, text, std::chrono::steady_clock::now()));
  return size;
}

void OutputForwarder::finish_line(Source& source) {
  write_output(source.target, mergers_.at(source.target).close_source(source.pipe.native_handle()));
}

void OutputForwarder::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  flush_timer_.expires_after(kFlushInterval);
  flush_timer_.async_wait([this](std::error_code) {
    is_flush_scheduled_ = false;
    // Time in which a write blocked this thread does not make a line due.
    const LineMerger::TimePoint due_time = flush_timer_.expiry();
    for (auto& [target, merger] : mergers_) {
      write_output(target, merger.take_due_text(due_time));
      if (merger.has_pending_text()) schedule_flush();
    }
  });
}

}  // namespace tidemark
