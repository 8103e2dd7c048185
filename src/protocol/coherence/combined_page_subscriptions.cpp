#include "protocol/coherence/combined_page_subscriptions.h"

namespace tidemark {

void CombinedPageSubscriptions::request_pages(PageSet pages) {
  if (pages.pages == 0) return;
  subscribed_pages_[pages.block] |= pages.pages;
  pages.pages &= ~combined_.get_current_pages(pages.block);
  if (pages.pages == 0) return;
  PageMask& requested = requested_pages_[pages.block];
  pages.pages &= ~std::exchange(requested, requested | pages.pages);
  for (const HomePages& group : node_.home_map.split_by_home(pages)) {
    node_.send_message(
        node_.get_primary(group.home),
        CombinedPageFetch{node_.barrier_count, group.home, {pages.block, group.pages}});
  }
}

void CombinedPageSubscriptions::handle_message(NodeId source, const CombinedPageFetch& fetch) {
  // The requester asks again when it has applied the later barrier.
  if (fetch.barrier_count != node_.barrier_count) return;
  node_.send_message(source,
                     CombinedPageReply{fetch.barrier_count,
                                       replicas_.get_replica(fetch.home).read_pages(fetch.pages)});
}

void CombinedPageSubscriptions::handle_message(NodeId /*source*/, const CombinedPageReply& reply) {
  if (reply.barrier_count != node_.barrier_count) return;
  combined_.replace_outdated_pages(reply.image);
  retry_fetches_(reply.image.get_page_set().block);
}

void CombinedPageSubscriptions::merge_arrival(BarrierArrive& /*total*/, const BarrierArrive& part) {
  child_pages_.insert(part.subscribed_combined_pages.begin(), part.subscribed_combined_pages.end());
}

void CombinedPageSubscriptions::build_arrival(BarrierArrive& total) {
  std::map<BlockId, PageMask> previous_pages = std::exchange(subscribed_pages_, {});
  for (const PageSet& page : combined_.list_pages()) {
    if (((previous_pages[page.block] | copies_.get_held_pages(page.block)) & page.pages) != 0 ||
        node_.is_primary(node_.home_map.split_by_home(page).front().home)) {
      subscribed_pages_[page.block] |= page.pages;
    }
  }
  std::vector<PageSet> subtree_pages;
  subtree_pages.reserve(subscribed_pages_.size());
  for (const auto& [block, pages] : subscribed_pages_) subtree_pages.push_back({block, pages});
  for (const auto& [child, pages] : child_pages_) merge_page_sets(subtree_pages, pages);
  if (!subtree_pages.empty()) total.subscribed_combined_pages[node_.self] = subtree_pages;
}

void CombinedPageSubscriptions::split_release(BarrierRelease& release,
                                              std::map<NodeId, BarrierRelease>& child_releases) {
  std::map<NodeId, std::vector<PageSet>> child_pages = std::exchange(child_pages_, {});
  size_t size = 0;
  for (const HomeDiff& combined : release.combined_diffs) size += combined.diff.bytes.size();
  // Small diffs cost less than the fetch of a later user.
  if (size * child_releases.size() <= node_.options.get_batch_size()) return;
  for (auto& [child, child_release] : child_releases) {
    child_release.combined_diffs.clear();
    for (const auto& [home, diff] : release.combined_diffs) {
      // All nodes end the combining of a page with large writes.
      const PageMask pages = diff.pages & (find_pages(child_pages[child], diff.block) |
                                           combined_.select_large_writes(diff));
      if (pages != 0) child_release.combined_diffs.push_back({home, select_pages(diff, pages)});
      if (pages != diff.pages)
        child_release.withheld_combined_pages.push_back({diff.block, diff.pages & ~pages});
    }
  }
}

void CombinedPageSubscriptions::apply_release(const BarrierRelease& /*release*/,
                                              BarrierGate& /*gate*/) {
  for (const auto& [block, pages] : std::exchange(requested_pages_, {})) {
    node_.defer_continuation(std::bind_front(retry_fetches_, block));
  }
}

}  // namespace tidemark
