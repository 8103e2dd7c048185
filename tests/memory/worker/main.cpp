// Usage: memory_test_worker SCENARIO SIZE_MIB. Prints "passed" if all values were as expected.
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <map>
#include <set>
#include <tidemark/progress.hpp>

namespace tidemark {
namespace {

using Words = std::span<uint64_t>;

// Words of different versions have no bits in common, so their diffs do not compress.
uint64_t compute_word(const uint64_t* address, uint64_t version) {
  uint64_t word = reinterpret_cast<uintptr_t>(address) + (version << 48);
  for (int round = 0; round < 3; ++round) word = (word ^ word >> 29) * 0x9e3779b97f4a7c15;
  return word;
}

void write_words(Words words, uint64_t version) {
  for (uint64_t& word : words) word = compute_word(&word, version);
}

void check_words(Words words, uint64_t version) {
  for (const uint64_t& word : words) {
    if (word == compute_word(&word, version)) continue;
    throw std::runtime_error("a word lacks version " + std::to_string(version));
  }
}

void check_status(tdm_status status, tdm_status expected_status) {
  if (status == expected_status) return;
  throw std::runtime_error("unexpected status " + std::to_string(status) + ": " +
                           tdm_get_error_message());
}

Words get_strip(Words words, int rank) {
  const auto get_start = [&](int index) {
    return words.begin() + words.size() * index / tdm_get_worker_count();
  };
  return {get_start(rank), get_start(rank + 1)};
}

// The test creates the file "pause", and removes it after it has injected its fault.
void pause_for_fault() {
  std::cout << "paused" << std::endl;
  while (::access("pause", F_OK) == 0) ::usleep(1000);
}

// Rank 1 stages the strip of `kHomeRank` again and again in one interval. Each version also
// appends a record of `kRecordWordCount` words to a log.
template <int kHomeRank, size_t kRecordWordCount = 0>
void run_repeated_stages(const Worker& worker, size_t word_count) {
  constexpr uint64_t kVersionCount = 100;
  const Words strip = get_strip(map_array<uint64_t>("words", word_count), kHomeRank);
  const Words log = map_array<uint64_t>("log", kVersionCount * kRecordWordCount + 1);
  if (worker.get_rank() == 0) check_status(tdm_acquire_lock(0), TDM_OK);
  wait_barrier();
  for (uint64_t version = 1; worker.get_rank() == 1 && version <= kVersionCount; ++version) {
    write_words(strip, version);
    write_words(log.subspan((version - 1) * kRecordWordCount, kRecordWordCount), 1);
    check_status(tdm_try_acquire_lock(0, 0), TDM_TIMED_OUT);
  }
  wait_barrier();
  if (worker.get_rank() == 0) check_status(tdm_release_lock(0), TDM_OK);
  check_words(strip, kVersionCount);
  check_words(log.first(kVersionCount * kRecordWordCount), 1);
}

// In each step, a rank rewrites its strip and then reads all strips, which fills every cache.
void run_steps(const Worker& worker, size_t word_count) {
  const Words words = map_array<uint64_t>("words", word_count);
  Progress progress(worker);
  for (uint64_t step; (step = progress.get_step()) < 4; progress.advance_step()) {
    if (step == 2 && worker.get_rank() == 0) pause_for_fault();
    progress.run_phase(0, [&] { write_words(get_strip(words, worker.get_rank()), step); });
    progress.run_barrier_phase(1);
    progress.run_phase(2, [&] { check_words(words, step); });
    progress.run_barrier_phase(3);
  }
}

// Rank 1 has a whole strip to replay while the others keep 2/3 of theirs uncommitted.
void run_replay_beside_writers(const Worker& worker, size_t word_count) {
  const Words words = map_array<uint64_t>("words", word_count);
  const Words strip = get_strip(words, worker.get_rank());
  write_words(strip, 1);
  wait_barrier();
  check_words(words, 1);
  if (worker.get_rank() == 1) check_status(tdm_acquire_lock(0), TDM_OK);
  wait_barrier();
  if (worker.get_rank() == 1) {
    pause_for_fault();
  } else {
    write_words(strip.first(strip.size() * 2 / 3), 2);
    // The attempt stages the diffs.
    check_status(tdm_try_acquire_lock(0, 0), TDM_TIMED_OUT);
    std::ofstream("staged-" + std::to_string(worker.get_rank())).close();
    tdm_acquire_lock(0);
  }
  throw std::runtime_error("the replay of rank 1 has ended");
}

// In each step, a rank rewrites the next strip, so it needs twins and its diffs go to another home.
void run_rotating_strips(const Worker& worker, size_t word_count) {
  const Words words = map_array<uint64_t>("words", word_count);
  Progress progress(worker);
  for (uint64_t step; (step = progress.get_step()) < 4; progress.advance_step()) {
    if (step == 2 && worker.get_rank() == 0) pause_for_fault();
    progress.run_phase(0, [&] {
      const Words strip = get_strip(words, (worker.get_rank() + step) % tdm_get_worker_count());
      if (step != 0) check_words(strip, step - 1);
      write_words(strip, step);
    });
    progress.run_barrier_phase(1);
  }
}

// Each rank rewrites its own strip. The fault comes late enough for an audit to have passed.
void run_late_fault(const Worker& worker, size_t word_count) {
  constexpr uint64_t kStepCount = 20;
  const Words strip = get_strip(map_array<uint64_t>("words", word_count), worker.get_rank());
  for (uint64_t step = 1; step <= kStepCount; ++step) {
    if (step == kStepCount - 2 && worker.get_rank() == 0) pause_for_fault();
    if (step > 1) check_words(strip, step - 1);
    write_words(strip, step);
    wait_barrier();
  }
}

// Each rank has a private array of 2/3 of the given size, and reads all strips.
void run_private_array(const Worker& worker, size_t word_count) {
  constexpr size_t kPartCount = 16;
  std::vector<uint64_t> private_words(word_count / 3 * 2);
  write_words(private_words, 1);
  const Words words = map_array<uint64_t>("words", word_count);
  // A node measures private memory periodically, and the test measures the effect.
  ::sleep(1);
  const Words strip = get_strip(words, worker.get_rank());
  for (size_t part = 0; part < kPartCount; ++part) {
    write_words(strip.subspan(part * strip.size() / kPartCount, strip.size() / kPartCount), 1);
    wait_barrier();
  }
  check_words(words, 1);
  wait_barrier();
  check_words(private_words, 1);
}

// Every rank writes a part of every page.
void run_columns(const Worker& worker, size_t word_count) {
  constexpr size_t kWidth = 128;
  constexpr uint64_t kStepCount = 6;
  const Words words = map_array<uint64_t>("words", word_count);
  for (uint64_t step = 1; step <= kStepCount; ++step) {
    if (step == 4 && worker.get_rank() == 0) pause_for_fault();
    for (size_t index = worker.get_rank() * kWidth; index < word_count;
         index += tdm_get_worker_count() * kWidth) {
      write_words(words.subspan(index, kWidth), step);
    }
    wait_barrier();
  }
  check_words(words, kStepCount);
}

// Rank 0 reads all strips once.
void run_single_reader(const Worker& worker, size_t word_count) {
  const Words words = map_array<uint64_t>("words", word_count);
  write_words(get_strip(words, worker.get_rank()), 1);
  wait_barrier();
  if (worker.get_rank() == 0) check_words(words, 1);
}

// Rank 0 writes all strips in one interval.
void run_single_writer(const Worker& worker, size_t word_count) {
  const Words words = map_array<uint64_t>("words", word_count);
  if (worker.get_rank() == 0) write_words(words, 1);
  wait_barrier();
  check_words(get_strip(words, worker.get_rank()), 1);
}

// Each arena has the given size, of which a rank uses 1 MiB.
void run_sparse_heap(const Worker& worker, size_t word_count) {
  map_heap(word_count * sizeof(uint64_t));
  const std::span blocks = map_array<Words>("blocks", tdm_get_worker_count());
  write_words(blocks[worker.get_rank()] = allocate_array<uint64_t>(1 << 17), 1);
  wait_barrier();
  for (const Words block : blocks) check_words(block, 1);
}

// Each rank fills its arena of the given size, and commits after each MiB.
void run_full_heap(const Worker& /*worker*/, size_t word_count) {
  map_heap(word_count * sizeof(uint64_t));
  for (size_t index = 1; index < word_count >> 17; ++index) {
    write_words(allocate_array<uint64_t>(1 << 17), 1);
    wait_barrier();
  }
}

// All arenas together have the given size. Rank 1 allocates 3/4 of that as one block, and again
// after another rank has freed it. The other ranks compete for the rest.
void run_large_allocation(const Worker& worker, size_t word_count) {
  const size_t arena_word_count = word_count / tdm_get_worker_count();
  map_heap(arena_word_count * sizeof(uint64_t));
  const std::span blocks = map_array<Words>("blocks", tdm_get_worker_count());
  const int rank = worker.get_rank();
  Progress progress(worker);
  for (uint64_t step; (step = progress.get_step()) < 3; progress.advance_step()) {
    progress.run_phase(0, [&] {
      if (rank > 2) return;
      blocks[rank] = allocate_array<uint64_t>(rank == 1 ? word_count / 4 * 3 : arena_word_count);
      write_words(blocks[rank], 3 * step + rank);
    });
    progress.run_barrier_phase(1);
    if (step == 1 && rank == 0) pause_for_fault();
    progress.run_phase(2, [&] {
      const int owner = tdm_get_worker_count() - 1 - rank;
      check_words(blocks[owner], 3 * step + owner);
      free_memory(blocks[owner].data());
    });
    progress.run_barrier_phase(3);
  }
}

// Arenas of the given size cannot be mapped.
void run_smaller_heap(const Worker& worker, size_t word_count) {
  check_status(tdm_map_heap(word_count * sizeof(uint64_t)), TDM_ERROR_OUT_OF_MEMORY);
  std::cerr << tdm_get_error_message() << '\n';
  wait_barrier();
  run_sparse_heap(worker, 1 << 18);
}

void run_smaller_heap_beside_region(const Worker& worker, size_t word_count) {
  map_array<uint64_t>("words", 1 << 20);
  run_smaller_heap(worker, word_count);
}

// Halves arena_size from the given size until the heap can be mapped.
void run_heap_halving(const Worker& worker, size_t word_count) {
  while (word_count != 0 && tdm_map_heap(word_count * sizeof(uint64_t)) != TDM_OK) word_count /= 2;
  if (worker.get_rank() == 0) std::cout << (word_count >> 17) << " MiB" << std::endl;
  run_sparse_heap(worker, word_count);
}

void run_empty_allocations(const Worker& /*worker*/, size_t word_count) {
  map_heap(word_count * sizeof(uint64_t));
  std::array<void*, 2> addresses{};
  for (void*& address : addresses) check_status(tdm_allocate_memory(0, &address), TDM_OK);
  if (addresses[0] == addresses[1]) throw std::runtime_error("empty allocations are equal");
  for (void* address : addresses) free_memory(address);
  free_memory(allocate_array<uint64_t>(0).data());
}

}  // namespace
}  // namespace tidemark

int main(int /*argc*/, char** argv) try {
  using namespace tidemark;
  const std::map<std::string, void (*)(const Worker&, size_t)> scenarios{
      {"local_stages", run_repeated_stages<1>},
      {"remote_stages", run_repeated_stages<0>},
      {"logged_local_stages", run_repeated_stages<1, 1024>},
      {"logged_remote_stages", run_repeated_stages<0, 1024>},
      {"rotating_strips", run_rotating_strips},
      {"late_fault", run_late_fault},
      {"private_array", run_private_array},
      {"heap_halving", run_heap_halving},
      {"steps", run_steps},
      {"replay_beside_writers", run_replay_beside_writers},
      {"single_reader", run_single_reader},
      {"columns", run_columns},
      {"single_writer", run_single_writer},
      {"sparse_heap", run_sparse_heap},
      {"full_heap", run_full_heap},
      {"large_allocation", run_large_allocation},
      {"smaller_heap", run_smaller_heap},
      {"smaller_heap_beside_region", run_smaller_heap_beside_region},
      {"empty_allocations", run_empty_allocations}};
  const std::string scenario = argv[1];
  const std::set<std::string> restartable_scenarios{"steps", "rotating_strips", "large_allocation"};
  Worker worker(restartable_scenarios.contains(scenario) ? TDM_RESTARTABLE : 0);
  scenarios.at(scenario)(worker, (std::stoull(argv[2]) << 20) / sizeof(uint64_t));
  worker.finalize();
  if (worker.get_rank() == 0) std::cout << "passed" << std::endl;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
