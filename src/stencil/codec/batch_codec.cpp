// PredictedBlock::records has for each page a PageHeader, a WordMask of the unchanged words if the
// header says so, and a delta record. That is empty if the page equals the record's base.
#include "stencil/codec/batch_codec.h"

#include <algorithm>
#include <optional>

#include "common/checksum.h"
#include "diff/page_codec.h"
#include "diff/record_reader.h"
#include "stencil/codec/regression.h"

namespace tidemark {
namespace {

// Coefficients vary with the position in the grid. Each range of this many columns has its own,
// which are fitted again after kTileWordCount of its words.
constexpr int64_t kTileColumnCount = 4096;
constexpr int64_t kTileWordCount = 16 * kTileColumnCount;
constexpr size_t kTileSampleCount = 256;
// The gain in bits per word for which a tile's coefficients are sent.
constexpr double kMinTileGain = 0.2;
// Fewer unchanged words cost less as residuals than as a WordMask.
constexpr unsigned kMinUnchangedWordCount = 5;
// A prediction could hardly shrink a smaller record.
constexpr size_t kMinRecordSize = 128;

enum class RecordBase : uint8_t { twin, prediction, prediction_and_unchanged_words };

struct PageHeader {
  uint16_t record_size = 0;
  RecordBase base = RecordBase::twin;
  uint8_t padding = 0;
};

template <class Value>
std::byte* append_value(const Value& value, std::byte* output) {
  return std::ranges::copy(std::as_bytes(std::span(&value, 1)), output).out;
}

// The state of one array during a batch, at either end.
class ArrayCodec {
 public:
  ArrayCodec(const ArrayWindow& window, GridShape shape, const ArrayPredictor& predictor)
      : window_(window), shape_(shape), predictor_(predictor) {}

  // Fits the tiles that are due to the block's new pages, and returns the better coefficients.
  TileCoefficients fit_tiles(const PredictedBlock& block);
  // Returns false if they are malformed.
  bool replace_coefficients(const TileCoefficients& tiles);
  // Writes the smaller of the predicted record and `original_record`, and returns its end.
  std::byte* encode_page(int64_t page_index, std::span<const std::byte> original_record,
                         std::byte* output) const;
  bool decode_page(int64_t page_index, RecordReader& reader, std::byte* page) const;

 private:
  uint32_t get_tile_index(int64_t page_index) const {
    const int64_t word_index = page_index * shape_.get_page_word_count();
    return word_index % std::max<int64_t>(shape_.stride, 1) / kTileColumnCount;
  }
  const Column& get_coefficients(uint32_t tile_index, unsigned field) const {
    const auto tile = tiles_.find(tile_index * shape_.field_count + field);
    return tile == tiles_.end() ? predictor_.fields[field].coefficients : tile->second;
  }
  void predict_page(int64_t page_index, std::byte* output) const {
    for (unsigned field = 0; field < shape_.field_count; ++field) {
      predict_field(window_, shape_, predictor_.fields[field],
                    get_coefficients(get_tile_index(page_index), field), page_index, field, output);
    }
  }

  const ArrayWindow& window_;
  GridShape shape_;
  const ArrayPredictor& predictor_;
  TileCoefficients tiles_;
  // By tile, the words until its next fit.
  std::map<uint32_t, int64_t> remaining_word_counts_;
};

TileCoefficients ArrayCodec::fit_tiles(const PredictedBlock& block) {
  // The first row of a rank's strip lacks its neighbours, and so resembles no other.
  if (!window_.has_offset(block.location.offset - 1)) return {};
  std::map<uint32_t, std::vector<int64_t>> pages_by_tile;
  for_each_page(block.pages, [&](unsigned index) {
    const int64_t page_index = block.location.get_page_index(index);
    pages_by_tile[get_tile_index(page_index)].push_back(page_index);
  });
  const GridReader grid(window_, shape_);
  TileCoefficients tiles;
  for (const auto& [tile_index, pages] : pages_by_tile) {
    int64_t& remaining_count = remaining_word_counts_[tile_index];
    remaining_count -= std::ssize(pages) * shape_.get_page_word_count();
    if (remaining_count > 0) continue;
    remaining_count = kTileWordCount * shape_.field_count;
    for (unsigned field = 0; field < shape_.field_count; ++field) {
      if (predictor_.fields[field].features.empty()) continue;
      const std::vector<int64_t> samples =
          grid.sample_changed_words(predictor_.array, field, pages, kTileSampleCount);
      if (samples.size() < kTileSampleCount / 2) continue;
      const Regression regression(grid, predictor_.array, predictor_.fields[field], samples);
      const Column& current = get_coefficients(tile_index, field);
      Column refined = regression.refine_coefficients(current);
      if (regression.estimate_bits(refined) + kMinTileGain < regression.estimate_bits(current)) {
        tiles[tile_index * shape_.field_count + field] = std::move(refined);
      }
    }
  }
  return tiles;
}

bool ArrayCodec::replace_coefficients(const TileCoefficients& tiles) {
  return std::ranges::all_of(tiles, [&](const auto& tile) {
    const auto& [index, coefficients] = tile;
    tiles_[index] = coefficients;
    return coefficients.size() == predictor_.fields[index % shape_.field_count].coefficients.size();
  });
}

std::byte* ArrayCodec::encode_page(int64_t page_index, std::span<const std::byte> original_record,
                                   std::byte* output) const {
  if (original_record.size() >= kMinRecordSize) {
    const std::byte* page = window_.get_page({predictor_.array, true}, page_index);
    const std::byte* twin = window_.get_page({predictor_.array}, page_index);
    alignas(64) PageBuffer prediction;
    predict_page(page_index, prediction.data());
    PageHeader header{0, RecordBase::prediction};
    std::byte* record = output + sizeof header;
    WordMask unchanged;
    if (find_equal_words(page, twin, unchanged) >= kMinUnchangedWordCount) {
      copy_words(unchanged, twin, prediction.data());
      header.base = RecordBase::prediction_and_unchanged_words;
      record = append_value(unchanged, record);
    }
    header.record_size = encode_delta_record(page, prediction.data(), DeltaEffort::fastest, record);
    append_value(header, output);
    std::byte* end = record + header.record_size;
    if (end < output + sizeof header + original_record.size()) return end;
  }
  const PageHeader header{static_cast<uint16_t>(original_record.size())};
  return std::ranges::copy(original_record, append_value(header, output)).out;
}

bool ArrayCodec::decode_page(int64_t page_index, RecordReader& reader, std::byte* page) const {
  const std::byte* twin = window_.get_page({predictor_.array}, page_index);
  PageHeader header;
  if (!reader.read_value(header)) return false;
  if (header.base == RecordBase::twin) {
    std::copy_n(twin, kPageSize, page);
  } else {
    predict_page(page_index, page);
  }
  if (header.base == RecordBase::prediction_and_unchanged_words) {
    WordMask unchanged;
    if (!reader.read_value(unchanged)) return false;
    copy_words(unchanged, twin, page);
  }
  std::array<std::byte, kMaxRecordSize> record;
  return header.record_size == 0 || (header.record_size <= record.size() &&
                                     reader.read_bytes(record.data(), header.record_size) &&
                                     apply_delta_record({record.data(), header.record_size}, page));
}

// Omits malformed predictors.
std::map<uint8_t, ArrayCodec> create_codecs(const ArrayWindow& window, const StencilModel& model) {
  const auto has_coefficients = [](const FieldPredictor& field) {
    return field.coefficients.size() == field.features.size() + 1;
  };
  std::map<uint8_t, ArrayCodec> codecs;
  for (const ArrayPredictor& predictor : model.predictors) {
    if (!predictor.fields.empty() && predictor.fields.size() == model.shape.field_count &&
        std::ranges::all_of(predictor.fields, has_coefficients)) {
      codecs.try_emplace(predictor.array, window, model.shape, predictor);
    }
  }
  return codecs;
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

}  // namespace

size_t PredictedBatch::count_record_bytes() const {
  size_t size = 0;
  for (const PredictedBlock& block : blocks) size += block.records.size();
  return size;
}

PredictedBatch encode_batch(ArrayWindow& window, const StencilModel& model,
                            std::span<const WindowDiff> diffs) {
  static_assert(kPagesPerBlock * (sizeof(PageHeader) + sizeof(WordMask) + kRecordCapacity) <=
                kMaxBlockDiffSize);
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kMaxBlockDiffSize);
  std::map<uint8_t, ArrayCodec> codecs = create_codecs(window, model);
  PredictedBatch batch{model};
  for (const WindowDiff& diff : diffs) {
    window.apply_diff(diff);
    const Bytes& bytes = diff.diff.bytes;
    PredictedBlock block{diff.location, diff.diff.pages,
                         compute_checksum(bytes.data(), bytes.size(), 0)};
    ArrayCodec& codec = codecs.at(diff.location.array);
    block.tile_coefficients = codec.fit_tiles(block);
    codec.replace_coefficients(block.tile_coefficients);
    std::byte* end = buffer.get();
    RecordIndex(bytes.get_view())
        .for_each_record(block.pages, [&](unsigned index, const Record& record) {
          end = codec.encode_page(block.location.get_page_index(index), record.bytes, end);
        });
    block.records = Bytes::copy_from({buffer.get(), end});
    batch.blocks.push_back(std::move(block));
  }
  return batch;
}

std::map<uint32_t, Bytes> decode_batch(ArrayWindow& window, const PredictedBatch& batch) {
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kMaxBlockDiffSize);
  std::map<uint8_t, ArrayCodec> codecs = create_codecs(window, batch.model);
  std::array efforts{DeltaEffort::fastest, DeltaEffort::smallest};
  std::map<uint32_t, Bytes> diffs;
  for (uint32_t block_index = 0; block_index < batch.blocks.size(); ++block_index) {
    const PredictedBlock& block = batch.blocks[block_index];
    const auto codec = codecs.find(block.location.array);
    bool is_valid = codec != codecs.end() && window.contains_block(block.location) &&
                    codec->second.replace_coefficients(block.tile_coefficients);
    if (!is_valid) break;
    std::byte* new_block = window.allocate_new_pages(block.location, block.pages);
    RecordReader reader(block.records.get_view());
    for_each_page(block.pages, [&](unsigned index) {
      is_valid = is_valid && codec->second.decode_page(block.location.get_page_index(index), reader,
                                                       new_block + index * kPageSize);
    });
    if (!is_valid) break;
    if (auto bytes = restore_original(window, block, efforts, {buffer.get(), kMaxBlockDiffSize})) {
      diffs[block_index] = std::move(*bytes);
    }
  }
  return diffs;
}

}  // namespace tidemark
