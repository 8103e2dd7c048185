/* Each rank appends one segment to a shared list. Under a lock it takes the next index, and creates
 * the region of that name with its own size. The program is race-free.
 * Usage: named_segments DIRECTORY. The files only select the schedule, and carry no data. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/random.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

struct SegmentList {
  long count, sizes[16];
};

static long* map_segment(long index, long element_count) {
  char name[32];
  void* address;
  snprintf(name, sizeof name, "segment-%ld", index);
  tdm_map_region(name, element_count * sizeof(long), &address);
  return address;
}

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(20000);
}

int main(int argc, char** argv) {
  if (argc != 2 || chdir(argv[1]) != 0) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  struct SegmentList* list;
  tdm_map_region("list", sizeof *list, (void**)&list);
  tdm_wait_barrier();
  if (rank != 1) wait_for_file("start_others");

  // A restarted rank must also ask for this region with the same size.
  unsigned short random_count = 0;
  if (getrandom(&random_count, sizeof random_count, 0) != sizeof random_count) return 2;
  map_segment(-1 - rank, 1L + random_count);

  const long element_count = 1000 * (rank + 1);
  tdm_acquire_lock(7);
  const long index = list->count++;
  list->sizes[index] = element_count;
  long* segment = map_segment(index, element_count);
  for (long element = 0; element < element_count; ++element) segment[element] = 1;
  if (rank == 1) wait_for_file("release_rank_1");
  tdm_release_lock(7);

  tdm_wait_barrier();
  long sum = 0;
  for (long other = 0; rank == 0 && other < list->count; ++other) {
    segment = map_segment(other, list->sizes[other]);
    for (long element = 0; element < list->sizes[other]; ++element) sum += segment[element];
  }
  if (rank == 0) printf("sum %ld\n", sum);
  tdm_finalize_worker();
  return 0;
}
