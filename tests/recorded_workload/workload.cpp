// A randomized Tidemark program that records each request and reply. See docs/design/testing.md.
// Usage: recorded_workload HISTORY_DIRECTORY [key=value ...]. Link with -no-pie.
#include "grids.h"

// A region lives for 3 steps: the ranks write it, read it, and one of them frees it.
void use_temporary_region() {
  const u64 generation = state.step / 3,
            stripe = 1 + compute_hash(12, generation) %
                             (generation % 4 ? get_option("region_stripe") : 70000);
  const u64 round_count = 1 + compute_hash(13, generation) % 6;
  const auto is_writer = [&](int other) { return compute_hash(14, generation, other) % 4 != 0; };
  const bool is_freeing =
      state.step % 3 == 2 && compute_hash(15, generation) % rank_count == (u64)rank;
  if (state.step % 3 == 0 ? !is_writer(rank) : !is_freeing && draw_random(3) == 0) return;
  u8* region = map_region("temporary", stripe * rank_count * round_count);
  for (u64 round = 0; round < round_count; ++round) {
    for (int other = 0; other < rank_count; ++other) {
      u8* address = region + (round * rank_count + other) * stripe;
      if (state.step % 3 != 0) {
        verify_bytes("region", address, stripe, other, is_writer(other) ? generation + 1 : 0);
      } else if (other == rank) {
        verify_bytes("new_region", address, stripe, other, 0);
        write_bytes(address, stripe, other, generation + 1);
      }
    }
  }
  if (is_freeing) check_status(tdm_free_region("temporary"), "free_region");
}
// Commits the writes outside critical sections, so that a later release without writes is really
// empty.
void commit_private_writes() {
  acquire_lock(-2 - rank, (1ul << 34) + rank, get_option("timed") ? 0 : -1) ||
      acquire_lock(-2 - rank, (1ul << 34) + rank);
  release_lock(-2 - rank, (1ul << 34) + rank, true, state.operation + 1);
}
void record_reductions() {
  for (unsigned slot : {0, 1, 2, 1023}) {
    double results[3];
    for (int operation = 0; operation < 3; ++operation) {
      check_status(tdm_get_reduction(slot, (tdm_reduction)operation, &results[operation]),
                   "get_reduction");
    }
    record_event(0, "reduction %lu %u %a %a %a", tdm_get_barrier_count(), slot, results[0],
                 results[1], results[2]);
  }
  double stop_request;
  tdm_get_reduction(500, TDM_MAXIMUM, &stop_request);
  if (stop_request > 0 && state.stop_step == 0) state.stop_step = state.step;
}
void finish_barrier(int status, u64 start) {
  if (status == TDM_ERROR_WORKER_LOST && get_option("plain"))
    state.has_lost_worker = 1;
  else
    check_status(status, "barrier");
  record_event(start, "passed %lu %d", tdm_get_barrier_count(), status);
}
void expect_rejection(int status, const char* name) {
  record_event(0, "misuse %s %d", name, status);
}
void make_invalid_calls() {
  void* address;
  const size_t extents[] = {4, 6};
  const tdm_array_type type{TDM_REAL, 8, 2, extents, 0};
  check_status(tdm_map_array("typed", &type, &address), "map_array");
  expect_rejection(tdm_map_region("beacons", 8192, &address), "other_size");
  expect_rejection(tdm_release_lock(1ul << 35), "release_unheld");
  expect_rejection(tdm_wait_condition(1, 1ul << 35, 0), "wait_unheld");
  expect_rejection(tdm_complete_barrier(), "complete_without_arrival");
  expect_rejection(tdm_free_region("absent"), "free_unmapped");
  expect_rejection(tdm_free_memory(beacons + 64), "free_foreign_address");
  expect_rejection(tdm_contribute_value(TDM_REDUCTION_SLOT_COUNT, TDM_SUM, 1), "slot");
  expect_rejection(tdm_try_acquire_lock(1, -2), "timeout");
}
size_t get_span_object(u64 step) { return lock_count + step % kSpanLockCount; }
bool has_span_lock_in_step(u64 step) {
  return get_option("span") && compute_hash(16, step) % 4 == 0;
}

int main(int argc, char** argv) {
  for (int index = 2; index < argc; ++index) {
    char* separator = strchr(argv[index], '=');
    options.at(std::string(argv[index], separator)) = atol(separator + 1);
  }
  seed = get_option("seed");
  row_count = get_option("grid_rows");
  row_size = get_option("grid_row_bytes");
  const bool is_restartable = get_option("restartable");
  const int init_status =
      tdm_init_worker(TDM_RETURN_ERRORS | (is_restartable ? TDM_RESTARTABLE : 0));
  rank = tdm_get_rank();
  rank_count = tdm_get_worker_count();
  snprintf(history_path, sizeof history_path, "%s/rank-%d.log", argv[1], rank);
  check_status(init_status, "init_worker");
  if (is_restartable) {
    void* address;
    check_status(tdm_map_region("states", 4096 * rank_count, &address), "map_region");
    saved_state = (RankState*)((u8*)address + 4096 * rank);
    state = *saved_state;
  }
  record_event(0, "init %lu", tdm_get_barrier_count());
  if (get_option("output"))
    append_descriptor =
        open((std::string(argv[1]) + "/appends.txt").c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  create_objects();
  publications = map_region("publications", 3 * kMaxPublicationCount * rank_count * 1237);
  beacons = map_region("beacons", 4096);
  coordination = (Coordination*)(beacons + 1024);
  for (int index = 0; index < 2 && row_count != 0; ++index)
    grids[index] = map_region(index ? "grid1" : "grid0", row_count * row_size);
  if (get_option("heap")) check_status(tdm_map_heap(get_option("arena_kib") * 1024), "map_heap");
  timespec start_time, now;
  clock_gettime(CLOCK_MONOTONIC, &start_time);

  enum : u64 { kReductions, kSpanRelease, kRegion, kGrid, kFirstTransaction };
  bool holds_span_lock = false;
  while (state.stop_step == 0 || state.step <= state.stop_step) {
    const u64 step = state.step, hash = compute_hash(17, step, rank);
    const u64 transaction_count =
        compute_hash(18, step) % 5 == 0 ? 0 : hash % (2 * get_option("operations") + 1);
    const u64 first_condition = kFirstTransaction + transaction_count,
              last_operation = first_condition + 3;
    const bool is_final_step = state.stop_step != 0;
    // The threads of an asynchronous update start again after a restart, which is harmless.
    if (get_option("async") && state.operation > kGrid) start_grid_update();
    for (; state.operation < last_operation; ++state.operation) {
      random_index = 0;
      if (state.operation == kReductions) {
        record_reductions();
      } else if (state.operation == kSpanRelease) {
        const size_t index = get_span_object(step - 1);
        if (holds_span_lock) {
          write_object(index, read_object(index) + 1);
          release_lock(index, objects[index].lock_id, true, state.operation + 1);
          holds_span_lock = false;
        } else if (step > 0 && has_span_lock_in_step(step - 1) && hash % 2) {
          run_transaction({index}, true);
        }
      } else if (state.operation == kRegion) {
        if (get_option("regions") && !get_option("plain")) use_temporary_region();
      } else if (state.operation == kGrid) {
        start_grid_update();
        if (hash % 3 == 0) contribute_values();
        if (hash % 7 == 0) commit_private_writes();
        // A later commit without writes would otherwise commit these writes, and not the position.
        else if (is_restartable) {
          record_event(0, "position");
          state.operation++;
          *saved_state = state;
          state.operation--;
        }
      } else if (state.operation < first_condition) {
        std::vector<size_t> indices{draw_object()};
        while (indices.size() < 4 && draw_random(4) == 0) indices.push_back(draw_object());
        run_transaction(indices, true);
        if (get_option("racy") && draw_random(3) == 0) read_beacon();
      } else if (get_option("conditions") && !get_option("plain") &&
                 compute_hash(19, step) % 4 == 0) {
        run_condition_part(state.operation - first_condition);
      }
    }
    random_index = 0;
    join_threads();
    record_note(0, "compared %lu", compared_byte_count);
    if (has_mismatch) {
      fprintf(stderr, "rank %d read unexpected bytes in step %lu\n", rank, step);
      _exit(5);
    }
    if (rank == 0 || get_option("plain")) {
      clock_gettime(CLOCK_MONOTONIC, &now);
      const bool is_stop_requested = access((std::string(argv[1]) + "/stop").c_str(), F_OK) == 0;
      if (is_stop_requested || now.tv_sec - start_time.tv_sec > get_option("seconds") ||
          (long)step >= get_option("steps")) {
        tdm_contribute_value(500, TDM_MAXIMUM, 1);
      }
    }
    if (has_span_lock_in_step(step) && !is_final_step && state.stop_step == 0 &&
        compute_hash(20, step) % rank_count == (u64)rank) {
      const size_t index = get_span_object(step);
      holds_span_lock = acquire_lock(index, objects[index].lock_id);
      write_object(index, read_object(index) + 1);
    }
    if (draw_random(4) == 0) free_allocation(removed_allocation);
    if (get_option("misuse") && draw_random(8) == 0) make_invalid_calls();
    const bool is_split = get_option("split") && draw_random(3) == 0;
    begin_commit("barrier", -1, is_restartable || holds_span_lock || hash % 4 == 0, step + 1, 0);
    const u64 start = read_real_clock();
    state.step++;
    state.operation = state.publication_count = 0;
    if (is_split) {
      check_status(tdm_arrive_at_barrier(), "arrive_at_barrier");
      record_event(start, "arrived");
      if (!is_restartable) {
        publish_data();
        if (draw_random(2)) contribute_values();
        if (draw_random(2)) free_allocation(removed_allocation);
        if (get_option("heap") && removed_allocation.address == 0 && draw_random(2))
          removed_allocation = create_allocation();
        if (get_option("misuse") && draw_random(8) == 0)
          expect_rejection(tdm_acquire_lock(5), "acquire_in_barrier");
      }
      if (draw_random(4) == 0) usleep(draw_random(2000));
      if (get_option("racy")) read_beacon();
      finish_barrier(call_on_any_thread(tdm_complete_barrier), start);
    } else {
      finish_barrier(call_on_any_thread(tdm_wait_barrier), start);
    }
  }
  // Each rank reads the final state of all objects.
  if (holds_span_lock)
    release_lock(get_span_object(state.step - 1), objects[get_span_object(state.step - 1)].lock_id,
                 false, 0);
  record_event(0, "final");
  for (size_t index = 0; index < objects.size(); ++index) read_object(index);
  if (get_option("final_reduction")) tdm_contribute_value(7, TDM_SUM, 1);
  const int status = tdm_finalize_worker();
  if (status != TDM_ERROR_WORKER_LOST || !get_option("plain")) check_status(status, "finalize");
  double sum;
  tdm_get_reduction(7, TDM_SUM, &sum);
  if (get_option("final_reduction") && status == TDM_OK) record_event(0, "final_sum %g", sum);
  record_event(0, "done");
  return has_mismatch ? 5 : 0;
}
