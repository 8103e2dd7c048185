// The encoding of a process image: an ImageHeader, then records in the order of their addresses.
// Each region's record precedes those of its data. The last record has the checksum of all
// preceding bytes. Images never leave their job, so the format has no versions.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/posix.h"

namespace tidemark {

constexpr uint64_t kImageMagic = 0x3165'6761'6d69'6474;
constexpr size_t kImagePageSize = 4096;
constexpr size_t kMaxDataRecordSize = size_t{256} << 10;
// The end of the addresses that a process gets on x86-64 unless it asks for higher ones.
constexpr uintptr_t kUserAddressEnd = 0x7fff'ffff'f000;

struct ImageHeader {
  uint64_t magic = kImageMagic;
  // Where the initial thread continues.
  uint64_t thread_pointer = 0;
  uint64_t stack_pointer = 0;
  uint64_t entry_address = 0;
  // See set_image_label().
  uint64_t label = 0;
  // The result of describe_processor(), terminated by a null character.
  std::array<char, 1024> processor{};
};

struct ImageRecord {
  enum class Kind : uint32_t { region = 1, stack_region, data, end };
  Kind kind{};
  uint32_t protection = 0;
  // For Kind::end, the checksum.
  uint64_t address = 0;
  // For Kind::data, this many bytes follow.
  uint64_t size = 0;
};

// Allocates nothing. After an error it discards all input.
class ImageWriter {
 public:
  ImageWriter(int descriptor, const ImageHeader& header);

  void write_region(AddressRange range, int protection, bool is_stack);
  // Omits the pages that are zero. Other threads may change `pages` meanwhile.
  void write_pages(uintptr_t address, std::span<const std::byte> pages);
  // Returns the size of the image, or the negated error number of write().
  long finish_image();

 private:
  void append_bytes(std::span<const std::byte> bytes);
  void append_record(const ImageRecord& record);
  void flush_buffer();

  int descriptor_;
  long result_ = 0;
  XXH3_state_t checksum_;
  size_t buffer_size_ = 0;
  // The checksum is computed from this copy, and therefore matches what is written.
  std::array<std::byte, kMaxDataRecordSize> buffer_;
};

struct ImageExtent {
  AddressRange range;
  uint64_t file_offset = 0;
};

struct ImageRegion {
  AddressRange range;
  int protection = 0;
  bool is_stack = false;
  std::vector<ImageExtent> extents;
};

struct ImageIndex {
  ImageHeader header;
  std::vector<ImageRegion> regions;
};

// Reads and verifies the whole image at `offset`. The regions of the result are aligned, ascending,
// disjoint and outside kLibraryMappingRange, and contain their extents. Throws std::runtime_error.
ImageIndex read_image_index(int descriptor, uint64_t offset);

}  // namespace tidemark
