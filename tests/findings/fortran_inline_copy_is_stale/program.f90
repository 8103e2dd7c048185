! Each of two ranks fills its column, and sums both columns after a barrier.
program sum_columns
  use tidemark
  implicit none(type, external)
  integer, pointer, contiguous :: heights(:, :) => null()
  integer :: row_count
  character(16) :: mode

  call get_command_argument(1, mode)
  call tdm_init_worker()
  row_count = 2 * tdm_get_worker_count()
  call tdm_map_array('heights', heights, [row_count, 2])
  if (mode == 'control') then
    call run_step(heights)
  else
    call run_step(heights(1:row_count, :))
  end if
  call tdm_finalize_worker()

contains

  subroutine run_step(cells)
    integer, intent(inout), target, contiguous :: cells(:, :)

    cells(:, tdm_get_rank() + 1) = 1
    call tdm_wait_barrier()
    print '(a, i0)', 'RESULT ', sum(cells)
  end subroutine

end program
