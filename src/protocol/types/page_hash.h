#pragma once

#include "protocol/types/page_image.h"

namespace tidemark {

// The committed contents of pages that have left their rank without the hashes of its input log.
// Every replay that passes that commit must reproduce them; see docs/design/exclusive-pages.md.
struct PageHash {
  // The rank's commits up to that one. In a ReplayPlan, only those after the checkpoint count.
  uint64_t commit_count = 0;
  PageSet pages;
  uint64_t hash = 0;
  TIDEMARK_FIELDS(commit_count, pages, hash)
};

// `block` has kBlockSize bytes.
uint64_t compute_page_hash(const std::byte* block, PageMask pages);
// The same for the pages of `image`.
uint64_t hash_image(const PageImage& image);

}  // namespace tidemark
