/* A transfer under lock 1 debits one account, commits that by an inner release, and credits the
 * other account. Whoever gets lock 1 with TDM_OWNER_DIED repairs the sum. Rank 1 is killed in the
 * middle of a transfer. */
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  long* accounts;
  tdm_map_region("accounts", 2 * sizeof(long), (void**)&accounts);
  if (tdm_get_rank() == 1 && tdm_get_barrier_count() == 0 && tdm_get_restart_count() == 0) {
    tdm_acquire_lock(1);
    accounts[0] -= 10;
    tdm_acquire_lock(2);
    tdm_release_lock(2);
    raise(SIGKILL);
    accounts[1] += 10;
    tdm_release_lock(1);
  }
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && tdm_get_barrier_count() == 3) puts("running");
  }
  if (tdm_get_rank() == 0) {
    const tdm_status status = tdm_acquire_lock(1);
    if (status == TDM_OWNER_DIED) accounts[1] = -accounts[0];
    printf("RESULT acquire status %d, sum %ld\n", status, accounts[0] + accounts[1]);
    tdm_release_lock(1);
  }
  tdm_finalize_worker();
}
