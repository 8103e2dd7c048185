// Writes a region whose contents follow from the barrier count, and checks them after every
// barrier, also after a resume. Runs until the file ./stop exists.
#include <fmt/format.h>
#include <tidemark/tidemark.h>

#include <cmath>
#include <filesystem>

namespace {

// Not a multiple of the page size.
constexpr uint64_t kWordCount = 300'000;
// The first words change in every step, and the others in one of this many.
constexpr uint64_t kHotWordCount = 20'000;
constexpr uint64_t kPeriod = 16;

bool is_written(uint64_t index, uint64_t barrier) {
  return index < kHotWordCount || index * kPeriod / kWordCount == barrier % kPeriod;
}

uint64_t get_expected_word(uint64_t index, uint64_t barrier) {
  while (barrier > 0 && !is_written(index, barrier)) --barrier;
  return barrier == 0 ? 0 : barrier << 32 | index;
}

double get_result(tdm_reduction operation) {
  double result = 0;
  tdm_get_reduction(0, operation, &result);
  return result;
}

// Identifies the file ./stop, or is 0 without one. A snapshot may have that of an earlier job.
double read_stop_token() {
  std::error_code error;
  const auto time = std::filesystem::last_write_time("stop", error).time_since_epoch();
  return error ? 0 : std::abs(static_cast<double>(time.count()));
}

// The ranks' words alternate in runs of 100, so every page has several writers.
template <class Visitor>
void for_each_own_word(Visitor&& visit) {
  constexpr uint64_t kRunLength = 100;
  for (uint64_t begin = tdm_get_rank() * kRunLength; begin < kWordCount;
       begin += tdm_get_worker_count() * kRunLength) {
    for (uint64_t index = begin; index < begin + kRunLength; ++index) visit(index);
  }
}

}  // namespace

int main() {
  tdm_init_worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  void* address = nullptr;
  tdm_map_region("words", kWordCount * sizeof(uint64_t), &address);
  auto* words = static_cast<uint64_t*>(address);
  const uint64_t first_barrier = tdm_get_barrier_count();
  if (tdm_get_rank() == 0) fmt::print(stderr, "started at barrier {}\n", first_barrier);

  for (uint64_t barrier = first_barrier;; ++barrier) {
    uint64_t error_count = barrier != 0 && get_result(TDM_SUM) != static_cast<double>(barrier);
    const double token = get_result(TDM_MAXIMUM);
    const bool is_last = token > 0 && (barrier != first_barrier || token == read_stop_token());
    if (barrier == first_barrier || is_last) {
      for_each_own_word([&](uint64_t index) {
        error_count += words[index] != get_expected_word(index, barrier);
      });
    }
    if (error_count != 0) {
      fmt::print(stderr, "{} wrong values at barrier {}\n", error_count, barrier);
      return 1;
    }
    if (is_last) break;
    for_each_own_word([&](uint64_t index) {
      if (is_written(index, barrier + 1)) words[index] = get_expected_word(index, barrier + 1);
    });
    if (tdm_get_rank() == 0) {
      tdm_contribute_value(0, TDM_SUM, static_cast<double>(barrier + 1));
      tdm_contribute_value(0, TDM_MAXIMUM, read_stop_token());
    }
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
