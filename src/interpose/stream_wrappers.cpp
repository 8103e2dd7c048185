// stdio passes large blocks to the kernel by internal calls, which cannot be redirected.
#include <algorithm>
#include <cstdio>
#include <cstring>
#include <memory>

#include "interpose/scratch_buffer.h"
#include "interpose/transfer.h"
#include "interpose/value_observer.h"
#include "interpose/wrappers.h"

namespace tidemark {
namespace {

// The lock is recursive. Holding it keeps the chunks of one call together.
auto lock_stream(FILE* stream) {
  ::flockfile(stream);
  return std::unique_ptr<FILE, void (*)(FILE*)>(stream, [](FILE* file) { ::funlockfile(file); });
}

// Requires the stream's lock.
size_t transfer_items(Direction direction, const void* items, size_t item_size, size_t item_count,
                      FILE* stream) {
  const size_t size = item_size * item_count;
  if (direction == Direction::output) report_output(items, size);
  const ScratchBuffer buffer(ScratchBuffer::kPooledSize);
  std::byte* local = buffer.get_data();
  if (local == nullptr) stream->_flags |= _IO_ERR_SEEN;
  if (local == nullptr || size == 0) return 0;
  auto* shared = static_cast<std::byte*>(const_cast<void*>(items));
  size_t offset = 0;
  while (offset < size) {
    const size_t chunk_size = std::min(size - offset, ScratchBuffer::kPooledSize);
    size_t transferred_size = 0;
    if (direction == Direction::input) {
      transferred_size = ::fread_unlocked(local, 1, chunk_size, stream);
      std::memcpy(shared + offset, local, transferred_size);
    } else {
      std::memcpy(local, shared + offset, chunk_size);
      report_bytes(local, chunk_size, item_size);
      transferred_size = ::fwrite_unlocked(local, 1, chunk_size, stream);
    }
    offset += transferred_size;
    if (transferred_size < chunk_size) break;
  }
  return offset / item_size;
}

// Returns `item_count`, that of the items that have been written.
size_t report_items(const void* items, size_t item_size, size_t item_count) {
  report_bytes(items, item_size * item_count, item_size);
  return item_count;
}

size_t wrap_fread_unlocked(void* items, size_t item_size, size_t item_count, FILE* stream) {
  if (!is_shared(items)) return ::fread_unlocked(items, item_size, item_count, stream);
  return transfer_items(Direction::input, items, item_size, item_count, stream);
}

size_t wrap_fwrite_unlocked(const void* items, size_t item_size, size_t item_count, FILE* stream) {
  if (!is_shared(items))
    return report_items(items, item_size, ::fwrite_unlocked(items, item_size, item_count, stream));
  return transfer_items(Direction::output, items, item_size, item_count, stream);
}

size_t wrap_fread(void* items, size_t item_size, size_t item_count, FILE* stream) {
  if (!is_shared(items)) return ::fread(items, item_size, item_count, stream);
  const auto lock = lock_stream(stream);
  return transfer_items(Direction::input, items, item_size, item_count, stream);
}

size_t wrap_fwrite(const void* items, size_t item_size, size_t item_count, FILE* stream) {
  if (!is_shared(items))
    return report_items(items, item_size, ::fwrite(items, item_size, item_count, stream));
  const auto lock = lock_stream(stream);
  return transfer_items(Direction::output, items, item_size, item_count, stream);
}

template <auto kRead>
size_t wrap_fread_chk(void* items, size_t capacity, size_t item_size, size_t item_count,
                      FILE* stream) {
  if (item_size != 0) check_capacity(item_count, capacity / item_size);
  return kRead(items, item_size, item_count, stream);
}

int wrap_fputs_unlocked(const char* text, FILE* stream) {
  if (!is_shared(text)) return ::fputs_unlocked(text, stream);
  const size_t length = std::strlen(text);
  return transfer_items(Direction::output, text, 1, length, stream) == length ? 1 : EOF;
}

int wrap_fputs(const char* text, FILE* stream) {
  if (!is_shared(text)) return ::fputs(text, stream);
  const auto lock = lock_stream(stream);
  return wrap_fputs_unlocked(text, stream);
}

int wrap_puts(const char* text) {
  if (!is_shared(text)) return ::puts(text);
  const auto lock = lock_stream(stdout);
  return wrap_fputs_unlocked(text, stdout) == EOF ? EOF : ::fputc_unlocked('\n', stdout);
}

}  // namespace

std::vector<Redirection> list_stream_wrappers() {
  return {{"fread", wrap_fread},
          {"fread_unlocked", wrap_fread_unlocked},
          {"__fread_chk", wrap_fread_chk<wrap_fread>},
          {"__fread_unlocked_chk", wrap_fread_chk<wrap_fread_unlocked>},
          {"fwrite", wrap_fwrite},
          {"fwrite_unlocked", wrap_fwrite_unlocked},
          {"fputs", wrap_fputs},
          {"fputs_unlocked", wrap_fputs_unlocked},
          {"puts", wrap_puts}};
}

}  // namespace tidemark
