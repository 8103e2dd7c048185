! Usage: solver STEP_COUNT. See ../solver_jobs.py for what the four solvers have in common.
program solver
  use, intrinsic :: iso_fortran_env, only: output_unit, real64
  use tidemark
  implicit none(type, external)
  integer, parameter :: row_count = 96, column_count = 700, stop_slot = 0, volume_slot = 1
  real(real64), pointer :: depths(:, :, :) => null()
  integer, pointer :: ticket_counts(:) => null()
  real(real64), allocatable :: maxima(:, :)
  real(real64) :: rainfall(2), seconds
  integer :: own_rank, first_row, last_row, step, step_count, current, row, seed_size
  integer :: gauge_unit, maxima_unit, other_unit
  character(32) :: text
  logical :: has_stop_file

  call get_command_argument(1, text)
  read (text, *) step_count
  call tdm_init_worker()
  own_rank = tdm_get_rank()
  first_row = row_count*own_rank/tdm_get_worker_count() + 1
  last_row = row_count*(own_rank + 1)/tdm_get_worker_count()
  call tdm_map_array('depths', depths, [column_count, row_count + 2, 2], [1, 0, 0])
  call tdm_map_array('ticket_count', ticket_counts, [1])
  allocate (maxima(column_count, first_row:last_row), source=0.0_real64)
  call random_seed(size=seed_size)
  call random_seed(put=[(7919*(own_rank + row), row=1, seed_size)])
  write (text, '(i0, a)') own_rank, '.out'
  open (newunit=gauge_unit, file='gauge-'//trim(text), status='replace')
  open (newunit=maxima_unit, file='maxima-'//trim(text), form='unformatted', status='replace')

  do step = 1, huge(step) - 1
    current = mod(step, 2)
    call update_rows()
    call random_number(rainfall)
    depths(2 + int(rainfall(1)*(column_count - 2)), first_row, current) = rainfall(2)
    call cpu_time(seconds)
    if (mod(step, 4) == mod(own_rank, 4)) call append_ticket()
    write (gauge_unit, '(i0, es25.16e3)') step, depths(350, first_row, current)
    if (mod(step, 3) == 0) flush (gauge_unit)
    if (mod(step, 50) == 0) rewind (maxima_unit)
    if (mod(step, 10) == 0) write (maxima_unit) step, maxima
    call tdm_contribute_value(volume_slot, TDM_SUM, depths(350, last_row, current))
    if (own_rank == 0) then
      inquire (file='stop', exist=has_stop_file)
      if (has_stop_file .or. step == step_count) call tdm_contribute_value(stop_slot, TDM_SUM, 1.0)
    end if
    call tdm_wait_barrier()
    if (own_rank == 0) print '(a, i0, es25.16e3)', 'step ', step, tdm_get_reduction(volume_slot, TDM_SUM)
    flush (output_unit)
    if (tdm_get_reduction(stop_slot, TDM_SUM) > 0) exit
  end do
  if (own_rank == 0) then
    open (newunit=other_unit, file='field-0.out', access='stream', status='replace')
    write (other_unit) depths(:, :, current)
  end if
  call tdm_finalize_worker()

contains

  subroutine update_rows()
    integer :: own_row, column
    !$omp parallel do num_threads(3) private(column)
    do own_row = first_row, last_row
      do column = 2, column_count - 1
        depths(column, own_row, current) = 1e-3_real64*maxima(column, own_row)/(1 + maxima(column, own_row)) &
          + 0.2_real64*(sum(depths(column - 1:column + 1, own_row, 1 - current)) &
                        + sum(depths(column, own_row - 1:own_row + 1:2, 1 - current)))
        maxima(column, own_row) = max(maxima(column, own_row), depths(column, own_row, current))
      end do
    end do
  end subroutine

  subroutine append_ticket()
    call tdm_acquire_lock(0)
    ticket_counts(1) = ticket_counts(1) + 1
    open (newunit=other_unit, file='tickets.out', position='append')
    write (other_unit, '(a, i0)') 'ticket ', ticket_counts(1)
    close (other_unit)
    call tdm_release_lock(0)
  end subroutine
end program
