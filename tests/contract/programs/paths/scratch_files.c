// Uses TMPDIR and files without a name, in the way that the variant names.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "feature.h"

static char path[512];
static FILE* unnamed_file;
static int descriptor = -1;

static const char* get_scratch_path(const char* name) {
  snprintf(path, sizeof path, "%s/%s", getenv("TMPDIR"), name);
  return path;
}

void start_rank(void) {
  if (is_variant("tmpfile")) REQUIRE((unnamed_file = tmpfile()) != NULL);
  if (is_variant("too_large") || is_variant("record_lock")) {
    REQUIRE((descriptor = open(get_scratch_path("data"), O_RDWR | O_CREAT, 0600)) >= 0);
    REQUIRE(ftruncate(descriptor, is_variant("too_large") ? (1 << 30) + 1 : 1) == 0);
  }
  if (is_variant("record_lock")) REQUIRE(lockf(descriptor, F_LOCK, 0) == 0);
  if (is_variant("working_directory")) {
    REQUIRE(mkdir(get_scratch_path("first"), 0700) == 0 && chdir(path) == 0);
  }
  if (is_variant("cleanup")) {
    REQUIRE(mkdir(get_scratch_path("locked"), 0700) == 0);
    REQUIRE(symlink("/tmp/kept", get_scratch_path("locked/link")) == 0);
    REQUIRE(chmod(get_scratch_path("locked"), 0) == 0);
  }
}

static int add_to_file(FILE* file, int step) {
  int sum = 0;
  REQUIRE(file != NULL && fseek(file, 0, SEEK_END) == 0);
  REQUIRE(fwrite(&step, sizeof step, 1, file) == 1);
  rewind(file);
  for (int value = 0; fread(&value, sizeof value, 1, file) == 1;) sum += value;
  if (file != unnamed_file) REQUIRE(fclose(file) == 0);
  return sum;
}

// Only another process sees a record lock. Each call also causes a checkpoint.
static int test_record_lock(void) {
  const pid_t child_id = fork();
  if (child_id == 0) _exit(lockf(descriptor, F_TEST, 0) != 0);
  int status = 0;
  REQUIRE(waitpid(child_id, &status, 0) == child_id && status == 1 << 8);
  return 0;
}

// A repeated rename would publish an earlier file again.
static int publish_file(int step) {
  char target[64];
  snprintf(target, sizeof target, "/tmp/published.%d.%d", tdm_get_rank(), step);
  add_to_file(fopen(get_scratch_path("new"), "a+"), step);
  REQUIRE(rename(path, target) == 0);
  const int sum = add_to_file(fopen(target, "a+"), step);
  REQUIRE(unlink(target) == 0);
  int published_count = 0;
  for (int earlier_step = 1; earlier_step < step; ++earlier_step) {
    snprintf(target, sizeof target, "/tmp/published.%d.%d", tdm_get_rank(), earlier_step);
    published_count += access(target, F_OK) == 0;
  }
  return 100 * sum + published_count;
}

// Returns whether the modification time is that of the previous step.
static int rewrite_after_time_check(int step) {
  static struct stat previous_status;
  struct stat status = {0};
  stat(get_scratch_path("stamp"), &status);
  const int is_unchanged =
      memcmp(&status.st_mtim, &previous_status.st_mtim, sizeof status.st_mtim) == 0;
  add_to_file(fopen(path, "a+"), step);
  REQUIRE(stat(path, &previous_status) == 0);
  return is_unchanged;
}

static int run_scratch_command(int step) {
  REQUIRE(system("cd $TMPDIR && mkdir -p work/new && rm -rf work/old && mv work/new work/old && "
                 "ln -sfn old work/link && echo x >>history && cp history work/old") == 0);
  struct stat status;
  REQUIRE(stat(get_scratch_path("work/link/history"), &status) == 0);
  return step * (int)status.st_size;
}

int run_step(int step) {
  if (is_variant("times")) return rewrite_after_time_check(step);
  if (is_variant("command")) return run_scratch_command(step);
  if (is_variant("tmpfile")) return add_to_file(unnamed_file, step) + add_to_file(tmpfile(), step);
  if (is_variant("record_lock")) return test_record_lock();
  if (is_variant("publication")) return publish_file(step);
  if (is_variant("too_large")) return system("true");
  if (is_variant("working_directory")) {
    if (step == 2) REQUIRE(rename("../first", "../second") == 0);
    return add_to_file(fopen("sum", "a+"), step);
  }
  return 0;
}
