! Reads a result of PACK through an associate name. With an argument, the array is allocated first.
module depths
  implicit none
contains
  ! It leaves small integers on the stack, as any procedure may.
  subroutine count_cells(cell_count)
    integer(8), intent(out) :: cell_count
    integer(8), volatile :: row_lengths(1000)
    row_lengths = 16
    cell_count = sum(row_lengths)
  end subroutine

  subroutine select_wet_cells(depth, wet_depth)
    real(8), intent(in) :: depth(:)
    real(8), allocatable, intent(out) :: wet_depth(:)
    if (command_argument_count() > 0) allocate (wet_depth(count(depth > 0)))
    wet_depth = pack(depth, depth > 0)
  end subroutine

  subroutine print_first_depths(depth)
    real(8), intent(in) :: depth(:)
    real(8), allocatable :: wet_depth(:)
    call select_wet_cells(depth, wet_depth)
    associate (h => wet_depth)
      print '(a, 3f4.1)', 'RESULT', h(1), h(2), h(3)
    end associate
  end subroutine
end module

program read_depths
  use depths
  use tidemark
  implicit none
  integer(8) :: cell_count

  call tdm_init_worker()
  call count_cells(cell_count)
  call print_first_depths([1d0, 2d0, 3d0, 4d0, 5d0, 6d0])
  call tdm_finalize_worker()
end program
