// The model worker's OrderRequests and provisional pages. Its pages are node pages throughout.
#include "simulator/model_worker.h"

namespace tidemark::simulator {

bool ModelWorker::request_order(const Cell& cell) {
  if (!has_page_orders_ || !probed_regions_.insert(cell.region_index).second) return false;
  const PageAddress address = get_page_address(cell);
  send_request(
      OrderRequest{{{uint64_t{to_index(address.block)} * kPagesPerBlock + address.index}}});
  return true;
}

// A probe is one step here. The accesses that follow its end find the same provisional pages.
void ModelWorker::process_orders(const OrderRequest& request, const OrdersFound& found) {
  if (found.items.empty() || found.items.front().row_size_bytes) return;
  for (const Cell& cell : program_.cells) {
    const auto region = region_blocks_.find(cell.region_index);
    if (region == region_blocks_.end() || region->second != found.items.front().first_block ||
        !loop_.get_random().draw_chance(60)) {
      continue;
    }
    loop_.count_branch("order: provisional page");
    memory_.add_provisional_page(get_page_address(cell));
  }
  probe_report_ = OrderRequest{request.items, true};
  // The simulator's snapshots do not translate pages.
  if (!uses_conditions_) {
    probe_report_->items.front().pattern = {5 * kPageSize + 8 * (process_ / 16), 8 * process_};
  }
}

}  // namespace tidemark::simulator
