// Scenarios that misuse the API.
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "scenarios.h"

namespace tidemark::test {
namespace {

void check_misuse(tdm_status status, const char* expected_message) {
  if (status == TDM_ERROR_INVALID_ARGUMENT &&
      std::strstr(tdm_get_error_message(), expected_message) != nullptr) {
    return;
  }
  fmt::print(stderr, "status {} with \"{}\", expected \"{}\"\n", static_cast<int>(status),
             tdm_get_error_message(), expected_message);
  std::_Exit(1);
}

void misuse_before_initialization(const Arguments& /*arguments*/) {
  check_misuse(tdm_init_worker(TDM_RETURN_ERRORS | 32), "flags 0x22");
  check_misuse(tdm_wait_barrier(), "tdm_wait_barrier: called before tdm_init_worker");
  check_equal(tdm_get_rank() == -1, 1, "has_no_rank");
}

void misuse_array_types() {
  void* address = nullptr;
  const auto map_with_type = [&](tdm_array_type type) {
    return tdm_map_array("array", &type, &address);
  };
  check_misuse(tdm_map_array("array", nullptr, &address), "type is NULL");
  check_misuse(map_with_type({7, 8}), "element_kind 7 is not");
  check_misuse(map_with_type({TDM_REAL, 0}), "size is 0");
  check_misuse(map_with_type({TDM_REAL, 8, 33}), "dimension_count 33 exceeds 32");
  check_misuse(map_with_type({TDM_REAL, 8, 2}), "extents is NULL");
}

void misuse_positions() {
  tdm_position local_position{};
  tdm_position* position = nullptr;
  int should_run = 0;
  check_misuse(tdm_end_phase(&local_position), "was not returned by tdm_map_position");
  check_equal(tdm_map_position("position", &position), TDM_OK, "map_position");
  check_misuse(tdm_begin_phase(position, -1, &should_run), "phase -1 is below 0");
  check_misuse(tdm_begin_phase(position, 0, nullptr), "should_run is NULL");
}

void misuse_functions(const Arguments& /*arguments*/) {
  void* address = nullptr;
  check_misuse(tdm_init_worker(0), "called twice");
  check_misuse(tdm_map_region(nullptr, 1, &address), "name is NULL");
  check_misuse(tdm_map_region("", 1, &address), "name is empty");
  check_misuse(tdm_map_region(std::string(256, 'x').c_str(), 1, &address), "longer than 255");
  check_misuse(tdm_map_region("grid", 0, &address), "size is 0 for region \"grid\"");
  check_misuse(tdm_map_region("grid", 1, nullptr), "address is NULL");
  check_equal(tdm_map_region("grid", SIZE_MAX, &address) == TDM_ERROR_OUT_OF_MEMORY, 1,
              "is_too_big");
  const char* first_address = map_array<char>("grid", 1);
  check_equal(map_array<char>("grid", 1) == first_address, 1, "is_same_address");
  check_misuse(tdm_map_region("grid", 2, &address), "grid");
  check_misuse(tdm_release_lock(17), "lock_id 17 is not held");
  check_equal(tdm_acquire_lock(17), TDM_OK, "acquire");
  check_misuse(tdm_acquire_lock(17), "lock_id 17 is already held");
  check_equal(tdm_release_lock(17), TDM_OK, "release");
  misuse_array_types();
  misuse_positions();
  std::atexit([] { check_misuse(tdm_acquire_lock(1), "called after tdm_finalize_worker"); });
}

// Rank 0's two threads race to a barrier, which rank 1 reaches only after the loser has reported.
void synchronize_concurrently(const Arguments& /*arguments*/) {
  constexpr const char* kMarkerPath = "misuse-reported";
  const auto wait_barrier = [] {
    const tdm_status status = tdm_wait_barrier();
    if (status == TDM_OK) return;
    check_misuse(status, "another thread is in tdm_wait_barrier");
    std::fclose(std::fopen(kMarkerPath, "w"));
  };
  std::jthread other_thread;
  if (get_rank() == 0) other_thread = std::jthread(wait_barrier);
  while (get_rank() != 0 && ::access(kMarkerPath, F_OK) != 0) ::usleep(1000);
  wait_barrier();
}

void release_unheld_lock(const Arguments& /*arguments*/) {
  if (get_rank() == 1) tdm_release_lock(17);
}

}  // namespace

Scenarios get_misuse_scenarios() {
  return {{"misuse_functions", {misuse_functions, TDM_RETURN_ERRORS, misuse_before_initialization}},
          {"synchronize_concurrently", {synchronize_concurrently, TDM_RETURN_ERRORS}},
          {"release_unheld_lock", {release_unheld_lock}}};
}

}  // namespace tidemark::test
