/* A second thread of rank 1 forks when a checkpoint is about to suspend it. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kSuspendSignal = 63 };

static int is_control;
static sem_t thread_ready;

/* Bypasses the C library, through which a program cannot block kSuspendSignal. */
static void call_kernel(long number, long first, long second) {
  register long mask_size __asm__("r10") = sizeof(long);
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(0L), "r"(mask_size)
                   : "rcx", "r11", "memory");
}

static void* start_child(void* unused) {
  const unsigned long mask = 1UL << (kSuspendSignal - 1);
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, (long)&mask);
  if (!is_control) sem_post(&thread_ready);
  for (unsigned long pending_mask = 0; !is_control && (pending_mask & mask) == 0;) {
    call_kernel(SYS_rt_sigpending, (long)&pending_mask, sizeof pending_mask);
  }
  if (fork() == 0) {
    execlp("sh", "sh", "-c", "until [ -e \"$CONTINUE_PATH\" ]; do sleep 0.1; done", NULL);
    _exit(1);
  }
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, (long)&mask);
  sem_post(&thread_ready);
  return unused;
}

int main(int argument_count, char** arguments) {
  is_control = strcmp(arguments[argument_count - 1], "control") == 0;
  sem_init(&thread_ready, 0, 0);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    /* The next commit takes a checkpoint, which would protect the rank again. */
    if (fork() == 0) _exit(0);
    wait(NULL);
    pthread_t thread;
    if (pthread_create(&thread, NULL, start_child, NULL) != 0) abort();
    sem_wait(&thread_ready);
  }
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 0);
  if (tdm_get_rank() == 1) wait(NULL);
  return tdm_finalize_worker();
}
