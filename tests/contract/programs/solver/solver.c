// The default program of a row. It runs the hooks of the features in CONTRACT_FEATURES, which has
// the form PATH=VARIANT;PATH=VARIANT.
#include <dlfcn.h>

#include "feature.h"

enum { kStepCount = 6, kMaxFeatureCount = 8 };

static void* features[kMaxFeatureCount];
static int feature_count;

static void load_features(void) {
  static char list[4096];
  const char* variable = getenv("CONTRACT_FEATURES");
  snprintf(list, sizeof list, "%s", variable != NULL ? variable : "");
  char* remainder = list;
  while (remainder != NULL && *remainder != '\0') {
    char* variant = strsep(&remainder, ";");
    void* feature = dlopen(strsep(&variant, "="), RTLD_NOW | RTLD_LOCAL);
    if (feature == NULL) fprintf(stderr, "%s\n", dlerror());
    REQUIRE(feature != NULL && feature_count < kMaxFeatureCount);
    const char** variant_address = (const char**)dlsym(feature, "feature_variant");
    if (variant_address != NULL) *variant_address = variant;
    features[feature_count++] = feature;
  }
}

static void run_hooks(const char* name) {
  for (int index = 0; index < feature_count; ++index) {
    void (*hook)(void);
    *(void**)&hook = dlsym(features[index], name);
    if (hook != NULL) hook();
  }
}

static uint64_t run_step_hooks(int step, uint64_t hash) {
  for (int index = 0; index < feature_count; ++index) {
    int (*hook)(int);
    *(void**)&hook = dlsym(features[index], "run_step");
    if (hook != NULL) hash = hash * 1000003 + (uint64_t)hook(step);
  }
  return hash;
}

int main(void) {
  load_features();
  run_hooks("prepare_process");
  reach_crash_point("setup");
  tdm_init_worker(0);
  reach_crash_point("init");
  const int rank = tdm_get_rank();
  uint64_t* values;
  tdm_map_region("values", tdm_get_worker_count() * sizeof *values, (void**)&values);
  char log_path[32];
  snprintf(log_path, sizeof log_path, "log.%d", rank);
  FILE* log_file = fopen(log_path, "a");
  REQUIRE(log_file != NULL);
  run_hooks("start_rank");
  uint64_t total = rank;
  for (int step = 1; step <= kStepCount; ++step) {
    values[rank] = run_step_hooks(step, total + step);
    reach_step_point("step", step);
    tdm_wait_barrier();
    reach_step_point("barrier", step);
    for (int index = 0; index < tdm_get_worker_count(); ++index) total += values[index];
    fprintf(log_file, "step %d total %llu\n", step, (unsigned long long)total);
    fflush(log_file);
    printf("rank %d step %d total %llu\n", rank, step, (unsigned long long)total);
    fflush(stdout);
    reach_step_point("output", step);
    tdm_wait_barrier();
  }
  run_hooks("finish_rank");
  REQUIRE(fclose(log_file) == 0);
  reach_crash_point("finish");
  tdm_finalize_worker();
  reach_crash_point("exit");
  run_hooks("end_process");
  return 0;
}
