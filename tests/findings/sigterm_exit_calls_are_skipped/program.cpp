// Rank 1 prints a line in each step, and waits twice in the third. It returns from main() if it
// gets SIGTERM there. The words in the argument select the rest:
//   file, append:  the lines go to a buffered file.
//   mixed:         an unbuffered line follows each wait.
//   summary:       the exit prints a line that begins like the others.
#include <tidemark/tidemark.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <initializer_list>

#include "scenarios.h"

static volatile std::sig_atomic_t is_stopping = 0;
static const char* scenario;

static bool has_word(const char* word) { return std::strstr(scenario, word) != nullptr; }

static int stop_early(FILE* file) {
  if (has_word("summary")) std::fputs("step limit not reached\n", file);
  std::fclose(file);
  return 1;
}

static FILE* open_output() {
  static char buffer[4096];
  FILE* const file = has_word("file")     ? std::fopen("steps.txt", "w")
                     : has_word("append") ? std::fopen("steps.txt", "a")
                                          : stdout;
  std::setvbuf(file, buffer, _IOFBF, sizeof buffer);
  return file;
}

int main(int /*argument_count*/, char** arguments) {
  scenario = arguments[1];
  tdm_init_worker(0);
  std::signal(SIGTERM, [](int) { is_stopping = 1; });
  FILE* const file = tdm_get_rank() == 1 ? open_output() : nullptr;
  for (int step = 0; step < 6; ++step) {
    tdm_wait_barrier();
    if (file == nullptr) continue;
    std::fprintf(file, "step %d\n", step);
    if (step != 2) continue;
    for (const char* marker : {"ready", "resumed"}) {
      dprintf(STDERR_FILENO, "%s\n", marker);
      while (!is_stopping && access(marker, F_OK) != 0) usleep(10000);
      if (is_stopping) return stop_early(file);
      if (has_word("mixed")) dprintf(STDOUT_FILENO, "unbuffered\n");
      std::fprintf(file, "step 2 is %s\n", marker);
    }
  }
  return tdm_finalize_worker();
}
