#include <gtest/gtest.h>

#include <vector>

#include "protocol/coherence/shared_images.h"

namespace tidemark {
namespace {

PageImage build_image(std::byte value) {
  const std::vector<std::byte> block(kBlockSize, value);
  return encode_image({BlockId{1}, 1}, block.data());
}

TEST(SharedImages, EqualImagesHaveOneBuffer) {
  SharedImages images;
  const PageImage first = images.share_image(build_image(std::byte{1}));
  EXPECT_EQ(images.share_image(build_image(std::byte{1})).contents.bytes.data(),
            first.contents.bytes.data());
}

TEST(SharedImages, ChangedPagesKeepTheirOwnBuffer) {
  SharedImages images;
  const PageImage first = images.share_image(build_image(std::byte{1}));
  const PageImage changed = build_image(std::byte{2});
  ASSERT_NE(changed.contents.bytes.data(), first.contents.bytes.data());
  EXPECT_EQ(images.share_image(changed).contents.bytes.data(), changed.contents.bytes.data());
}

}  // namespace
}  // namespace tidemark
