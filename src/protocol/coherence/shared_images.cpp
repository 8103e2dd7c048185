#include "protocol/coherence/shared_images.h"

#include <algorithm>

namespace tidemark {

PageImage SharedImages::share_image(PageImage image) {
  Bytes& bytes = image.contents.bytes;
  if (bytes.empty()) return image;
  if (buffers_.size() > cleanup_size_) {
    std::erase_if(buffers_, [](const auto& entry) { return entry.second.expired(); });
    cleanup_size_ = 2 * buffers_.size();
  }
  std::weak_ptr<const Bytes>& entry = buffers_[{image.contents.block, image.pages}];
  std::shared_ptr<const Bytes> buffer = entry.lock();
  if (!buffer || !std::ranges::equal(buffer->get_view(), bytes.get_view()))
    entry = buffer = std::make_shared<const Bytes>(bytes);
  bytes = Bytes(buffer, buffer->get_view());
  return image;
}

}  // namespace tidemark
