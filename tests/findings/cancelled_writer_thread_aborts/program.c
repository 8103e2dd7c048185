#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int descriptor;

static void* write_log(void* unused) {
  while (write(descriptor, "x", 1) == 1) continue;
  return unused;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  descriptor = open(arguments[argument_count - 1], O_WRONLY | O_CREAT, 0600);
  for (int step = 0; step < 100; ++step) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, write_log, NULL)) abort();
    usleep(2000);
    pthread_cancel(thread);
    pthread_join(thread, NULL);
  }
  return tdm_finalize_worker();
}
