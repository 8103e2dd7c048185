! Usage: tidemark-example-aquifer [SIDE_LENGTH [STEP_COUNT]]
!
! Groundwater in a closed basin under random rain, with Heun's two stages. It writes gauges.txt and
! maps.nc, and has no code for restarts. docs/guide/porting.md explains it.
module aquifer_state
  use, intrinsic :: iso_fortran_env, only: real64
  implicit none(type, external)

  ! Other ranks read these two, so they are shared.
  real(real64), pointer, contiguous :: heights(:, :) => null(), stage_heights(:, :) => null()
  ! These cover this rank's columns only, with the same indices.
  real(real64), allocatable :: rates(:, :), recharge(:, :)
  integer :: side, first_column, last_column
end module

program aquifer
  use aquifer_state
  use map_file
  use tidemark
  implicit none(type, external)
  integer, parameter :: height_slot = 0, volume_slot = 1, gauge_interval = 5, map_interval = 50
  real(real64) :: time, time_step
  integer :: step, step_count, gauge_unit
  logical :: is_writer

  side = parse_argument(1, 'SIDE_LENGTH', 3, 200)
  step_count = parse_argument(2, 'STEP_COUNT', 1, 1000)

  call tdm_init_worker()
  is_writer = tdm_get_rank() == 0
  call initialize_state()
  if (is_writer) then
    open (newunit=gauge_unit, file='gauges.txt', status='replace', action='write')
    call create_map_file('maps.nc', side)
  end if

  time = 0
  call publish_heights()
  do step = 1, step_count
    time_step = 0.1_real64 / tdm_get_reduction(height_slot, TDM_MAXIMUM)
    call add_rain()
    call compute_rates(heights)
    call run_predictor()
    call tdm_wait_barrier()
    call compute_rates(stage_heights)
    call run_corrector()
    call publish_heights()
    time = time + time_step
    ! No rank writes heights before the next barrier.
    if (is_writer) call write_output()
  end do

  if (is_writer) then
    close (gauge_unit)
    call close_map_file()
  end if
  call tdm_finalize_worker()

contains

  include 'parse_argument.inc'

  subroutine initialize_state()
    integer :: seed_size, index

    first_column = side * tdm_get_rank() / tdm_get_worker_count() + 1
    last_column = side * (tdm_get_rank() + 1) / tdm_get_worker_count()
    call tdm_map_array('heights', heights, [side, side])
    call tdm_map_array('stage_heights', stage_heights, [side, side])
    allocate (rates(side, first_column:last_column), recharge(side, first_column:last_column), &
              source=0.0_real64)
    heights(:, first_column:last_column) = 1
    ! All ranks draw the same numbers, so the rain does not depend on the worker count.
    call random_seed(size=seed_size)
    call random_seed(put=[(7919 * index, index=1, seed_size)])
  end subroutine

  ! One shower falls on a random square of cells, and earlier ones seep away.
  subroutine add_rain()
    real(real64) :: numbers(3)
    integer :: corner(2), width

    call random_number(numbers)
    corner = 1 + int(numbers(1:2) * side)
    width = side / 8
    recharge = 0.9_real64 * recharge
    recharge(corner(1):min(corner(1) + width, side), &
             max(corner(2), first_column):min(corner(2) + width, last_column)) = numbers(3) / 10
  end subroutine

  ! Reads one column of each adjacent rank.
  subroutine compute_rates(h)
    real(real64), intent(in) :: h(side, side)
    integer :: i, j

    !$omp parallel do
    do j = first_column, last_column
      do i = 1, side
        rates(i, j) = (h(max(i - 1, 1), j)**2 + h(min(i + 1, side), j)**2 &
                       + h(i, max(j - 1, 1))**2 + h(i, min(j + 1, side))**2) / 2 &
                      - 2 * h(i, j)**2 + recharge(i, j)
      end do
    end do
  end subroutine

  subroutine run_predictor()
    integer :: j

    do j = first_column, last_column
      stage_heights(:, j) = heights(:, j) + time_step * rates(:, j)
    end do
  end subroutine

  subroutine run_corrector()
    integer :: j

    do j = first_column, last_column
      heights(:, j) = (heights(:, j) + stage_heights(:, j) + time_step * rates(:, j)) / 2
    end do
  end subroutine

  subroutine publish_heights()
    integer :: j

    call tdm_contribute_value(height_slot, TDM_MAXIMUM, maxval(heights(:, first_column:last_column)))
    ! The reduction is exact, so one contribution per column gives any worker count the same sum.
    do j = first_column, last_column
      call tdm_contribute_value(volume_slot, TDM_SUM, sum(heights(:, j)))
    end do
    call tdm_wait_barrier()
  end subroutine

  subroutine write_output()
    if (mod(step, gauge_interval) == 0) then
      write (gauge_unit, '(i0, 4es25.16)') step, time, tdm_get_reduction(volume_slot, TDM_SUM), &
        heights(side / 2, side / 2), heights(side, side)
      flush (gauge_unit)
    end if
    if (mod(step, map_interval) == 0) then
      call append_map(time, heights)
      print '(a, i0)', 'step ', step
    end if
  end subroutine

end program
