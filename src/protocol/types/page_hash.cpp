#include "protocol/types/page_hash.h"

#include <cstring>

#include "common/check.h"
#include "common/checksum.h"

namespace tidemark {

uint64_t compute_page_hash(const std::byte* block, PageMask pages) {
  uint64_t hash = 0;
  for_each_run(pages, [&](unsigned first, unsigned count) {
    hash = compute_checksum(block + first * kPageSize, count * kPageSize, hash);
  });
  return hash;
}

uint64_t hash_image(const PageImage& image) {
  std::byte* block = get_scratch_buffer().data();
  std::memset(block, 0, kBlockSize);
  if (image.contents.pages != 0) TIDEMARK_CHECK(apply_diff(image.contents, block));
  return compute_page_hash(block, image.pages);
}

}  // namespace tidemark
