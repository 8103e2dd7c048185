// The entry points of the C API for reductions and broadcasts. Their arguments may point into
// shared memory, so they are copied outside the worker's mutex.
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "interpose/value_observer.h"
#include "tidemark/tidemark.h"
#include "worker/api/process_state.h"

namespace tidemark {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);

ReductionKey build_key(uint32_t slot, int operation, ReductionKind kind) {
  static_assert(TDM_MINIMUM == to_index(ReductionOperation::minimum) &&
                TDM_MAXIMUM == to_index(ReductionOperation::maximum) &&
                TDM_SUM == to_index(ReductionOperation::sum));
  if (slot >= TDM_REDUCTION_SLOT_COUNT) {
    throw std::invalid_argument(fmt::format("slot {} is not below TDM_REDUCTION_SLOT_COUNT, {}",
                                            slot, int{TDM_REDUCTION_SLOT_COUNT}));
  }
  if (operation < TDM_MINIMUM || operation > TDM_SUM) {
    throw std::invalid_argument(
        fmt::format("operation {} is not TDM_MINIMUM, TDM_MAXIMUM or TDM_SUM", operation));
  }
  if (kind == ReductionKind::located_real && operation == TDM_SUM)
    throw std::invalid_argument("operation is TDM_SUM, which has no location");
  return {slot, static_cast<ReductionOperation>(operation), kind};
}

void check_pointer(const char* name, const void* pointer) {
  if (pointer == nullptr) throw std::invalid_argument(fmt::format("{} is NULL", name));
}

void check_count(const char* name, size_t count, size_t element_size) {
  if (count <= TDM_MAX_SLOT_SIZE / element_size) return;
  throw std::invalid_argument(fmt::format("{} {} exceeds the {} of one slot; use a shared array",
                                          name, count, TDM_MAX_SLOT_SIZE / element_size));
}

Worker& get_initialized_worker() { return is_finalized() ? get_worker() : get_running_worker(); }

tdm_status contribute_elements(uint32_t slot, int operation, ReductionKind kind, const void* values,
                               size_t count) {
  Worker& worker = get_running_worker();
  const ReductionKey key = build_key(slot, operation, kind);
  if (count == 0) return TDM_OK;
  check_pointer("values", values);
  check_count("count", count, kWordSize);
  std::vector<uint64_t> words(count);
  std::memcpy(words.data(), values, count * kWordSize);
  if (kind == ReductionKind::real) report_numbers("a reduction", words.data(), count, kWordSize);
  worker.contribute_value(key, {std::move(words)});
  return TDM_OK;
}

tdm_status get_elements(uint32_t slot, int operation, ReductionKind kind, void* results,
                        size_t count) {
  Worker& worker = get_initialized_worker();
  const ReductionKey key = build_key(slot, operation, kind);
  if (count == 0) return TDM_OK;
  check_pointer("result", results);
  check_count("count", count, kWordSize);
  const ReductionValue result = worker.get_reduction(key);
  if (result.is_undefined) {
    throw std::invalid_argument(
        fmt::format("a sum of slot {} is outside the range of a 64-bit integer", slot));
  }
  std::vector<uint64_t> words(count, get_identity(key));
  std::copy_n(result.words.begin(), std::min(count, result.words.size()), words.begin());
  std::memcpy(results, words.data(), count * kWordSize);
  return TDM_OK;
}

// The first word of a broadcast is its size in bytes.
ReductionValue get_broadcast(uint32_t slot) {
  ReductionValue result =
      get_initialized_worker().get_reduction(build_key(slot, 0, ReductionKind::broadcast));
  if (result.is_undefined) {
    throw std::invalid_argument(
        fmt::format("slot {} has had different broadcasts before the last barrier", slot));
  }
  if (result.words.empty()) {
    throw std::invalid_argument(
        fmt::format("slot {} has had no broadcast between the last two barriers", slot));
  }
  return result;
}

}  // namespace
}  // namespace tidemark

using namespace tidemark;

tdm_status tdm_contribute_value(uint32_t slot, tdm_reduction operation, double value) {
  return call_checked(__func__, [&] {
    return contribute_elements(slot, operation, ReductionKind::real, &value, 1);
  });
}

tdm_status tdm_get_reduction(uint32_t slot, tdm_reduction operation, double* result) {
  return call_checked(
      __func__, [&] { return get_elements(slot, operation, ReductionKind::real, result, 1); });
}

tdm_status tdm_contribute_values(uint32_t slot, tdm_reduction operation, const double* values,
                                 size_t count) {
  return call_checked(__func__, [&] {
    return contribute_elements(slot, operation, ReductionKind::real, values, count);
  });
}

tdm_status tdm_get_reductions(uint32_t slot, tdm_reduction operation, double* results,
                              size_t count) {
  return call_checked(
      __func__, [&] { return get_elements(slot, operation, ReductionKind::real, results, count); });
}

tdm_status tdm_contribute_integers(uint32_t slot, tdm_reduction operation, const int64_t* values,
                                   size_t count) {
  return call_checked(__func__, [&] {
    return contribute_elements(slot, operation, ReductionKind::integer, values, count);
  });
}

tdm_status tdm_get_integer_reductions(uint32_t slot, tdm_reduction operation, int64_t* results,
                                      size_t count) {
  return call_checked(__func__, [&] {
    return get_elements(slot, operation, ReductionKind::integer, results, count);
  });
}

tdm_status tdm_contribute_location(uint32_t slot, tdm_reduction operation, double value,
                                   int64_t location) {
  return call_checked(__func__, [&] {
    report_numbers("a reduction", &value, 1, sizeof value);
    get_running_worker().contribute_value(
        build_key(slot, operation, ReductionKind::located_real),
        {{std::bit_cast<uint64_t>(value), static_cast<uint64_t>(location)}});
    return TDM_OK;
  });
}

tdm_status tdm_get_location(uint32_t slot, tdm_reduction operation, double* value,
                            int64_t* location) {
  return call_checked(__func__, [&] {
    Worker& worker = get_initialized_worker();
    check_pointer("value", value);
    check_pointer("location", location);
    const ReductionKey key = build_key(slot, operation, ReductionKind::located_real);
    ReductionValue result = worker.get_reduction(key);
    if (result.words.empty()) result.words = {get_identity(key), static_cast<uint64_t>(-1)};
    *value = result.get_real();
    *location = static_cast<int64_t>(result.words.at(1));
    return TDM_OK;
  });
}

tdm_status tdm_broadcast_bytes(uint32_t slot, const void* data, size_t size) {
  return call_checked(__func__, [&] {
    Worker& worker = get_running_worker();
    if (size != 0) check_pointer("data", data);
    check_count("size", size, 1);
    std::vector<uint64_t> words(1 + (size + kWordSize - 1) / kWordSize);
    words[0] = size;
    std::copy_n(static_cast<const std::byte*>(data), size,
                reinterpret_cast<std::byte*>(words.data() + 1));
    report_bytes(words.data() + 1, size, kWordSize);
    worker.contribute_value(build_key(slot, 0, ReductionKind::broadcast), {std::move(words)});
    return TDM_OK;
  });
}

tdm_status tdm_get_broadcast_size(uint32_t slot, size_t* size) {
  return call_checked(__func__, [&] {
    check_pointer("size", size);
    *size = get_broadcast(slot).words[0];
    return TDM_OK;
  });
}

tdm_status tdm_get_broadcast(uint32_t slot, void* data, size_t size) {
  return call_checked(__func__, [&] {
    if (size != 0) check_pointer("data", data);
    const ReductionValue result = get_broadcast(slot);
    if (size != result.words[0]) {
      throw std::invalid_argument(fmt::format(
          "size is {}, but the broadcast of slot {} has {} bytes", size, slot, result.words[0]));
    }
    std::copy_n(reinterpret_cast<const std::byte*>(result.words.data() + 1), size,
                static_cast<std::byte*>(data));
    return TDM_OK;
  });
}
