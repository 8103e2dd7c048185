! Passes the associate name of RANK (*) to an explicit-shape argument.
module rank_selection
  implicit none
contains
  subroutine check_values(values)
    real(8), intent(in) :: values(2)
    if (any(values /= [10, 20])) error stop 'other elements'
  end subroutine

  subroutine select_assumed_size(values)
    real(8), intent(in) :: values(..)
    select rank (values)
    rank (*)
      call check_values(values)
    rank default
      error stop 'other rank'
    end select
  end subroutine

  subroutine pass_assumed_size(values)
    real(8), intent(in) :: values(*)
    call select_assumed_size(values)
  end subroutine
end module

program select_rank
  use rank_selection
  implicit none
  call pass_assumed_size([10d0, 20d0])
  print '(a)', 'passed'
end program
