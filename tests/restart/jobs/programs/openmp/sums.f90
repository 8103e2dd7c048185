! Like constructs.c, with a reduction over a dynamic schedule and a workshare construct.
program sums
  use, intrinsic :: iso_fortran_env, only: output_unit, real64
  use tidemark
  implicit none(type, external)
  integer, parameter :: item_count = 60, page_word_count = 512, stop_slot = 0
  real(real64), pointer :: shared_totals(:, :) => null()
  real(real64) :: total, terms(item_count), row_sum, term_sum
  integer :: step, item
  logical :: has_stop_file

  call tdm_init_worker()
  call tdm_map_array('totals', shared_totals, [page_word_count, tdm_get_worker_count()])
  total = 0
  do step = 0, huge(step) - 1
    row_sum = 0
    !$omp parallel num_threads(3)
    !$omp do schedule(dynamic) reduction(+:row_sum)
    do item = 1, item_count
      terms(item) = sin(1e6_real64*total + item)
      row_sum = row_sum + terms(item)
    end do
    !$omp workshare
    term_sum = sum(terms**3)
    !$omp end workshare
    !$omp end parallel
    total = row_sum + term_sum
    shared_totals(1, tdm_get_rank() + 1) = total
    inquire (file='stop', exist=has_stop_file)
    if (has_stop_file) call tdm_contribute_value(stop_slot, TDM_SUM, 1.0)
    call tdm_wait_barrier()
    if (tdm_get_rank() == 0) print '(a, i0, es25.16e3)', 'step ', step, total
    flush (output_unit)
    if (tdm_get_reduction(stop_slot, TDM_SUM) > 0) exit
  end do
  call tdm_finalize_worker()
end program sums
