! Reads a component of a result of PACK through an associate name. With an argument, the array is allocated first.
module wet_cells
  implicit none
  type cell
    real(8) :: bed, depth
  end type
contains
  ! It leaves zeros on the stack, as any procedure may.
  subroutine clear_stack()
    integer(8), volatile :: values(1000)
    values = 0
  end subroutine

  subroutine select_wet_cells(cells, selection)
    type(cell), intent(in) :: cells(:)
    type(cell), allocatable, intent(out) :: selection(:)
    if (command_argument_count() > 0) allocate (selection(count(cells%depth > 0)))
    selection = pack(cells, cells%depth > 0)
  end subroutine

  subroutine print_depths(cells)
    type(cell), intent(in) :: cells(:)
    type(cell), allocatable :: selection(:)
    call select_wet_cells(cells, selection)
    associate (depths => selection%depth)
      print '(a, 3f4.1)', 'RESULT', depths(1), depths(2), depths(3)
    end associate
  end subroutine
end module

program read_depths
  use wet_cells
  use tidemark
  implicit none

  call tdm_init_worker()
  call clear_stack()
  call print_depths([cell(0, 1), cell(0, 2), cell(0, 3)])
  call tdm_finalize_worker()
end program
