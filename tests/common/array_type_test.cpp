#include "common/array_type.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(ArrayType, WideRealsDifferUnlessAnEarlierSnapshotOmitsTheirFormat) {
  const ArrayType quadruple{{ElementKind::quadruple_real, 16}, {3}};
  const ArrayType extended{{ElementKind::extended_real, 16}, {3}};
  const ArrayType unspecified{{ElementKind::real, 16}, {3}};
  EXPECT_FALSE(are_compatible(quadruple, extended));
  EXPECT_TRUE(are_compatible(quadruple, unspecified));
  EXPECT_TRUE(are_compatible(extended, unspecified));
  EXPECT_FALSE(are_compatible({{ElementKind::complex, 16}, {3}}, unspecified));
  EXPECT_NE(resolve_long_double(unspecified.element), unspecified.element);
}

}  // namespace
}  // namespace tidemark
