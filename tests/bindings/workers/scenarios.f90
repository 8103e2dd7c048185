! Usage: bindings_fortran_worker SCENARIO. Rank 0 prints "passed" if all checks hold.
program scenarios
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env
  use tidemark
  implicit none(type, external)
  character(32) :: scenario
  integer :: own_rank, worker_count

  call get_command_argument(1, scenario)
  call tdm_init_worker()
  own_rank = tdm_get_rank()
  worker_count = tdm_get_worker_count()
  select case (scenario)
  case ('kinds')
    call share_kinds()
  case ('ranks')
    call share_ranks()
    call map_component_shapes()
  case ('threads')
    call share_among_threads()
  case ('files')
    call transfer_files()
  case ('statuses')
    call check_statuses()
  case default
    call fail_scenario()
  end select
  call tdm_finalize_worker()
  if (own_rank == 0) print '(a)', 'passed'

contains

  subroutine expect_true(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (.not. condition) error stop 'check failed: '//description
  end subroutine

  subroutine share_kinds()
    type, bind(c) :: gauge_record
      integer(c_int) :: sample_count
      real(c_double) :: height
    end type
    integer(int8), pointer :: bytes(:) => null()
    integer(int16), pointer :: shorts(:) => null()
    integer(int32), pointer :: integers(:) => null()
    integer(int64), pointer :: total => null()
    real(real32), pointer :: singles(:) => null()
    real(real64), pointer :: doubles(:) => null()
    complex(real32), pointer :: single_pairs(:) => null()
    complex(real64), pointer :: double_pairs(:) => null()
    logical, pointer :: flags(:) => null()
    type(gauge_record), pointer :: gauge
    type(c_ptr) :: address
    integer :: expected(worker_count), element, own_element

    call tdm_map_array('bytes', bytes, [worker_count])
    call tdm_map_array('shorts', shorts, [worker_count])
    call tdm_map_array('integers', integers, [int(worker_count, int64)])
    call tdm_map_array('total'//repeat(' ', own_rank), total)
    call tdm_map_array('singles', singles, [worker_count])
    call tdm_map_array('doubles', doubles, [worker_count])
    call tdm_map_array('single_pairs', single_pairs, [worker_count])
    call tdm_map_array('double_pairs', double_pairs, [worker_count])
    call tdm_map_array('flags', flags, [worker_count])
    call tdm_map_region('gauge', c_sizeof(gauge), address)
    call c_f_pointer(address, gauge)
    ! A different size would be refused.
    call tdm_map_region('double_pairs', 16_c_size_t * worker_count, address)
    own_element = own_rank + 1
    bytes(own_element) = int(own_element, int8)
    shorts(own_element) = int(own_element, int16)
    integers(own_element) = own_element
    singles(own_element) = real(own_element, real32)
    doubles(own_element) = own_element
    single_pairs(own_element) = cmplx(0, own_element, real32)
    double_pairs(own_element) = cmplx(0, own_element, real64)
    flags(own_element) = .true.
    call tdm_acquire_lock(7)
    total = total + own_element
    gauge%sample_count = gauge%sample_count + 1
    call tdm_release_lock(7_int64)
    call tdm_wait_barrier()

    expected = [(element, element=1, worker_count)]
    call expect_true(all(bytes == expected .and. shorts == expected .and. integers == expected), &
                     'integers')
    call expect_true(all(nint(singles) == expected .and. nint(doubles) == expected), 'reals')
    call expect_true(all(nint(aimag(single_pairs)) == expected), 'single_pairs')
    call expect_true(all(nint(aimag(double_pairs)) == expected), 'double_pairs')
    call expect_true(all(flags) .and. total == sum(expected), 'flags and total')
    call expect_true(gauge%sample_count == worker_count, 'gauge')
    call expect_true(tdm_get_barrier_count() == 1, 'barrier count')
    call expect_true(tdm_get_restart_count() == 0, 'restart count')
  end subroutine

  ! One region through pointers of every rank.
  subroutine share_ranks()
    integer, pointer :: a1(:) => null(), a2(:, :) => null(), a4(:, :, :, :) => null()
    integer, pointer, contiguous :: a3(:, :, :) => null()
    integer, pointer :: a5(:, :, :, :, :) => null(), a6(:, :, :, :, :, :) => null()
    integer, pointer :: a7(:, :, :, :, :, :, :) => null()
    integer :: expected(5040), element

    call tdm_map_array('cells', a1, [5040])
    call tdm_map_array('cells', a2, [72, 70], lower_bounds=[0, -1])
    call tdm_map_array('cells', a3, [8, 9, 70])
    call tdm_map_array('cells', a4, [8, 9, 7, 10])
    call tdm_map_array('cells', a5, [8, 9, 7, 2, 5])
    call tdm_map_array('cells', a6, [2, 3, 4, 5, 6, 7])
    call tdm_map_array('cells', a7, [2, 3, 2, 2, 5, 6, 7], [1, 2, 3, 4, 5, 6, 7] * 1_int64)
    expected = [(element, element=1, size(expected))]
    a1(own_rank + 1::worker_count) = expected(own_rank + 1::worker_count)
    call tdm_wait_barrier()

    call expect_true(all(lbound(a2) == [0, -1] .and. ubound(a2) == [71, 68]), 'bounds of a2')
    call expect_true(all(a2(1, :) == expected(2::72)), 'section of a2')
    call expect_true(all(a3 == reshape(expected, [8, 9, 70])), 'a3')
    call expect_true(all(a4 == reshape(expected, [8, 9, 7, 10])), 'a4')
    call expect_true(all(a5 == reshape(expected, [8, 9, 7, 2, 5])), 'a5')
    call expect_true(all(a6 == reshape(expected, [2, 3, 4, 5, 6, 7])), 'a6')
    call expect_true(all(a7 == reshape(expected, [2, 3, 2, 2, 5, 6, 7])), 'a7')
    call expect_true(all(lbound(a7) == [1, 2, 3, 4, 5, 6, 7]), 'bounds of a7')
  end subroutine

  ! All threads of a worker fault on the same pages, which another worker wrote last.
  subroutine share_among_threads()
    use omp_lib, only: omp_get_num_threads
    integer, parameter :: cell_count = 200000, step_count = 6
    integer, pointer :: cells(:, :) => null()
    integer :: step, cell, column

    call tdm_map_array('cells', cells, [cell_count, worker_count], [1, 0])
    do step = 1, step_count
      column = mod(own_rank + step, worker_count)
      !$omp parallel do num_threads(4) schedule(static, 16)
      do cell = 1, cell_count
        call expect_true(omp_get_num_threads() == 4, 'thread count')
        cells(cell, column) = cells(cell, column) + 1
      end do
      call tdm_wait_barrier()
    end do
    call expect_true(all(cells == step_count), 'cells')
  end subroutine

  ! The forms of I/O that docs/guide/fortran.md recommends, on pages that another worker wrote.
  subroutine transfer_files()
    integer, parameter :: cell_count = 100000
    integer, pointer :: cells(:, :) => null()
    integer, allocatable :: local_cells(:)
    integer :: unit, cell

    call tdm_map_array('cells', cells, [cell_count, 3])
    if (own_rank == worker_count - 1) cells(:, 1) = [(cell, cell=1, cell_count)]
    call tdm_wait_barrier()
    if (own_rank == 0) then
      open (newunit=unit, status='scratch', form='formatted')
      write (unit, *) cells(:, 1)
      rewind (unit)
      read (unit, *) cells(:, 2)
      close (unit)
      open (newunit=unit, status='scratch', form='unformatted')
      write (unit) (cells(:, 2))
      rewind (unit)
      allocate (local_cells(cell_count))
      read (unit) local_cells
      cells(:, 3) = local_cells
      close (unit)
    end if
    call tdm_wait_barrier()
    call expect_true(all(cells(:, 3) == cells(:, 1)), 'cells')
  end subroutine

  ! Components of an array of a derived type, in each combination of kinds.
  subroutine map_component_shapes()
    type :: axis
      integer(int32) :: first_32, count_32
      integer(int64) :: first_64, count_64
    end type
    type(axis), target :: axes(2)
    integer(int32), pointer :: counts(:)
    real(real64), pointer :: cells(:, :) => null()
    integer :: variant

    axes = [axis(-1, 4, -1, 4), axis(2, 6, 2, 6)]
    counts => axes%count_32
    do variant = 1, 5
      cells => null()
      if (variant == 1) call tdm_map_array('axes', cells, axes%count_32, axes%first_32)
      if (variant == 2) call tdm_map_array('axes', cells, axes%count_32, axes%first_64)
      if (variant == 3) call tdm_map_array('axes', cells, axes%count_64, axes%first_32)
      if (variant == 4) call tdm_map_array('axes', cells, axes%count_64, axes%first_64)
      if (variant == 5) call tdm_map_array('axes', cells, counts, lower_bounds=[-1, 2])
      call expect_true(all(shape(cells) == [4, 6]), 'extents from components')
      call expect_true(all(lbound(cells) == [-1, 2]), 'lower_bounds from components')
    end do
  end subroutine

  subroutine check_statuses()
    real(real64), pointer :: cells(:, :) => null()
    integer :: status

    call tdm_release_lock(41, status)
    call expect_true(status == TDM_ERROR_INVALID_ARGUMENT, 'status of the release')
    call expect_true(index(tdm_get_error_message(), '41') > 0, tdm_get_error_message())
    call tdm_map_array('cells', cells, [2, 2], status=status)
    call expect_true(status == TDM_OK .and. associated(cells), 'valid extents')
    call tdm_map_array('cells', cells, [-2, -2], status=status)
    call expect_true(status == TDM_ERROR_INVALID_ARGUMENT, 'negative extents')
    call expect_true(size(cells) == 4, 'pointer after an error')
    ! The size would wrap to that of the existing region.
    call tdm_map_array('cells', cells, [2_int64**60 + 2, 2_int64], status=status)
    call expect_true(status == TDM_ERROR_OUT_OF_MEMORY, 'overflowing extents')
  end subroutine

  subroutine fail_scenario()
    integer, pointer, volatile :: cells(:) => null(), null_pointer => null()
    type(tdm_progress) :: progress

    call tdm_map_array('cells', cells, [worker_count])
    cells(own_rank + 1) = 1
    call tdm_wait_barrier()
    print '(a, i0)', 'sum ', sum(cells)
    select case (scenario)
    case ('null-pointer')
      null_pointer = 1
    case ('unchecked-status')
      call tdm_release_lock(41)
    case ('wrong-rank')
      call tdm_map_array('grid', cells, [2, 3])
    case ('real-lock')
      call tdm_acquire_lock(1.5)
    case ('repeated-phase')
      call progress%map_position()
      call expect_true(progress%begin_phase(2), 'first phase')
      call expect_true(progress%begin_phase(2), 'repeated phase')
    case ('unmapped-progress')
      call progress%finish_step()
    end select
  end subroutine

end program
