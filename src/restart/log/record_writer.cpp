#include "restart/log/record_writer.h"

#include <algorithm>
#include <cstring>

#include "common/posix.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// take_records() frees the buffer's memory beyond this size.
constexpr size_t kResidentSize = size_t{1} << 20;

constinit thread_local bool has_lock [[gnu::tls_model("initial-exec")]] = false;

}  // namespace

class RecordWriter::Lock {
 public:
  explicit Lock(RecordWriter& writer) : flag_(writer.is_locked_) {
    has_lock = true;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    while (flag_.test_and_set(std::memory_order_acquire)) call_kernel(SYS_sched_yield);
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() {
    flag_.clear(std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    has_lock = false;
  }

 private:
  std::atomic_flag& flag_;
};

void RecordWriter::map_buffer(size_t capacity_bytes) {
  buffer_ = Mapping(capacity_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS).release();
  capacity_ = capacity_bytes;
  size_ = 0;
}

bool RecordWriter::append_record(const CallRecord& record, std::span<const iovec> segments) {
  const Lock lock(*this);
  if (record.get_total_size() > capacity_ - size_) return false;
  std::byte* end = buffer_ + size_;
  std::memcpy(end, &record, sizeof record);
  end += sizeof record;
  size_t remaining_size = record.data_size;
  for (const iovec& segment : segments) {
    const size_t size = std::min(segment.iov_len, remaining_size);
    end = std::copy_n(static_cast<const std::byte*>(segment.iov_base), size, end);
    remaining_size -= size;
  }
  size_.store(size_ + record.get_total_size(), std::memory_order_relaxed);
  std::fill(end, buffer_ + size_, std::byte{0});
  return true;
}

std::vector<std::byte> RecordWriter::take_records() {
  const Lock lock(*this);
  std::vector<std::byte> records(buffer_, buffer_ + size_);
  if (size_ > kResidentSize) {
    call_kernel(SYS_madvise, buffer_ + kResidentSize, size_ - kResidentSize, MADV_DONTNEED);
  }
  size_.store(0, std::memory_order_relaxed);
  return records;
}

bool RecordWriter::is_interrupted() { return has_lock; }

}  // namespace tidemark
