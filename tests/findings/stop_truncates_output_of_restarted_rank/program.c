/* Rank 1 prints a block that ends inside a line, as a full buffer does, and another one once the
 * file "print" exists. The ranks pass barriers until "finish" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void print_block(const char* text) {
  if (tdm_get_rank() != 1) return;
  fputs(text, stdout);
  fflush(stdout);
}

static void wait_for_flag(const char* reached_path, const char* awaited_path) {
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) fclose(fopen(reached_path, "w"));
  for (double is_present = 0; is_present == 0; usleep(20000)) {
    tdm_contribute_value(0, TDM_MAXIMUM, tdm_get_rank() == 0 && access(awaited_path, F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &is_present);
  }
}

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  print_block("line 1\nline");
  wait_for_flag("printed_first_block", "print");
  print_block(" 2\nline 3\nline 4\nline");
  wait_for_flag("printed_second_block", "finish");
  print_block(" 5\n");
  tdm_finalize_worker();
}
