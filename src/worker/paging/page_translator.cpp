#include "worker/paging/page_translator.h"

namespace tidemark {

PageTranslator::Probe* PageTranslator::find_probe(size_t page) {
  const auto probe = std::ranges::find_if(
      probes_, [page](const Probe& candidate) { return candidate.region.contains_page(page); });
  return probe == probes_.end() ? nullptr : &*probe;
}

bool PageTranslator::is_placed(size_t page) const {
  const auto entry = placed_regions_.upper_bound(page);
  return entry != placed_regions_.end() && entry->second <= page;
}

void PageTranslator::request_orders(OrderRequest request) {
  const size_t first_page = request.items.front().page;
  const auto found = context_.call_node<OrdersFound>(std::move(request));
  for (const auto& [first_block, size, row_size_bytes] : found.items) {
    const Region region{
        .size = size, .first_block = first_block, .row_size_bytes = row_size_bytes.value_or(0)};
    const PageRange pages{to_page(first_block), to_page(first_block) + region.get_page_count()};
    if (row_size_bytes) {
      placed_regions_[pages.end] = pages.begin;
      context_.node_pages.get_orders().add_region(region);
    } else {
      probes_.push_back({pages, first_page});
    }
  }
}

bool PageTranslator::admit_provisional_page(size_t page, std::optional<size_t> fault_offset) {
  if (!context_.channel.get_settings().has_page_orders || is_placed(page)) return false;
  if (find_probe(page) == nullptr) request_orders({{{page}}});
  Probe* probe = find_probe(page);
  if (probe == nullptr) return false;
  const std::thread::id thread = std::this_thread::get_id();
  if (!fault_offset || probe->detector.has_enough_faults(thread)) {
    end_probes();
    return false;
  }
  probe->detector.record_fault(thread, (page - probe->region.begin) * kPageSize + *fault_offset);
  provisional_pages_[to_block(page)] |= to_page_bit(page);
  return true;
}

void PageTranslator::end_probes() {
  if (probes_.empty()) return;
  // With a request for each region, two ranks could wait in different surveys for each other.
  OrderRequest request{.awaits_placement = true};
  for (const Probe& probe : std::exchange(probes_, {}))
    request.items.push_back({probe.first_page, probe.detector.find_pattern()});
  // A survey takes only the rank's first item among the regions of one size.
  std::stable_partition(
      request.items.begin(), request.items.end(),
      [](const OrderRequest::Item& item) { return item.pattern.row_size_bytes != 0; });
  request_orders(std::move(request));
}

void PageTranslator::end_probe(BlockId block) {
  if (find_probe(to_page(block)) != nullptr) end_probes();
}

template <class Item>
void PageTranslator::flush_earlier_stages(const std::vector<Item>& items) {
  const auto is_opened = [this](const Item& item) {
    return (context_.table[item.block].opened & item.pages) != 0;
  };
  if (gatherer_.has_records() && std::ranges::any_of(items, is_opened)) gatherer_.flush_records();
}

Fetched PageTranslator::fetch_pages(FetchRequest request) {
  using Item = FetchRequest::Item;
  flush_earlier_stages(request.items);
  for (std::vector<Item>* items : {&request.items, &request.prefetched_items}) {
    context_.node_pages.get_orders().translate_items(*items, Numbering::node, &Item::pages,
                                                     &Item::pinnable_pages, &Item::hot_pages,
                                                     &Item::optional_pages);
  }
  auto fetched = context_.call_node<Fetched>(std::move(request));
  context_.node_pages.translate_sources(fetched.sources);
  return fetched;
}

void PageTranslator::queue_drop(std::vector<PageSet> page_sets) {
  for (const auto& [block, pages] : page_sets) {
    end_probe(block);
    if (const auto entry = provisional_pages_.find(block); entry != provisional_pages_.end())
      entry->second &= ~pages;
  }
  flush_earlier_stages(page_sets);
  context_.node_pages.get_orders().translate_sets(page_sets, Numbering::node);
  context_.channel.queue_request(DropRequest{std::move(page_sets)});
}

void PageTranslator::translate_grant(Granted& grant) {
  // Only another thread, or the work inside a split barrier, can have begun these.
  end_probes();
  context_.node_pages.get_orders().translate_sets(grant.invalid_pages, Numbering::view);
  context_.node_pages.translate_sources(grant.refreshed_pages);
  if (provisional_pages_.empty()) return;
  for (const auto& [block, pages] : std::exchange(provisional_pages_, {}))
    grant.invalid_pages.push_back({block, pages});
  std::ranges::sort(grant.invalid_pages);
}

void PageTranslator::remove_region(PageRange pages) {
  placed_regions_.erase(pages.end);
  context_.node_pages.get_orders().remove_region(to_block(pages.begin));
}

}  // namespace tidemark
