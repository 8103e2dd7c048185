#include "stdio/output_pipe.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <array>

namespace tidemark {

size_t count_unread_bytes(int descriptor) {
  int size = 0;
  ::ioctl(descriptor, FIONREAD, &size);
  return size;
}

OutputPipe::OutputPipe(FileDescriptor read_end, StreamId stream, Kind kind)
    : read_end_(std::move(read_end)),
      stream_(stream),
      kind_(kind),
      start_position_(kind == Kind::original ? 0 : UINT64_MAX) {
  check_system_call(::fcntl(read_end_.get(), F_SETFL, O_NONBLOCK), "fcntl");
}

uint64_t OutputPipe::count_written_bytes() const {
  return read_size_ + count_unread_bytes(read_end_.get());
}

void OutputPipe::start_repetition(uint64_t offset, uint64_t min_offset) {
  const std::scoped_lock lock(mutex_);
  start_position_ = count_written_bytes();
  start_offset_ = offset;
  min_offset_ = min_offset;
}

uint64_t OutputPipe::get_end_offset() {
  const std::scoped_lock lock(mutex_);
  const uint64_t position = count_written_bytes();
  return start_offset_ + position - std::min(position, start_position_);
}

uint64_t OutputPipe::get_min_offset() {
  const std::scoped_lock lock(mutex_);
  return start_position_ == UINT64_MAX ? UINT64_MAX : min_offset_;
}

OutputPipe::Piece OutputPipe::read_piece() {
  std::array<char, 65536> buffer;
  const std::scoped_lock lock(mutex_);
  Piece piece{.is_in_stream = read_size_ >= start_position_, .contents = {stream_}};
  const uint64_t max_size = piece.is_in_stream ? UINT64_MAX : start_position_ - read_size_;
  piece.read_size = ::read(read_end_.get(), buffer.data(), std::min(buffer.size(), max_size));
  if (piece.read_size <= 0) return piece;
  std::string_view text(buffer.data(), piece.read_size);
  if (piece.is_in_stream) {
    const uint64_t offset = start_offset_ + read_size_ - start_position_;
    piece.contents.offset = std::max(offset, min_offset_);
    text.remove_prefix(std::min(text.size(), piece.contents.offset - offset));
  } else if (kind_ == Kind::replayed && stream_.target == STDOUT_FILENO) {
    text = {};
  }
  piece.contents.text = text;
  read_size_ += piece.read_size;
  return piece;
}

}  // namespace tidemark
