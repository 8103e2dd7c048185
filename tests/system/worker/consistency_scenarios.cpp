// Litmus programs for P2 and P3. Readers cache a page before it changes, so a missing write notice
// shows as a stale value.
#include <algorithm>
#include <numeric>
#include <random>
#include <span>

#include "scenario.h"

namespace tidemark::test {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kWordsPerPage = kPageSize / sizeof(uint64_t);

// Version 0 is the zero-filled initial state.
uint64_t get_word(uint64_t version, size_t index) {
  return version * 0x9e3779b97f4a7c15 * (2 * index + 1);
}

void write_version(std::span<uint64_t> words, uint64_t version) {
  for (size_t index = 0; index < words.size(); ++index) words[index] = get_word(version, index);
}

void check_version(std::span<const uint64_t> words, uint64_t version) {
  for (size_t index = 0; index < words.size(); ++index) {
    check_equal(words[index], get_word(version, index), "words", index);
  }
}

// One array of words per rank. Arrays whose size is not a multiple of a page share pages.
class Strips {
 public:
  explicit Strips(size_t word_count)
      : word_count_(word_count),
        words_(map_array<uint64_t>("strips", word_count * get_worker_count())) {}
  std::span<uint64_t> get_strip(unsigned rank) const {
    return {words_ + (rank % get_worker_count()) * word_count_, word_count_};
  }

 private:
  size_t word_count_;
  uint64_t* words_;
};

void wait_for_value(uint64_t lock_id, const uint64_t& variable, uint64_t expected) {
  for (bool is_equal = false; !is_equal;) {
    tdm_acquire_lock(lock_id);
    is_equal = variable == expected;
    tdm_release_lock(lock_id);
  }
}

void publish_value(uint64_t lock_id, uint64_t& variable, uint64_t value) {
  tdm_acquire_lock(lock_id);
  variable = value;
  tdm_release_lock(lock_id);
}

// The message is written outside the lock; only the flag is written inside.
void pass_messages(const Arguments&) {
  constexpr size_t kWordCount = 70 * kWordsPerPage + 3;
  const std::span message(map_array<uint64_t>("message", kWordCount), kWordCount);
  uint64_t& turn = *map_array<uint64_t>("turn", 1);
  for (uint64_t round = 0; round < 10; ++round) {
    const uint64_t own_turn = round * get_worker_count() + get_rank();
    wait_for_value(7, turn, own_turn);
    check_version(message, own_turn);
    write_version(message, own_turn + 1);
    publish_value(7, turn, own_turn + 1);
  }
}

// Each lock is shared by two neighbours only, and there is no barrier.
void chain_locks(const Arguments&) {
  const unsigned rank = get_rank();
  const unsigned successor = (rank + 1) % get_worker_count();
  const Strips strips(2 * kWordsPerPage + 100);
  auto* flags = map_array<uint64_t>("flags", get_worker_count() * kWordsPerPage);
  for (uint64_t round = 1; round <= 20; ++round) {
    wait_for_value(rank, flags[rank * kWordsPerPage], rank == 0 ? round - 1 : round);
    for (unsigned writer = 0; writer < get_worker_count(); ++writer) {
      check_version(strips.get_strip(writer), writer < rank ? round : round - 1);
    }
    write_version(strips.get_strip(rank), round);
    publish_value(successor, flags[successor * kWordsPerPage], round);
  }
}

// Writes under a lock that no reader takes arrive through the barrier, also at a reader that has
// not touched the pages for several barriers, and whoever wrote them last.
void chain_barriers(const Arguments&) {
  const unsigned rank = get_rank();
  const Strips strips(3 * kWordsPerPage + 7);
  for (unsigned round = 1; round <= 40; ++round) {
    tdm_acquire_lock(rank);
    write_version(strips.get_strip(rank + round / 6), round);
    tdm_release_lock(rank);
    tdm_wait_barrier();
    for (unsigned writer = 0; writer < get_worker_count(); ++writer) {
      if (round % (1 + (rank + writer) % 7) == 0) check_version(strips.get_strip(writer), round);
    }
    tdm_wait_barrier();
  }
}

// Transfers between accounts, with both release orders, conserve the sum. Low accounts are busiest.
void nest_locks(const Arguments&) {
  constexpr unsigned kAccountCount = 8;
  constexpr size_t kStride = kWordsPerPage / 3;
  auto* balances = map_array<uint64_t>("balances", kAccountCount * kStride);
  const auto check_sum = [&] {
    check_equal(std::accumulate(balances, balances + kAccountCount * kStride, uint64_t{0}), 0,
                "sum");
  };
  std::mt19937 random(get_rank());
  for (unsigned round = 0; round < 100; ++round) {
    const unsigned second = 1 + random() % (kAccountCount - 1);
    const unsigned first = random() % second;
    const uint64_t amount = random();
    tdm_acquire_lock(first);
    balances[first * kStride] -= amount;
    tdm_acquire_lock(second);
    balances[second * kStride] += amount;
    tdm_release_lock(round % 2 == 0 ? first : second);
    tdm_release_lock(round % 2 == 0 ? second : first);
    if (round % 10 != 0) continue;
    for (unsigned account = 0; account < kAccountCount; ++account) tdm_acquire_lock(account);
    check_sum();
    for (unsigned account = 0; account < kAccountCount; ++account) tdm_release_lock(account);
  }
  tdm_wait_barrier();
  check_sum();
}

void hold_lock_across_barrier(const Arguments&) {
  constexpr uint64_t kLockId = UINT64_MAX;
  auto* values = map_array<uint64_t>("values", 2);
  for (unsigned round = 1; round <= 30; ++round) {
    const bool is_holder = round % get_worker_count() == get_rank();
    if (is_holder) {
      tdm_acquire_lock(kLockId);
      values[0] = round;
    }
    tdm_wait_barrier();
    check_equal(values[0], round, "values", 0);
    if (is_holder) {
      values[1] = round;
    } else {
      tdm_acquire_lock(kLockId);
      check_equal(values[1], round, "values", 1);
    }
    tdm_release_lock(kLockId);
    tdm_wait_barrier();
  }
}

// Adjacent bytes belong to different locks, and each acquire invalidates a page that is dirty.
void share_page_falsely(const Arguments&) {
  constexpr unsigned kLockCount = 3;
  constexpr unsigned kRoundCount = 30 * kLockCount;
  auto* bytes = map_array<uint8_t>("bytes", kPageSize);
  uint8_t& own_byte = bytes[kLockCount + get_rank()];
  for (unsigned round = 0; round < kRoundCount; ++round) {
    const unsigned lock_id = (round + get_rank()) % kLockCount;
    ++own_byte;
    tdm_acquire_lock(lock_id);
    check_equal(own_byte, round + 1, "own_byte");
    ++bytes[lock_id];
    tdm_release_lock(lock_id);
  }
  tdm_wait_barrier();
  for (size_t index = 0; index < kPageSize; ++index) {
    unsigned expected = index < kLockCount + get_worker_count() ? kRoundCount : 0;
    if (index < kLockCount) expected = get_worker_count() * kRoundCount / kLockCount % 256;
    check_equal(bytes[index], expected, "bytes", index);
  }
}

// All ranks race on the same bytes. Each offset has four of the 255 non-zero values to choose from,
// so a delta that is applied to the wrong base almost always yields another one.
void race_on_bytes(const Arguments&) {
  constexpr size_t kSize = 5 * kPageSize;
  constexpr unsigned kValueCount = 4;
  const auto get_byte = [](size_t index, unsigned choice) {
    return static_cast<uint8_t>(1 + (get_word(choice + 1, index) >> 32) % 255);
  };
  volatile auto* bytes = map_array<uint8_t>("bytes", kSize);
  std::mt19937 random(get_rank());
  for (unsigned round = 1; round <= 60; ++round) {
    const size_t stride = 1 + random() % 5;
    for (size_t index = random() % kSize; index < kSize; index += stride) {
      bytes[index] = get_byte(index, random() % kValueCount);
    }
    const uint64_t lock_id = random() % 4;
    tdm_acquire_lock(lock_id);
    tdm_release_lock(lock_id);
    if (round % 15 == 0) tdm_wait_barrier();
    for (size_t index = 0; index < kSize; ++index) {
      const uint8_t byte = bytes[index];
      bool was_written = byte == 0;
      for (unsigned choice = 0; choice < kValueCount; ++choice) {
        was_written |= byte == get_byte(index, choice);
      }
      check_equal(was_written, true, "was_written", index);
    }
  }
}

void write_distinct_bytes(const Arguments&) {
  auto* bytes = map_array<uint8_t>("bytes", kPageSize);
  for (size_t round = 1; round <= 6; ++round) {
    for (size_t index = get_rank(); index < kPageSize; index += get_worker_count()) {
      bytes[index] = static_cast<uint8_t>(index * round + 1);
    }
    tdm_wait_barrier();
    for (size_t index = 0; index < kPageSize; ++index) {
      check_equal(bytes[index], static_cast<uint8_t>(index * round + 1), "bytes", index);
    }
    tdm_wait_barrier();
  }
}

// Every rank contends without a pause until the slowest has had its share, so starvation hangs.
void contend_for_lock(const Arguments&) {
  const std::span counts(map_array<uint64_t>("counts", get_worker_count()), get_worker_count());
  uint64_t& total = *map_array<uint64_t>("total", 1);
  for (bool is_done = false; !is_done;) {
    tdm_acquire_lock(0);
    ++counts[get_rank()];
    ++total;
    is_done = *std::min_element(counts.begin(), counts.end()) >= 100;
    tdm_release_lock(0);
  }
  tdm_wait_barrier();
  check_equal(total, std::accumulate(counts.begin(), counts.end(), uint64_t{0}), "total");
}

// Argument: pages per rank. Strip r starts at home with rank r, so each rank takes another one.
void update_strips_after_initialization(const Arguments& arguments) {
  constexpr unsigned kLastVersion = 30;
  const Strips strips(std::stoul(arguments.at(0)) * kWordsPerPage);
  const std::span own_strip = strips.get_strip(get_rank() + 1);
  for (unsigned rank = 0; get_rank() == 0 && rank < get_worker_count(); ++rank) {
    write_version(strips.get_strip(rank), 1);
  }
  tdm_wait_barrier();
  for (unsigned version = 2; version <= kLastVersion; ++version) {
    check_version(own_strip, version - 1);
    write_version(own_strip, version);
    tdm_wait_barrier();
  }
  check_version(strips.get_strip(get_rank()), kLastVersion);
}

// Each rank writes the first half of every row of the next rank's strip, and then reads all of it.
void initialize_partial_rows(const Arguments& arguments) {
  constexpr size_t kRowWordCount = 32 * kWordsPerPage;
  const Strips strips(std::stoul(arguments.at(0)) * kWordsPerPage);
  const std::span strip = strips.get_strip(get_rank() + 1);
  for (size_t row = 0; row < strip.size(); row += kRowWordCount) {
    write_version(strip.subspan(row, kRowWordCount / 2), 1);
  }
  tdm_wait_barrier();
  for (size_t row = 0; row < strip.size(); row += kRowWordCount) {
    check_version(strip.subspan(row, kRowWordCount / 2), 1);
    for (size_t index = row + kRowWordCount / 2; index < row + kRowWordCount; ++index) {
      check_equal(strip[index], uint64_t{0}, "strip", index);
    }
  }
}

}  // namespace

Scenarios get_consistency_scenarios() {
  return {{"pass_messages", {pass_messages}},
          {"chain_locks", {chain_locks}},
          {"chain_barriers", {chain_barriers}},
          {"nest_locks", {nest_locks}},
          {"hold_lock_across_barrier", {hold_lock_across_barrier}},
          {"share_page_falsely", {share_page_falsely}},
          {"race_on_bytes", {race_on_bytes}},
          {"write_distinct_bytes", {write_distinct_bytes}},
          {"contend_for_lock", {contend_for_lock}},
          {"initialize_partial_rows", {initialize_partial_rows}},
          {"update_strips_after_initialization", {update_strips_after_initialization}}};
}

}  // namespace tidemark::test
