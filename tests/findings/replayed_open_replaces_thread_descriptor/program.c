#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static long sum;

static void write_file(const char* path, const char* text) {
  FILE* file = fopen(path, "w");
  fputs(text, file);
  fclose(file);
}

/* The sleeps stand for a slow file system. */
static void* sum_digits(void* unused) {
  const int descriptor = open("input", O_RDONLY);
  for (char digit; read(descriptor, &digit, 1) == 1; usleep(100000)) sum += digit - '0';
  close(descriptor);
  return unused;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    write_file("input", "123456789");
    write_file("other", "999999999");
  }
  if (tdm_get_rank() == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    usleep(1500000);
    tdm_release_lock(0);
  } else if (tdm_get_rank() == 1) {
    pthread_t thread;
    pthread_create(&thread, NULL, sum_digits, NULL);
    usleep(200000);
    /* The first process waits here until the thread has finished. Its successor does not. */
    tdm_acquire_lock(0);
    if (strcmp(arguments[1], "output") == 0) write_file("output", "step 1\n");
    if (strcmp(arguments[1], "second_input") == 0) open("other", O_RDONLY);
    pthread_join(thread, NULL);
    wait_for_script(1);
    printf("result: %ld\n", sum);
    tdm_release_lock(0);
  }
  return tdm_finalize_worker();
}
