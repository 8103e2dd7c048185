// PredictedBlock::records has for each page a PageHeader, an UnchangedWords if the header says so,
// and a delta record. That is empty if the page equals the record's base.
#include "stencil/codec/batch_codec.h"

#include <algorithm>
#include <optional>

#include "common/checksum.h"
#include "diff/page_codec.h"
#include "diff/record_reader.h"
#include "diff/unaligned.h"
#include "stencil/codec/regression.h"

namespace tidemark {
namespace {

// Coefficients vary with the position in the grid, so each tile of this size has its own.
constexpr int64_t kTileColumnCount = 4096;
constexpr int64_t kTileWordCount = 16 * kTileColumnCount;
constexpr size_t kTileSampleCount = 256;
// The gain in bits per word for which a tile's coefficients are sent.
constexpr double kMinTileGain = 0.2;
// Fewer unchanged words cost less as residuals than as UnchangedWords.
constexpr unsigned kMinUnchangedWordCount = 5;

enum class RecordBase : uint8_t { twin, prediction, prediction_and_unchanged_words };

struct PageHeader {
  uint16_t record_size = 0;
  RecordBase base = RecordBase::twin;
  uint8_t padding = 0;
};

// One bit for each 64-bit word of a page.
using UnchangedWords = std::array<uint64_t, kPageSize / sizeof(uint64_t) / 64>;

// The rows of tiles start at the array's first block in the batch.
uint64_t get_tile_index(GridShape shape, const PredictedArray& array, int64_t page_index) {
  const int64_t word_index = page_index * shape.get_page_word_count();
  const int64_t first_word_index =
      array.blocks.front().location.get_page_index(0) * shape.get_page_word_count();
  const int64_t stride = std::max<int64_t>(shape.stride, 1);
  const int64_t tile_row_count = kTileWordCount / std::min(stride, kTileColumnCount);
  return (word_index - first_word_index) / stride / tile_row_count *
             (stride / kTileColumnCount + 1) +
         word_index % stride / kTileColumnCount;
}

void predict_page(const ArrayWindow& window, GridShape shape, const PredictedArray& array,
                  int64_t page_index, PageBuffer& output) {
  const uint64_t tile_index = get_tile_index(shape, array, page_index);
  for (unsigned field = 0; field < shape.field_count; ++field) {
    const FieldPredictor& predictor = array.predictor.fields[field];
    const auto tile = array.tile_coefficients.find(tile_index * shape.field_count + field);
    predict_field(window, shape, predictor,
                  tile == array.tile_coefficients.end() ? predictor.coefficients : tile->second,
                  page_index, field, output);
  }
}

void fit_tiles(const GridReader& grid, PredictedArray& array) {
  const GridShape shape = grid.get_shape();
  std::map<uint64_t, std::vector<int64_t>> pages_by_tile;
  for (const PredictedBlock& block : array.blocks) {
    for_each_page(block.pages, [&](unsigned index) {
      const int64_t page_index = block.location.get_page_index(index);
      pages_by_tile[get_tile_index(shape, array, page_index)].push_back(page_index);
    });
  }
  for (const auto& [tile_index, pages] : pages_by_tile) {
    for (unsigned field = 0; field < shape.field_count; ++field) {
      const FieldPredictor& predictor = array.predictor.fields[field];
      if (predictor.features.empty()) continue;
      const std::vector<int64_t> samples =
          grid.sample_changed_words(array.predictor.array, field, pages, kTileSampleCount);
      if (samples.size() < kTileSampleCount / 2) continue;
      const Regression regression(grid, array.predictor.array, predictor, samples);
      Column refined = regression.refine_coefficients(predictor.coefficients);
      if (regression.estimate_bits(refined) + kMinTileGain <
          regression.estimate_bits(predictor.coefficients)) {
        array.tile_coefficients[tile_index * shape.field_count + field] = std::move(refined);
      }
    }
  }
}

std::optional<UnchangedWords> find_unchanged_words(const std::byte* page, const std::byte* twin) {
  UnchangedWords unchanged{};
  unsigned unchanged_count = 0;
  for (size_t word = 0; word < kPageSize / sizeof(uint64_t); ++word) {
    const size_t offset = word * sizeof(uint64_t);
    if (load_unaligned<uint64_t>(page + offset) != load_unaligned<uint64_t>(twin + offset))
      continue;
    unchanged[word / 64] |= uint64_t{1} << word % 64;
    ++unchanged_count;
  }
  return unchanged_count >= kMinUnchangedWordCount ? std::optional(unchanged) : std::nullopt;
}

void copy_unchanged_words(const UnchangedWords& unchanged, const std::byte* twin,
                          PageBuffer& output) {
  for (size_t group = 0; group < unchanged.size(); ++group) {
    for (uint64_t bits = unchanged[group]; bits != 0; bits &= bits - 1) {
      const size_t offset = (64 * group + std::countr_zero(bits)) * sizeof(uint64_t);
      std::copy_n(twin + offset, sizeof(uint64_t), &output[offset]);
    }
  }
}

template <class Value>
void append_value(const Value& value, std::vector<std::byte>& output) {
  const auto bytes = std::as_bytes(std::span(&value, 1));
  output.insert(output.end(), bytes.begin(), bytes.end());
}

// Appends the smaller of the predicted record and `original_record`.
void encode_page(const ArrayWindow& window, GridShape shape, const PredictedArray& array,
                 int64_t page_index, std::span<const std::byte> original_record,
                 std::vector<std::byte>& output) {
  const std::byte* page = window.get_page({array.predictor.array, true}, page_index);
  const std::byte* twin = window.get_page({array.predictor.array}, page_index);
  alignas(64) PageBuffer prediction;
  predict_page(window, shape, array, page_index, prediction);
  const std::optional<UnchangedWords> unchanged = find_unchanged_words(page, twin);
  if (unchanged) copy_unchanged_words(*unchanged, twin, prediction);
  std::array<std::byte, kRecordCapacity> buffer;
  std::span<const std::byte> record(
      buffer.data(),
      encode_delta_record(page, prediction.data(), DeltaEffort::smallest, buffer.data()));
  RecordBase base = unchanged ? RecordBase::prediction_and_unchanged_words : RecordBase::prediction;
  if (record.size() + (unchanged ? sizeof *unchanged : 0) >= original_record.size()) {
    base = RecordBase::twin;
    record = original_record;
  }
  append_value(PageHeader{static_cast<uint16_t>(record.size()), base}, output);
  if (unchanged && base != RecordBase::twin) append_value(*unchanged, output);
  output.insert(output.end(), record.begin(), record.end());
}

bool decode_page(const ArrayWindow& window, GridShape shape, const PredictedArray& array,
                 int64_t page_index, RecordReader& reader, std::byte* page) {
  const std::byte* twin = window.get_page({array.predictor.array}, page_index);
  PageHeader header;
  if (!reader.read_value(header)) return false;
  alignas(64) PageBuffer prediction;
  if (header.base != RecordBase::twin) {
    predict_page(window, shape, array, page_index, prediction);
  }
  if (header.base == RecordBase::prediction_and_unchanged_words) {
    UnchangedWords unchanged;
    if (!reader.read_value(unchanged)) return false;
    copy_unchanged_words(unchanged, twin, prediction);
  }
  std::copy_n(header.base == RecordBase::twin ? twin : prediction.data(), kPageSize, page);
  std::array<std::byte, kMaxRecordSize> record;
  return header.record_size == 0 || (header.record_size <= record.size() &&
                                     reader.read_bytes(record.data(), header.record_size) &&
                                     apply_delta_record({record.data(), header.record_size}, page));
}

// The worker's records depend only on the pages, their twins and its DeltaEffort. `efforts` starts
// with the last one that matched.
std::optional<Bytes> restore_original(const ArrayWindow& window, const PredictedBlock& block,
                                      std::array<DeltaEffort, 2>& efforts,
                                      std::span<std::byte> buffer) {
  for (DeltaEffort& effort : efforts) {
    BlockDiffWriter writer(buffer);
    for_each_page(block.pages, [&](unsigned index) {
      const int64_t page_index = block.location.get_page_index(index);
      writer.add_delta(index, window.get_page({block.location.array, true}, page_index),
                       window.get_page({block.location.array}, page_index), effort);
    });
    const size_t size = writer.finish();
    if (compute_checksum(buffer.data(), size, 0) == block.original_hash) {
      std::swap(effort, efforts.front());
      return Bytes::copy_from(buffer.first(size));
    }
  }
  return std::nullopt;
}

bool is_well_formed(const ArrayWindow& window, GridShape shape, const PredictedArray& array) {
  const std::vector<FieldPredictor>& fields = array.predictor.fields;
  const auto has_coefficients = [](const FieldPredictor& field) {
    return field.coefficients.size() == field.features.size() + 1;
  };
  const auto has_tile_coefficients = [&](const auto& tile) {
    return tile.second.size() == fields[tile.first % fields.size()].coefficients.size();
  };
  const auto is_in_window = [&](const PredictedBlock& block) {
    return window.contains_block(block.location);
  };
  return !fields.empty() && fields.size() == shape.field_count &&
         std::ranges::all_of(fields, has_coefficients) &&
         std::ranges::all_of(array.tile_coefficients, has_tile_coefficients) &&
         std::ranges::all_of(array.blocks, is_in_window);
}

}  // namespace

size_t PredictedBatch::count_record_bytes() const {
  size_t size = 0;
  for (const PredictedArray& array : arrays) {
    for (const PredictedBlock& block : array.blocks) size += block.records.size();
  }
  return size;
}

PredictedBatch encode_batch(const ArrayWindow& window, const StencilModel& model,
                            std::span<const WindowDiff> diffs) {
  PredictedBatch batch{model.shape};
  std::vector<std::byte> records;
  for (const ArrayPredictor& predictor : model.predictors) {
    PredictedArray array{predictor};
    for (uint32_t index = 0; index < diffs.size(); ++index) {
      const auto& [location, diff] = diffs[index];
      if (location.array != predictor.array) continue;
      array.blocks.push_back(
          {index, location, diff.pages, compute_checksum(diff.bytes.data(), diff.bytes.size(), 0)});
    }
    if (array.blocks.empty()) continue;
    std::ranges::sort(array.blocks, {}, &PredictedBlock::location);
    fit_tiles({window, model.shape}, array);
    for (PredictedBlock& block : array.blocks) {
      records.clear();
      RecordIndex(diffs[block.diff_index].diff.bytes.get_view())
          .for_each_record(block.pages, [&](unsigned index, const Record& record) {
            encode_page(window, model.shape, array, block.location.get_page_index(index),
                        record.bytes, records);
          });
      block.records = Bytes::copy_from(records);
    }
    batch.arrays.push_back(std::move(array));
  }
  return batch;
}

std::map<uint32_t, Bytes> decode_batch(ArrayWindow& window, const PredictedBatch& batch) {
  std::map<uint32_t, Bytes> diffs;
  std::vector<std::byte> buffer(kMaxBlockDiffSize);
  std::array efforts{DeltaEffort::smallest, DeltaEffort::fastest};
  for (const PredictedArray& array : batch.arrays) {
    if (!is_well_formed(window, batch.shape, array)) return diffs;
    for (const PredictedBlock& block : array.blocks) {
      std::byte* new_block = window.allocate_new_pages(block.location, block.pages);
      RecordReader reader(block.records.get_view());
      bool is_valid = true;
      for_each_page(block.pages, [&](unsigned index) {
        is_valid = is_valid &&
                   decode_page(window, batch.shape, array, block.location.get_page_index(index),
                               reader, new_block + index * kPageSize);
      });
      if (!is_valid) return diffs;
      if (std::optional<Bytes> bytes = restore_original(window, block, efforts, buffer)) {
        diffs[block.diff_index] = std::move(*bytes);
      }
    }
  }
  return diffs;
}

}  // namespace tidemark
