#include "stdio/output_forwarder.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <asio/post.hpp>
#include <climits>

namespace tidemark {
namespace {

// This bounds the final copy if a process that a worker started keeps writing.
constexpr unsigned kMaxFinalReadCount = 64;
constexpr std::chrono::milliseconds kFlushInterval{60};
constexpr std::chrono::seconds kFinalStorageTimeout{20};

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

int find_delayed_write_error() {
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    // Each close() flushes the file.
    const int copy = ::dup(descriptor);
    if (copy >= 0 && ::close(copy) != 0 && errno != EINTR) return errno;
  }
  return 0;
}

int sync_output() {
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (::fdatasync(descriptor) != 0 && errno != EINVAL && errno != EROFS) return errno;
  }
  return 0;
}

// The error stream may share the file of the standard output, and a shell's prompt its terminal.
bool is_sole_output_writer() {
  struct stat output {};
  struct stat error {};
  ::fstat(STDOUT_FILENO, &output);
  ::fstat(STDERR_FILENO, &error);
  return ::isatty(STDOUT_FILENO) == 0 &&
         (output.st_dev != error.st_dev || output.st_ino != error.st_ino);
}

// The number of the pipe's descriptor identifies the source to its LineMerger.
struct OutputForwarder::Source {
  std::shared_ptr<OutputPipe> pipe;
  uint32_t incarnation = 0;
};

OutputForwarder::OutputForwarder(Options options, DeliveryTracker& deliveries)
    : work_(io_context_.get_executor()),
      mergers_{{STDOUT_FILENO, StreamMerger(options.is_interactive)},
               {STDERR_FILENO, StreamMerger(options.is_interactive)}},
      deliveries_(deliveries),
      options_(std::move(options)),
      pipe_events_(io_context_, check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      thread_([this] {
        await_output();
        io_context_.run();
      }) {}

OutputForwarder::~OutputForwarder() { finish_output(/*has_successors=*/false); }

void OutputForwarder::finish_output(bool has_successors) {
  if (!thread_.joinable()) return;
  // The thread may wait for room in the queue of the files.
  if (options_.files != nullptr) options_.files->flush_text(kFinalStorageTimeout);
  asio::post(io_context_, [this] { io_context_.stop(); });
  thread_.join();
  for (Source& source : sources_) {
    forward_remaining_text(source);
    finish_line(source);
  }
  for (const StreamId& stream : open_streams_) {
    if (has_successors) mergers_.at(stream.target).discard_incomplete_line(stream);
  }
  for (auto& [target, merger] : mergers_) print_text(target, merger.close_streams());
  if (has_printed_ && write_error_ == 0) write_error_ = find_delayed_write_error();
  if (options_.files != nullptr) options_.files->flush_text(kFinalStorageTimeout);
}

std::string OutputForwarder::get_write_error() const {
  const std::string error = write_error_ != 0 ? std::generic_category().message(write_error_)
                            : options_.files != nullptr ? options_.files->get_error()
                                                        : "";
  return error.empty() ? "" : "writing the job's output: " + error;
}

void OutputForwarder::print_text(int target, std::string_view text) {
  has_printed_ |= !text.empty();
  const int error = write_output(target, text);
  if (error != EPIPE && write_error_ == 0) write_error_ = error;
}

void OutputForwarder::add_pipe(std::shared_ptr<OutputPipe> pipe, uint32_t incarnation) {
  asio::post(io_context_, [this, pipe = std::move(pipe), incarnation] {
    mergers_.at(pipe->get_target()).set_stream_suspended(pipe->get_stream(), false);
    sources_.push_front({pipe, incarnation});
    pipe->start_watching(pipe_events_.native_handle(), &sources_.front());
  });
}

void OutputForwarder::add_stream_text(StreamText piece) {
  asio::post(io_context_, [this, piece = std::move(piece)] {
    forward_stream_text(piece);
    schedule_flush();
  });
}

void OutputForwarder::store_resumed_line(const StreamWriter& writer, std::string line) {
  asio::post(io_context_, [this, writer, line = std::move(line)] {
    options_.files->store_resumed_line(writer, line);
  });
}

void OutputForwarder::finish_stream(const StreamId& stream, uint64_t end_offset) {
  asio::post(io_context_, [this, stream, end_offset] {
    for (Source& source : sources_) {
      if (source.pipe->get_stream() == stream) forward_remaining_text(source);
    }
    if (options_.on_stream_text)
      return options_.on_stream_text({stream, end_offset, {}, /*is_end_marker=*/true});
    print_text(stream.target, mergers_.at(stream.target).close_stream(stream));
    open_streams_.erase(stream);
    record_delivery(stream);
  });
}

void OutputForwarder::suspend_stream(const StreamId& stream) {
  asio::post(io_context_,
             [this, stream] { mergers_.at(stream.target).set_stream_suspended(stream, true); });
}

void OutputForwarder::await_output() {
  pipe_events_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code) {
    forward_ready_sources();
    await_output();
  });
}

void OutputForwarder::forward_ready_sources() {
  std::array<epoll_event, 16> events;
  const int count = ::epoll_wait(pipe_events_.native_handle(), events.data(), events.size(), 0);
  // Each source has two descriptors.
  std::vector<Source*> ready_sources;
  for (int index = 0; index < count; ++index) {
    auto* const source = static_cast<Source*>(events.at(index).data.ptr);
    if (std::ranges::count(ready_sources, source) == 0) ready_sources.push_back(source);
  }
  for (Source* source : ready_sources) {
    if (forward_text(*source) != 0) {
      schedule_flush();
      continue;
    }
    finish_line(*source);
    source->pipe->stop_watching();
    sources_.remove_if([source](const Source& other) { return &other == source; });
  }
}

ssize_t OutputForwarder::forward_text(Source& source) {
  OutputPipe::Piece piece = source.pipe->read_piece();
  if (piece.contents.text.empty()) return piece.read_size;
  if (options_.files != nullptr) store_piece(source, piece);
  const int target = source.pipe->get_target();
  if (piece.is_in_stream) {
    StreamText& contents = piece.contents;
    const uint64_t offset = std::max(contents.offset, source.pipe->get_min_offset());
    contents.text.erase(0, offset - contents.offset);
    contents.offset = offset;
    if (!contents.text.empty()) forward_stream_text(contents);
  } else if (options_.is_copying) {
    print_text(target,
               mergers_.at(target).append_text(source.pipe->get_descriptor(), piece.contents.text,
                                               std::chrono::steady_clock::now()));
  }
  return piece.read_size;
}

void OutputForwarder::store_piece(const Source& source, const OutputPipe::Piece& piece) {
  if (piece.is_in_stream) {
    uint32_t& incarnation = stored_incarnations_[piece.contents.stream];
    // Late text of a failed process must not overwrite that of its successor.
    if (source.incarnation < incarnation) return;
    incarnation = source.incarnation;
  }
  options_.files->store_text({piece.contents.stream, source.incarnation, piece.is_in_stream},
                             piece.contents.offset, piece.contents.text);
}

void OutputForwarder::forward_remaining_text(Source& source) {
  for (unsigned count = 0; count < kMaxFinalReadCount && forward_text(source) > 0; ++count) {
  }
}

void OutputForwarder::forward_stream_text(const StreamText& piece) {
  if (options_.on_stream_text) return options_.on_stream_text(piece);
  StreamMerger& merger = mergers_.at(piece.stream.target);
  if (options_.is_copying) print_stream_text(merger, piece);
  record_delivery(piece.stream, piece.get_end_offset());
  if (piece.is_cut) {
    if (has_printed_ && write_error_ == 0) write_error_ = sync_output();
    deliveries_.record_cut(piece.stream, piece.get_end_offset(),
                           std::string(merger.get_cut_line(piece.stream)));
  }
}

void OutputForwarder::print_stream_text(StreamMerger& merger, const StreamText& piece) {
  // The rank has run on another node meanwhile, which has written that line.
  if (piece.offset > deliveries_.get_progress(piece.stream).end_offset) {
    merger.discard_incomplete_line(piece.stream);
  }
  print_text(piece.stream.target,
             merger.append_stream_text(piece, std::chrono::steady_clock::now()));
  if (std::string error = merger.take_error(piece); !error.empty())
    stream_error_ = std::move(error);
  open_streams_.insert(piece.stream);
}

void OutputForwarder::record_delivery(const StreamId& stream, uint64_t end_offset) {
  deliveries_.record_delivery(stream, end_offset,
                              mergers_.at(stream.target).get_incomplete_line(stream));
}

void OutputForwarder::finish_line(Source& source) {
  const int target = source.pipe->get_target();
  print_text(target, mergers_.at(target).close_source(source.pipe->get_descriptor()));
}

void OutputForwarder::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  flush_timer_.expires_after(kFlushInterval);
  flush_timer_.async_wait([this](std::error_code) {
    is_flush_scheduled_ = false;
    // Time in which a write blocked this thread does not make a line due.
    const LineMerger::TimePoint due_time = flush_timer_.expiry();
    for (auto& [target, merger] : mergers_) {
      print_text(target, merger.take_due_text(due_time));
      if (merger.has_pending_text()) schedule_flush();
    }
    for (const StreamId& stream : open_streams_) record_delivery(stream);
  });
}

}  // namespace tidemark
