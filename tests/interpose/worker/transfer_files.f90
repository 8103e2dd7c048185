! Unformatted I/O of whole shared arrays, which are untouched and later invalidated.
program transfer_files
  use tidemark
  implicit none
  integer, parameter :: element_count = 600000
  character(10), parameter :: access_modes(2) = ['stream    ', 'sequential']
  integer, pointer, contiguous :: source(:) => null(), destination(:) => null()
  integer, allocatable :: expected(:)
  integer :: round, element_index, file_unit

  call tdm_init_worker()
  call tdm_map_array('source', source, [element_count])
  call tdm_map_array('destination', destination, [element_count])
  allocate (expected(element_count))
  do round = 1, size(access_modes)
    do element_index = 1, element_count
      expected(element_index) = element_index * round
    end do
    if (tdm_get_rank() == 0) source = expected
    call tdm_wait_barrier()
    if (tdm_get_rank() == 1) then
      open (newunit=file_unit, status='scratch', form='unformatted', access=access_modes(round))
      call copy_through_file(source, destination)
      close (file_unit)
    end if
    call tdm_wait_barrier()
    if (any(destination /= expected)) error stop 'destination differs from source'
  end do
  deallocate (expected)
  call tdm_finalize_worker()
  print '(a)', 'passed'
contains
  ! gfortran transfers a pointer array by element, and an explicit-shape array in one system call.
  subroutine copy_through_file(input_array, output_array)
    integer, intent(in) :: input_array(element_count)
    integer, intent(out) :: output_array(element_count)

    write (file_unit) input_array
    rewind (file_unit)
    read (file_unit) output_array
  end subroutine
end program
