#pragma once

#include <map>
#include <memory>
#include <utility>

#include "protocol/types/page_image.h"

namespace tidemark {

// Lets the queued messages for all readers of the same pages refer to one buffer.
class SharedImages {
 public:
  // Returns an equal image, with the buffer of an earlier result if that is still in use.
  PageImage share_image(PageImage image);

 private:
  std::map<std::pair<BlockId, PageMask>, std::weak_ptr<const Bytes>> buffers_;
  // The size of `buffers_` above which its expired entries are removed.
  size_t cleanup_size_ = 0;
};

}  // namespace tidemark
