! Usage: tidemark-example-groundwater [SIDE_LENGTH [STEP_COUNT]]
!
! The restartable solver of docs/guide/restartable.md, in column strips, with OpenMP inside
! each worker.
program groundwater
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use tidemark
  implicit none(type, external)
  integer, parameter :: initialize_phase = 0, rates_phase = 1
  real(real64), pointer, contiguous :: heights(:, :) => null(), rates(:, :) => null()
  type(tdm_progress) :: progress
  integer(int64) :: side, step_count, step, first_column, last_column
  integer :: own_rank

  side = parse_argument(1, 'SIDE_LENGTH', 3, 500)
  step_count = parse_argument(2, 'STEP_COUNT', 1, 300)

  call tdm_init_worker(TDM_RESTARTABLE + TDM_ANY_WORKER_COUNT)
  own_rank = tdm_get_rank()
  first_column = side * own_rank / tdm_get_worker_count() + 1
  last_column = side * (own_rank + 1) / tdm_get_worker_count()
  call tdm_map_array('heights', heights, [side, side])
  call tdm_map_array('rates', rates, [side, side])

  call progress%map_position()
  do step = progress%get_step(), step_count - 1
    if (step == 0) then
      if (progress%begin_phase(initialize_phase)) then
        call initialize_heights(heights)
        call tdm_wait_barrier()
        call progress%end_phase()
      end if
    end if
    if (own_rank == 0 .and. mod(step, 100_int64) == 0) print '(a, i0)', 'step ', step
    if (progress%begin_phase(rates_phase)) then
      call tdm_contribute_value(0, TDM_MINIMUM, compute_rates(heights, rates))
      call tdm_wait_barrier()
      call progress%end_phase()
    end if
    call update_heights(heights, rates, tdm_get_reduction(0, TDM_MINIMUM))
    call progress%finish_step()
  end do
  if (own_rank == 0) print '(a, z16.16)', 'checksum ', iparity(transfer(heights, [0_int64]))
  call tdm_finalize_worker()

contains

  include 'parse_argument.inc'

  subroutine initialize_heights(h)
    real(real64), intent(inout) :: h(side, side)
    integer(int64) :: i, j

    do concurrent(j=first_column:last_column, i=1:side)
      h(i, j) = 1 + mod(((j - 1) * side + i - 1) * 7919, 1009_int64) / 100.0_real64
    end do
  end subroutine

  ! Returns the largest stable time step.
  real(real64) function compute_rates(h, dh_dt) result(time_step)
    real(real64), intent(in) :: h(side, side)
    real(real64), intent(inout) :: dh_dt(side, side)
    real(real64) :: max_height
    integer(int64) :: i, j

    max_height = 1
    !$omp parallel do reduction(max:max_height)
    do j = max(first_column, 2_int64), min(last_column, side - 1)
      do i = 2, side - 1
        dh_dt(i, j) = ((h(i - 1, j)**2 + h(i + 1, j)**2) + (h(i, j - 1)**2 + h(i, j + 1)**2)) / 2 &
                      - 2 * h(i, j)**2
        max_height = max(max_height, h(i, j))
      end do
    end do
    time_step = 0.1_real64 / max_height
  end function

  subroutine update_heights(h, dh_dt, time_step)
    real(real64), intent(inout) :: h(side, side)
    real(real64), intent(in) :: dh_dt(side, side), time_step
    integer(int64) :: j

    !$omp parallel do
    do j = first_column, last_column
      h(:, j) = h(:, j) + time_step * dh_dt(:, j)
    end do
  end subroutine

end program
