! Passes a section of a shared array in the form that the argument selects, and prints the sum of the received elements.
program pass_sections
  use tidemark
  implicit none
  real(8), pointer, contiguous :: depths(:, :) => null()
  complex(8), pointer, contiguous :: waves(:) => null()
  character(16) :: form
  integer :: index

  call tdm_init_worker()
  call get_command_argument(1, form)
  call tdm_map_array('depths', depths, [4, 4])
  call tdm_map_array('waves', waves, [4])
  depths = reshape([(index, index=1, 16)], [4, 4])
  waves = cmplx(0, depths(2, :), 8)
  select case (form)
  case ('contiguous')
    associate (strip => depths(2, :))
      call print_contiguous(strip)
    end associate
  case ('complex_part')
#ifdef WITH_COMPLEX_PART
    call print_pointer(waves%im)
#endif
  case ('control')
    call print_contiguous(depths(2, :))
  end select
  call tdm_finalize_worker()

contains

  subroutine print_contiguous(values)
    real(8), contiguous, intent(in) :: values(:)
    print '(a, i0)', 'RESULT ', nint(sum(values))
  end subroutine

  subroutine print_pointer(values)
    real(8), pointer, intent(in) :: values(:)
    print '(a, i0)', 'RESULT ', nint(sum(values))
  end subroutine

end program
