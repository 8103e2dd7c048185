// Fails a single worker before and after each of its commits, on a model of the C API.
#include <gtest/gtest.h>
#include <tidemark/tidemark.h>

#include <cmath>
#include <cstring>
#include <map>
#include <utility>

#include "flood/kernel/seeded_terrain.h"
#include "flood/solver/shared_solver.h"

namespace {

struct WorkerFailure {};

class ModelMemory {
 public:
  // Fails at the given failure points, which are counted across restarts.
  explicit ModelMemory(std::vector<int> failure_points)
      : failure_points_(std::move(failure_points)) {}

  void discard_uncommitted_writes() {
    pending_minimum = INFINITY;
    for (auto& [name, region] : regions_) {
      std::memcpy(region.memory.data(), region.committed.data(), region.committed.size());
    }
  }

  void* map_region(const char* name, size_t size) {
    if (!regions_.contains(name)) {
      regions_[name] = {tidemark::flood::allocate_private_memory(size), std::string(size, '\0')};
    }
    return regions_[name].memory.data();
  }

  tdm_status commit_writes(bool is_barrier) {
    pass_failure_point();
    barrier_count_ += is_barrier;
    if (is_barrier) minimum = std::exchange(pending_minimum, INFINITY);
    for (auto& [name, region] : regions_) {
      std::memcpy(region.committed.data(), region.memory.data(), region.committed.size());
    }
    pass_failure_point();
    return TDM_OK;
  }

  uint64_t get_barrier_count() const { return barrier_count_; }
  int get_passed_point_count() const { return passed_point_count_; }

  double pending_minimum = INFINITY;
  double minimum = INFINITY;

 private:
  struct Region {
    tidemark::Mapping memory;
    std::string committed;
  };

  void pass_failure_point() {
    if (std::ranges::count(failure_points_, passed_point_count_++) > 0) throw WorkerFailure();
  }

  std::map<std::string, Region> regions_;
  std::vector<int> failure_points_;
  int passed_point_count_ = 0;
  uint64_t barrier_count_ = 0;
};

ModelMemory* model_memory = nullptr;

}  // namespace

tdm_status tdm_init_worker(unsigned) {
  model_memory->discard_uncommitted_writes();
  return TDM_OK;
}
tdm_status tdm_map_region(const char* name, size_t size, void** address) {
  *address = model_memory->map_region(name, size);
  return TDM_OK;
}
int tdm_get_rank() { return 0; }
int tdm_get_worker_count() { return 1; }
uint64_t tdm_get_barrier_count() { return model_memory->get_barrier_count(); }
tdm_status tdm_acquire_lock(uint64_t) { return TDM_OK; }
tdm_status tdm_release_lock(uint64_t) { return model_memory->commit_writes(false); }
tdm_status tdm_wait_barrier() { return model_memory->commit_writes(true); }
tdm_status tdm_contribute_value(uint32_t /*slot*/, tdm_reduction /*operation*/, double value) {
  model_memory->pending_minimum = std::min(model_memory->pending_minimum, value);
  return TDM_OK;
}
tdm_status tdm_get_reduction(uint32_t /*slot*/, tdm_reduction /*operation*/, double* result) {
  *result = model_memory->minimum;
  return TDM_OK;
}
tdm_status tdm_finalize_worker() { return model_memory->commit_writes(true); }

namespace tidemark::flood {
namespace {

constexpr Schedule kSchedule{.step_count = 4, .warmup_step_count = 1};
constexpr int kHandlerStatus = 7;

RunResult run_with_restarts(const Model& model, ModelMemory& memory) {
  model_memory = &memory;
  RunResult result;
  const auto store_result = [&](const RunResult& reported, const GridView&) {
    result = reported;
    return kHandlerStatus;
  };
  while (true) {
    try {
      EXPECT_EQ(solve_on_shared_memory(model, kSchedule, {}, {}, store_result), kHandlerStatus);
      return result;
    } catch (const WorkerFailure&) {
      continue;
    }
  }
}

class Restart : public testing::TestWithParam<TimeScheme> {};

INSTANTIATE_TEST_SUITE_P(, Restart, testing::Values(TimeScheme::kBuffered, TimeScheme::kStaged));

TEST_P(Restart, AnyTwoFailuresGiveSerialResult) {
  const SeededTerrain terrain(12, 15, 0.6, 1);
  Model model = terrain.create_model();
  model.time_scheme = GetParam();
  model.field_interval = 2;
  const PrivateGrid grid(terrain.get_extent());
  const uint64_t expected = solve_serially(model, grid.get_view(), kSchedule).compute_checksum();
  ModelMemory reliable_memory({});
  ASSERT_EQ(run_with_restarts(model, reliable_memory).compute_checksum(), expected);
  const int point_count = reliable_memory.get_passed_point_count();
  ASSERT_GE(point_count, 6 * kSchedule.step_count);
  for (int first = 0; first < point_count; ++first) {
    for (int second = first; second <= point_count; ++second) {
      ModelMemory memory({first, second});
      const RunResult result = run_with_restarts(model, memory);
      ASSERT_EQ(result.compute_checksum(), expected) << first << ", " << second;
      ASSERT_EQ(std::ranges::count(result.timestamps_ns, 0), 0) << first << ", " << second;
    }
  }
}

}  // namespace
}  // namespace tidemark::flood
