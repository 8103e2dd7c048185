#include "restart/image/page_hashes.h"

namespace tidemark {

PageHashes::PageHashes(size_t capacity)
    : capacity_(capacity),
      tables_(2 * capacity * sizeof(Entry), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS) {}

void PageHashes::begin_image() {
  previous_ = current_;
  current_ = {reinterpret_cast<Entry*>(tables_.data()) + image_count_++ % 2 * capacity_, 0};
  changed_page_count_ = 0;
}

}  // namespace tidemark
