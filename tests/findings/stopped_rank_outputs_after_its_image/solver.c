/* Rank 0 outputs 400 numbered records, one every 10 ms, while the ranks pass barriers.
 * Usage: program thread|timer stdout|PATH */
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kRecordCount = 400 };
static int descriptor;
static atomic_int record_count;

static void write_record(int signal_number) {
  char text[] = "record 000\n";
  (void)signal_number;
  if (record_count == kRecordCount) return;
  for (int index = 9, value = record_count + 1; value != 0; value /= 10)
    text[index--] += value % 10;
  if (write(descriptor, text, sizeof text - 1) < 0) _exit(1);
  ++record_count;
}

static void* write_records(void* argument) {
  for (; record_count < kRecordCount; usleep(10000)) write_record(0);
  return argument;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  tdm_init_worker(0);
  const int is_writer = tdm_get_rank() == 0,
            has_thread = is_writer && strcmp(arguments[1], "thread") == 0;
  pthread_t thread;
  descriptor = strcmp(arguments[2], "stdout") == 0
                   ? 1
                   : open(arguments[2], O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (has_thread) {
    pthread_create(&thread, NULL, write_records, NULL);
  } else if (is_writer) {
    signal(SIGALRM, write_record);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
  }
  for (double is_running = 1; is_running != 0; usleep(50000)) {
    tdm_contribute_value(0, TDM_MAXIMUM, is_writer && record_count < kRecordCount);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &is_running);
  }
  if (has_thread) pthread_join(thread, NULL);
  return tdm_finalize_worker();
}
