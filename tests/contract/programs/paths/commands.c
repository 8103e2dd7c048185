// Starts subprocesses or a thread that use only shared and installed paths, in the way that the
// variant names.
#include <pthread.h>
#include <sys/stat.h>

#include "feature.h"

static int run_command(const char* format, int step) {
  char command[512];
  snprintf(command, sizeof command, format, tdm_get_rank(), step);
  return system(command);
}

static int read_pipe(int step) {
  char command[128];
  snprintf(command, sizeof command, "seq %d | sort -rn | gzip | gunzip", step);
  FILE* pipe = popen(command, "r");
  int value = 0;
  REQUIRE(pipe != NULL && fscanf(pipe, "%d", &value) == 1);
  while (fgetc(pipe) != EOF) continue;
  return value + pclose(pipe);
}

static void* create_directory(void* unused) {
  mkdir("created", 0700);
  return unused;
}

int run_step(int step) {
  if (is_variant("thread")) {
    pthread_t thread;
    return pthread_create(&thread, NULL, create_directory, NULL) || pthread_join(thread, NULL);
  }
  if (is_variant("pipe")) return read_pipe(step);
  if (is_variant("printing")) return run_command("echo rank %d command %d", step);
  if (is_variant("signals")) {
    return run_command(
        "sleep 100 & kill -STOP $!; kill -CONT $!; kill $!; wait $! 2>&-; [ $? = 143 ]", step);
  }
  if (is_variant("running")) {
    // The command passes the crash point itself.
    return run_command(
        "python3 -c \"import crash_points; crash_points.reach_crash_point('command%2$d')\" %1$d",
        step);
  }
  return run_command("mkdir -p \"$PWD/out.%d/step%d\"", step);
}
