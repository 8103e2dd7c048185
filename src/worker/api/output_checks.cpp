#include "worker/api/output_checks.h"

#include "interpose/value_observer.h"
#include "worker/api/process_state.h"
#include "worker/process/process_identity.h"
#include "worker/process/signal_blocker.h"
#include "worker/tiles/poison.h"

namespace tidemark {
namespace {

// Random bytes equal the poison of one of a million undeclared cells about once per terabyte. So
// one match is evidence only at the offset of a number, in small data or in items of that size.
constexpr size_t kMaxSmallOutputSize = 4096;

TiledArrays* checked_arrays = nullptr;

[[noreturn]] void exit_with_output_error(const char* function, std::optional<size_t> location) {
  const LibraryScope scope;
  const SignalBlocker signal_blocker;
  // A child cannot take the mutex of the arrays.
  exit_immediately(
      fmt::format("{} got the value of {}; read such a cell with tdm_gather_cells", function,
                  is_worker_process()
                      ? checked_arrays->describe_source(location.value_or(kAddressSpaceSize))
                      : "a cell that is outside this rank's tile and halo")
          .c_str());
}

bool is_poison_location(size_t location) {
  const LibraryScope scope;
  const SignalBlocker signal_blocker;
  return is_worker_process() && checked_arrays->is_poison_location(location);
}

void check_bytes(std::span<const std::byte> bytes, size_t item_size) {
  constexpr const char* kFunction = "an output function, a compressor or a broadcast";
  // Poison of 4 bytes equals one random word in 2^32, so it is evidence only in a few such numbers.
  const bool has_single_numbers = item_size == sizeof(float) || bytes.size() == sizeof(float);
  if (has_single_numbers && bytes.size() <= kMaxSmallOutputSize && has_copied_single_poison(bytes))
    exit_with_output_error(kFunction, std::nullopt);
  const bool may_have_numbers = bytes.size() <= kMaxSmallOutputSize || item_size == sizeof(double);
  size_t match_count = 0;
  for (auto match = find_untyped_poison(bytes, 0); match;
       match = find_untyped_poison(bytes, match->offset + 1)) {
    if (match->location && !is_poison_location(*match->location)) continue;
    const bool is_number = !match->is_swapped && match->offset % sizeof(double) == 0;
    if (!match->location || (is_number && may_have_numbers) || ++match_count == 2)
      exit_with_output_error(kFunction, match->location);
  }
}

void check_numbers(const char* function, std::span<const std::byte> numbers, size_t number_size) {
  if (const std::optional<size_t> offset = find_poison(numbers, number_size))
    exit_with_output_error(function, find_poison_location(numbers.subspan(*offset, number_size)));
}

void redirect_new_libraries() try {
  static constinit std::mutex mutex;
  const int initial_errno = errno;
  const LibraryScope scope;
  const SignalBlocker signal_blocker;
  if (!is_worker_process()) return;
  const std::scoped_lock lock(mutex);
  redirect_number_writers();
  errno = initial_errno;
} catch (const std::system_error& error) {
  exit_immediately(error.what());
}

constexpr ValueObserver kObserver{check_bytes, check_numbers, redirect_new_libraries};

}  // namespace

void start_output_checks(TiledArrays& arrays) {
  checked_arrays = &arrays;
  value_observer = &kObserver;
  redirect_new_libraries();
}

}  // namespace tidemark
