#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int descriptor;

static void* write_log(void* unused) {
  if (write(descriptor, "x", 1) != 1) abort();
  return unused;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  descriptor = open("log", O_WRONLY | O_CREAT, 0600);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, atoi(arguments[argument_count - 1]));
  pthread_t thread;
  if (pthread_create(&thread, &attributes, write_log, NULL) || pthread_join(thread, NULL)) abort();
  return tdm_finalize_worker();
}
