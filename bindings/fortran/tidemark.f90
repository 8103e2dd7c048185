! The Fortran interface over tidemark.h, whose rules on threads apply. See docs/guide/fortran.md.
!
! A subroutine stores its tdm_status in the optional argument `status`. If that is absent, an error
! stops the program with its message. Integer arguments have 32 or 64 bits, and scalars are class(*),
! so that a program may be compiled with other default kinds than the module.
module tidemark_core
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64, real128
  implicit none(type, external)
  private

  public :: tdm_init_worker, tdm_finalize_worker, tdm_get_error_message
  public :: tdm_get_rank, tdm_get_worker_count, tdm_get_restart_count, tdm_get_barrier_count
  public :: tdm_map_region, tdm_acquire_lock, tdm_release_lock, tdm_wait_barrier
  public :: tdm_arrive_at_barrier, tdm_complete_barrier, tdm_contribute_value, tdm_get_reduction
  public :: tdm_try_acquire_lock, tdm_wait_condition, tdm_signal_condition, tdm_broadcast_condition
  public :: tdm_free_region, tdm_map_heap, tdm_allocate_memory, tdm_free_memory
  public :: tdm_run_kernel, tdm_kernel
  ! These names are only for the modules of the element types.
  public :: c_associated, c_f_pointer, c_int, c_ptr
  public :: int8, int16, int32, int64, real32, real64, widest_real
  public :: map_elements, max_rank, integer_kind, real_kind, complex_kind, logical_kind
  public :: widest_real_kind

  integer, parameter, public :: TDM_OK = 0, TDM_OWNER_DIED = 1, TDM_TIMED_OUT = 2
  integer, parameter, public :: TDM_ERROR_INVALID_ARGUMENT = -1, TDM_ERROR_OUT_OF_MEMORY = -2
  integer, parameter, public :: TDM_ERROR_UNAVAILABLE = -3, TDM_ERROR_WORKER_LOST = -4
  integer, parameter, public :: TDM_RESTARTABLE = 1, TDM_RESUMABLE = 4, TDM_ANY_WORKER_COUNT = 8
  integer, parameter, public :: TDM_RETURN_ERRORS = 2, TDM_ALLOW_REPLAY = 16
  integer, parameter, public :: TDM_NO_TIMEOUT = -1
  integer, parameter, public :: TDM_MINIMUM = 0, TDM_MAXIMUM = 1, TDM_SUM = 2
  integer, parameter :: max_rank = 7, max_message_length = 128
  ! These are values of tdm_element_kind.
  integer(c_int), parameter :: integer_kind = 0, real_kind = 2, complex_kind = 3, logical_kind = 4
  integer(c_int), parameter :: quadruple_kind = 6
  ! A compiler without real128, such as Debian's flang, gets C's long double instead.
  integer, parameter :: widest_real = merge(real128, c_long_double, real128 > 0)
  integer(c_int), parameter :: widest_real_kind = merge(quadruple_kind, real_kind, real128 > 0)

  type, bind(c) :: tdm_array_type
    integer(c_int) :: element_kind
    integer(c_size_t) :: element_size, dimension_count
    type(c_ptr) :: extents
    integer(c_int) :: is_fortran_order
  end type

  ! A rank's position in shared memory: a step, and a phase within it. It commits together with the
  ! writes of the phase, so a restarted rank skips exactly the phases whose writes survived.
  type, public :: tdm_progress
    private
    type(c_ptr) :: position = c_null_ptr
  contains
    procedure :: map_position, get_step, begin_phase, end_phase, advance_step, finish_step
    procedure, nopass :: arrive_at_barrier, complete_barrier
  end type

  abstract interface
    subroutine tdm_kernel(arguments) bind(c)
      import
      type(c_ptr), value :: arguments
    end subroutine
  end interface

  include 'c_functions.inc'
  include 'collective_interfaces.inc'
  include 'tile_interfaces.inc'

contains

  ! `flags` is a sum of values of tdm_init_flag, by default 0. Errors always reach `status`. A
  ! program that must continue after TDM_ERROR_WORKER_LOST passes TDM_RETURN_ERRORS.
  subroutine tdm_init_worker(flags, status)
    class(*), intent(in), optional :: flags
    class(*), intent(inout), optional :: status
    integer(c_int) :: all_flags

    all_flags = 0
    if (present(flags)) all_flags = convert_to_c_int(flags, 'flags')
    if (iand(all_flags, int(TDM_RESTARTABLE + TDM_RETURN_ERRORS, c_int)) == 0) then
      all_flags = ior(all_flags, int(TDM_ALLOW_REPLAY, c_int))
    end if
    call report_status(c_init_worker(ior(all_flags, int(TDM_RETURN_ERRORS, c_int))), status)
  end subroutine

  subroutine tdm_finalize_worker(status)
    class(*), intent(inout), optional :: status
    call report_status(c_finalize_worker(), status)
  end subroutine

  integer function tdm_get_rank()
    tdm_get_rank = c_get_rank()
  end function

  integer function tdm_get_worker_count()
    tdm_get_worker_count = c_get_worker_count()
  end function

  integer function tdm_get_restart_count()
    tdm_get_restart_count = c_get_restart_count()
  end function

  ! For derived types, with c_f_pointer. Trailing blanks are no part of `name`.
  subroutine tdm_map_region(name, size_bytes, address, status)
    character(*), intent(in) :: name
    integer(c_size_t), intent(in) :: size_bytes
    type(c_ptr), intent(out) :: address
    class(*), intent(inout), optional :: status

    address = c_null_ptr
    call report_status(c_map_region(trim(name)//c_null_char, size_bytes, address), status)
  end subroutine

  subroutine tdm_acquire_lock(lock_id, status)
    class(*), intent(in) :: lock_id
    class(*), intent(inout), optional :: status
    call report_status(c_acquire_lock(convert_integer(lock_id, 'lock_id')), status)
  end subroutine

  ! Returns whether the lock was acquired.
  logical function tdm_try_acquire_lock(lock_id, timeout_ms, status) result(is_acquired)
    class(*), intent(in) :: lock_id, timeout_ms
    class(*), intent(inout), optional :: status
    integer(c_int) :: returned_status

    returned_status = c_try_acquire_lock(convert_integer(lock_id, 'lock_id'), &
                                         convert_integer(timeout_ms, 'timeout_ms'))
    call report_status(returned_status, status)
    is_acquired = returned_status == TDM_OK .or. returned_status == TDM_OWNER_DIED
  end function

  subroutine tdm_release_lock(lock_id, status)
    class(*), intent(in) :: lock_id
    class(*), intent(inout), optional :: status
    call report_status(c_release_lock(convert_integer(lock_id, 'lock_id')), status)
  end subroutine

  subroutine tdm_wait_barrier(status)
    class(*), intent(inout), optional :: status
    call report_status(c_wait_barrier(), status)
  end subroutine

  subroutine tdm_arrive_at_barrier(status)
    class(*), intent(inout), optional :: status
    call report_status(c_arrive_at_barrier(), status)
  end subroutine

  subroutine tdm_complete_barrier(status)
    class(*), intent(inout), optional :: status
    call report_status(c_complete_barrier(), status)
  end subroutine

  subroutine tdm_contribute_value(slot, operation, number, status)
    class(*), intent(in) :: slot, operation, number
    class(*), intent(inout), optional :: status
    call report_status(c_contribute_value(convert_to_c_int(slot, 'slot'), &
                                          convert_to_c_int(operation, 'operation'), &
                                          convert_real(number, 'number')), status)
  end subroutine

  real(real64) function tdm_get_reduction(slot, operation, status) result(number)
    class(*), intent(in) :: slot, operation
    class(*), intent(inout), optional :: status

    number = 0
    call report_status(c_get_reduction(convert_to_c_int(slot, 'slot'), &
                                       convert_to_c_int(operation, 'operation'), number), status)
  end function

  subroutine tdm_wait_condition(condition_id, lock_id, timeout_ms, status)
    class(*), intent(in) :: condition_id, lock_id, timeout_ms
    class(*), intent(inout), optional :: status
    call report_status(c_wait_condition(convert_integer(condition_id, 'condition_id'), &
                                        convert_integer(lock_id, 'lock_id'), &
                                        convert_integer(timeout_ms, 'timeout_ms')), status)
  end subroutine

  subroutine tdm_signal_condition(condition_id, status)
    class(*), intent(in) :: condition_id
    class(*), intent(inout), optional :: status
    call report_status(c_signal_condition(convert_integer(condition_id, 'condition_id')), status)
  end subroutine

  subroutine tdm_broadcast_condition(condition_id, status)
    class(*), intent(in) :: condition_id
    class(*), intent(inout), optional :: status
    call report_status(c_broadcast_condition(convert_integer(condition_id, 'condition_id')), status)
  end subroutine

  subroutine tdm_free_region(name, status)
    character(*), intent(in) :: name
    class(*), intent(inout), optional :: status
    call report_status(c_free_region(trim(name)//c_null_char), status)
  end subroutine

  subroutine tdm_map_heap(arena_size, status)
    integer(c_size_t), intent(in) :: arena_size
    class(*), intent(inout), optional :: status
    call report_status(c_map_heap(arena_size), status)
  end subroutine

  ! Follow it with c_f_pointer. An error leaves `address` null.
  subroutine tdm_allocate_memory(size_bytes, address, status)
    integer(c_size_t), intent(in) :: size_bytes
    type(c_ptr), intent(out) :: address
    class(*), intent(inout), optional :: status

    address = c_null_ptr
    call report_status(c_allocate_memory(size_bytes, address), status)
  end subroutine

  subroutine tdm_free_memory(address, status)
    type(c_ptr), intent(in) :: address
    class(*), intent(inout), optional :: status
    call report_status(c_free_memory(address), status)
  end subroutine

  ! `kernel` is a module or external procedure, and receives the address of `arguments`.
  subroutine tdm_run_kernel(kernel, arguments, status)
    procedure(tdm_kernel) :: kernel
    class(*), intent(in), target :: arguments
    class(*), intent(inout), optional :: status

    call report_status(c_run_kernel(c_funloc(kernel), get_address(arguments), &
                                    storage_size(arguments, c_size_t) / 8), status)
  contains
    ! c_loc takes no polymorphic argument.
    type(c_ptr) function get_address(object)
      type(*), intent(in), target :: object
      get_address = c_loc(object)
    end function
  end subroutine

  function tdm_get_error_message() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: characters(:)
    type(c_ptr) :: address

    address = c_get_error_message()
    call c_f_pointer(address, characters, [c_get_length(address)])
    ! An ALLOCATE statement would make the compiled module require the runtime of gfortran 10.
    message = transfer(characters, repeat(' ', size(characters)))
  end function

  ! `name` is a region name. Consecutive loops use one object each, with distinct names.
  subroutine map_position(progress, name)
    class(tdm_progress), intent(out) :: progress
    character(*), intent(in), optional :: name
    character(:), allocatable :: region_name

    region_name = 'tidemark.progress'
    if (present(name)) region_name = name
    call report_status(c_map_position(trim(region_name)//c_null_char, progress%position))
  end subroutine

  ! The number of steps that this rank has finished, including before restarts.
  integer(int64) function get_step(progress)
    class(tdm_progress), intent(in) :: progress
    integer(int64), pointer :: step

    call c_f_pointer(get_position(progress), step)
    get_step = step
  end function

  ! Whether `phase` has still to run. If so, the next commit marks it as complete, so a phase makes
  ! all its shared writes before its first release or barrier.
  logical function begin_phase(progress, phase)
    class(tdm_progress), intent(inout) :: progress
    class(*), intent(in) :: phase
    integer(c_int) :: should_run

    call report_status(c_begin_phase(get_position(progress), convert_integer(phase, 'phase'), &
                                     should_run))
    begin_phase = should_run /= 0
  end function

  ! Marks the end of a phase's block, so that later code cannot pass for a part of it.
  subroutine end_phase(progress)
    class(tdm_progress), intent(inout) :: progress
    call report_status(c_end_phase(get_position(progress)))
  end subroutine

  ! Ends the step without synchronization. The next release or barrier commits it.
  subroutine advance_step(progress)
    class(tdm_progress), intent(inout) :: progress
    call report_status(c_advance_step(get_position(progress)))
  end subroutine

  ! Ends the step with a barrier.
  subroutine finish_step(progress, status)
    class(tdm_progress), intent(inout) :: progress
    class(*), intent(inout), optional :: status

    call progress%advance_step()
    call tdm_wait_barrier(status)
  end subroutine

  ! The first half of a split barrier, which ends the current phase.
  subroutine arrive_at_barrier(status)
    class(*), intent(inout), optional :: status

    call report_status(c_begin_split_barrier(), status)
  end subroutine

  ! The second half, unless the rank has restarted since its arrival and so has passed the barrier.
  subroutine complete_barrier(status)
    class(*), intent(inout), optional :: status

    call report_status(c_end_split_barrier(), status)
  end subroutine

  type(c_ptr) function get_position(progress)
    class(tdm_progress), intent(in) :: progress

    get_position = progress%position
    if (.not. c_associated(get_position)) error stop 'tdm_progress: map_position was not called'
  end function

  subroutine report_status(returned_status, status)
    integer(c_int), intent(in) :: returned_status
    class(*), intent(inout), optional :: status

    if (.not. present(status)) then
      if (returned_status < 0) error stop tdm_get_error_message()
      return
    end if
    select type (status)
    type is (integer(int32))
      status = returned_status
    type is (integer(int64))
      status = returned_status
    class default
      error stop 'tidemark: status is not a 32-bit or 64-bit integer'
    end select
  end subroutine

  impure elemental integer(int64) function convert_integer(number, argument_name)
    class(*), intent(in) :: number
    character(*), intent(in) :: argument_name

    select type (number)
    type is (integer(int32))
      convert_integer = number
    type is (integer(int64))
      convert_integer = number
    class default
      error stop 'tidemark: '//argument_name//' is not a 32-bit or 64-bit integer'
    end select
  end function

  ! A number outside the range saturates, so that the library refuses it.
  integer(c_int) function convert_to_c_int(number, argument_name)
    class(*), intent(in) :: number
    character(*), intent(in) :: argument_name
    integer(int64), parameter :: limit = huge(0_c_int)
    convert_to_c_int = int(min(max(convert_integer(number, argument_name), -limit), limit), c_int)
  end function

  real(real64) function convert_real(number, argument_name)
    class(*), intent(in) :: number
    character(*), intent(in) :: argument_name

    select type (number)
    type is (real(real32))
      convert_real = number
    type is (real(real64))
      convert_real = number
    type is (real(widest_real))
      convert_real = real(number, real64)
    class default
      error stop 'tidemark: '//argument_name//' is not a real of 32, 64 or 128 bits'
    end select
  end function

  include 'collectives.inc'
  include 'tiles.inc'
  include 'map_elements.inc'

end module

module tidemark_int8
  use tidemark_core
  implicit integer(int8) (a, e)
  integer(c_int), parameter :: element_kind = integer_kind
  include 'array_procedures.inc'
end module

module tidemark_int16
  use tidemark_core
  implicit integer(int16) (a, e)
  integer(c_int), parameter :: element_kind = integer_kind
  include 'array_procedures.inc'
end module

module tidemark_int32
  use tidemark_core
  implicit integer(int32) (a, e)
  integer(c_int), parameter :: element_kind = integer_kind
  include 'array_procedures.inc'
end module

module tidemark_int64
  use tidemark_core
  implicit integer(int64) (a, e)
  integer(c_int), parameter :: element_kind = integer_kind
  include 'array_procedures.inc'
end module

module tidemark_real32
  use tidemark_core
  implicit real(real32) (a, e)
  integer(c_int), parameter :: element_kind = real_kind
  include 'array_procedures.inc'
end module

module tidemark_real64
  use tidemark_core
  implicit real(real64) (a, e)
  integer(c_int), parameter :: element_kind = real_kind
  include 'array_procedures.inc'
end module

module tidemark_real128
  use tidemark_core
  implicit real(widest_real) (a, e)
  integer(c_int), parameter :: element_kind = widest_real_kind
  include 'array_procedures.inc'
end module

module tidemark_complex32
  use tidemark_core
  implicit complex(real32) (a, e)
  integer(c_int), parameter :: element_kind = complex_kind
  include 'array_procedures.inc'
end module

module tidemark_complex64
  use tidemark_core
  implicit complex(real64) (a, e)
  integer(c_int), parameter :: element_kind = complex_kind
  include 'array_procedures.inc'
end module

module tidemark_logical32
  use tidemark_core
  implicit logical(int32) (a, e)
  integer(c_int), parameter :: element_kind = logical_kind
  include 'array_procedures.inc'
end module

module tidemark_logical64
  use tidemark_core
  implicit logical(int64) (a, e)
  integer(c_int), parameter :: element_kind = logical_kind
  include 'array_procedures.inc'
end module

module tidemark_tiled_real32
  use, intrinsic :: iso_c_binding, only: c_loc, c_size_t
  use tidemark_core
  implicit real(real32) (a, e)
  integer(c_int), parameter :: element_kind = real_kind
  include 'tile_procedures.inc'
end module

module tidemark_tiled_real64
  use, intrinsic :: iso_c_binding, only: c_loc, c_size_t
  use tidemark_core
  implicit real(real64) (a, e)
  integer(c_int), parameter :: element_kind = real_kind
  include 'tile_procedures.inc'
end module

module tidemark_tiled_complex32
  use, intrinsic :: iso_c_binding, only: c_loc, c_size_t
  use tidemark_core
  implicit complex(real32) (a, e)
  integer(c_int), parameter :: element_kind = complex_kind
  include 'tile_procedures.inc'
end module

module tidemark_tiled_complex64
  use, intrinsic :: iso_c_binding, only: c_loc, c_size_t
  use tidemark_core
  implicit complex(real64) (a, e)
  integer(c_int), parameter :: element_kind = complex_kind
  include 'tile_procedures.inc'
end module

! Programs use only this module.
module tidemark
  use tidemark_core
  use tidemark_int8
  use tidemark_int16
  use tidemark_int32
  use tidemark_int64
  use tidemark_real32
  use tidemark_real64
  use tidemark_real128
  use tidemark_complex32
  use tidemark_complex64
  use tidemark_logical32
  use tidemark_logical64
  use tidemark_tiled_real32
  use tidemark_tiled_real64
  use tidemark_tiled_complex32
  use tidemark_tiled_complex64
  implicit none(type, external)
  private :: c_associated, c_f_pointer, c_int, c_ptr
  private :: int8, int16, int32, int64, real32, real64, widest_real
  private :: map_elements, max_rank, integer_kind, real_kind, complex_kind, logical_kind
  private :: widest_real_kind, map_tiled_elements, gather_elements, copy_elements
  private :: store_int32_slices, store_int64_slices
end module
