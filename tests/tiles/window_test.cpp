#include "worker/tiles/window.h"

#include <gtest/gtest.h>

#include <future>
#include <random>

#include "support/kernel_features.h"
#include "tidemark/tiles.h"
#include "worker/tiles/poison.h"

namespace tidemark::test {
namespace {

constexpr size_t kRank = 1;
// The window has two extents, or more if it is not compact.
constexpr size_t kTileCellCount = 300'000;
constexpr uintptr_t kWindowAddress = uintptr_t{0x2000} << 32;

struct Shape {
  size_t column_count;
  unsigned flags;
  size_t shift_page_count;
};

std::ostream& operator<<(std::ostream& stream, const Shape& shape) {
  return stream << shape.column_count << "_columns_shift_" << shape.shift_page_count;
}

// The middle one of three column strips.
Tiling create_tiling(const Shape& shape) {
  Tiling tiling{.rank = kRank};
  const size_t row_count = kTileCellCount / shape.column_count;
  for (size_t rank = 0; rank < 3; ++rank) {
    const std::array<tdm_tile_dimension, 2> dimensions{
        {{.extent = row_count, .begin = 0, .end = row_count},
         {.extent = 3 * shape.column_count,
          .begin = rank * shape.column_count,
          .end = (rank + 1) * shape.column_count,
          .halo_width = 1}}};
    const TileDeclaration declaration = parse_tile_declaration(2, dimensions.data(), shape.flags);
    tiling.tiles.push_back(declaration.tile);
    if (rank == kRank) tiling.declaration = declaration;
  }
  return tiling;
}

// A window whose region is private memory.
class PrivateWindow : public testing::TestWithParam<Shape> {
 protected:
  void SetUp() override { window_.create_memory(file_); }

  void open_window() {
    for (size_t index = 0; index < window_.get_chunks().size(); ++index)
      window_.open_chunk(index, true, 0);
  }
  // Returns the writes to the tile.
  std::vector<DirectWrite> close_window() {
    std::vector<DirectWrite> all_writes;
    const auto write_pages = [&](std::span<DirectWrite> writes, const StoreFunction& store) {
      for (DirectWrite& write : writes) write.needs_hash = write.size == kPageSize;
      store(writes);
      all_writes.insert(all_writes.end(), writes.begin(), writes.end());
    };
    window_.revoke_access();
    window_.find_data_pages();
    for (size_t index = 0; index < window_.get_chunks().size(); ++index)
      window_.pack_chunk(index, write_pages);
    window_.close_chunks();
    return all_writes;
  }
  void randomize_runs(std::span<const ByteRun> runs, std::byte* base, size_t ByteRun::*offset) {
    for (const ByteRun& run : runs) {
      std::generate_n(reinterpret_cast<double*>(base + run.*offset), run.size / sizeof(double),
                      [&] { return static_cast<double>(random_()); });
    }
  }
  bool are_runs_equal(std::span<const ByteRun> runs) const {
    return std::ranges::all_of(runs, [&](const ByteRun& run) {
      return are_bytes_equal(address_ + run.window_offset, region_.data() + run.region_offset,
                             run.size);
    });
  }
  // Closing the window must name the cell at `offset`.
  void expect_violation(size_t offset) {
    try {
      close_window();
      ADD_FAILURE() << "no violation at offset " << offset;
    } catch (const std::invalid_argument& error) {
      EXPECT_NE(std::string(error.what()).find(window_.describe_byte(offset)), std::string::npos)
          << error.what();
    }
  }

  const ElementType element_{ElementKind::real, sizeof(double)};
  const Tiling tiling_ = create_tiling(GetParam());
  const WindowLayout layout_{tiling_, sizeof(double)};
  const Mapping region_{layout_.get_storage().get_region_size({0, element_}),
                        PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS};
  std::byte* const address_ =
      reinterpret_cast<std::byte*>(kWindowAddress + GetParam().shift_page_count * kPageSize);
  WindowFile file_;
  Window window_{{"array", element_, region_.data(), address_, 0, GetParam().shift_page_count},
                 layout_};
  std::mt19937 random_{1};
};

TEST_P(PrivateWindow, PacksTileAndEdgesWithTheHashesOfTheRegion) {
  for (int step = 0; step < 3; ++step) {
    // The second step changes neither the halo nor the second half of the tile.
    if (step != 1)
      randomize_runs(layout_.get_import_runs(), region_.data(), &ByteRun::region_offset);
    const std::span runs = layout_.get_tile_runs();
    open_window();
    randomize_runs(runs.first(runs.size() / (step == 1 ? 2 : 1)), address_,
                   &ByteRun::window_offset);
    const std::vector<DirectWrite> writes = close_window();
    const double page_count =
        1.0 * kTileCellCount * sizeof(double) / kPageSize / (step == 1 ? 2 : 1);
    EXPECT_NEAR(std::ranges::count_if(writes, &DirectWrite::needs_hash), page_count,
                page_count / 8);
    for (const DirectWrite& write : writes) {
      if (write.needs_hash) {
        ASSERT_EQ(write.hash, hash_page(write.address));
      }
    }
    open_window();
    EXPECT_TRUE(are_runs_equal(runs));
    EXPECT_TRUE(are_runs_equal(layout_.get_export_runs()));
    EXPECT_TRUE(are_runs_equal(layout_.get_import_runs()));
    EXPECT_TRUE(close_window().empty());
  }
}

// As after mlockall(), the kernel refuses the guard markers that it has accepted before.
TEST_P(PrivateWindow, OpensEvictedChunksWithoutGuardMarkers) {
  open_window();
  randomize_runs(layout_.get_tile_runs(), address_, &ByteRun::window_offset);
  close_window();
  window_.evict_chunks();
  std::async(std::launch::async, [this] {
    restrict_thread(kWithoutGuardMarkers);
    open_window();
  }).get();
  EXPECT_TRUE(are_runs_equal(layout_.get_tile_runs()));
}

TEST_P(PrivateWindow, NamesEachWrongCell) {
  const auto select_element = [&](auto list) { return list[random_() % list.size()]; };
  for (int attempt = 0; attempt < 30; ++attempt) {
    open_window();
    const size_t offset = attempt % 3 == 0 ? select_element(layout_.get_tile_runs()).window_offset
                          : attempt % 3 == 1
                              ? select_element(layout_.get_import_runs()).window_offset
                              : select_element(layout_.get_undeclared_bytes()).begin;
    EXPECT_EQ(layout_.find_undeclared_byte({offset, offset + 1}).has_value(), attempt % 3 == 2);
    auto& cell = *reinterpret_cast<uint64_t*>(address_ + offset);
    const uint64_t old_bits = cell;
    fill_poison({address_ + offset, sizeof(double)}, sizeof(double), offset + sizeof(double));
    expect_violation(offset);
    open_window();
    cell = old_bits;
    close_window();
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, PrivateWindow,
                         testing::Values(Shape{67, TDM_COMPACT, 0}, Shape{67, TDM_COMPACT, 7},
                                         Shape{1201, 0, 1}, Shape{1201, 0, kMaxShiftPageCount}));

}  // namespace
}  // namespace tidemark::test
