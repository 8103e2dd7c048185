// The encoding of a process image: an ImageHeader, then records in the order of their addresses.
// Each region's record precedes those of its data. The last record has the checksum of all
// preceding bytes. An *increment* is an image that directly follows another one in its file, and
// refers to the unchanged pages of that one. Images never leave their job, so the format has no
// versions.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/posix.h"
#include "restart/image/page_hashes.h"
#include "restart/image/write_monitor.h"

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
  // 1 if the rest of the checkpoint consists of increments, and otherwise 0.
  uint64_t has_increments = 0;
  // The result of describe_processor(), terminated by a null character.
  std::array<char, 1024> processor{};
};

struct ImageRecord {
  enum class Kind : uint32_t { region = 1, stack_region, data, end, unchanged_data };
  Kind kind{};
  uint32_t protection = 0;
  // For Kind::end, the checksum.
  uint64_t address = 0;
  // For Kind::data, this many bytes follow. The previous image has those of Kind::unchanged_data.
  uint64_t size = 0;
};

struct ImageOptions {
  // If it is set, it gets this image's pages, and only increments may follow the image.
  PageHashes* hashes = nullptr;
  // Requires that `hashes` has the pages of the image that ends at the descriptor's offset.
  bool is_increment = false;
  // The image has these writable shared mappings as private memory, and refuses all others.
  std::span<const AddressRange> exclusive_mappings;
  // Requires `hashes`, and must have been the same for the previous image of those.
  WriteMonitor* write_monitor = nullptr;
};

// Allocates nothing. After an error it discards all input.
class ImageWriter {
 public:
  ImageWriter(int descriptor, ImageHeader header, const ImageOptions& options = {});

  void write_region(AddressRange range, int protection, bool is_stack);
  // Omits the pages that are zero. Other threads may change `pages` meanwhile.
  // `version` must have been determined before this call.
  void write_pages(uintptr_t address, std::span<const std::byte> pages,
                   PageVersion version = kUnknownVersion);
  // Returns the number of bytes written, or the negated error number of write().
  long finish_image();
  // The size of the pages that an increment has not written.
  uint64_t get_unchanged_size() const { return unchanged_size_; }

 private:
  // Returns whether the previous image has `version` of the page, which is then part of this one.
  bool reuse_page(uintptr_t address, PageVersion version);
  void write_page(uintptr_t address, const std::byte* page, PageVersion version);
  // Returns a copy of `page`, at the position that add_to_run() expects.
  const std::byte* copy_page(uintptr_t address, const std::byte* page);
  // Adds a page to the hashes, and to the image. `previous` is its entry if that has equal
  // contents.
  void add_page(PageHashes::Entry entry, const PageHashes::Entry* previous);
  void add_to_run(ImageRecord::Kind kind, uintptr_t address);
  void finish_run();
  void append_bytes(std::span<const std::byte> bytes);
  void append_record(const ImageRecord& record);
  void flush_buffer();

  int descriptor_;
  ImageOptions options_;
  long result_ = 0;
  uint64_t unchanged_size_ = 0;
  // The record of the last pages, which later ones may extend. It is empty if its size is 0.
  ImageRecord run_;
  XXH3_state_t checksum_;
  size_t buffer_size_ = 0;
  // The checksum is computed from this copy, and therefore matches what is written.
  std::array<std::byte, 4 * kMaxDataRecordSize> buffer_;
  // Likewise for the hashes of the pages. It has the data of `run_`.
  std::array<std::byte, kMaxDataRecordSize> chunk_;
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

// The data of a record that is a hole in the image's file, and page-aligned in another file.
struct ExternalExtent {
  uint64_t file_offset = 0;
  uint64_t external_offset = 0;
};

struct ExternalData {
  // It is negative without extents.
  int descriptor = -1;
  // In ascending order of file_offset.
  std::vector<ExternalExtent> extents;
};

enum class ImageCheck {
  checksum,
  // Reads only the records, and none of their data.
  structure,
};

// Reads and verifies the image at `offset`. The regions of the result are aligned, ascending,
// disjoint and outside kLibraryMappingRange, and contain their extents. If increments that begin
// before `end_offset` follow it, the result is the last one's. Throws std::runtime_error.
ImageIndex read_image_index(int descriptor, uint64_t offset, uint64_t end_offset = 0,
                            ImageCheck check = ImageCheck::checksum);

}  // namespace tidemark
