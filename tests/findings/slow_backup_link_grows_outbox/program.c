/* Usage: program FLAG_DIRECTORY UPDATE_COUNT. Rank 0 rewrites a table of 192 KiB under a lock
 * UPDATE_COUNT times. The table's home is shard 2. The other ranks wait at a barrier, and then
 * compare the table with its last version. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kPartWordCount = 256 * 1024 / 8, kTableWordCount = 192 * 1024 / 8, kHomeRank = 2 };

static uint64_t compute_word(uint64_t version, uint64_t index) {
  uint64_t word = (version * kTableWordCount + index + 1) * 0x9e3779b97f4a7c15;
  return (word ^ word >> 29) * 0xbf58476d1ce4e5b9;
}

static void wait_for_flag(const char* directory, const char* name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", directory, name);
  while (access(path, F_OK) != 0) usleep(10000);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const uint64_t update_count = strtoull(arguments[2], NULL, 10);
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  uint64_t* region = NULL;
  tdm_map_region("table", (size_t)tdm_get_worker_count() * kPartWordCount * 8, (void**)&region);
  uint64_t* table = region + kHomeRank * kPartWordCount;
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    for (uint64_t version = 1; version <= update_count; ++version) {
      tdm_acquire_lock(0);
      for (uint64_t index = 0; index < kTableWordCount; ++index)
        table[index] = compute_word(version, index);
      tdm_release_lock(0);
      if (version != 1) continue;
      sleep(1);
      puts("ready");
      wait_for_flag(arguments[1], "start");
    }
    puts("released");
    wait_for_flag(arguments[1], "verify");
  }
  tdm_wait_barrier();
  uint64_t mismatch_count = 0;
  for (uint64_t index = 0; index < kTableWordCount; ++index)
    mismatch_count += table[index] != compute_word(update_count, index);
  printf("rank %d: %llu wrong words\n", tdm_get_rank(), (unsigned long long)mismatch_count);
  tdm_finalize_worker();
  return 0;
}
