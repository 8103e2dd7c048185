// The options, the record of events, and the contents of shared bytes.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <thread>
#include <vector>

using u64 = unsigned long;
using u8 = unsigned char;
constexpr int kMaxRankCount = 32, kMaxPublicationCount = 64, kSpanLockCount = 4, kMailboxCount = 3;
constexpr u8 kUncommittedByte = 0xEE;

std::map<std::string, long> options = {{"seed", 1},
                                       {"steps", 1000000},
                                       {"seconds", 10},
                                       {"operations", 12},
                                       {"restartable", 0},
                                       {"plain", 0},
                                       {"locks", 40},
                                       {"hot_percent", 60},
                                       {"grid_rows", 96},
                                       {"grid_row_bytes", 6000},
                                       {"layout", -1},
                                       {"layout_period", 9},
                                       {"threads", 1},
                                       {"async", 0},
                                       {"heap", 1},
                                       {"arena_kib", 256},
                                       {"regions", 1},
                                       {"conditions", 1},
                                       {"output", 1},
                                       {"large_cells", 0},
                                       {"large_stride", 4099},
                                       {"split", 1},
                                       {"timed", 1},
                                       {"racy", 1},
                                       {"reductions", 1},
                                       {"sparse", 0},
                                       {"publications", 1},
                                       {"span", 1},
                                       {"halo", 0},
                                       {"defect", 0},
                                       {"region_stripe", 700},
                                       {"misuse", 1},
                                       {"equal_appends", 0},
                                       {"large_cell_bytes", 2049},
                                       {"other_thread", 0},
                                       {"final_reduction", 1}};
long get_option(const char* name) { return options.at(name); }

u64 mix_bits(u64 x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
u64 seed;
u64 compute_hash(u64 a, u64 b = 0, u64 c = 0, u64 d = 0) {
  return mix_bits(mix_bits(mix_bits(mix_bits(seed + 0x9e3779b97f4a7c15 * (a + 1)) + b) + c) + d);
}

// The record. Inline system calls bypass the input log, so recording changes no protocol decision.
long call_kernel(long number, long a = 0, long b = 0, long c = 0) {
  long result;
  asm volatile("syscall"
               : "=a"(result)
               : "a"(number), "D"(a), "S"(b), "d"(c)
               : "rcx", "r11", "memory");
  return result;
}
u64 read_real_clock() {
  timespec time;
  call_kernel(SYS_clock_gettime, CLOCK_MONOTONIC, (long)&time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}
struct RankState {
  u64 step, operation, event_hash, beacon, publication_count, allocation_count, stop_step,
      has_lost_worker;
  u64 known[kMaxRankCount];  // step * kMaxPublicationCount + count, of each rank's publications.
} state;
int rank, rank_count;
char history_path[512];
std::atomic<bool> has_mismatch;

void append_line(const char* line, size_t size) {
  const long descriptor =
      call_kernel(SYS_open, (long)history_path, O_WRONLY | O_APPEND | O_CREAT, 0600);
  call_kernel(SYS_write, descriptor, (long)line, size);
  call_kernel(SYS_close, descriptor);
}
// Events of a rank form a hash chain. Notes are outside it, and may differ in a replay.
void write_record(bool is_event, u64 start_time, const char* format, va_list arguments) {
  char text[700], line[900];
  vsnprintf(text, sizeof text, format, arguments);
  u64 previous = state.event_hash, hash = 0;
  if (is_event) {
    hash = compute_hash(previous, state.step, state.operation, rank);
    for (const char* c = text; *c; ++c) hash = (hash ^ *c) * 0x100000001b3;
    state.event_hash = hash = mix_bits(hash);
  }
  const u64 now = read_real_clock();
  append_line(line, snprintf(line, sizeof line, "%ld %lx %lx %lu %lu %lu %lu %s\n",
                             call_kernel(SYS_getpid), previous, hash, start_time ? start_time : now,
                             now, state.step, state.operation, text));
}
__attribute__((format(printf, 2, 3))) void record_event(u64 start_time, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  write_record(true, start_time, format, arguments);
  va_end(arguments);
}
__attribute__((format(printf, 2, 3))) void record_note(u64 start_time, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  write_record(false, start_time, format, arguments);
  va_end(arguments);
}
void check_status(int status, const char* call) {
  if (status >= 0) return;
  if (status == TDM_ERROR_UNAVAILABLE)
    record_note(0, "after_unavailable %d", tdm_acquire_lock(1ul << 36));
  record_note(0, "error %d %s %s", status, call, tdm_get_error_message());
  fprintf(stderr, "rank %d: %s: status %d: %s\n", rank, call, status, tdm_get_error_message());
  _exit(status == TDM_ERROR_UNAVAILABLE ? 4 : 3);
}
u8* map_region(const char* name, size_t size) {
  void* address;
  const u64 start = read_real_clock();
  check_status(tdm_map_region(name, size, &address), "map_region");
  record_event(start, "map %s %lu %zu", name, (u64)address, size);
  return (u8*)address;
}

// Data. Each byte is a function of its location and of the version that wrote it last.
u64 compute_word(u64 key, u64 version, u64 word_index) {
  if (version == 0) return 0;
  switch (key % 4) {
    case 0:
      return compute_hash(key, version, word_index);
    case 1:
      return compute_hash(key, version, word_index) & 0x0101010101010101;  // Values recur.
    case 2:
      return version * 3 + word_index;
    default:
      break;
  }
  const double value = 100 + 0.37 * version + 1e-3 * word_index + 1e-9 * word_index * word_index;
  u64 word;
  memcpy(&word, &value, 8);
  return word;
}
// Writes or compares `size` bytes. Words are aligned in memory, so a range may end inside one.
template <class WordFunction>
long access_bytes(u8* address, size_t size, bool is_write, WordFunction get_word) {
  for (size_t offset = 0; offset < size;) {
    const size_t shift = (u64)(address + offset) % 8, count = std::min(8 - shift, size - offset);
    const u64 word = get_word((u64)(address + offset) / 8);
    if (is_write) {
      memcpy(address + offset, (const u8*)&word + shift, count);
    } else if (memcmp(address + offset, (const u8*)&word + shift, count) != 0) {
      return offset;
    }
    offset += count;
  }
  return -1;
}
void write_bytes(u8* address, size_t size, u64 key, u64 version) {
  access_bytes(address, size, true,
               [&](u64 index) { return compute_word(key, version, index % 1000003); });
}
u64 compared_byte_count;
void verify_bytes(const char* kind, u8* address, size_t size, u64 key, u64 version) {
  const auto compare = [&](u64 candidate) {
    return access_bytes(address, size, false,
                        [&](u64 index) { return compute_word(key, candidate, index % 1000003); });
  };
  compared_byte_count += size;
  const long offset = compare(version);
  if (offset < 0) return;
  long actual_version = -1;
  for (u64 candidate = version > 300 ? version - 300 : 0; candidate < version + 20; ++candidate) {
    if (compare(candidate) < 0) actual_version = candidate;
  }
  record_note(
      0,
      "mismatch %s address=%p size=%zu offset=%ld key=%lu expected_version=%lu actual_version=%ld",
      kind, address, size, offset, key, version, actual_version);
  has_mismatch = true;
}
