// Uses the directory `files`, which host_setup has filled, in the way that the variant names. The
// variant has the form USE:PARENT, and the parent is TMPDIR by default.
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "feature.h"

static char directory[256];
static char input_path[300];
static int input_descriptor = -1;
static const unsigned char* input_bytes;
static DIR* listing;
static int asynchronous_result;

static int is_use(const char* name) {
  return strcspn(feature_variant, ":") == strlen(name) &&
         strncmp(feature_variant, name, strlen(name)) == 0;
}

static int read_first_byte(const char* path) {
  unsigned char byte = 0;
  const int descriptor = open(path, O_RDONLY);
  if (descriptor < 0) return -1;
  REQUIRE(read(descriptor, &byte, 1) >= 0);
  close(descriptor);
  return byte;
}

static void* read_input(void* unused) {
  asynchronous_result = read_first_byte(input_path);
  return unused;
}

static void read_input_in_handler(int signal_number) { read_input(&signal_number); }

static int run_command(const char* format) {
  char command[1024];
  snprintf(command, sizeof command, format, directory);
  return system(command);
}

void prepare_process(void) {
  const char* parent = strchr(feature_variant, ':');
  snprintf(directory, sizeof directory, "%s/files", parent != NULL ? parent + 1 : getenv("TMPDIR"));
  snprintf(input_path, sizeof input_path, "%s/input", directory);
  if (parent == NULL) {
    REQUIRE(run_command("mkdir -p %1$s && cd %1$s && seq 9 >input") == 0);
  }
  if (is_use("listing") && parent == NULL) REQUIRE(run_command("cd %s; touch $(seq 3000)") == 0);
  if (is_use("setup_append") || is_use("setup_update")) {
    FILE* file = fopen(input_path, is_use("setup_append") ? "a" : "r+");
    REQUIRE(file != NULL && (is_use("setup_update") || fputc('x', file) >= 0) && fclose(file) == 0);
  }
  // The copy is newer than the process.
  if (is_use("new_copy")) REQUIRE(run_command("cd %s && seq 9 >copy && mv copy input") == 0);
}

void start_rank(void) {
  if (is_use("descriptor") || is_use("new_copy") || is_use("late_descriptor") ||
      is_use("inherited_descriptor") || is_use("unused_descriptor") || is_use("mapping")) {
    REQUIRE((input_descriptor = open(input_path, O_RDONLY)) >= 0);
  }
  if (is_use("fork_with_descriptor") || is_use("update_descriptor") || is_use("reopening") ||
      is_use("written_mapping")) {
    REQUIRE((input_descriptor = open(input_path, O_RDWR)) >= 0);
  }
  if (is_use("output_descriptor")) REQUIRE((input_descriptor = open(input_path, O_WRONLY)) >= 0);
  if (is_use("mapping") || is_use("written_mapping")) {
    const int descriptor = open(input_path, O_RDONLY);
    REQUIRE((input_bytes = mmap(NULL, 18, PROT_READ, MAP_SHARED, descriptor, 0)) != MAP_FAILED);
    close(descriptor);
  }
  if (is_use("mapped_store")) {
    const int descriptor = open(input_path, O_RDWR);
    char* bytes = mmap(NULL, 1, PROT_WRITE, MAP_SHARED, descriptor, 0);
    REQUIRE(bytes != MAP_FAILED);
    bytes[0] = (char)tdm_get_rank();
    REQUIRE(munmap(bytes, 1) == 0 && close(descriptor) == 0);
  }
  if (is_use("hard_link")) {
    REQUIRE(link(input_path, "/srv/local/alias") == 0 && truncate("/srv/local/alias", 1) == 0);
  }
  if (is_use("listing")) REQUIRE((listing = opendir(directory)) != NULL);
}

// Maps a second descriptor privately. Returns whether it keeps the first one's identity.
static int reopen_input(void) {
  struct stat first_status;
  struct stat second_status;
  const int descriptor = open(input_path, O_RDWR);
  REQUIRE(fstat(input_descriptor, &first_status) == 0 && close(input_descriptor) == 0);
  REQUIRE(fstat(input_descriptor = descriptor, &second_status) == 0);
  unsigned char* bytes = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, descriptor, 0);
  REQUIRE(bytes != MAP_FAILED);
  const int result = 2 * bytes[0] + (first_status.st_ino == second_status.st_ino);
  REQUIRE(munmap(bytes, 1) == 0);
  return result;
}

static int use_descriptor(int step) {
  if (is_use("reopening")) return reopen_input();
  // Its commit takes a checkpoint.
  if (is_use("late_descriptor") && step < 6) return system("true");
  if (is_use("unused_descriptor")) return 0;
  if (is_use("output_descriptor")) return (int)write(input_descriptor, "x", 1);
  if (is_use("inherited_descriptor")) {
    char command[64];
    snprintf(command, sizeof command, "exit $(wc -c <&%d)", input_descriptor);
    return system(command);
  }
  unsigned char bytes[2] = {0};
  REQUIRE(read(input_descriptor, bytes, sizeof bytes) == sizeof bytes);
  struct stat open_status;
  struct stat path_status;
  REQUIRE(fstat(input_descriptor, &open_status) == 0);
  if (is_use("late_descriptor")) return bytes[0];
  // Fortran's INQUIRE makes this comparison.
  REQUIRE(stat(input_path, &path_status) == 0);
  return bytes[0] * 2 +
         (open_status.st_ino == path_status.st_ino && open_status.st_dev == path_status.st_dev);
}

// Each step takes a part of the entries, whose order may differ between hosts.
static int continue_listing(int step) {
  static unsigned char counts[3001];
  const struct dirent* entry;
  for (int count = 0; (step == 6 || count < 400) && (entry = readdir(listing)) != NULL; ++count) {
    ++counts[atoi(entry->d_name)];
  }
  int single_count = 0;
  for (int index = 1; step == 6 && index <= 3000; ++index) single_count += counts[index] == 1;
  return single_count;
}

static int use_in_child(void) {
  const pid_t child_id = fork();
  if (child_id == 0) _exit(read_first_byte(input_path) & 127);
  int status = 0;
  REQUIRE(waitpid(child_id, &status, 0) == child_id);
  return status;
}

static int use_in_thread(void) {
  pthread_t thread;
  REQUIRE(pthread_create(&thread, NULL, read_input, NULL) == 0 && pthread_join(thread, NULL) == 0);
  return asynchronous_result;
}

static int use_relative_path(void) {
  const int previous_directory = open(".", O_PATH);
  REQUIRE(chdir(directory) == 0);
  const int result = read_first_byte("../files/input");
  REQUIRE(fchdir(previous_directory) == 0 && close(previous_directory) == 0);
  return result;
}

static int append_line(const char* name, const char* mode) {
  char path[400];
  snprintf(path, sizeof path, "%s/%s.%d", directory, name, tdm_get_rank());
  FILE* file = fopen(path, mode);
  REQUIRE(file != NULL && fputs("line\n", file) >= 0);
  const int size = (int)ftell(file);
  REQUIRE(fclose(file) == 0);
  return size;
}

static int write_unlinked_mapping(int step) {
  const int descriptor = open(input_path, O_RDWR | O_CREAT, 0600);
  REQUIRE(descriptor >= 0 && ftruncate(descriptor, sizeof step) == 0);
  const int* value = mmap(NULL, sizeof step, PROT_READ, MAP_SHARED, descriptor, 0);
  REQUIRE(value != MAP_FAILED && unlink(input_path) == 0);
  REQUIRE(pwrite(descriptor, &step, sizeof step, 0) == sizeof step);
  const int result = *value;
  REQUIRE(munmap((void*)value, sizeof step) == 0 && close(descriptor) == 0);
  return result;
}

int run_step(int step) {
  if (is_use("unlinked_mapping")) return write_unlinked_mapping(step);
  if (is_use("written_mapping")) {
    const unsigned char byte = (unsigned char)step;
    REQUIRE(pwrite(input_descriptor, &byte, 1, 0) == 1);
    return input_bytes[0];
  }
  if (input_bytes != NULL) {
    printf("rank %d maps %d\n", tdm_get_rank(), input_bytes[2 * step]);
    return fflush(stdout);
  }
  if (is_use("fork_with_descriptor")) return use_in_child();
  if (input_descriptor >= 0) return use_descriptor(step);
  if (listing != NULL) return continue_listing(step);
  if (is_use("status")) return access(input_path, F_OK);
  if (is_use("system_file")) return read_first_byte("/bin/sh") + system("grep -q root /etc/passwd");
  if (is_use("relative")) return use_relative_path();
  if (is_use("shared_link")) return read_first_byte("link_to_input");
  if (is_use("local_link")) return read_first_byte("/srv/local/link_to_shared/solver.py");
  if (is_use("thread")) return use_in_thread();
  if (is_use("printing_thread")) {
    printf("rank %d reads %d\n", tdm_get_rank(), use_in_thread());
    return fflush(stdout);
  }
  if (is_use("fork")) return use_in_child();
  if (is_use("command")) return run_command("name=input; grep -q 9 %s/$name");
  if (is_use("nested_command")) return run_command("cd %s; (sh -c 'ls >/dev/null' & wait)");
  if (is_use("script")) return run_command("%s/script");
  if (is_use("append")) return append_line("log", "a");
  if (is_use("replace")) return append_line("state", "w");
  if (is_use("handler")) {
    signal(SIGUSR2, read_input_in_handler);
    raise(SIGUSR2);
    return asynchronous_result;
  }
  return is_use("after_finalization") || is_use("execution") ? 0 : read_first_byte(input_path);
}

void end_process(void) {
  if (is_use("execution")) execl("/bin/grep", "grep", "-q", "9", input_path, NULL);
  if (is_use("after_finalization")) run_command("cat %s/input >/dev/null");
}
