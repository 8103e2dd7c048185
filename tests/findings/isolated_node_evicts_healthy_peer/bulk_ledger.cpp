// Fault workload with bulk multi-writer commits. Usage: bulk_ledger HISTORY_DIRECTORY [KEY=VALUE
// ...]
//
// Every shared byte is a function of a tag (a transaction ID or a step) and of its offset, so a
// reader can verify that a commit is present entirely or not at all. Each process appends its
// requests, its results and any mismatch to its own JSON-lines file, which ledger_checker.py checks
// against P1 to P5.
#include <fcntl.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

using u64 = unsigned long;
constexpr u64 kPageSize = 4096, kMaxWorkerCount = 32, kSegmentCount = 16, kGridCount = 3,
              kRegionLifetime = 4;
constexpr u64 kGoldenRatio = 0x9e3779b97f4a7c15, kValueBits = 0x7878787878787878,
              kOffsetBits = 0x0707070707070707;
// No committed byte of a payload or mailbox has bit 7 set.
constexpr unsigned char kUncommittedByte = 0xff;
constexpr u64 kUncommittedTag = ~0ul;
enum Phase { kWriteGrid, kReadBarrierResults, kUpdateRegions, kFirstTransaction };
enum ReductionSlot { kStepSlot, kTransactionSlot, kStopSlot };

// Logical page p is at physical page p * page_stride. A smooth array suits delta records.
struct SharedArray {
  const char* name;
  unsigned char* address;
  u64 size, page_stride = 1;
  bool is_smooth = false;
};
// Chunk i belongs to owner i % owner_count.
struct Ownership {
  u64 chunk_size, owner_count, owner;
};
// The latest transaction of one rank that happens before the holder of this entry.
struct ClockEntry {
  u64 transaction, step, index;
};
struct LockObject {
  u64 version, transaction, segment_transactions[kSegmentCount], allocation_size;
  unsigned char* allocation;
  ClockEntry clock[kMaxWorkerCount];
};
struct RankState {
  u64 sequence, transaction, stop_step, arrivals[2];
  ClockEntry clock[kMaxWorkerCount];
};
struct GridUpdate {
  SharedArray grid;
  Ownership ownership;
  u64 step, segment_mask, segment_page_count, thread_count;
};
constexpr Ownership kAllBytes{1ul << 40, 1, 0};
constexpr u64 kAllSegments = (1ul << kSegmentCount) - 1;

std::map<std::string, u64> options{{"seed", 1},
                                   {"restartable", 1},
                                   {"lock_count", 3},
                                   {"transaction_count", 2},
                                   {"payload_size", 4 << 20},
                                   {"payload_chunk_size", 512},
                                   {"page_stride", 1},
                                   {"segment_page_count", 8},
                                   {"mailbox_size", 0},
                                   {"grid_size", 4 << 20},
                                   {"owner_period", 5},
                                   {"smooth", 0},
                                   {"region_size", 0},
                                   {"region_period", 2},
                                   {"allocation_size", 0},
                                   {"kernel", 0},
                                   {"split_barrier", 0},
                                   {"thread_count", 1},
                                   {"try_acquire", 0},
                                   {"max_sleep_us", 20000},
                                   {"min_chunk_size", 3},
                                   {"first_layout", 0},
                                   {"layout_count", 9},
                                   {"strided_reads", 0}};
std::string history_directory;
int history_descriptor, event_descriptor;
u64 rank, worker_count, mismatch_count, verified_size, written_size;
bool has_lost_worker;
std::mt19937_64 generator;
SharedArray payload, mailboxes, grids[kGridCount];
LockObject* lock_objects;
RankState* rank_states;
tdm_position* position;

u64 get_option(const char* name) { return options.at(name); }

u64 get_time() {
  timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000ul + now.tv_nsec;
}

u64 hash_value(u64 value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

u64 hash_step(u64 step, u64 salt) {
  return hash_value(hash_value(get_option("seed") * kGoldenRatio + salt) + step);
}

__attribute__((format(printf, 2, 3))) void write_record(const char* type, const char* format, ...) {
  char line[4096];
  int size = snprintf(line, sizeof line, "{\"type\":\"%s\",\"time\":%lu,", type, get_time());
  va_list arguments;
  va_start(arguments, format);
  size += vsnprintf(line + size, sizeof line - size, format, arguments);
  va_end(arguments);
  size += snprintf(line + size, sizeof line - size, "}\n");
  if (write(history_descriptor, line, size) != size) _exit(90);
}

// The driver times faults by these events. The FIFO is non-blocking, and drops events when it is
// full.
void publish_event(const char* name) {
  char line[64];
  const int size = snprintf(line, sizeof line, "%s %d %d\n", name, getpid(), getppid());
  [[maybe_unused]] const ssize_t result = write(event_descriptor, line, size);
}

std::string format_list(const std::vector<u64>& values) {
  std::string text = "[";
  for (const u64 value : values) text += (text.size() > 1 ? "," : "") + std::to_string(value);
  return text + "]";
}

tdm_status check_status(tdm_status status) {
  if (status == TDM_ERROR_WORKER_LOST && !get_option("restartable")) {
    has_lost_worker = true;
  } else if (status < 0) {
    fprintf(stderr, "bulk_ledger rank %lu: status %d: %s\n", rank, status, tdm_get_error_message());
    write_record("error", "\"status\":%d", status);
    _exit(40 - status);
  }
  return status;
}

void sleep_randomly() {
  if (const u64 max_sleep_us = get_option("max_sleep_us")) usleep(generator() % max_sleep_us);
}

void* map_region(const std::string& name, u64 size) {
  void* address;
  check_status(tdm_map_region(name.c_str(), size, &address));
  return address;
}

SharedArray map_array(const char* kind, const std::string& name, u64 size, u64 page_stride,
                      bool is_smooth) {
  if (size == 0) return {kind, nullptr, 0};
  const u64 page_count = (size + kPageSize - 1) / kPageSize;
  return {kind, static_cast<unsigned char*>(map_region(name, page_count * page_stride * kPageSize)),
          size, page_stride, is_smooth};
}

u64 compute_word(bool is_smooth, u64 tag, u64 word_index) {
  if (tag == 0 || tag == kUncommittedTag) return tag;
  if (is_smooth) return tag * 1000003 + word_index * 3;
  return (hash_value(tag + word_index * kGoldenRatio) & kValueBits) |
         (word_index * kGoldenRatio >> 3 & kOffsetBits);
}

u64 get_segment(u64 page, u64 segment_page_count) {
  return hash_value(page / segment_page_count + 1) % kSegmentCount;
}

// Calls visit(address, expected, size, offset) for each range of `ownership` in the logical pages
// [first_page, end_page) for which get_tag(page, &tag) returns true.
template <class TagGetter, class Visitor>
void visit_ranges(const SharedArray& array, Ownership ownership, u64 first_page, u64 end_page,
                  TagGetter get_tag, Visitor visit) {
  u64 words[kPageSize / 8];
  for (u64 page = first_page, tag; page < end_page && page * kPageSize < array.size; ++page) {
    const u64 page_begin = page * kPageSize,
              page_end = std::min(page_begin + kPageSize, array.size);
    u64 chunk = page_begin / ownership.chunk_size;
    chunk += (ownership.owner + ownership.owner_count - chunk % ownership.owner_count) %
             ownership.owner_count;
    if (chunk * ownership.chunk_size >= page_end || !get_tag(page, &tag)) continue;
    for (u64 index = 0; index < kPageSize / 8; ++index)
      words[index] = compute_word(array.is_smooth, tag, page_begin / 8 + index);
    for (; chunk * ownership.chunk_size < page_end; chunk += ownership.owner_count) {
      const u64 begin = std::max(chunk * ownership.chunk_size, page_begin),
                end = std::min((chunk + 1) * ownership.chunk_size, page_end);
      visit(array.address + page * array.page_stride * kPageSize + (begin - page_begin),
            reinterpret_cast<unsigned char*>(words) + (begin - page_begin), end - begin, begin);
    }
  }
}

template <class TagGetter>
u64 write_pages(const SharedArray& array, Ownership ownership, TagGetter get_tag,
                u64 first_page = 0, u64 end_page = ~0ul) {
  u64 total_size = 0;
  visit_ranges(array, ownership, first_page, end_page, get_tag,
               [&](unsigned char* address, const unsigned char* expected, u64 size, u64) {
                 memcpy(address, expected, size);
                 total_size += size;
               });
  return total_size;
}

// Records one "mismatch" that names `promise` if any byte differs from its expected value.
template <class TagGetter>
void verify_pages(const char* promise, const SharedArray& array, Ownership ownership,
                  TagGetter get_tag, u64 first_page = 0, u64 end_page = ~0ul) {
  u64 error_count = 0, first_offset = 0, last_offset = 0, expected_value = 0, actual_value = 0,
      tag = 0;
  visit_ranges(array, ownership, first_page, end_page, get_tag,
               [&](unsigned char* address, const unsigned char* expected, u64 size, u64 offset) {
                 verified_size += size;
                 if (memcmp(address, expected, size) == 0) return;
                 for (u64 index = 0; index < size; ++index) {
                   if (address[index] == expected[index]) continue;
                   last_offset = offset + index;
                   if (error_count++ != 0) continue;
                   first_offset = last_offset;
                   memcpy(&expected_value, expected + index, std::min<u64>(8, size - index));
                   memcpy(&actual_value, address + index, std::min<u64>(8, size - index));
                 }
               });
  if (error_count == 0 || ++mismatch_count > 50) return;
  get_tag(first_offset / kPageSize, &tag);
  write_record("mismatch",
               "\"promise\":\"%s\",\"array\":\"%s\",\"step\":%lu,\"phase\":%lu,\"owner\":%lu,"
               "\"chunk_size\":%lu,\"byte_count\":%lu,"
               "\"first_offset\":%lu,\"last_offset\":%lu,\"tag\":%lu,\"expected\":\"%#lx\","
               "\"actual\":\"%#lx\"",
               promise, array.name, position->step, position->next_phase, ownership.owner,
               ownership.chunk_size, error_count, first_offset, last_offset, tag, expected_value,
               actual_value);
}

auto select_all_pages(u64 tag) {
  return [tag](u64, u64* result) {
    *result = tag;
    return true;
  };
}

// Selects the pages of the segments in `segment_mask`, whose tags are get_segment_tag(segment).
template <class SegmentTagGetter>
auto select_segments(u64 segment_mask, u64 segment_page_count, SegmentTagGetter get_segment_tag) {
  return [=](u64 page, u64* result) {
    const u64 segment = get_segment(page, segment_page_count);
    *result = get_segment_tag(segment);
    return (segment_mask >> segment & 1) != 0;
  };
}

// All segments, about half of them, or one, so that commits are on both sides of the 256 KiB
// threshold.
u64 choose_segment_mask(u64 random_value) {
  const u64 kind = random_value % 4;
  return kind < 2    ? kAllSegments
         : kind == 2 ? random_value >> 8 & kAllSegments
                     : 1ul << (random_value >> 8) % kSegmentCount;
}

// Row strips, column strips of several widths, or a single writer, with rotated owners. The first 5
// layouts share no page.
Ownership choose_ownership(u64 random_value, u64 size) {
  const u64 strip_size = (size + worker_count - 1) / worker_count;
  const u64 chunk_sizes[] = {strip_size, strip_size, strip_size, 9 * kPageSize, kPageSize,
                             5600,       800,        3,          size};
  return {
      std::max(chunk_sizes[get_option("first_layout") + random_value % get_option("layout_count")],
               get_option("min_chunk_size")),
      worker_count, (rank + (random_value >> 8)) % worker_count};
}

// Grids. Step s writes some segments of grid s % kGridCount with tag s + 1, and step s + 1 reads
// that grid.

u64 get_grid_segment_mask(u64 step) { return choose_segment_mask(hash_step(step, 1)); }

// Selects all segments of the grid of `step` as they are after that step, which may be negative.
auto select_grid_contents(long step, u64 segment_mask) {
  std::vector<u64> tags(kSegmentCount);
  for (u64 missing_mask = kAllSegments; step >= 0 && missing_mask != 0; step -= kGridCount) {
    const u64 written_mask = get_grid_segment_mask(step) & missing_mask;
    for (u64 segment = 0; segment < kSegmentCount; ++segment)
      if (written_mask >> segment & 1) tags[segment] = step + 1;
    missing_mask &= ~written_mask;
  }
  return select_segments(segment_mask, get_option("segment_page_count"),
                         [tags](u64 segment) { return tags[segment]; });
}

Ownership get_grid_ownership(u64 step) {
  return choose_ownership(hash_step(step / get_option("owner_period"), 2), get_option("grid_size"));
}

void apply_grid_update(const void* arguments) {
  const GridUpdate update = *static_cast<const GridUpdate*>(arguments);
  const u64 page_count = (update.grid.size / kPageSize + update.thread_count) / update.thread_count;
  const auto write_part = [&](u64 index) {
    write_pages(update.grid, update.ownership,
                select_segments(update.segment_mask, update.segment_page_count,
                                [&](u64) { return update.step + 1; }),
                index * page_count, (index + 1) * page_count);
  };
  std::vector<std::jthread> threads;
  for (u64 index = 1; index < update.thread_count; ++index) threads.emplace_back(write_part, index);
  write_part(0);
}

void write_grid() {
  const u64 step = position->step;
  const GridUpdate update{
      grids[step % kGridCount],    get_grid_ownership(step),         step,
      get_grid_segment_mask(step), get_option("segment_page_count"), get_option("thread_count")};
  // After a restart, this detects any part of an uncommitted execution of this phase.
  if (generator() % 2 || tdm_get_restart_count() > 0) {
    verify_pages("P4", update.grid, update.ownership,
                 select_grid_contents(long(step) - long(kGridCount), kAllSegments));
  }
  publish_event("write");
  if (get_option("kernel"))
    check_status(tdm_run_kernel(apply_grid_update, &update, sizeof update));
  else
    apply_grid_update(&update);
}

// One rank per step verifies the whole grid, and the others a part that changes every 8 steps. With
// strided_reads, each rank verifies the chunks of the next owner instead, so most pages stay holes
// in its address space.
void verify_grid(u64 step, bool is_complete) {
  const SharedArray& grid = grids[step % kGridCount];
  const u64 page_count = grid.size / kPageSize + 1,
            first_page = hash_step(step / 8, 100 + rank) % page_count;
  if (get_option("strided_reads") && !is_complete) {
    Ownership ownership = get_grid_ownership(step);
    ownership.owner = (ownership.owner + 1) % worker_count;
    return verify_pages("P2", grid, ownership, select_grid_contents(step, kAllSegments));
  }
  if (is_complete || step % worker_count == rank)
    return verify_pages("P2", grid, kAllBytes, select_grid_contents(step, kAllSegments));
  verify_pages("P2", grid, kAllBytes, select_grid_contents(step, kAllSegments), first_page,
               first_page + page_count / 8);
}

// Regions. One is mapped and first written at age 0, read at age 1, rewritten at age 2, and read
// and freed at age 3.

void update_region(u64 first_step, u64 age) {
  const u64 size = get_option("region_size") / (1 + hash_step(first_step, 3) % 2) +
                   hash_step(first_step, 4) % 2 * 1000;
  const std::string name = "temporary-" + std::to_string(first_step % kRegionLifetime);
  if (age == 0) publish_event("map");
  const SharedArray region = map_array("region", name, size, 1, get_option("smooth"));
  write_record("region", "\"first_step\":%lu,\"address\":%lu", first_step, u64(region.address));
  const u64 step = first_step + age;
  if (age % 2 == 0) {
    const Ownership ownership = choose_ownership(hash_step(step, 5 + age), size);
    if (generator() % 2 || tdm_get_restart_count() > 0)
      verify_pages("P4", region, ownership, select_all_pages(age == 0 ? 0 : first_step + 1));
    written_size += write_pages(region, ownership, select_all_pages(step + 1));
  } else if (step % worker_count == rank || generator() % 4 == 0) {
    verify_pages("P2", region, kAllBytes, select_all_pages(step));
    if (age + 1 == kRegionLifetime) check_status(tdm_free_region(name.c_str()));
  }
}

void update_regions() {
  for (u64 age = 0; age < kRegionLifetime && age <= position->step; ++age) {
    if ((position->step - age) % get_option("region_period") == 0)
      update_region(position->step - age, age);
  }
}

// Lock transactions. The payloads of all locks are interleaved, and so are the mailboxes of all
// ranks.

Ownership get_payload_ownership(u64 lock) {
  return {get_option("payload_chunk_size"), get_option("lock_count"), lock};
}

auto select_payload(const LockObject& object, u64 segment_mask) {
  return select_segments(segment_mask, get_option("segment_page_count"),
                         [&object](u64 segment) { return object.segment_transactions[segment]; });
}

// A mailbox is written outside any lock, once in two steps, so only happens-before makes it
// visible.
SharedArray get_mailbox(u64 step, u64 index) {
  const u64 size = get_option("mailbox_size") * worker_count;
  return {"mailbox",
          mailboxes.address + (step % 2 * get_option("transaction_count") + index) * size, size};
}

Ownership get_mailbox_ownership(u64 writer) {
  return {get_option("payload_chunk_size"), worker_count, writer};
}

SharedArray get_allocation(const LockObject& object) {
  return {"heap", object.allocation, object.allocation_size};
}

u64 get_sequence(u64 transaction) { return transaction & 0xffffffff; }

u64 begin_transaction() {
  RankState& state = rank_states[rank];
  return state.transaction =
             (rank + 1) << 48 | u64(tdm_get_restart_count()) << 32 | ++state.sequence;
}

void read_lock_object(const char* type, u64 lock, int status, u64 invoke_time, u64 segment_mask) {
  const LockObject& object = lock_objects[lock];
  write_record(
      type,
      "\"lock\":%lu,\"status\":%d,\"invoke_time\":%lu,\"version\":%lu,\"transaction\":%lu,"
      "\"segments\":%s",
      lock, status, invoke_time, object.version, object.transaction,
      format_list({object.segment_transactions, object.segment_transactions + kSegmentCount})
          .c_str());
  verify_pages("I2", payload, get_payload_ownership(lock), select_payload(object, segment_mask));
  verify_pages("I2", get_allocation(object), kAllBytes, select_all_pages(object.transaction));
}

void merge_clock(const LockObject& object) {
  for (u64 writer = 0; writer < worker_count; ++writer) {
    const ClockEntry entry = object.clock[writer];
    ClockEntry& known = rank_states[rank].clock[writer];
    if (get_sequence(entry.transaction) <= get_sequence(known.transaction)) continue;
    known = entry;
    if (entry.step != position->step || generator() % 2) continue;
    verify_pages("P2", get_mailbox(entry.step, entry.index), get_mailbox_ownership(writer),
                 select_all_pages(entry.transaction));
  }
}

void acquire_lock(u64 lock) {
  u64 invoke_time;
  tdm_status status;
  do {
    invoke_time = get_time();
    status = check_status(get_option("try_acquire") && generator() % 2
                              ? tdm_try_acquire_lock(lock, generator() % 20)
                              : tdm_acquire_lock(lock));
  } while (status == TDM_TIMED_OUT);
  read_lock_object("acquire", lock, status, invoke_time,
                   status == TDM_OWNER_DIED ? kAllSegments : choose_segment_mask(generator()));
  merge_clock(lock_objects[lock]);
}

// Reads payload pages without a lock. Each byte must be zero or have the offset bits of a committed
// byte.
void read_without_lock() {
  const u64 page_count = payload.size / kPageSize;
  for (u64 index = 0; index < 16 && page_count != 0; ++index) {
    const u64 page = generator() % page_count;
    for (u64 offset = 0; offset < kPageSize; ++offset) {
      const unsigned value = static_cast<volatile unsigned char*>(
          payload.address)[page * payload.page_stride * kPageSize + offset];
      const unsigned offset_bits =
          compute_word(false, 1, (page * kPageSize + offset) / 8) >> offset % 8 * 8 & 7;
      if (value == 0 || (value & 0x87) == offset_bits) continue;
      return write_record("mismatch",
                          "\"promise\":\"%s\",\"array\":\"payload\",\"step\":%lu,\"first_offset\":%"
                          "lu,\"actual\":\"%#x\"",
                          value == kUncommittedByte ? "I1" : "P3", position->step,
                          page * kPageSize + offset, value);
    }
  }
}

void replace_allocation(LockObject& object) {
  if (get_option("allocation_size") == 0) return;
  check_status(tdm_free_memory(object.allocation));
  object.allocation_size = generator() % get_option("allocation_size");
  void* address;
  check_status(tdm_allocate_memory(object.allocation_size, &address));
  object.allocation = static_cast<unsigned char*>(address);
  written_size +=
      write_pages(get_allocation(object), kAllBytes, select_all_pages(object.transaction));
}

void run_transaction(u64 index) {
  read_without_lock();
  const u64 lock_count = get_option("lock_count"), transaction = begin_transaction();
  std::vector<u64> locks{generator() % lock_count}, scratch_masks;
  if (locks[0] + 1 < lock_count && generator() % 3 == 0)
    locks.push_back(locks[0] + 1 + generator() % (lock_count - locks[0] - 1));
  // An acquire stages these bytes, so the final values must supersede staged or prepared diffs.
  const SharedArray mailbox = get_mailbox(position->step, index);
  const bool is_mailbox_rewritten = generator() % 2;
  written_size +=
      write_pages(mailbox, get_mailbox_ownership(rank),
                  select_all_pages(is_mailbox_rewritten ? kUncommittedTag : transaction));
  for (const u64 lock : locks) {
    acquire_lock(lock);
    scratch_masks.push_back(generator() % 2 ? choose_segment_mask(generator()) : 0);
    write_pages(payload, get_payload_ownership(lock),
                select_segments(scratch_masks.back(), get_option("segment_page_count"),
                                [](u64) { return kUncommittedTag; }));
  }
  publish_event("write");
  if (generator() % 4 == 0) sleep_randomly();
  if (is_mailbox_rewritten)
    write_pages(mailbox, get_mailbox_ownership(rank), select_all_pages(transaction));
  rank_states[rank].clock[rank] = {transaction, position->step, index};
  std::string writes;
  for (u64 lock_index = 0; lock_index < locks.size(); ++lock_index) {
    LockObject& object = lock_objects[locks[lock_index]];
    const u64 segment_mask = choose_segment_mask(generator());
    ++object.version;
    object.transaction = transaction;
    std::copy_n(rank_states[rank].clock, worker_count, object.clock);
    for (u64 segment = 0; segment < kSegmentCount; ++segment)
      if (segment_mask >> segment & 1) object.segment_transactions[segment] = transaction;
    // The scratch segments outside `segment_mask` return to their previous values.
    written_size += write_pages(payload, get_payload_ownership(locks[lock_index]),
                                select_payload(object, segment_mask | scratch_masks[lock_index]));
    replace_allocation(object);
    writes += (writes.empty() ? "" : ",") +
              format_list({locks[lock_index], object.version, segment_mask});
  }
  check_status(tdm_contribute_value(kTransactionSlot, TDM_SUM, 1));
  if (generator() % 2) std::reverse(locks.begin(), locks.end());
  write_record("invoke", "\"transaction\":%lu,\"step\":%lu,\"writes\":[%s],\"written_size\":%lu",
               transaction, position->step, writes.c_str(), std::exchange(written_size, 0));
  publish_event("release");
  check_status(tdm_release_lock(locks[0]));
  write_record("acknowledge", "\"transaction\":%lu", transaction);
  publish_event("released");
  if (locks.size() > 1) check_status(tdm_release_lock(locks[1]));
}

// Steps.

template <class Action>
void run_phase(int64_t phase, Action action) {
  int should_run;
  check_status(tdm_begin_phase(position, phase, &should_run));
  if (!should_run) return;
  action();
  check_status(tdm_end_phase(position));
}

void read_barrier_results() {
  const u64 step = position->step;
  if (step == 0) return;
  double step_sum, transaction_count, stop_count;
  check_status(tdm_get_reduction(kStepSlot, TDM_SUM, &step_sum));
  check_status(tdm_get_reduction(kTransactionSlot, TDM_SUM, &transaction_count));
  check_status(tdm_get_reduction(kStopSlot, TDM_SUM, &stop_count));
  std::vector<u64> arrivals;
  arrivals.reserve(worker_count);
  for (u64 writer = 0; writer < worker_count; ++writer)
    arrivals.push_back(rank_states[writer].arrivals[(step - 1) % 2]);
  write_record("barrier",
               "\"step\":%lu,\"barrier_count\":%lu,\"has_lost_worker\":%d,\"step_sum\":%.0f,"
               "\"transaction_count\":%.0f,\"arrivals\":%s,\"verified_size\":%lu",
               step, tdm_get_barrier_count(), has_lost_worker, step_sum, transaction_count,
               format_list(arrivals).c_str(), std::exchange(verified_size, 0));
  if (stop_count > 0) rank_states[rank].stop_step = step;
  if (!has_lost_worker) verify_grid(step - 1, stop_count > 0);
}

void run_grid_phase() {
  run_phase(kWriteGrid, [] {
    if (!has_lost_worker) write_grid();
  });
}

// Returns whether the grid phase of the next step has run between the halves of the barrier.
bool finish_step() {
  const u64 step = position->step, transaction = begin_transaction();
  rank_states[rank].arrivals[step % 2] = transaction;
  check_status(tdm_contribute_value(kStepSlot, TDM_SUM, step * 100 + rank));
  if (access((history_directory + "/stop").c_str(), F_OK) == 0)
    check_status(tdm_contribute_value(kStopSlot, TDM_SUM, 1));
  if (step % worker_count == rank) sleep_randomly();
  check_status(tdm_advance_step(position));
  write_record("invoke", "\"transaction\":%lu,\"step\":%lu,\"writes\":[],\"written_size\":%lu",
               transaction, step, std::exchange(written_size, 0));
  publish_event("arrive");
  const bool is_split = get_option("split_barrier") && generator() % 2;
  check_status(is_split ? tdm_begin_split_barrier() : tdm_wait_barrier());
  write_record("acknowledge", "\"transaction\":%lu", transaction);
  if (is_split) {
    run_grid_phase();
    check_status(tdm_end_split_barrier());
  }
  publish_event("passed");
  return is_split;
}

// Stores the time of this process's latest file write, which shows whether an evicted process was
// fenced.
void write_liveness_times(const std::string& path) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT, 0644);
  for (u64 time = get_time(); pwrite(descriptor, &time, sizeof time, 0) == sizeof time;
       time = get_time())
    usleep(4000);
}

void parse_options(int argument_count, char** arguments) {
  for (int index = 2; index < argument_count; ++index) {
    char* separator = strchr(arguments[index], '=');
    if (separator == nullptr || !options.contains({arguments[index], separator})) {
      fprintf(stderr, "bulk_ledger: argument '%s' is not KEY=VALUE with a known KEY\n",
              arguments[index]);
      exit(2);
    }
    options[{arguments[index], separator}] = strtoul(separator + 1, nullptr, 0);
  }
}

void map_shared_state() {
  lock_objects = static_cast<LockObject*>(
      map_region("lock_objects", get_option("lock_count") * sizeof(LockObject)));
  rank_states =
      static_cast<RankState*>(map_region("rank_states", worker_count * sizeof(RankState)));
  payload =
      map_array("payload", "payload", get_option("payload_size"), get_option("page_stride"), false);
  mailboxes = map_array(
      "mailbox", "mailboxes",
      2 * get_option("transaction_count") * get_option("mailbox_size") * worker_count, 1, false);
  for (u64 index = 0; index < kGridCount; ++index) {
    grids[index] = map_array("grid", "grid-" + std::to_string(index), get_option("grid_size"), 1,
                             get_option("smooth"));
  }
  if (const u64 size = get_option("allocation_size"))
    check_status(tdm_map_heap(4 * (get_option("lock_count") + 2) * size));
  check_status(tdm_map_position("position", &position));
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 2)
    return fprintf(stderr, "usage: bulk_ledger HISTORY_DIRECTORY [KEY=VALUE ...]\n"), 2;
  history_directory = arguments[1];
  parse_options(argument_count, arguments);
  const std::string history_path = history_directory + "/" + std::to_string(get_time()) + "-" +
                                   std::to_string(getpid()) + ".jsonl";
  history_descriptor = open(history_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  event_descriptor = open((history_directory + "/events").c_str(), O_RDWR | O_NONBLOCK);
  const u64 init_time = get_time();
  check_status(
      tdm_init_worker(TDM_RETURN_ERRORS | (get_option("restartable") ? TDM_RESTARTABLE : 0)));
  std::thread(write_liveness_times, history_path + ".liveness").detach();
  rank = tdm_get_rank();
  worker_count = tdm_get_worker_count();
  if (worker_count > kMaxWorkerCount)
    return fprintf(stderr, "bulk_ledger: worker_count %lu exceeds %lu\n", worker_count,
                   kMaxWorkerCount),
           2;
  generator.seed(hash_step(tdm_get_restart_count(), 200 + rank));
  map_shared_state();
  // The previous process may have failed between the halves of a barrier.
  check_status(tdm_end_split_barrier());
  const RankState& state = rank_states[rank];
  write_record("start",
               "\"rank\":%lu,\"worker_count\":%lu,\"restart_count\":%d,\"node_pid\":%d,\"init_"
               "time\":%lu,\"step\":%lu,\"barrier_count\":%lu,"
               "\"transaction\":%lu,\"transaction_count\":%lu",
               rank, worker_count, tdm_get_restart_count(), getppid(), init_time, position->step,
               tdm_get_barrier_count(), state.transaction, get_option("transaction_count"));
  publish_event("start");
  for (bool has_run_grid_phase = false;; has_run_grid_phase = finish_step()) {
    if (!has_run_grid_phase) run_grid_phase();
    run_phase(kReadBarrierResults, read_barrier_results);
    if (state.stop_step != 0) break;
    run_phase(kUpdateRegions, [] {
      if (get_option("region_size") && !has_lost_worker) update_regions();
    });
    for (u64 index = 0; index < get_option("transaction_count"); ++index)
      run_phase(kFirstTransaction + index, [index] { run_transaction(index); });
  }
  for (u64 lock = 0; lock < get_option("lock_count"); ++lock)
    read_lock_object("final", lock, 0, get_time(), kAllSegments);
  publish_event("finalize");
  write_record("finalize", "\"status\":%d", check_status(tdm_finalize_worker()));
}
