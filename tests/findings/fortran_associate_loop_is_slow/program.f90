! A stencil over associate names of whole arrays. With an argument, it names the components instead.
module stencils
  implicit none
  integer, parameter :: n = 200
  type model_state
    real(8), allocatable :: depth(:, :), next_depth(:, :)
  end type
contains
  subroutine smooth_associate_names(state)
    type(model_state), intent(inout) :: state
    integer :: i, j
    associate (h => state%depth, next => state%next_depth)
      do j = 2, size(h, 2) - 1
        do i = 2, size(h, 1) - 1
          next(i, j) = (h(i - 1, j) + h(i + 1, j) + h(i, j - 1) + h(i, j + 1)) / 4
        end do
      end do
    end associate
  end subroutine

  subroutine smooth_components(state)
    type(model_state), intent(inout) :: state
    integer :: i, j
    do j = 2, size(state%depth, 2) - 1
      do i = 2, size(state%depth, 1) - 1
        state%next_depth(i, j) = (state%depth(i - 1, j) + state%depth(i + 1, j) + &
                                  state%depth(i, j - 1) + state%depth(i, j + 1)) / 4
      end do
    end do
  end subroutine
end module

program run_stencil
  use stencils
  implicit none
  type(model_state) :: state
  integer :: step

  allocate (state%depth(n, n), state%next_depth(n, n), source=1d0)
  do step = 1, 10
    if (command_argument_count() == 0) then
      call smooth_associate_names(state)
    else
      call smooth_components(state)
    end if
  end do
  print '(a, i0)', 'RESULT ', nint(sum(state%next_depth))
end program
