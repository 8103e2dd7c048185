// fault_workload restartable|plain STRIP_WORD_COUNT [ZONE_PAGE_COUNT]: runs until a file named
// `stop` exists, and records a history for checker.py. It uses only the public API.
// ZONE_PAGE_COUNT adds ExtendedChecks, timed acquires and split barriers.
//
// A step updates a dense strip, runs transactions under skewed and nested locks, and ends with a
// barrier. Each of a rank's commits has a sequence number and writes one *mark*, a byte that names
// the rank's incarnation, to two journals. The final journals thus list the committed intervals.
// Marks are single bytes because P3 does not exclude a torn read of a larger value.
#include <fmt/ranges.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <optional>
#include <random>
#include <span>
#include <tidemark/tidemark.hpp>
#include <utility>
#include <vector>

#include "extended_checks.h"
#include "history.h"

namespace tidemark::faults {
namespace {

constexpr size_t kLockCount = 8;
constexpr size_t kCellsPerLock = 3;
constexpr size_t kMaxWorkerCount = 256;
constexpr uint64_t kMaxStepCount = 100'000;
constexpr uint64_t kJournalSize = (kMaxStepCount + 1) * kCommitsPerStep;
// Bounds the growth of the history.
constexpr std::chrono::milliseconds kStepDelay{5};

// A lock's version, then the rank, sequence number and mark of the commit that wrote it.
using Cell = std::array<uint64_t, 4>;
// For each rank, the sequence number of its latest commit that happens before.
using VectorTimestamp = std::array<uint64_t, kMaxWorkerCount>;

struct alignas(4096) Position {
  uint64_t sequence;
  std::array<uint64_t, kLockCount> update_counts;
  VectorTimestamp timestamp;
};

template <class Element>
Element* map_array(const char* name, size_t count) {
  void* address = nullptr;
  if (tdm_map_region(name, count * sizeof(Element), &address) != TDM_OK) {
    throw std::runtime_error(tdm_get_error_message());
  }
  return static_cast<Element*>(address);
}

class Workload {
 public:
  Workload(const History& history, int restart_count, size_t strip_word_count,
           size_t zone_page_count)
      : history_(history),
        mark_(restart_count % 255 + 1),
        recorded_restart_count_(restart_count),
        strip_word_count_(strip_word_count),
        slabs_(map_array<uint64_t>("slabs", worker_count_ * get_slab_word_count())) {
    if (zone_page_count == 0) return;
    extended_checks_.emplace(history, StepContext{rank_, worker_count_, mark_, journals_[0]},
                             zone_page_count, kLockCount);
  }

  void run_steps() {
    history_.record_event("resume", R"("sequence":{},"barrier_count":{})", position_.sequence,
                          tdm_get_barrier_count());
    for (size_t rank = 0; rank < worker_count_; ++rank) probe_journals(rank);
    while (!is_finished()) {
      if (position_.sequence % kCommitsPerStep == 0) update_strip();
      while ((position_.sequence + 1) % kCommitsPerStep != 0) run_transaction();
      end_step();
    }
    record_final_state();
    pass_rank_breakpoint("finalize");
    history_.record_event("finalize", R"("sequence":{})", position_.sequence);
    history_.record_event("finalized", R"("status":{})", static_cast<int>(tdm_finalize_worker()));
    record_continuation();
  }

 private:
  // A slab has cells and two strips. It is not a multiple of a page, so neighbours share pages.
  static constexpr size_t kCellWordCount = kLockCount * kCellsPerLock * std::tuple_size_v<Cell>;
  size_t get_slab_word_count() const { return kCellWordCount + 2 * strip_word_count_ + 1; }
  uint64_t get_step() const { return position_.sequence / kCommitsPerStep; }

  // A lock's cells are in the slabs of distant ranks, and therefore at several homes.
  Cell& get_cell(size_t lock, size_t index) const {
    const size_t rank = (lock + index * worker_count_ / kCellsPerLock) % worker_count_;
    return reinterpret_cast<Cell*>(slabs_ +
                                   rank * get_slab_word_count())[lock * kCellsPerLock + index];
  }

  std::span<uint64_t> get_strip(size_t rank, uint64_t step) const {
    return {slabs_ + rank * get_slab_word_count() + kCellWordCount + step % 2 * strip_word_count_,
            strip_word_count_};
  }

  // In journal 0 all ranks write adjacent bytes of one page. In journal 1 each has its own pages.
  volatile uint8_t& get_mark(size_t journal, size_t rank, uint64_t sequence) const {
    return journal == 0 ? journals_[0][sequence * worker_count_ + rank]
                        : journals_[1][rank * kJournalSize + sequence];
  }

  // After an automatic restart, another process continues this history.
  void record_continuation() {
    const int restart_count = tdm_get_restart_count();
    if (std::exchange(recorded_restart_count_, restart_count) == restart_count) return;
    // getpid() returns the identifier of the first process.
    std::string process_id;
    std::string skipped_field;
    std::string group_id;
    std::ifstream("/proc/self/stat") >> process_id >> skipped_field >> skipped_field >>
        skipped_field >> group_id;
    history_.record_event("continued", R"("restart_count":{},"process_id":{},"node_process_id":{})",
                          restart_count, process_id, group_id);
  }

  void pass_rank_breakpoint(const char* name) {
    record_continuation();
    pass_breakpoint(fmt::format("{}-{}", name, rank_));
  }

  bool is_finished() const {
    const uint8_t* requests = stop_requests_ + get_step() * worker_count_;
    return get_step() == kMaxStepCount || std::count(requests, requests + worker_count_, 1) != 0;
  }

  // After an error, records whether later calls fail too.
  void check_status(tdm_status status) const {
    if (status >= 0 || status == TDM_ERROR_WORKER_LOST) return;
    const std::string message = tdm_get_error_message();
    history_.record_event("fenced", R"("statuses":{})",
                          std::array<int, 2>{tdm_acquire_lock(kLockCount), tdm_wait_barrier()});
    throw std::runtime_error(message);
  }

  static uint64_t get_increment(size_t rank, size_t index) {
    return (index * kMaxWorkerCount + rank + 1) * 0x9e3779b97f4a7c15;
  }

  void verify_strip(size_t rank, uint64_t step) const {
    const std::span<uint64_t> strip = get_strip(rank, step);
    size_t wrong_word_count = 0;
    for (size_t index = 0; index < strip.size(); ++index) {
      wrong_word_count += strip[index] != (step / 2 + 1) * get_increment(rank, index) ? 1 : 0;
    }
    history_.record_event("strip", R"("owner":{},"step":{},"wrong_word_count":{})", rank, step,
                          wrong_word_count);
  }

  // The update is in place, so a repeated or partial one leaves wrong words for good.
  void update_strip() {
    const uint64_t step = get_step();
    const size_t neighbour = (rank_ + 1) % worker_count_;
    if (step > 0 && get_mark(1, neighbour, position_.sequence) != 0) {
      verify_strip(neighbour, step - 1);
    }
    const std::span<uint64_t> strip = get_strip(rank_, step);
    for (size_t index = 0; index < strip.size(); ++index) {
      strip[index] += get_increment(rank_, index);
    }
    verify_strip(rank_, step);
    if (extended_checks_) extended_checks_->begin_step(step);
    std::this_thread::sleep_for(kStepDelay);
  }

  void advance_position() {
    position_.timestamp[rank_] = ++position_.sequence;
    get_mark(0, rank_, position_.sequence) = mark_;
    get_mark(1, rank_, position_.sequence) = mark_;
  }

  // Reads the mark that P2 requires, and then, without synchronization, the latest visible one.
  void probe_journals(size_t rank) const {
    for (size_t journal = 0; journal < journals_.size(); ++journal) {
      const uint64_t required = position_.timestamp[rank];
      const uint8_t required_mark = get_mark(journal, rank, required);
      uint64_t latest = required;
      uint8_t latest_mark = required_mark;
      while (const uint8_t mark = get_mark(journal, rank, latest + 1)) {
        ++latest;
        latest_mark = mark;
      }
      history_.record_event("probe", R"("owner":{},"required":[{},{}],"latest":[{},{}])", rank,
                            required, required_mark, latest, latest_mark);
    }
  }

  std::vector<Cell> read_cells(size_t lock) const {
    std::vector<Cell> cells(kCellsPerLock);
    for (size_t index = 0; index < cells.size(); ++index) cells[index] = get_cell(lock, index);
    return cells;
  }

  tdm_status wait_for_lock(size_t lock) {
    tdm_status status = TDM_TIMED_OUT;
    if (extended_checks_ && random_() % 4 == 0) status = tdm_try_acquire_lock(lock, 1);
    return status == TDM_TIMED_OUT ? tdm_acquire_lock(lock) : status;
  }

  tdm_status wait_for_barrier() {
    if (!extended_checks_ || random_() % 2 == 0) return tdm_wait_barrier();
    const tdm_status status = tdm_arrive_at_barrier();
    return status == TDM_OK ? tdm_complete_barrier() : status;
  }

  void acquire_lock(size_t lock) {
    history_.record_event("acquire", R"("lock":{})", lock);
    const tdm_status status = wait_for_lock(lock);
    history_.record_event("acquired", R"("lock":{},"sequence":{},"status":{},"cells":{})", lock,
                          position_.sequence + 1, static_cast<int>(status),
                          status < 0 ? std::vector<Cell>() : read_cells(lock));
    check_status(status);
    for (size_t rank = 0; rank < worker_count_; ++rank) {
      position_.timestamp[rank] = std::max(position_.timestamp[rank], timestamps_[lock][rank]);
    }
    probe_journals(random_() % worker_count_);
  }

  void release_lock(size_t lock) const {
    history_.record_event("release", R"("lock":{},"sequence":{})", lock, position_.sequence);
    const tdm_status status = tdm_release_lock(lock);
    history_.record_event("released", R"("lock":{},"sequence":{},"status":{})", lock,
                          position_.sequence, static_cast<int>(status));
    check_status(status);
  }

  // The first release commits the whole transaction.
  void run_transaction() {
    std::vector<size_t> locks{std::geometric_distribution<size_t>(0.4)(random_) % kLockCount};
    if (locks[0] + 1 < kLockCount && random_() % 3 == 0) {
      locks.push_back(locks[0] + 1 + random_() % (kLockCount - locks[0] - 1));
    }
    pass_rank_breakpoint("acquire");
    for (const size_t lock : locks) acquire_lock(lock);
    advance_position();
    for (const size_t lock : locks) {
      if (extended_checks_) extended_checks_->update_lock(lock, get_cell(lock, 0)[0]);
      const Cell cell{get_cell(lock, 0)[0] + 1, rank_, position_.sequence, mark_};
      for (size_t index = 0; index < kCellsPerLock; ++index) get_cell(lock, index) = cell;
      timestamps_[lock] = position_.timestamp;
      ++position_.update_counts[lock];
    }
    pass_rank_breakpoint("release");
    std::shuffle(locks.begin(), locks.end(), random_);
    release_lock(locks[0]);
    if (locks.size() == 1) return;
    pass_rank_breakpoint("second-release");
    release_lock(locks[1]);
  }

  void end_step() {
    if (extended_checks_) extended_checks_->end_step(get_step());
    advance_position();
    if (std::filesystem::exists("stop")) stop_requests_[get_step() * worker_count_ + rank_] = 1;
    pass_rank_breakpoint("barrier");
    history_.record_event("barrier", R"("sequence":{})", position_.sequence);
    const tdm_status status = wait_for_barrier();
    // The marks of this step, rank by rank.
    std::vector<int> marks;
    for (size_t rank = 0; status != TDM_ERROR_UNAVAILABLE && rank < worker_count_; ++rank) {
      for (uint64_t age = kCommitsPerStep; age-- > 0;) {
        marks.push_back(get_mark(0, rank, position_.sequence - age));
      }
    }
    history_.record_event("passed", R"("sequence":{},"status":{},"marks":{})", position_.sequence,
                          static_cast<int>(status), marks);
    check_status(status);
  }

  // Runs of equal marks, as [mark, length].
  std::vector<std::array<uint64_t, 2>> encode_journal(size_t journal, size_t rank) const {
    std::vector<std::array<uint64_t, 2>> runs;
    for (uint64_t sequence = 1; sequence <= position_.sequence; ++sequence) {
      const uint8_t mark = get_mark(journal, rank, sequence);
      if (runs.empty() || runs.back()[0] != mark) runs.push_back({mark, 0});
      ++runs.back()[1];
    }
    return runs;
  }

  void record_final_state() const {
    std::array<std::vector<std::vector<std::array<uint64_t, 2>>>, 2> journals;
    std::vector<std::vector<Cell>> cells(kLockCount);
    std::vector<uint64_t> sequences(worker_count_);
    std::array<uint64_t, kLockCount> update_counts{};
    for (size_t lock = 0; lock < kLockCount; ++lock) cells[lock] = read_cells(lock);
    for (size_t rank = 0; rank < worker_count_; ++rank) {
      journals[0].push_back(encode_journal(0, rank));
      journals[1].push_back(encode_journal(1, rank));
      sequences[rank] = positions_[rank].sequence;
      for (size_t lock = 0; lock < kLockCount; ++lock) {
        update_counts[lock] += positions_[rank].update_counts[lock];
      }
    }
    history_.record_event("final", R"("journals":{},"cells":{},"sequences":{},"update_counts":{})",
                          journals, cells, sequences, update_counts);
  }

  const History& history_;
  const size_t rank_ = tdm_get_rank();
  const size_t worker_count_ = tdm_get_worker_count();
  const uint8_t mark_;
  int recorded_restart_count_;
  const size_t strip_word_count_;
  uint64_t* const slabs_;
  Position* const positions_ = map_array<Position>("positions", worker_count_);
  Position& position_ = positions_[rank_];
  VectorTimestamp* const timestamps_ = map_array<VectorTimestamp>("timestamps", kLockCount);
  const std::array<uint8_t*, 2> journals_{
      map_array<uint8_t>("interleaved_journal", worker_count_* kJournalSize),
      map_array<uint8_t>("blocked_journal", worker_count_* kJournalSize)};
  uint8_t* const stop_requests_ =
      map_array<uint8_t>("stop_requests", worker_count_*(kMaxStepCount + 1));
  std::mt19937_64 random_{rank_ * 256 + mark_};
  std::optional<ExtendedChecks> extended_checks_;
};

}  // namespace
}  // namespace tidemark::faults

int main(int argument_count, char** arguments) try {
  using namespace tidemark::faults;
  if (argument_count != 3 && argument_count != 4) {
    throw std::invalid_argument(
        "expected the arguments restartable|plain STRIP_WORD_COUNT [ZONE_PAGE_COUNT]");
  }
  const bool is_restartable = std::string_view(arguments[1]) == "restartable";
  const History history;
  history.record_event("launch", R"("process_id":{},"node_process_id":{})", ::getpid(),
                       ::getpgrp());
  pass_breakpoint("init");
  if (tdm_init_worker(TDM_RETURN_ERRORS | (is_restartable ? TDM_RESTARTABLE : 0)) != TDM_OK) {
    throw std::runtime_error(tdm_get_error_message());
  }
  if (tdm_get_worker_count() > static_cast<int>(kMaxWorkerCount)) {
    throw std::invalid_argument(fmt::format("--workers exceeds {}", kMaxWorkerCount));
  }
  const int restart_count = tdm_get_restart_count();
  history.record_event("start", R"("rank":{},"restart_count":{},"is_restartable":{})",
                       tdm_get_rank(), restart_count, is_restartable);
  pass_breakpoint(fmt::format("map-{}", tdm_get_rank()));
  const size_t zone_page_count = argument_count == 4 ? std::stoul(arguments[3]) : 0;
  Workload(history, restart_count, std::stoul(arguments[2]), zone_page_count).run_steps();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "fault_workload: {}\n", error.what());
  return 1;
}
