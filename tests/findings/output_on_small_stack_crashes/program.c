/* A coroutine writes a line after a second thread has run. The argument is its stack size in bytes.
 */
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>
#include <ucontext.h>
#include <unistd.h>

enum { kGuardSize = 1 << 20 };

static void* return_argument(void* argument) { return argument; }

static void write_line(void) {
  if (write(STDOUT_FILENO, "line\n", 5) != 5) abort();
}

int main(int argument_count, char** arguments) {
  const size_t stack_size = atol(arguments[argument_count - 1]);
  tdm_init_worker(0);
  char* memory = mmap(NULL, kGuardSize + stack_size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(memory, kGuardSize, PROT_NONE);
  pthread_t thread;
  pthread_create(&thread, NULL, return_argument, NULL);
  pthread_join(thread, NULL);
  ucontext_t caller, coroutine;
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = memory + kGuardSize, .ss_size = stack_size};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, write_line, 0);
  swapcontext(&caller, &coroutine);
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
