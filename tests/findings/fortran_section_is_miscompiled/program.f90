! Passes a component to a pointer argument and to TRANSFER, and an associate name of a section to an explicit-shape one.
! The control passes plain sections. Each sum is 4.
program sum_sections
  use, intrinsic :: iso_c_binding
  use tidemark
  implicit none(type, external)
  type :: cell
    real(8) :: bed, depth
  end type
  type(cell), pointer :: cells(:)
  real(8), pointer :: heights(:, :) => null()
  type(c_ptr) :: address
  character(16) :: mode

  call get_command_argument(1, mode)
  call tdm_init_worker()
  call tdm_map_region('cells', 64_c_size_t, address)
  call c_f_pointer(address, cells, [4])
  call tdm_map_array('heights', heights, [4, 4])
  cells%depth = 1
  heights(2:3, 2:3) = 1
  if (mode == 'control') then
    call print_pointer_sum(heights(2, :))
    call print_explicit_sum(transfer(heights(2:3, 2:3), [0d0]))
    call print_explicit_sum(heights(2:3, 2:3))
  else if (mode == 'transfer') then
    call print_explicit_sum(transfer(cells%depth, [0d0]))
  else if (mode == 'pointer') then
#ifdef HAS_POINTER_FORM
    call print_pointer_sum(cells(:2)%depth)
#endif
  else
    associate (interior => heights(2:3, 2:3))
      call print_explicit_sum(interior)
    end associate
  end if
  call tdm_finalize_worker()

contains

  subroutine print_pointer_sum(values)
    real(8), pointer, intent(in) :: values(:)
    print '(a, i0)', 'RESULT ', 2 * nint(sum(values))
  end subroutine

  subroutine print_explicit_sum(values)
    real(8), intent(in) :: values(2, 2)
    print '(a, i0)', 'RESULT ', nint(sum(values))
  end subroutine

end program
