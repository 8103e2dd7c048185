#include "restart/image/image_format.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <random>

#include "restart/image/process_image.h"
#include "restart/image/processor_features.h"

namespace tidemark {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uintptr_t kAddress = 0x10000;
constexpr AddressRange kRange{kAddress, kAddress + 4 * kImagePageSize};

class ImageFormatTest : public testing::Test {
 protected:
  // The second and the last page are zero.
  long write_image(const ImageHeader& header = {}, AddressRange range = kRange) {
    std::vector<std::byte> pages(kRange.size());
    pages[5] = pages[2 * kImagePageSize] = std::byte{1};
    const auto writer = std::make_unique<ImageWriter>(file_.get(), header);
    writer->write_region(range, PROT_READ, false);
    writer->write_pages(kAddress, pages);
    return writer->finish_image();
  }

  void flip_bit(off_t offset) {
    char value = 0;
    ASSERT_EQ(::pread(file_.get(), &value, 1, offset), 1);
    value ^= static_cast<char>(1 << offset % 8);
    ASSERT_EQ(::pwrite(file_.get(), &value, 1, offset), 1);
  }

  FileDescriptor file_ = create_memory_file("image", 0);
};

TEST_F(ImageFormatTest, StoresOnlyPagesThatAreNotZero) {
  write_image({.entry_address = 77});
  const ImageIndex index = read_image_index(file_.get(), 0);
  EXPECT_EQ(index.header.entry_address, 77);
  ASSERT_EQ(index.regions.size(), 1);
  EXPECT_EQ(index.regions[0].range.size(), kRange.size());
  ASSERT_EQ(index.regions[0].extents.size(), 2);
  EXPECT_EQ(index.regions[0].extents[1].range.begin, kAddress + 2 * kImagePageSize);
  EXPECT_EQ(index.regions[0].extents[1].range.size(), kImagePageSize);
}

TEST_F(ImageFormatTest, IncrementsStoreOnlyChangedPagesAndRestoreEachVersion) {
  constexpr size_t kPageCount = 200;
  std::mt19937 random(1);  // NOLINT(*-msc51-cpp,*-random-generator-seed)
  std::vector<std::byte> pages(kPageCount * kImagePageSize, std::byte{1});
  // The last pages have no hash.
  PageHashes hashes(kPageCount - 5);
  std::map<uint64_t, std::vector<std::byte>> versions;
  for (uint64_t end_offset = 0; versions.size() < 30; versions[end_offset] = pages) {
    for (int count = 0; count < 10; ++count) {
      std::fill_n(&pages[random() % kPageCount * kImagePageSize], kImagePageSize,
                  static_cast<std::byte>(random() % 3));
    }
    const auto writer = std::make_unique<ImageWriter>(file_.get(), ImageHeader{},
                                                      ImageOptions{&hashes, !versions.empty()});
    writer->write_region({kAddress, kAddress + pages.size()}, PROT_READ, false);
    writer->write_pages(kAddress, pages);
    const long size = writer->finish_image();
    EXPECT_LT(size, (versions.empty() ? kPageCount : 20) * kImagePageSize);
    end_offset += size;
  }
  for (const auto& [end_offset, expected_pages] : versions) {
    const ImageIndex index = read_image_index(file_.get(), 0, end_offset);
    std::ranges::fill(pages, std::byte{});
    for (const auto& [range, offset] : index.regions.at(0).extents) {
      ASSERT_EQ(::pread(file_.get(), &pages[range.begin - kAddress], range.size(), offset),
                range.size());
    }
    EXPECT_TRUE(pages == expected_pages) << end_offset;
  }
}

TEST_F(ImageFormatTest, DetectsAChangeOfAnyByte) {
  for (long offset = write_image() - 1; offset >= 0; --offset) {
    flip_bit(offset);
    EXPECT_THROW(read_image_index(file_.get(), 0), std::runtime_error) << offset;
    flip_bit(offset);
  }
}

TEST_F(ImageFormatTest, DetectsAnyTruncation) {
  for (long size = write_image() - 1; size >= 0; size -= 7) {
    ASSERT_EQ(::ftruncate(file_.get(), size), 0);
    EXPECT_THROW(read_image_index(file_.get(), 0), std::runtime_error) << size;
  }
}

TEST_F(ImageFormatTest, RefusesDataOutsideItsRegion) {
  write_image({}, {kAddress, kAddress + kImagePageSize});
  EXPECT_THAT([&] { read_image_index(file_.get(), 0); },
              ThrowsMessage<std::runtime_error>(HasSubstr("outside its region")));
}

TEST_F(ImageFormatTest, ReportsAFullDisk) {
  file_ = FileDescriptor(::open("/dev/full", O_WRONLY));
  EXPECT_EQ(write_image(), -ENOSPC);
}

TEST_F(ImageFormatTest, ARestoreNamesTheMissingProcessorFeature) {
  ImageHeader header;
  (describe_processor() + " avx1024").copy(header.processor.data(), header.processor.size());
  write_image(header);
  EXPECT_THAT([&] { restore_image(file_.get(), 0, ""); },
              ThrowsMessage<std::runtime_error>(HasSubstr("needs a processor with avx1024,")));
}

}  // namespace
}  // namespace tidemark
