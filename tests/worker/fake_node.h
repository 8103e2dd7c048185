// A node for one worker in the test's own process, over the real channel.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <future>
#include <map>
#include <thread>

#include "channel/node_channel.h"
#include "channel/node_memory.h"

namespace tidemark::test {

// Outside the ranges of the executable, the libraries and AddressSanitizer.
inline constexpr uint64_t kBaseAddress = 0x200000000000;

struct NodeState {
  // Settings.
  bool pins_pages = false;
  bool refreshes_pages = false;
  // This many sources of Fetched are discarded before the worker reads them.
  unsigned discarded_source_count = 0;
  bool delays_grants = false;
  // That of the one region. If it is unset, the first report of the worker decides it.
  std::optional<uint64_t> row_size_bytes;

  // Observations.
  size_t fetch_count = 0;
  size_t fetched_page_count = 0;
  size_t stage_count = 0;
  size_t compared_page_count = 0;
  size_t delta_page_count = 0;
  size_t grant_wait_count = 0;
  std::map<BlockId, PageMask> held_pages;
};

class FakeNode {
 public:
  explicit FakeNode(uint64_t memory_limit_bytes, bool has_page_orders = false);
  ~FakeNode();

  // Duplicates of the worker's descriptors, for its constructor.
  std::string duplicate_descriptors();

  // Calls operation(NodeState&) on the node's thread.
  template <class Operation>
  auto access_state(Operation operation) {
    std::packaged_task task([&] { return operation(state_); });
    asio::post(io_context_, [&] { task(); });
    return task.get_future().get();
  }
  NodeState get_state();
  void set_delta_effort(DeltaEffort effort) { memory_.get_node_state().delta_effort = effort; }
  // As if another worker had committed the byte. The next grant reports it.
  void commit_remote_byte(size_t offset, uint8_t value);
  uint8_t read_committed_byte(size_t offset);
  void send_delayed_grant();
  void refuse_requests(const Refused& refusal);

 private:
  void handle_request(const InitializeRequest& request);
  void handle_request(const MapRegionRequest& request);
  void handle_request(const OrderRequest& request);
  void handle_request(const FetchRequest& request);
  void handle_request(const StageRequest& request);
  void handle_request(const DrainRequest& request);
  void handle_request(const DropRequest& request);
  void handle_request(const AcquireRequest& request);
  void handle_request(const CommitRequest& request);
  // The system tests cover condition variables and timeouts.
  template <class Request>
  void handle_request(const Request& /*request*/) {
    throw std::logic_error("FakeNode does not implement this request");
  }
  PageSource locate_pages(BlockId block, PageMask pages);
  void mask_unpinned_records(BlockId block);
  void send_grant();

  asio::io_context io_context_;
  FileDescriptor memory_file_ = create_memory_file("fake-node", NodeMemory::kInitialFileSize);
  NodeMemory memory_{memory_file_.get(), PROT_READ | PROT_WRITE};
  NodeChannel channel_;
  NodeState state_;
  uint64_t barrier_count_ = 0;
  uint64_t region_size_ = 0;
  std::map<BlockId, PageMask> stored_pages_;
  std::map<BlockId, PageMask> stale_pages_;
  std::map<BlockId, std::vector<BlockDiff>> staged_diffs_;
  std::thread thread_;
};

}  // namespace tidemark::test
