// A Worker with one region, connected to a FakeNode.
#pragma once

#include <gmock/gmock.h>

#include "worker/fake_node.h"
#include "worker/process/fault_handler.h"
#include "worker/session/worker.h"

namespace tidemark::test {

class WorkerFixture : public ::testing::Test {
 protected:
  static constexpr size_t kPageCount = 16384;
  static constexpr LockId kLock{7};

  explicit WorkerFixture(uint64_t memory_limit_bytes = uint64_t{1} << 30,
                         bool has_page_orders = false)
      : node_(memory_limit_bytes, has_page_orders) {
    static std::once_flag handler_flag;
    std::call_once(handler_flag, install_fault_handler, handle_fault);
    current_fixture_ = this;
  }

  volatile uint8_t& get_byte(size_t page, size_t offset = 0) {
    return bytes_[page * kPageSize + offset];
  }
  uint8_t read_byte(size_t page, size_t offset = 0) { return get_byte(page, offset); }
  uint8_t read_committed_byte(size_t page, size_t offset = 0) {
    return node_.read_committed_byte(page * kPageSize + offset);
  }
  void commit_remote_byte(size_t page, size_t offset, uint8_t value) {
    node_.commit_remote_byte(page * kPageSize + offset, value);
  }
  void wait_barrier() { worker_.wait_barrier(CommitKind::barrier); }
  size_t count_held_pages() {
    // A round trip orders the count after the worker's DropRequests.
    worker_.map_region("region", kPageCount * kPageSize);
    size_t page_count = 0;
    for (const auto& [block, pages] : node_.get_state().held_pages)
      page_count += count_pages(pages);
    return page_count;
  }

  FakeNode node_;
  Worker worker_{node_.duplicate_descriptors()};
  volatile uint8_t* bytes_ =
      static_cast<uint8_t*>(worker_.map_region("region", kPageCount* kPageSize));
  std::atomic<size_t> fault_count_ = 0;

 private:
  static bool handle_fault(const void* address, bool is_known_write, bool is_bus_error,
                           ucontext_t&) {
    ++current_fixture_->fault_count_;
    return current_fixture_->worker_.handle_fault(address, is_known_write, is_bus_error);
  }

  static inline WorkerFixture* current_fixture_ = nullptr;
};

}  // namespace tidemark::test
