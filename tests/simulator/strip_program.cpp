#include "common/pages.h"
#include "simulator/program.h"

namespace tidemark::simulator {
namespace {

// The cells of one page, in this order.
enum PageCell : uint8_t { kEvenData, kOddData, kCounter, kSecondThreadData, kPageCellCount };

constexpr size_t kPagesPerRank = 4;

class StripProgramGenerator {
 public:
  StripProgramGenerator(Random& random, uint32_t worker_count)
      : random_(random), worker_count_(worker_count) {
    program_.ranks.resize(worker_count);
  }

  Program generate_phases() {
    const uint64_t phase_count = random_.draw_between(12, 40);
    const size_t page_stride = random_.draw_one_of({1, 20});
    allocate_region(page_stride, random_.draw_between(0, phase_count));
    // The second region is only written by its owners, until the barrier that frees it.
    const uint64_t free_phase = random_.draw_between(1, 2 * phase_count);
    allocate_region(page_stride, 0);
    program_.temporary_cell_count = program_.cells.size() / 2;
    const unsigned access_percent = random_.draw_one_of({0, 3, 10, 30});
    const unsigned lock_percent = random_.draw_one_of({0, 30, 100});
    for (uint64_t phase = 0; phase < phase_count; ++phase) {
      for (size_t rank = 0; rank < worker_count_; ++rank) {
        add_own_writes(rank, 0, phase);
        if (phase <= free_phase) add_own_writes(rank, 1, phase);
        if (phase == free_phase && rank == 0)
          append_instruction(rank, {Opcode::free_region, get_cell(1, 0, kEvenData)});
        if (random_.draw_chance(lock_percent)) add_increment(rank, 0);
        if (random_.draw_chance(access_percent)) add_foreign_access(rank);
        append_instruction(rank, {Opcode::barrier});
      }
    }
    for (size_t page = 0; page < get_page_count(); ++page) {
      const size_t reader = random_.draw_below(worker_count_);
      append_instruction(reader, {Opcode::read, get_cell(0, page, kEvenData)});
      append_instruction(reader, {Opcode::read, get_cell(0, page, kOddData)});
      append_instruction(reader, {Opcode::verify, get_cell(0, page, kCounter), counts_[page]});
    }
    for (size_t rank = 0; rank < worker_count_; ++rank)
      append_instruction(rank, {Opcode::finalize});
    return std::move(program_);
  }

 private:
  size_t get_page_count() const { return worker_count_ * kPagesPerRank; }
  CellIndex get_cell(size_t region_index, size_t page, PageCell cell) const {
    return (region_index * get_page_count() + page) * kPageCellCount + cell;
  }
  void append_instruction(size_t rank, Instruction instruction) {
    program_.ranks[rank].instructions.push_back(instruction);
  }

  // Second threads and read-ahead select the cells from barrier `first_barrier_count` on, except
  // those of the first page.
  void allocate_region(size_t page_stride, uint64_t first_barrier_count) {
    const size_t region_index = program_.region_sizes.size();
    program_.region_sizes.push_back(get_page_count() * page_stride * kPageSize);
    for (size_t page = 0; page < get_page_count(); ++page) {
      for (size_t cell = 0; cell < kPageCellCount; ++cell) {
        program_.cells.push_back({region_index, page * page_stride * kPageSize + 8 * cell, 8,
                                  page == 0 ? 0 : first_barrier_count});
      }
      if (region_index != 0 || !random_.draw_chance(20)) continue;
      const size_t rank =
          random_.draw_chance(70) ? page / kPagesPerRank : random_.draw_below(worker_count_);
      program_.ranks[rank].second_thread_cells.push_back(get_cell(0, page, kSecondThreadData));
    }
  }

  void add_own_writes(size_t rank, size_t region_index, uint64_t phase) {
    for (size_t page = rank * kPagesPerRank; page < (rank + 1) * kPagesPerRank; ++page) {
      const CellIndex cell = get_cell(region_index, page, phase % 2 == 0 ? kEvenData : kOddData);
      if (random_.draw_chance(20)) append_instruction(rank, {Opcode::read, cell});
      if (random_.draw_chance(70))
        append_instruction(rank, {Opcode::write, cell, random_.draw_bits()});
    }
  }

  // The rank may read another page while it holds the lock, for which that page's owner may wait.
  void add_increment(size_t rank, size_t page) {
    append_instruction(rank, {.opcode = Opcode::acquire, .lock = LockId{page}});
    append_instruction(rank, {Opcode::increment, get_cell(0, page, kCounter)});
    if (random_.draw_chance(2)) add_foreign_read(rank);
    append_instruction(rank, {.opcode = Opcode::release, .lock = LockId{page}});
    ++counts_[page];
  }

  // Half of these reads race with the owner's writes.
  void add_foreign_read(size_t rank) {
    append_instruction(rank, {Opcode::read, get_cell(0, random_.draw_below(get_page_count()),
                                                     random_.draw_one_of({kEvenData, kOddData}))});
  }

  void add_foreign_access(size_t rank) {
    if (random_.draw_chance(60)) return add_foreign_read(rank);
    add_increment(rank, random_.draw_below(get_page_count()));
  }

  Random& random_;
  size_t worker_count_;
  Program program_;
  // The increments of each page's counter.
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(get_page_count());
};

}  // namespace

Program generate_strip_program(Random& random, uint32_t worker_count) {
  return StripProgramGenerator(random, worker_count).generate_phases();
}

}  // namespace tidemark::simulator
