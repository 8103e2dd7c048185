#include "restart/image/image_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "common/checksum.h"
#include "restart/system/disk_calls.h"

namespace tidemark {
namespace {

using Kind = ImageRecord::Kind;

// Pages become write-protected in one of this many images. That bounds the faults of a program that
// keeps storing the same values.
constexpr size_t kProtectionPeriod = 8;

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
  ImageReader(int descriptor, uint64_t offset, ImageCheck check)
      : descriptor_(descriptor), offset_(offset), check_(check) {}

  ImageIndex read_index(uint64_t end_offset) {
    do {
      previous_extents_.clear();
      for (const ImageRegion& region : std::exchange(index_.regions, {})) {
        std::ranges::copy(region.extents, std::back_inserter(previous_extents_));
      }
      read_image();
    } while (index_.header.has_increments != 0 && offset_ < end_offset);
    return std::move(index_);
  }

 private:
  void read_image() {
    XXH3_64bits_reset(&checksum_);
    read_bytes(&index_.header, sizeof index_.header);
    require_condition(index_.header.magic == kImageMagic && index_.header.processor.back() == 0,
                      "the header is invalid");
    while (true) {
      const uint64_t checksum = XXH3_64bits_digest(&checksum_);
      ImageRecord record;
      read_bytes(&record, sizeof record);
      if (record.kind == Kind::end) {
        require_condition((record.address == checksum || check_ == ImageCheck::structure) &&
                              record.size == 0 && record.protection == 0,
                          "the checksum differs");
        return;
      }
      require_condition((record.address | record.size) % kImagePageSize == 0 && record.size != 0 &&
                            record.address < kUserAddressEnd &&
                            record.size <= kUserAddressEnd - record.address,
                        "an address range is invalid");
      const AddressRange range{record.address, record.address + record.size};
      if (record.kind == Kind::data) {
        read_extent(range);
      } else if (record.kind == Kind::unchanged_data) {
        copy_previous_extents(range);
      } else {
        add_region(record, range);
      }
    }
  }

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

  void add_extent(const ImageExtent& extent) {
    const AddressRange range = extent.range;
    require_condition(!index_.regions.empty() && range.size() <= buffer_.size() &&
                          index_.regions.back().range.contains(range.begin) &&
                          index_.regions.back().range.contains(range.end - 1),
                      "data lies outside its region");
    index_.regions.back().extents.push_back(extent);
  }

  void read_extent(AddressRange range) {
    add_extent({range, offset_});
    if (check_ == ImageCheck::checksum) return read_bytes(buffer_.data(), range.size());
    offset_ += range.size();
  }

  void copy_previous_extents(AddressRange range) {
    auto extent = std::ranges::partition_point(previous_extents_, [&](const ImageExtent& previous) {
      return previous.range.end <= range.begin;
    });
    for (; range.begin < range.end; ++extent) {
      require_condition(extent != previous_extents_.end() && extent->range.contains(range.begin),
                        "the previous image lacks an unchanged page");
      const uintptr_t end = std::min(range.end, extent->range.end);
      add_extent({{range.begin, end}, extent->file_offset + (range.begin - extent->range.begin)});
      range.begin = end;
    }
  }

  XXH3_state_t checksum_;
  int descriptor_;
  uint64_t offset_;
  ImageCheck check_;
  std::vector<std::byte> buffer_{kMaxDataRecordSize};
  ImageIndex index_;
  std::vector<ImageExtent> previous_extents_;
};

}  // namespace

ImageWriter::ImageWriter(int descriptor, ImageHeader header, const ImageOptions& options)
    : descriptor_(descriptor), options_(options) {
  header.has_increments = options.hashes != nullptr ? 1 : 0;
  if (options.hashes != nullptr) options.hashes->begin_image();
  XXH3_64bits_reset(&checksum_);
  append_bytes(std::as_bytes(std::span(&header, 1)));
}

void ImageWriter::write_region(AddressRange range, int protection, bool is_stack) {
  finish_run();
  append_record({is_stack ? Kind::stack_region : Kind::region, static_cast<uint32_t>(protection),
                 range.begin, range.size()});
}

void ImageWriter::write_pages(uintptr_t address, std::span<const std::byte> pages,
                              PageVersion version) {
  for (size_t offset = 0; offset < pages.size() && result_ >= 0; offset += kImagePageSize) {
    if (!reuse_page(address + offset, version))
      write_page(address + offset, &pages[offset], version);
  }
}

bool ImageWriter::reuse_page(uintptr_t address, PageVersion version) {
  if (version == kUnknownVersion || !options_.is_increment) return false;
  const PageHashes::Entry* const previous = options_.hashes->find_previous_entry(address);
  if (previous == nullptr || previous->version != version) return false;
  add_page(*previous, previous);
  return true;
}

void ImageWriter::write_page(uintptr_t address, const std::byte* page, PageVersion version) {
  if (options_.hashes == nullptr) {
    if (is_zero_page(page)) return;
    copy_page(address, page);
    return add_to_run(Kind::data, address);
  }
  const PageHashes::Entry* const previous = options_.hashes->find_previous_entry(address);
  const auto describe_contents = [&](const std::byte* contents) {
    const bool is_zero = is_zero_page(contents);
    return PageHashes::Entry{.address = address,
                             .is_zero = is_zero,
                             .hash = is_zero ? 0 : compute_checksum(contents, kImagePageSize, 0),
                             .version = version};
  };
  const auto is_unchanged = [&](const PageHashes::Entry& entry) {
    return previous != nullptr && previous->is_zero == entry.is_zero &&
           previous->hash == entry.hash;
  };
  // A page that was unchanged in the previous image probably needs no copy.
  if (options_.is_increment && previous != nullptr && previous->repetition_count != 0) {
    if (const auto entry = describe_contents(page); is_unchanged(entry))
      return add_page(entry, previous);
  }
  const PageHashes::Entry entry = describe_contents(copy_page(address, page));
  add_page(entry, is_unchanged(entry) ? previous : nullptr);
}

const std::byte* ImageWriter::copy_page(uintptr_t address, const std::byte* page) {
  if (run_.kind == Kind::data &&
      (run_.address + run_.size != address || run_.size == chunk_.size())) {
    finish_run();
  }
  std::byte* const copy = &chunk_[run_.kind == Kind::data ? run_.size : 0];
  std::memcpy(copy, page, kImagePageSize);
  return copy;
}

void ImageWriter::add_page(PageHashes::Entry entry, const PageHashes::Entry* previous) {
  if (previous != nullptr) {
    entry.repetition_count =
        std::min<uint8_t>(previous->repetition_count + 1, PageHashes::kStableImageCount);
  }
  options_.hashes->add_entry(entry);
  if (entry.version == kUnknownVersion && entry.repetition_count == PageHashes::kStableImageCount &&
      options_.write_monitor != nullptr &&
      options_.hashes->get_image_count() % kProtectionPeriod == PageHashes::kStableImageCount + 1) {
    options_.write_monitor->add_page({entry.address, entry.address + kImagePageSize});
  }
  // A zero page has no record.
  if (entry.is_zero) return;
  const bool is_omitted = previous != nullptr && options_.is_increment;
  if (is_omitted) unchanged_size_ += kImagePageSize;
  add_to_run(is_omitted ? Kind::unchanged_data : Kind::data, entry.address);
}

void ImageWriter::add_to_run(Kind kind, uintptr_t address) {
  if (run_.kind != kind || run_.address + run_.size != address) {
    finish_run();
    run_ = {.kind = kind, .address = address};
  }
  run_.size += kImagePageSize;
}

void ImageWriter::finish_run() {
  const ImageRecord run = std::exchange(run_, {});
  if (run.size != 0) append_record(run);
  if (run.kind == Kind::data) append_bytes(std::span(chunk_).first(run.size));
}

long ImageWriter::finish_image() {
  finish_run();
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
    const long count = call_disk(SYS_write, descriptor_, &buffer_[offset], buffer_size_ - offset);
    if (count == -EINTR) continue;
    if (count == -EFBIG) discard_file_size_signal();
    result_ = count < 0 ? count : result_ + count;
    offset += count;
  }
  buffer_size_ = 0;
}

ImageIndex read_image_index(int descriptor, uint64_t offset, uint64_t end_offset,
                            ImageCheck check) {
  return ImageReader(descriptor, offset, check).read_index(end_offset);
}

}  // namespace tidemark
