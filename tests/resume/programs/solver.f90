! Writes formatted, stream and direct-access files from OpenMP loops. See solver.c for the holds.
program solver
  use, intrinsic :: iso_fortran_env, only: int64, output_unit, real64
  use tidemark
  implicit none(type, external)
  integer, parameter :: cell_count = 1000, step_count = 12
  integer(int64), pointer, contiguous :: sums(:) => null()
  integer(int64) :: cells(cell_count), total, earlier_total
  integer :: rank, step, cell, log_unit, map_unit, record_unit

  call tdm_init_worker()
  rank = tdm_get_rank()
  call tdm_map_array('sums', sums, [tdm_get_worker_count()])
  open (newunit=log_unit, file='history-'//achar(48 + rank), status='replace')
  open (newunit=record_unit, file='records-'//achar(48 + rank), access='direct', recl=8)
  write (record_unit, rec=1) 0_int64
  cells = rank
  total = 0
  do step = 1, step_count
    !$omp parallel do num_threads(2)
    do cell = 1, cell_count
      cells(cell) = mod(cells(cell)*31 + cell + total, 1000003_int64)
    end do
    sums(rank + 1) = sum(cells)
    call tdm_wait_barrier()
    read (record_unit, rec=1) earlier_total
    total = sum(sums) + earlier_total
    write (record_unit, rec=1) total
    flush (record_unit)
    write (log_unit, *) step, total
    if (mod(step, 2) == 0) flush (log_unit)
    if (rank == 0) then
      open (newunit=map_unit, file='maps', access='stream', position='append')
      write (map_unit) cells
      close (map_unit)
      write (output_unit, '(a, i0, a, i0)') 'step ', step, ' sum ', total
      flush (output_unit)
    end if
    call hold_step()
  end do
  close (log_unit)
  close (record_unit)
  call tdm_finalize_worker()

contains

  subroutine hold_step()
    character(8) :: name
    logical :: is_held
    integer :: unit

    write (name, '(i0)') step
    do
      is_held = .false.
      if (rank == 0) inquire (file='../hold/'//trim(name), exist=is_held)
      if (is_held) then
        open (newunit=unit, file='../held/'//trim(name), position='append')
        write (unit, *) 0
        close (unit)
      end if
      call tdm_contribute_value(0, TDM_MAXIMUM, merge(1.0_real64, 0.0_real64, is_held))
      call tdm_wait_barrier()
      if (tdm_get_reduction(0, TDM_MAXIMUM) < 1) exit
    end do
  end subroutine
end program
