! Passes the parent part of one element, and of none, to a polymorphic array. With an argument, the array is plain.
program sum_depths
  use tidemark
  implicit none
  type cell
    real(8) :: depth
  end type
  type, extends(cell) :: wet_cell
    real(8) :: velocity
  end type
  type(wet_cell) :: cells(2) = [wet_cell(1d0, 10d0), wet_cell(2d0, 20d0)]
  type(cell) :: plain_cells(2) = [cell(1d0), cell(2d0)]

  call tdm_init_worker()
  if (command_argument_count() == 0) then
    print '(a, 2i2)', 'RESULT', sum_cells(cells(2:2)%cell), sum_cells(cells(2:1)%cell)
  else
    print '(a, 2i2)', 'RESULT', sum_cells(plain_cells(2:2)), sum_cells(plain_cells(2:1))
  end if
  call tdm_finalize_worker()
contains
  integer function sum_cells(section)
    class(cell), intent(in) :: section(:)
    sum_cells = nint(sum(section%depth))
  end function
end program
