// Encodes and applies the records of delta_format.h.
#include "diff/dispatch_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "diff/delta_record.cpp"
#include <hwy/foreach_target.h>

#include "common/checksum.h"
#include "diff/changed_words-inl.h"
#include "diff/field_order.h"
#include "diff/float_environment.h"
#include "diff/instruction_set.h"
#include "diff/page_codec.h"
#include "diff/predictor_search-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidemark::HWY_NAMESPACE {
namespace {

// Returns kPageSize or more, with an incomplete `output`, if packing saves nothing.
template <class Word, DeltaEffort kEffort>
HWY_NOINLINE size_t encode_words(const std::byte* page, const std::byte* twin,
                                 const FirstChanges& first_changes, std::byte* output) {
  WordBuffer<Word> differences;
  WordBuffer<Word> values;
  ChangedWords<Word> changed;
  gather_changes<Word, kSearchLimits<kEffort>.uses_values>(page, twin, first_changes, changed,
                                                           differences.data(), values.data());
  DeltaHeader header{sizeof(Word), changed.count == kWordsPerPage<Word>};
  PredictorSearch<Word, kEffort> search(changed.count);
  Word* residuals = differences.data();
  search.compute_residuals(residuals, values.data(), header);

  std::byte* position = output + sizeof header;
  if (!header.are_all_words_changed) position = write_positions(changed, position);
  if (header.predictor == Predictor::twin_slope) {
    const float slope_excess = search.get_slope_excess();
    position = append_values(&slope_excess, 1, position);
  }
  const size_t leading_count = header.count_leading_residuals(changed.count);
  position = append_values(residuals, leading_count, position);
  std::fill_n(residuals, leading_count, 0);
  // Residuals of a predictor with stride 1 are those of one field.
  if (kEffort == DeltaEffort::smallest && (header.order == 0 || header.stride != 1)) {
    header.field_count = detect_field_count(residuals, changed.count);
  }
  if (header.field_count != 1) {
    separate_fields(residuals, changed.count, header.field_count, values.data());
    residuals = values.data();
  }
  clear_line(residuals + changed.count);
  store_unaligned(header, output);

  const GroupWidths groups = measure_groups(residuals, changed.count);
  if (position - output + groups.sum * kWordsPerLine<Word> / 8 >= kPageSize) return kPageSize;
  return pack_words(residuals, groups, position, twin) - output;
}

template <DeltaEffort kEffort>
size_t encode_with_effort(const std::byte* page, const std::byte* twin, std::byte* output) {
  const FirstChanges first_changes = find_first_changes(page, twin);
  if (!first_changes.is_any_changed) return 0;
  const size_t size = prefers_narrow_words<kEffort>(page, twin, first_changes)
                          ? encode_words<uint32_t, kEffort>(page, twin, first_changes, output)
                          : encode_words<uint64_t, kEffort>(page, twin, first_changes, output);
  if (size < kPageSize) return size;
  for (size_t offset = 0; offset < kPageSize; offset += kLineSize) {
    prefetch_next_page(twin + offset);
    copy_line(page + offset, output + offset);
  }
  return kPageSize;
}

size_t encode_delta(const std::byte* page, const std::byte* twin, DeltaEffort effort,
                    std::byte* output) {
  return effort == DeltaEffort::fastest
             ? encode_with_effort<DeltaEffort::fastest>(page, twin, output)
             : encode_with_effort<DeltaEffort::smallest>(page, twin, output);
}

template <class Word>
HWY_NOINLINE bool apply_words(const DeltaHeader& header, RecordReader reader, std::byte* page) {
  ChangedWords<Word> changed;
  if (!read_positions(reader, header.are_all_words_changed, changed)) return false;
  float slope_excess = 0;
  if (header.predictor == Predictor::twin_slope && !reader.read_value(slope_excess)) return false;
  std::array<Word, kMaxOrder * kMaxStride> leading;
  const size_t leading_count = header.count_leading_residuals(changed.count);
  WordBuffer<Word> buffer;
  WordBuffer<Word> scratch;
  Word* words = buffer.data();
  Word* unpacked = header.field_count == 1 ? words : scratch.data();
  if (!reader.read_bytes(leading.data(), leading_count * sizeof(Word)) ||
      !unpack_words(reader, changed.count, unpacked, page, changed.get_lines()) ||
      !reader.is_at_end()) {
    return false;
  }
  if (unpacked != words) interleave_fields(unpacked, changed.count, header.field_count, words);
  std::copy_n(leading.data(), leading_count, words);

  if (header.predictor == Predictor::twin_slope) {
    Word* terms = scratch.data();
    gather_words(page, changed, terms);
    compute_slope_terms(terms, changed.count, header.stride, slope_excess);
    add_slope_predictions(words, terms, changed.count, header.stride);
  } else {
    integrate_words(words, changed.count, header.stride, header.order);
  }
  if (header.predictor == Predictor::twin_difference) {
    scatter_words<Word, true>(words, changed, page);
  } else {
    scatter_words<Word, false>(words, changed, page);
  }
  return true;
}

bool apply_delta(std::span<const std::byte> record, std::byte* page) {
  if (record.size() == kPageSize) {
    for (size_t offset = 0; offset < kPageSize; offset += kLineSize) {
      prefetch_next_page(record.data() + offset);
      prefetch_next_page(page + offset);
      copy_line(record.data() + offset, page + offset);
    }
    return true;
  }
  RecordReader reader(record);
  DeltaHeader header;
  if (!reader.read_value(header) || !header.is_valid()) return false;
  return header.word_size == sizeof(uint32_t) ? apply_words<uint32_t>(header, reader, page)
                                              : apply_words<uint64_t>(header, reader, page);
}

template <class Word>
HWY_NOINLINE std::optional<uint64_t> hash_words(const DeltaHeader& header, RecordReader reader,
                                                const std::byte* page) {
  ChangedWords<Word> changed;
  if (!read_positions(reader, header.are_all_words_changed, changed)) return std::nullopt;
  WordBuffer<Word> words;
  gather_words(page, changed, words.data());
  return compute_checksum(words.data(), changed.count * sizeof(Word), 0);
}

std::optional<uint64_t> hash_base(std::span<const std::byte> record, const std::byte* page) {
  RecordReader reader(record);
  DeltaHeader header;
  if (record.size() >= kPageSize || !reader.read_value(header) || !header.is_valid()) {
    return std::nullopt;
  }
  return header.word_size == sizeof(uint32_t) ? hash_words<uint32_t>(header, reader, page)
                                              : hash_words<uint64_t>(header, reader, page);
}

}  // namespace
}  // namespace tidemark::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidemark {

// The default environment covers the whole codec, because Highway emulates some integer operations
// with floating-point ones, such as variable shifts on SSE4.

size_t encode_delta_record(const std::byte* page, const std::byte* twin, DeltaEffort effort,
                           std::byte* output) {
  const DefaultFloatEnvironment environment;
  return TIDEMARK_DISPATCH(encode_delta)(page, twin, effort, output);
}

bool apply_delta_record(std::span<const std::byte> record, std::byte* page) {
  const DefaultFloatEnvironment environment;
  return TIDEMARK_DISPATCH(apply_delta)(record, page);
}

std::optional<uint64_t> hash_delta_base(std::span<const std::byte> record, const std::byte* page) {
  return TIDEMARK_DISPATCH(hash_base)(record, page);
}

}  // namespace tidemark
#endif
