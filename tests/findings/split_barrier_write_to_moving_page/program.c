/* Usage: program DIRECTORY. A race-free program for 8 ranks, with an array of records of 4 KiB.
   Ranks 1 and 5 write the identifiers in one eighth of the array each. Rank 6 arrives at the
   barrier first, and fills the samples of rank 5's records with random numbers before it completes
   the barrier. After the next barrier, every rank checks those records. The files in DIRECTORY only
   delay ranks. */
#include <stdint.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum { PART_RECORD_COUNT = 1024, SAMPLE_COUNT = 511 };

typedef struct {
  uint64_t identifier;
  uint64_t samples[SAMPLE_COUNT];
} Record;

static Record* map_part(int index) {
  void* address;
  tdm_map_region("records", 8 * PART_RECORD_COUNT * sizeof(Record), &address);
  return (Record*)address + index * PART_RECORD_COUNT;
}

static uint64_t compute_sample(int record, int sample) {
  uint64_t value = 1 + record * SAMPLE_COUNT + sample;
  for (int round = 0; round < 3; ++round) value = (value ^ value >> 29) * 0x9e3779b97f4a7c15;
  return value;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  Record* records = rank == 6 ? map_part(6) : NULL;
  tdm_wait_barrier();
  if (rank == 1) wait_for_flag_file(arguments[1], "start", 5000);
  if (rank == 1 || rank == 5) {
    records = map_part(rank + 1);
    for (int index = 0; index < PART_RECORD_COUNT; ++index)
      records[index].identifier = 1000 + index;
  }
  if (rank != 1) printf("rank %d arrives\n", rank);
  if (rank == 6) {
    tdm_arrive_at_barrier();
    wait_for_flag_file(arguments[1], "write", 5000);
    for (int index = 0; index < PART_RECORD_COUNT; ++index) {
      for (int sample = 0; sample < SAMPLE_COUNT; ++sample)
        records[index].samples[sample] = compute_sample(index, sample);
    }
    tdm_complete_barrier();
  } else {
    tdm_wait_barrier();
  }
  tdm_wait_barrier();
  records = map_part(6);
  int wrong_count = 0, first_index = 0;
  for (int index = PART_RECORD_COUNT - 1; index >= 0; --index) {
    int is_wrong = records[index].identifier != 1000u + index;
    for (int sample = 0; sample < SAMPLE_COUNT; ++sample)
      is_wrong |= records[index].samples[sample] != compute_sample(index, sample);
    if (is_wrong) ++wrong_count, first_index = index;
  }
  if (wrong_count != 0) {
    printf(
        "MISMATCH: rank %d reads %d wrong records; record %d has the identifier %lu, expected %d\n",
        rank, wrong_count, first_index, (unsigned long)records[first_index].identifier,
        1000 + first_index);
  }
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
