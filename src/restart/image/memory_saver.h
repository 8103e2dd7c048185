// Writes the private memory of this process as an image.
#pragma once

#include <array>
#include <cstdint>

#include "restart/image/image_format.h"

namespace tidemark {

struct MemorySaveResult {
  // See SaveResult.
  uint64_t size_bytes = 0;
  uint64_t unchanged_size_bytes = 0;
  // The reason of a failure, or empty.
  std::array<char, 512> error{};
};

// With this descriptor, save_memory() only counts the bytes of the pages, and mappings may change.
constexpr int kNoImageDescriptor = -1;

// Allocates nothing from a heap. No thread may change a mapping that the image contains meanwhile.
MemorySaveResult save_memory(int descriptor, const ImageHeader& header, AddressRange shared_range,
                             const ImageOptions& options = {});

}  // namespace tidemark
