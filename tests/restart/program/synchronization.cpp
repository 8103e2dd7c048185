// Programs that use condition variables, the heap and short-lived regions.
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <string>

#include "scenarios.h"

namespace tidemark::test {
namespace {

constexpr size_t kWordsPerPage = 512;

void create_file(const char* path) { std::fclose(std::fopen(path, "w")); }

void wait_for_file(const char* path) {
  while (::access(path, F_OK) != 0) ::usleep(1000);
}

}  // namespace

// Rank 0 and rank 1 alternate in passing a heap block to each other. There is no barrier.
void run_message_queue() {
  struct Mailbox {
    uint64_t message_count;
    uint64_t* message;
  };
  constexpr uint64_t kMessageCount = 24;
  tdm_map_heap(size_t{1} << 20);
  Mailbox& mailbox = *map_elements<Mailbox>("mailbox", 1);
  uint64_t checksum = 1;
  for (uint64_t index = tdm_get_rank(); tdm_get_rank() < 2 && index < kMessageCount; index += 2) {
    tdm_acquire_lock(1);
    while (mailbox.message_count != index) tdm_wait_condition(1, 1, TDM_NO_TIMEOUT);
    pass_kill_point();
    if (mailbox.message != nullptr) checksum = 31 * checksum + *mailbox.message;
    tdm_free_memory(mailbox.message);
    tdm_allocate_memory(sizeof checksum, reinterpret_cast<void**>(&mailbox.message));
    *mailbox.message = checksum + index;
    ++mailbox.message_count;
    // The order of these lines depends on the lock.
    std::FILE* file = std::fopen("messages", "a");
    std::fprintf(file, "%" PRIu64 " %" PRIu64 "\n", index, checksum);
    std::fclose(file);
    pass_kill_point();
    tdm_broadcast_condition(1);
    tdm_release_lock(1);
    pass_kill_point();
  }
  std::printf("rank %d checksum %" PRIu64 "\n", tdm_get_rank(), checksum);
}

void print_restart_counts() {
  for (int step = 0; step < 4; ++step) {
    if (tdm_get_rank() == 1) std::printf("before %d\n", tdm_get_restart_count());
    pass_kill_point();
    if (tdm_get_rank() == 1) std::printf("after %d\n", tdm_get_restart_count());
    tdm_wait_barrier();
  }
}

void print_timeout_counts() {
  if (tdm_get_rank() == 0) tdm_acquire_lock(1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    wait_for_file("timed-out");
    tdm_release_lock(1);
  } else if (tdm_get_rank() == 1) {
    for (int count = 1; tdm_try_acquire_lock(1, 1) == TDM_TIMED_OUT; ++count) {
      if (count > 3) continue;
      std::printf("timeout %d\n", count);
      if (count == 3) create_file("timed-out");
      pass_kill_point();
    }
    std::printf("acquired\n");
    pass_kill_point();
    tdm_release_lock(1);
  }
  tdm_wait_barrier();
  pass_kill_point();
}

void refetch_changed_page() {
  constexpr size_t kTablePageCount = 24576;
  auto* const words = map_elements<volatile uint64_t>("words", 2);
  auto* const table = map_elements<volatile uint64_t>("table", kTablePageCount * kWordsPerPage);
  if (tdm_get_rank() == 0) {
    wait_for_file("opened");
    tdm_acquire_lock(0);
    words[0] = 7;
    tdm_release_lock(0);
    create_file("changed");
  } else if (tdm_get_rank() == 1) {
    // The acquire finds the page unchanged, so the reads of the table can evict it.
    words[1] = 0;
    tdm_acquire_lock(1);
    create_file("opened");
    wait_for_file("changed");
    uint64_t sum = 5;
    for (size_t page = 0; page < kTablePageCount; ++page) sum += table[page * kWordsPerPage];
    words[1] = sum;
    tdm_release_lock(1);
    pass_kill_point();
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) std::printf("%" PRIu64 " %" PRIu64 "\n", words[0], words[1]);
}

void reread_table() {
  constexpr size_t kPageCount = 12288;
  auto* const table = map_elements<uint64_t>("table", kPageCount * kWordsPerPage);
  const size_t part_size = kPageCount / tdm_get_worker_count();
  for (size_t index = 0; index < part_size; ++index) {
    table[(tdm_get_rank() * part_size + index) * kWordsPerPage] = 1;
    if (index % 512 == 511) tdm_wait_barrier();
  }
  for (int round = 0; round < 6; ++round) {
    if (tdm_get_rank() == 0) table[0] = round / 2;
    tdm_wait_barrier();
    uint64_t sum = 0;
    for (size_t page = 0; tdm_get_rank() == 1 && page < kPageCount; ++page) {
      sum += table[page * kWordsPerPage];
    }
    if (tdm_get_rank() == 1) std::printf("%" PRIu64 " ", sum - (kPageCount - 1));
    tdm_wait_barrier();
  }
  pass_kill_point();
}

void run_region_cycles() {
  const size_t count = tdm_get_worker_count();
  const size_t rank = tdm_get_rank();
  uint64_t checksum = rank;
  for (uint64_t cycle = 0; cycle < 10; ++cycle) {
    const std::string name = "cycle" + std::to_string(cycle % 2);
    auto* values = map_elements<uint64_t>(name.c_str(), count);
    values[rank] += checksum + cycle;
    pass_kill_point();
    tdm_wait_barrier();
    checksum = 31 * checksum + values[(rank + 1) % count];
    tdm_free_region(name.c_str());
    pass_kill_point();
    tdm_wait_barrier();
  }
  std::printf("rank %zu checksum %" PRIu64 "\n", rank, checksum);
}

}  // namespace tidemark::test
