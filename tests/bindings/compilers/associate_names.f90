! Passes an associate name in the form that the argument selects, and prints the sums. gfortran 12
! passes all forms but `correct` wrongly.
program pass_associate_names
  implicit none
  real(8), target :: heights(4, 4)
  real(8), pointer :: interior(:, :)
  character(16) :: form
  integer :: index, one

  call get_command_argument(1, form)
  one = command_argument_count()
  heights = reshape([(index, index=1, 16)], [4, 4])
  interior => heights(2:3, 2:3)
  select case (form)
  case ('section')
    associate (cells => heights(2:3, 2:3))
      call print_sum(cells)
    end associate
  case ('subsection')
    associate (cells => heights(2:3, 2:4))
      call print_sum(cells(:, 1:2))
    end associate
  case ('thread')
    !$omp parallel num_threads(1)
    associate (cells => interior)
      call print_sum(cells)
    end associate
    !$omp end parallel
  case ('correct')
    associate (columns => heights(:, 2:3), column => heights(:4 * one, 2:2), &
               empty => heights(2:one, :), cells => heights(2:3, 2:4), raised => heights + 1)
      call print_sum(columns)
      call print_sum(column)
      call print_sum(raised)
      call print_sum(cells(1:2 * one, 1:2))
      call accept_array(empty)
    end associate
    block
      real(8), allocatable :: copy(:, :)
      real(8), pointer :: cells(:, :)
      call accept_array(copy)
      allocate (copy, source=heights)
      call print_sum(copy(2:3, 2:3))
      cells => interior
      call print_sum(cells)
    end block
  end select

contains

  subroutine print_sum(values)
    real(8), intent(in) :: values(2, 2)
    write (*, '(i0, 1x)', advance='no') nint(sum(values))
  end subroutine

  subroutine accept_array(values)
    real(8), optional :: values(*)
  end subroutine

end program
