// Usage: PROGRAM STEP [EPILOGUE]. See ../phases_test.cpp. The operations of EPILOGUE follow the
// loop. The phases "(w)", "(l)" and "(b)" use Progress, and the others the C functions.
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <iostream>
#include <string_view>
#include <tidemark/progress.hpp>

namespace {

using namespace tidemark;

class Interpreter {
 public:
  void run_program(std::string_view step, std::string_view epilogue) {
    tdm_map_position("tidemark.progress", &position_);
    map_heap(4096);
    while (progress_.get_step() < 5) {
      run_blocks(step);
      step.ends_with('a') ? progress_.advance_step() : progress_.finish_step();
    }
    if (worker_.get_rank() == 0) std::cout << counts_[0] + counts_[1] + counts_[2] << std::endl;
    run_blocks(epilogue);
  }

 private:
  void run_blocks(std::string_view text) {
    for (uint32_t phase = 0; !text.empty();) {
      const auto block = text.substr(0, text[0] == '(' ? text.find_first_of(")]") + 1 : 1);
      text.remove_prefix(block.size());
      block.size() == 1 ? run_operation(block[0]) : run_phase(phase++, block);
    }
  }

  void run_phase(uint32_t phase, std::string_view block) {
    const auto increment_count = [&] { ++count_; };
    if (block == "(w)") return progress_.run_phase(phase, increment_count);
    if (block == "(l)")
      return progress_.run_locked_phase(phase, MultiLock({0, 1}), increment_count);
    if (block == "(b)") return progress_.run_barrier_phase(phase);
    int should_run = 0;
    detail::check_status(tdm_begin_phase(position_, phase, &should_run));
    if (should_run == 0) return;
    for (const char operation : block) run_operation(operation);
  }

  void run_under_lock(uint64_t lock_id, std::string_view operations) {
    Lock lock(lock_id);
    lock.lock();
    for (const char operation : operations) run_operation(operation);
    lock.unlock();
  }

  void run_operation(char operation) {
    if (operation == ')') detail::check_status(tdm_end_phase(position_));
    if (operation == 'w') ++count_;
    if (operation == 'l') run_under_lock(1, "w");
    if (operation == 'r') run_under_lock(1, "");
    if (operation == 'n') run_under_lock(0, "lw");
    if (operation == 'c') run_under_lock(1, "tktw");
    if (operation == 't') detail::check_status(tdm_wait_condition(0, 1, 0));
    if (operation == 'b') wait_barrier();
    if (operation == 's') arrive_at_barrier();
    if (operation == 's') complete_barrier();
    if (operation == 'v') contribute_value(0, Reduction::sum, 1);
    if (operation == 'h') free_memory(allocate_array<int>(1).data());
    if (operation == 'x') run_kernel([count = &count_] { ++*count; });
    if (operation == 'o' && progress_.get_step() == 2) ++count_;
    if (operation == 'e' && progress_.get_step() < 2) ++count_;
    // An open pipe prevents checkpoints.
    if (int ends[2]; operation == 'u') std::ignore = ::pipe(ends);
    if (operation == 'K' && progress_.get_step() == 2) run_operation('k');
    if (operation == 'k' && worker_.get_rank() == 1 && worker_.get_restart_count() == 0) {
      std::raise(SIGKILL);
    }
  }

  const Worker worker_{TDM_RESTARTABLE};
  const std::span<int64_t> counts_ = map_array<int64_t>("counts", 3);
  int64_t& count_ = counts_[worker_.get_rank()];
  Progress progress_{worker_};
  tdm_position* position_ = nullptr;
};

}  // namespace

int main(int argc, char** argv) try {
  Interpreter().run_program(argv[1], argc > 2 ? argv[2] : "");
} catch (const Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
