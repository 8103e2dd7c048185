// Rank 1 writes and closes files on its host's own disk, in the way that the variant names, and
// uses no local path afterwards. Only its first host has the file "input".
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "feature.h"

#define DIRECTORY "/srv/local"
#define RESULT_PATH DIRECTORY "/result"
#define PARTIAL_PATH DIRECTORY "/partial"

static void write_file(const char* path, int flags) {
  const int descriptor = open(path, flags, 0644);
  REQUIRE(write(descriptor, "7", 1) == 1 && close(descriptor) == 0);
}

static void create_file(const char* path) { write_file(path, O_WRONLY | O_CREAT | O_TRUNC); }

static void* write_result(void* argument) {
  write_file(RESULT_PATH, O_RDWR | O_CREAT);
  return argument;
}

static void write_directory(void) {
  REQUIRE(mkdir(PARTIAL_PATH, 0755) == 0);
  create_file(PARTIAL_PATH "/file");
  REQUIRE(rename(PARTIAL_PATH, RESULT_PATH) == 0);
}

static void write_disposable_files(void) {
  write_directory();
  REQUIRE(unlink(RESULT_PATH "/file") == 0 && rmdir(RESULT_PATH) == 0);
  REQUIRE(chmod(DIRECTORY "/input", 0644) == 0 && close(open(DIRECTORY "/input", O_RDWR)) == 0);
  mkdir(DIRECTORY "/.cache", 0755);
  create_file(DIRECTORY "/.cache/fonts");
  char path[4096];
  snprintf(path, sizeof path, "%s/file", getenv("TMPDIR"));
  create_file(path);
  write_file("/dev/null", O_WRONLY);
}

static void run_command(const char* command) { REQUIRE(system(command) == 0); }

static void wait_for_child(pid_t child_id) {
  int status = 0;
  REQUIRE(waitpid(child_id, &status, 0) == child_id && status == 0);
}

// The child writes through a descriptor that the rank has only opened.
static void update_in_child(void) {
  const int descriptor = open(DIRECTORY "/input", O_RDWR);
  const pid_t child_id = fork();
  if (child_id == 0) _exit(write(descriptor, "seven", 5) == 5 ? 0 : 1);
  wait_for_child(child_id);
  REQUIRE(close(descriptor) == 0);
}

// Each way to create a process takes one step towards the result.
static void write_in_setup_children(void) {
  run_command("echo 7 >" DIRECTORY "/1");
  REQUIRE(pclose(popen("cd " DIRECTORY " && mv 1 2", "r")) == 0);
  pid_t child_id = fork();
  if (child_id == 0) _exit(rename(DIRECTORY "/2", DIRECTORY "/3"));
  wait_for_child(child_id);
  char* const arguments[] = {"mv", DIRECTORY "/3", DIRECTORY "/4", NULL};
  REQUIRE(posix_spawnp(&child_id, "mv", NULL, NULL, arguments, NULL) == 0);
  wait_for_child(child_id);
  child_id = vfork();
  if (child_id == 0) _exit(execlp("mv", "mv", DIRECTORY "/4", RESULT_PATH, NULL));
  wait_for_child(child_id);
}

static void run_disposable_commands(void) {
  create_file(PARTIAL_PATH);
  run_command("cd " DIRECTORY
              " && rm partial && mkdir -p out && chmod 700 out && chmod 644 input"
              " && : <>input && echo 7 >out/file && rm out/file && flock lock true"
              " && echo 7 >$TMPDIR/file && echo 7 >/srv/shared/work/command_output");
}

static int edited_descriptor = -1;

static void begin_edits(void) {
  REQUIRE(mkdir(DIRECTORY "/inner", 0755) == 0 && unlink(DIRECTORY "/input") == 0);
  edited_descriptor = open(DIRECTORY "/inner/partial", O_WRONLY | O_CREAT, 0644);
  REQUIRE(write(edited_descriptor, "ab", 2) == 2);
}

static void finish_edits(void) {
  const int duplicate = dup(edited_descriptor);
  REQUIRE(close(edited_descriptor) == 0 && write(duplicate, "cz", 2) == 2);
  REQUIRE(pwrite(duplicate, "X", 1, 1) == 1 && ftruncate(duplicate, 3) == 0);
  REQUIRE(pwrite(duplicate, "d", 1, 5) == 1 && fchmod(duplicate, 0600) == 0);
  const int directory = open(DIRECTORY "/inner", O_RDONLY | O_DIRECTORY);
  REQUIRE(close(duplicate) == 0 && renameat(directory, "partial", directory, "result") == 0);
  const int appender = openat(directory, "result", O_WRONLY | O_APPEND);
  REQUIRE(write(appender, "e", 1) == 1 && close(appender) == 0 && close(directory) == 0);
}

static void write_large_file(void) {
  const int descriptor = open(RESULT_PATH, O_WRONLY | O_CREAT, 0644);
  REQUIRE(pwrite(descriptor, "7", 1, 32 << 20) == 1 && close(descriptor) == 0);
}

void prepare_process(void) {
  const char* rank = getenv("TIDEMARK_RANK");
  if (rank == NULL || strcmp(rank, "1") != 0) return;
  if (is_variant("setup")) create_file(RESULT_PATH);
  if (is_variant("edits")) begin_edits();
  if (is_variant("setup_children")) write_in_setup_children();
  if (is_variant("disposable")) write_disposable_files();
}

int run_step(int step) {
  if (tdm_get_rank() == 1 && step == 3 && is_variant("logged_command"))
    run_command("echo 7 >" RESULT_PATH);
  if (tdm_get_rank() != 1 || step != 1) return 0;
  if (is_variant("write")) create_file(RESULT_PATH);
  if (is_variant("update")) write_file(DIRECTORY "/input", O_RDWR);
  if (is_variant("command")) {
    create_file(PARTIAL_PATH);
    run_command("cd " DIRECTORY " && tr 7 8 <partial >result && rm partial");
  }
  if (is_variant("edits")) finish_edits();
  if (is_variant("large")) write_large_file();
  if (is_variant("child")) update_in_child();
  if (is_variant("disposable_commands")) run_disposable_commands();
  if (is_variant("directory")) write_directory();
  if (is_variant("disposable")) write_disposable_files();
  if (is_variant("thread")) {
    pthread_t thread;
    REQUIRE(pthread_create(&thread, NULL, write_result, NULL) == 0);
    REQUIRE(pthread_join(thread, NULL) == 0);
  }
  return 0;
}

void end_process(void) {
  if (strcmp(getenv("TIDEMARK_RANK"), "1") != 0 || !is_variant("last_call")) return;
  create_file(PARTIAL_PATH);
  REQUIRE(rename(PARTIAL_PATH, RESULT_PATH) == 0);
  reach_crash_point("renamed");
}
