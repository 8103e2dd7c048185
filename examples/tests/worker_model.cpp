#include "worker_model.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <new>
#include <set>
#include <stdexcept>
#include <string_view>

#include "worker/restart/position_tracker.h"

namespace tidemark::test {
namespace {

// Shared with the parent process.
ModelJob* job = nullptr;
alignas(kModelRegionSize) decltype(ModelJob::memory) working_memory;
std::set<uint64_t> held_lock_ids;
unsigned point_count = 0;
std::string error_message = "the model refused the call";
PositionTracker position_tracker([] {});

void pass_failure_point() {
  if (++point_count == job->fatal_point) std::raise(SIGKILL);
}

tdm_status commit_writes(unsigned barrier_increment) {
  pass_failure_point();
  job->memory = working_memory;
  job->barrier_count += barrier_increment;
  pass_failure_point();
  return TDM_OK;
}

}  // namespace

int run_model_worker(ModelJob& model_job, const std::function<int()>& program) {
  job = new (::mmap(nullptr, sizeof(ModelJob), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS,
                    -1, 0)) ModelJob(model_job);
  std::fflush(nullptr);
  const pid_t child_id = ::fork();
  // An exception must not return to the test framework in the child.
  if (child_id == 0) ::_exit([&]() noexcept { return program(); }());
  int status = 0;
  ::waitpid(child_id, &status, 0);
  model_job = *job;
  ::munmap(job, sizeof(ModelJob));
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

extern "C" {

tdm_status tdm_init_worker(unsigned /*flags*/) {
  working_memory = job->memory;
  return TDM_OK;
}

tdm_status tdm_finalize_worker() {
  commit_writes(0);
  job->is_finalized = true;
  return TDM_OK;
}

int tdm_get_rank() { return 0; }
int tdm_get_worker_count() { return 1; }

tdm_status tdm_map_region(const char* name, size_t size, void** address) {
  if (size > kModelRegionSize) return TDM_ERROR_OUT_OF_MEMORY;
  *address = working_memory.data() + (std::string_view(name) == "data" ? 0 : kModelRegionSize);
  return TDM_OK;
}

tdm_status tdm_map_array(const char* name, const tdm_array_type* type, void** address) {
  const size_t count = type->dimension_count == 0 ? 1 : type->extents[0];
  return tdm_map_region(name, count * type->element_size, address);
}

tdm_status tdm_map_position(const char* name, tdm_position** position) {
  tdm_map_region(name, sizeof(tdm_position), reinterpret_cast<void**>(position));
  position_tracker.add_position(*position, false);
  return TDM_OK;
}

tdm_status tdm_begin_phase(tdm_position* position, int64_t phase, int* should_run) try {
  *should_run = position_tracker.begin_phase(position, phase);
  return TDM_OK;
} catch (const std::invalid_argument& error) {
  error_message = error.what();
  return TDM_ERROR_INVALID_ARGUMENT;
}

tdm_status tdm_end_phase(tdm_position* position) {
  position_tracker.end_phase(position);
  return TDM_OK;
}

tdm_status tdm_advance_step(tdm_position* position) {
  position_tracker.advance_step(position);
  return TDM_OK;
}

tdm_status tdm_acquire_lock(uint64_t lock_id) {
  pass_failure_point();
  if (job->acquire_count < job->acquired_lock_ids.size()) {
    job->acquired_lock_ids[job->acquire_count++] = lock_id;
  }
  return held_lock_ids.insert(lock_id).second ? TDM_OK : TDM_ERROR_INVALID_ARGUMENT;
}

tdm_status tdm_release_lock(uint64_t lock_id) {
  return held_lock_ids.erase(lock_id) == 1 ? commit_writes(0) : TDM_ERROR_INVALID_ARGUMENT;
}

tdm_status tdm_wait_barrier() { return commit_writes(1); }

const char* tdm_get_error_message() { return error_message.c_str(); }

}  // extern "C"

}  // namespace tidemark::test
