#include "worker/fake_node.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "common/check.h"
#include "protocol/types/diff_set.h"

namespace tidemark::test {

FakeNode::FakeNode(uint64_t memory_limit_bytes, bool has_page_orders)
    : channel_(io_context_,
               {.worker_count = 1,
                .base_address = kBaseAddress,
                .memory_limit_bytes = memory_limit_bytes,
                .cores_per_worker = 3,
                .restart = {.mode = RestartMode::phases},
                .has_page_orders = has_page_orders},
               memory_file_.get(),
               [this](const WorkerRequest& request) {
                 std::visit([this](const auto& value) { handle_request(value); }, request);
               }),
      thread_([this] {
        const auto guard = asio::make_work_guard(io_context_);
        io_context_.run();
      }) {
  MemoryLedger ledger(memory_file_.get());
  ledger.set_limits({memory_limit_bytes, memory_limit_bytes});
  ledger.open_account(Rank{0});
}

FakeNode::~FakeNode() {
  io_context_.stop();
  thread_.join();
}

std::string FakeNode::duplicate_descriptors() {
  std::vector<int> descriptors = channel_.get_inherited_descriptors();
  for (int& descriptor : descriptors) descriptor = ::dup(descriptor);
  return fmt::format("{}", fmt::join(descriptors, ","));
}

NodeState FakeNode::get_state() {
  return access_state([](const NodeState& state) { return state; });
}

void FakeNode::commit_remote_byte(size_t offset, uint8_t value) {
  access_state([&](NodeState& state) {
    const auto block = static_cast<BlockId>(offset / kBlockSize);
    const PageMask page = get_page_bit(offset % kBlockSize / kPageSize);
    std::byte* replica = memory_.get_block(Area::replica, block);
    offset %= kBlockSize;
    if ((memory_.get_block_state(block).pinned_pages & page) != 0) {
      const size_t page_offset = offset - offset % kPageSize;
      std::memcpy(memory_.get_block(Area::twin, block) + page_offset, replica + page_offset,
                  kPageSize);
      memory_.get_block_state(block).pinned_pages &= ~page;
      mask_unpinned_records(block);
    }
    replica[offset] = std::byte{value};
    stored_pages_[block] |= page;
    stale_pages_[block] |= page & state.held_pages[block];
  });
}

uint8_t FakeNode::read_committed_byte(size_t offset) {
  return access_state([&](NodeState&) {
    return static_cast<uint8_t>(memory_.get_block(
        Area::replica, static_cast<BlockId>(offset / kBlockSize))[offset % kBlockSize]);
  });
}

void FakeNode::send_delayed_grant() {
  access_state([this](NodeState& state) {
    state.delays_grants = false;
    send_grant();
  });
}

void FakeNode::refuse_requests(const Refused& refusal) {
  access_state([&](NodeState&) { channel_.refuse_requests(refusal); });
}

void FakeNode::handle_request(const InitializeRequest& /*request*/) {
  channel_.send_reply(Initialized{});
}

void FakeNode::handle_request(const MapRegionRequest& request) {
  region_size_ = std::max(region_size_, request.size);
  channel_.send_reply(RegionMapped{});
}

void FakeNode::handle_request(const OrderRequest& request) {
  if (request.awaits_placement && !state_.row_size_bytes)
    state_.row_size_bytes = request.items.at(0).pattern.row_size_bytes;
  channel_.send_reply(OrdersFound{{{BlockId{0}, region_size_, state_.row_size_bytes}}});
}

PageSource FakeNode::locate_pages(BlockId block, PageMask pages) {
  return {.block = block,
          .replica_pages = pages & stored_pages_[block],
          .zero_pages = pages & ~stored_pages_[block],
          .discard_count = memory_.get_block_state(block).discard_count};
}

void FakeNode::handle_request(const FetchRequest& request) {
  TIDEMARK_CHECK(request.items.size() <= kMaxFetchBlockCount);
  ++state_.fetch_count;
  Fetched reply;
  for (const FetchRequest::Item& item : request.items) {
    state_.fetched_page_count += count_pages(item.pages);
    state_.held_pages[item.block] |= item.pages;
    stale_pages_[item.block] &= ~item.pages;
    PageSource& source = reply.sources.emplace_back(locate_pages(item.block, item.pages));
    source.pinned_pages = state_.pins_pages ? item.pinnable_pages : 0;
    memory_.get_block_state(item.block).pinned_pages |= source.pinned_pages;
    if (state_.discarded_source_count == 0) continue;
    --state_.discarded_source_count;
    ++memory_.get_block_state(item.block).discard_count;
    source.cache_pages = std::exchange(source.replica_pages, 0);
    source.pinned_pages = 0;
  }
  channel_.send_reply(reply);
}

void FakeNode::mask_unpinned_records(BlockId block) {
  for (BlockDiff& diff : staged_diffs_[block]) {
    const PageMask pages = get_delta_pages(diff) & ~memory_.get_block_state(block).pinned_pages;
    if (pages != 0) diff = convert_to_masked(diff, pages, memory_.get_block(Area::twin, block));
  }
}

void FakeNode::handle_request(const StageRequest& request) {
  ++state_.stage_count;
  state_.compared_page_count += count_pages(request.compared_pages);
  state_.delta_page_count += count_pages(get_delta_pages(request.diff));
  std::vector<BlockDiff>& diffs = staged_diffs_[request.diff.block];
  for (BlockDiff& diff : diffs) supersede_pages(diff, request.compared_pages);
  diffs.push_back(request.diff);
  mask_unpinned_records(request.diff.block);
}

void FakeNode::handle_request(const DrainRequest& /*request*/) { channel_.send_reply(Drained{}); }

void FakeNode::handle_request(const DropRequest& request) {
  for (const auto& [block, pages] : request.pages) {
    state_.held_pages[block] &= ~pages;
    stale_pages_[block] &= ~pages;
    memory_.get_block_state(block).pinned_pages &= ~pages;
  }
}

void FakeNode::handle_request(const AcquireRequest& /*request*/) { send_grant(); }

void FakeNode::handle_request(const CommitRequest& request) {
  for (const auto& [block, diffs] : std::exchange(staged_diffs_, {})) {
    for (const BlockDiff& diff : diffs) {
      TIDEMARK_CHECK(apply_diff(diff, memory_.get_block(Area::replica, block)));
      stored_pages_[block] |= diff.pages;
    }
  }
  channel_.send_reply(Committed{});
  if (request.kind == CommitKind::release) return;
  ++barrier_count_;
  send_grant();
}

void FakeNode::send_grant() {
  ++state_.grant_wait_count;
  if (state_.delays_grants) return;
  Granted grant{.barrier_count = barrier_count_};
  for (const auto& [block, pages] : std::exchange(stale_pages_, {})) {
    if (pages == 0) continue;
    if (state_.refreshes_pages) {
      grant.refreshed_pages.push_back(locate_pages(block, pages));
    } else {
      grant.invalid_pages.push_back({block, pages});
    }
  }
  channel_.send_reply(grant);
}

}  // namespace tidemark::test
