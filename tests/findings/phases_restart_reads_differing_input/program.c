/* Rank 1 prints the values of "local/input" that its first step and its last one have used. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  FILE* file = fopen("local/input", "r");
  if (file == NULL) return 3;
  const char value = (char)fgetc(file);
  fclose(file);
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position = NULL;
  tdm_map_position("position", &position);
  char* first_value = NULL;
  tdm_map_region("first_value", 1, (void**)&first_value);
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    if (position->step == 0 && tdm_get_rank() == 1) *first_value = value;
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_advance_step(position);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  if (tdm_get_rank() == 1) printf("RESULT %c %c\n", *first_value, value);
  return tdm_finalize_worker();
}
