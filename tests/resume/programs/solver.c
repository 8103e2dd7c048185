// A deterministic program without restart code, whose every output depends on the earlier ones.
// Usage: resume_solver [split|subprocess|thread|pipe|input|[thread_]handler|flag|common|open_input
// OUTPUT]
//
// All three solvers of these tests take 12 steps. While the file ../hold/N exists, they repeat a
// barrier after step N, and rank 0 appends a byte to ../held/N in each repetition.
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#define REQUIRE(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

enum { kStepCount = 12, kCellCount = 4096, kVariantStep = 6 };

static const char* variant = "";

static bool is_variant(const char* name) { return strcmp(variant, name) == 0; }

static const char* format_path(const char* prefix, int number, const char* suffix) {
  static char path[64];
  snprintf(path, sizeof path, "%s%d%s", prefix, number, suffix);
  return path;
}

static void write_value(const char* path, int flags, uint64_t value) {
  const int file = open(path, O_WRONLY | O_CREAT | flags, 0644);
  REQUIRE(file >= 0 && dprintf(file, "%" PRIu64 "\n", value) > 0 && close(file) == 0);
}

static uint64_t read_value(const char* path) {
  char text[32] = "";
  const int file = open(path, O_RDONLY);
  if (file >= 0) REQUIRE(read(file, text, sizeof text - 1) > 0 && close(file) == 0);
  return strtoull(text, NULL, 10);
}

static void write_path_outputs(int step, uint64_t value) {
  REQUIRE(mkdir(format_path("frame-", step, ""), 0755) == 0);
  write_value(format_path("frame-", step, "/value"), O_EXCL, value);
  if (step > 3) {
    value += read_value(format_path("frame-", step - 3, "/value"));
    REQUIRE(unlink(format_path("frame-", step - 3, "/value")) == 0);
    REQUIRE(rmdir(format_path("frame-", step - 3, "")) == 0);
  }
  write_value("total", O_TRUNC, read_value("total") + value);
  write_value("latest.new", O_EXCL, read_value("latest") + value);
  REQUIRE(rename("latest.new", "latest") == 0);
}

static void* write_on_thread(void* value) {
  write_value("thread.log", O_APPEND, *(uint64_t*)value);
  return NULL;
}

static volatile sig_atomic_t termination_signal = 0;

static void record_termination(int signal_number) { termination_signal = signal_number; }

static void handle_termination(int signal_number) {
  const int file = open("shared.log", O_WRONLY | O_APPEND);
  _exit(write(file, "terminated\n", 11) < 0 ? 3 : 128 + signal_number);
}

// The handler then runs on the second thread of OpenMP.
static void block_termination(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
}

static void run_variant(int step, uint64_t value) {
  static int pipe_ends[2];
  pthread_t thread;
  if (is_variant("pipe") && step == kVariantStep) REQUIRE(pipe(pipe_ends) == 0);
  if (is_variant("pipe") && step == kStepCount) close(pipe_ends[0]), close(pipe_ends[1]);
  if (is_variant("input") && (step == 1 || step == kVariantStep))
    REQUIRE(read(STDIN_FILENO, &value, 1) >= 0);
  // NOLINTNEXTLINE(cert-env33-c,bugprone-command-processor)
  if (is_variant("common") && step == 1) REQUIRE(system("echo 7 >/srv/local/value") == 0);
  if (step != kVariantStep) return;
  if (is_variant("common")) write_value("common.log", O_EXCL, read_value("/srv/local/value"));
  // NOLINTNEXTLINE(cert-env33-c,bugprone-command-processor)
  if (is_variant("subprocess")) REQUIRE(system("echo done >>subprocess.log") == 0);
  if (is_variant("thread")) {
    REQUIRE(pthread_create(&thread, NULL, write_on_thread, &value) == 0);
    REQUIRE(pthread_join(thread, NULL) == 0);
  }
}

// Rank 0 reads its input long after it has opened it, and after the last rank has written `path`.
static void use_open_input(int step, const char* path) {
  static FILE* input;
  char text[32] = "";
  if (tdm_get_rank() + 1 == tdm_get_worker_count() && step == kVariantStep)
    write_value(path, O_TRUNC, 8);
  if (tdm_get_rank() != 0) return;
  if (step == 1) REQUIRE((input = fopen("/srv/local/input", "r")) != NULL);
  if (step != kStepCount) return;
  REQUIRE(fgets(text, sizeof text, input) != NULL && fclose(input) == 0);
  write_value("input.log", O_EXCL, strtoull(text, NULL, 10));
}

// The split variant has an output between the halves of every barrier.
static void pass_barrier(int scratch_file) {
  if (!is_variant("split")) return (void)tdm_wait_barrier();
  tdm_arrive_at_barrier();
  REQUIRE(pwrite(scratch_file, "x", 1, tdm_get_rank()) == 1);
  tdm_complete_barrier();
}

static void hold_step(int step, int scratch_file) {
  for (double is_held = 1; is_held != 0;) {
    if (tdm_get_rank() == 0 && access(format_path("../hold/", step, ""), F_OK) == 0) {
      tdm_contribute_value(0, TDM_MAXIMUM, 1);
      write_value(format_path("../held/", step, ""), O_APPEND, 0);
      usleep(20000);
    } else {
      tdm_contribute_value(0, TDM_MAXIMUM, 0);
    }
    if (termination_signal != 0) handle_termination(termination_signal);
    pass_barrier(scratch_file);
    tdm_get_reduction(0, TDM_MAXIMUM, &is_held);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count > 1) variant = arguments[1];
  tdm_init_worker(0);
  if (is_variant("handler") || is_variant("thread_handler")) signal(SIGTERM, handle_termination);
  if (is_variant("flag")) signal(SIGTERM, record_termination);
  const int rank = (int)tdm_get_rank(), rank_count = (int)tdm_get_worker_count();
  const size_t total_count = (size_t)rank_count * kCellCount;
  uint64_t* grids = NULL;
  tdm_map_region("grids", 2 * total_count * sizeof *grids, (void**)&grids);
  uint64_t* private_cells = calloc(kCellCount, sizeof *private_cells);
  FILE* history = fopen(format_path("history-", rank, ""), "w");
  const int records = open("records", O_WRONLY | O_CREAT, 0644);
  const int scratch_file = open("barriers", O_WRONLY | O_CREAT, 0644);
  for (int step = 1; step <= kStepCount; ++step) {
    const uint64_t* source = grids + step % 2 * total_count;
    uint64_t* target = grids + (step + 1) % 2 * total_count;
    uint64_t sum = 0;
#pragma omp parallel for num_threads(2) reduction(+ : sum)
    for (size_t index = 0; index < kCellCount; ++index) {
      const size_t cell = (size_t)rank * kCellCount + index;
      private_cells[index] = private_cells[index] * 31 + source[(cell + 700) % total_count] + cell;
      sum += target[cell] = private_cells[index];
    }
    if (is_variant("thread_handler")) block_termination();
    if (is_variant("split")) tdm_arrive_at_barrier();
    fprintf(history, "step %d sum %" PRIu64 "\n", step, sum);
    if (step % 2 == 0) fflush(history);
    if (step % rank_count == rank) write_value("shared.log", O_APPEND, sum);
    REQUIRE(pwrite(records, &sum, sizeof sum, 8L * (step % 5 * rank_count + rank)) == sizeof sum);
    if (is_variant("open_input")) use_open_input(step, arguments[2]);
    if (rank == 0) {
      write_path_outputs(step, sum);
      run_variant(step, sum);
      printf("step %d sum %" PRIu64 "\n", step, sum);
      fflush(stdout);
    }
    is_variant("split") ? tdm_complete_barrier() : tdm_wait_barrier();
    hold_step(step, scratch_file);
  }
  REQUIRE(fclose(history) == 0);
  free(private_cells);
  tdm_finalize_worker();
}
