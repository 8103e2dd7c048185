#pragma once

#include <vector>

#include "protocol/types/page_store.h"

namespace tidemark {

// Calls visit(item) in order, and meanwhile prefetches the records of the later items' diffs and
// the bytes of `area` that those change. Each small diff would otherwise wait for memory twice.
template <class Item, class Projection, class Visitor>
void visit_with_prefetch(std::vector<Item>& items, Projection&& get_diff, PageStore& store,
                         Area area, Visitor&& visit) {
  constexpr size_t kDistance = 2;
  for (size_t index = 0; index < items.size(); ++index) {
    if (index + 2 * kDistance < items.size())
      prefetch_records(get_diff(items[index + 2 * kDistance]));
    if (index + kDistance < items.size())
      store.prefetch_bytes(area, get_diff(items[index + kDistance]));
    visit(items[index]);
  }
}

}  // namespace tidemark
