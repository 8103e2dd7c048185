#include "restart/image/image_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <stdexcept>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

using Kind = ImageRecord::Kind;

bool is_zero_page(const std::byte* page) {
  static constexpr std::array<std::byte, kImagePageSize> kZeroPage{};
  return std::memcmp(page, kZeroPage.data(), kImagePageSize) == 0;
}

// The signal that accompanies EFBIG would end the program once it is unblocked.
void discard_file_size_signal() {
  const unsigned long signals = to_signal_bit(SIGXFSZ);
  const timespec no_delay{};
  call_kernel(SYS_rt_sigtimedwait, &signals, nullptr, &no_delay, sizeof signals);
}

class ImageReader {
 public:
  ImageReader(int descriptor, uint64_t offset) : descriptor_(descriptor), offset_(offset) {
    XXH3_64bits_reset(&checksum_);
  }

  ImageIndex read_index() {
    read_bytes(&index_.header, sizeof index_.header);
    require_condition(index_.header.magic == kImageMagic && index_.header.processor.back() == 0,
                      "the header is invalid");
    while (true) {
      const uint64_t checksum = XXH3_64bits_digest(&checksum_);
      ImageRecord record;
      read_bytes(&record, sizeof record);
      if (record.kind == Kind::end) {
        require_condition(record.address == checksum && record.size == 0 && record.protection == 0,
                          "the checksum differs");
        return std::move(index_);
      }
      require_condition((record.address | record.size) % kImagePageSize == 0 && record.size != 0 &&
                            record.address < kUserAddressEnd &&
                            record.size <= kUserAddressEnd - record.address,
                        "an address range is invalid");
      const AddressRange range{record.address, record.address + record.size};
      if (record.kind == Kind::data) {
        read_extent(range);
      } else {
        add_region(record, range);
      }
    }
  }

 private:
  void require_condition(bool condition, const char* problem) const {
    if (condition) return;
    throw std::runtime_error(
        fmt::format("the process image is corrupt before offset {}: {}", offset_, problem));
  }

  void read_bytes(void* destination, size_t size) {
    const ssize_t count =
        check_system_call(::pread(descriptor_, destination, size, static_cast<off_t>(offset_)),
                          "reading the process image");
    offset_ += size;
    require_condition(std::cmp_equal(count, size), "the file is truncated");
    XXH3_64bits_update(&checksum_, destination, size);
  }

  void add_region(const ImageRecord& record, AddressRange range) {
    require_condition((record.kind == Kind::region || record.kind == Kind::stack_region) &&
                          record.protection <= (PROT_READ | PROT_WRITE | PROT_EXEC),
                      "a record is invalid");
    require_condition((index_.regions.empty() || index_.regions.back().range.end <= range.begin) &&
                          !range.overlaps(kLibraryMappingRange),
                      "regions overlap");
    index_.regions.push_back(
        {range, static_cast<int>(record.protection), record.kind == Kind::stack_region});
  }

  void read_extent(AddressRange range) {
    require_condition(!index_.regions.empty() && range.size() <= buffer_.size() &&
                          index_.regions.back().range.contains(range.begin) &&
                          index_.regions.back().range.contains(range.end - 1),
                      "data lies outside its region");
    index_.regions.back().extents.push_back({range, offset_});
    read_bytes(buffer_.data(), range.size());
  }

  XXH3_state_t checksum_;
  int descriptor_;
  uint64_t offset_;
  std::vector<std::byte> buffer_{kMaxDataRecordSize};
  ImageIndex index_;
};

}  // namespace

ImageWriter::ImageWriter(int descriptor, const ImageHeader& header) : descriptor_(descriptor) {
  XXH3_64bits_reset(&checksum_);
  append_bytes(std::as_bytes(std::span(&header, 1)));
}

void ImageWriter::write_region(AddressRange range, int protection, bool is_stack) {
  append_record({is_stack ? Kind::stack_region : Kind::region, static_cast<uint32_t>(protection),
                 range.begin, range.size()});
}

void ImageWriter::write_pages(uintptr_t address, std::span<const std::byte> pages) {
  for (size_t begin = 0; begin < pages.size() && result_ >= 0;) {
    const size_t limit = std::min(pages.size(), begin + kMaxDataRecordSize);
    size_t end = begin;
    while (end < limit && !is_zero_page(&pages[end])) end += kImagePageSize;
    if (end > begin) {
      append_record({.kind = Kind::data, .address = address + begin, .size = end - begin});
      append_bytes(pages.subspan(begin, end - begin));
    }
    begin = std::max(end, begin + kImagePageSize);
  }
}

long ImageWriter::finish_image() {
  flush_buffer();
  append_record({.kind = Kind::end, .address = XXH3_64bits_digest(&checksum_)});
  flush_buffer();
  return result_;
}

void ImageWriter::append_record(const ImageRecord& record) {
  append_bytes(std::as_bytes(std::span(&record, 1)));
}

void ImageWriter::append_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), buffer_.size() - buffer_size_);
    std::memcpy(&buffer_[buffer_size_], bytes.data(), size);
    buffer_size_ += size;
    bytes = bytes.subspan(size);
    if (buffer_size_ == buffer_.size()) flush_buffer();
  }
}

void ImageWriter::flush_buffer() {
  XXH3_64bits_update(&checksum_, buffer_.data(), buffer_size_);
  for (size_t offset = 0; offset < buffer_size_ && result_ >= 0;) {
    const long count = call_kernel(SYS_write, descriptor_, &buffer_[offset], buffer_size_ - offset);
    if (count == -EINTR) continue;
    if (count == -EFBIG) discard_file_size_signal();
    result_ = count < 0 ? count : result_ + count;
    offset += count;
  }
  buffer_size_ = 0;
}

ImageIndex read_image_index(int descriptor, uint64_t offset) {
  return ImageReader(descriptor, offset).read_index();
}

}  // namespace tidemark
