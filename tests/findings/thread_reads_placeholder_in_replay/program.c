#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static int descriptor;
static long sum;

static void* sum_digits(void* unused) {
  for (char digit; read(descriptor, &digit, 1) == 1;) sum += digit - '0';
  return unused;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    FILE* input = fopen("input", "w");
    fputs("123456789", input);
    fclose(input);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    descriptor = open("input", strcmp(arguments[1], "read_write") == 0 ? O_RDWR : O_RDONLY);
    pthread_t thread;
    pthread_create(&thread, NULL, sum_digits, NULL);
    pthread_join(thread, NULL);
    close(descriptor);
    wait_for_script(1);
    printf("result: %ld\n", sum);
  }
  return tdm_finalize_worker();
}
