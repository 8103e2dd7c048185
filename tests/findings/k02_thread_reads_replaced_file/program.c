/* In each step rank 0 rewrites forcing.txt between two barriers. Each rank then reads it, on a
 * second thread if argv[1] is "thread", and adds the value to a private total. The program is
 * deterministic. */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long total;

static void* add_forcing(void* unused) {
  long value = 0;
  FILE* file = fopen("forcing.txt", "r");
  if (file == NULL || fscanf(file, "%ld", &value) != 1) perror("forcing.txt"), _exit(3);
  fclose(file);
  total += value;
  return unused;
}

int main(int argc, char** argv) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (int step = 1; step <= 40; ++step) {
    if (rank == 0) {
      FILE* file = fopen("forcing.txt", "w");
      fprintf(file, "%d\n", step);
      fclose(file);
    }
    tdm_wait_barrier();
    if (strcmp(argv[1], "thread") == 0) {
      pthread_t thread;
      pthread_create(&thread, NULL, add_forcing, NULL);
      pthread_join(thread, NULL);
    } else {
      add_forcing(NULL);
    }
    tdm_wait_barrier();
    if (rank == 0 && step == 20) {
      puts("waiting"), fflush(stdout);
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  tdm_contribute_value(0, TDM_SUM, total);
  tdm_wait_barrier();
  double sum;
  tdm_get_reduction(0, TDM_SUM, &sum);
  if (rank == 0) printf("sum %.0f\n", sum), fflush(stdout);
  return tdm_finalize_worker();
}
