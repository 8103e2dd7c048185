#pragma once

#include <functional>

#include "protocol/types/page_store.h"

namespace tidemark {

// A store whose pages another thread can read without a copy into Area::replica.
class FreezableStore : public PageStore {
 public:
  // Writes `pages` of its block to `target`, without gaps.
  using PageReader = std::function<void(PageMask pages, std::byte* target)>;

  // Returns a reader of the present contents of `block` in Area::replica. Any thread may call it,
  // until the next call that names this block and that area. The store must outlive it.
  virtual PageReader create_page_reader(BlockId block) = 0;
};

}  // namespace tidemark
