#include "restart/openmp/allow_list.h"

#include <algorithm>

namespace tidemark {
namespace {

// The call log covers the clock of omp_get_wtime(). Fortran's names have a suffix.
constexpr std::string_view kAllowedPrefixes[] = {"omp_get_",
                                                 "omp_in_",
                                                 "omp_is_initial_device",
                                                 "omp_init_lock",
                                                 "omp_init_nest_lock",
                                                 "omp_destroy_lock",
                                                 "omp_destroy_nest_lock",
                                                 "omp_set_num_threads",
                                                 "omp_set_dynamic",
                                                 "omp_set_nested",
                                                 "omp_set_max_active_levels",
                                                 "omp_set_schedule",
                                                 "GOMP_loop_static_",
                                                 "GOMP_loop_ull_static_",
                                                 "__kmpc_begin",
                                                 "__kmpc_global_thread_num",
                                                 "__kmpc_push_num_threads",
                                                 "__kmpc_push_proc_bind",
                                                 "__kmpc_for_static_",
                                                 "__kmpc_dispatch_deinit",
                                                 "__kmpc_master",
                                                 "__kmpc_end_master",
                                                 "__kmpc_masked",
                                                 "__kmpc_end_masked",
                                                 "__kmpc_flush",
                                                 "__kmpc_serialized_parallel",
                                                 "__kmpc_end_serialized_parallel"};

}  // namespace

bool is_order_independent(std::string_view name) {
  return std::ranges::any_of(kAllowedPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

}  // namespace tidemark
