! The C functions that the module calls or exports.
interface
  integer(c_int) function c_get_rank() bind(c, name='tdm_get_rank')
    import
  end function
  integer(c_int) function c_get_worker_count() bind(c, name='tdm_get_worker_count')
    import
  end function
  integer(c_int) function c_get_restart_count() bind(c, name='tdm_get_restart_count')
    import
  end function
  integer(c_int64_t) function tdm_get_barrier_count() bind(c)
    import
  end function
  integer(c_int) function c_init_worker(flags) bind(c, name='tdm_init_worker')
    import
    integer(c_int), value :: flags
  end function
  integer(c_int) function c_finalize_worker() bind(c, name='tdm_finalize_worker')
    import
  end function
  integer(c_int) function c_map_region(name, size_bytes, address) bind(c, name='tdm_map_region')
    import
    character(kind=c_char), intent(in) :: name(*)
    integer(c_size_t), value :: size_bytes
    type(c_ptr), intent(inout) :: address
  end function
  integer(c_int) function c_map_array(name, array_type, address) bind(c, name='tdm_map_array')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(tdm_array_type), intent(in) :: array_type
    type(c_ptr), intent(inout) :: address
  end function
  integer(c_int) function c_acquire_lock(lock_id) bind(c, name='tdm_acquire_lock')
    import
    integer(c_int64_t), value :: lock_id
  end function
  integer(c_int) function c_release_lock(lock_id) bind(c, name='tdm_release_lock')
    import
    integer(c_int64_t), value :: lock_id
  end function
  integer(c_int) function c_wait_barrier() bind(c, name='tdm_wait_barrier')
    import
  end function
  integer(c_int) function c_arrive_at_barrier() bind(c, name='tdm_arrive_at_barrier')
    import
  end function
  integer(c_int) function c_complete_barrier() bind(c, name='tdm_complete_barrier')
    import
  end function
  integer(c_int) function c_begin_split_barrier() bind(c, name='tdm_begin_split_barrier')
    import
  end function
  integer(c_int) function c_end_split_barrier() bind(c, name='tdm_end_split_barrier')
    import
  end function
  integer(c_int) function c_contribute_value(slot, operation, number) &
    bind(c, name='tdm_contribute_value')
    import
    integer(c_int), value :: slot, operation
    real(c_double), value :: number
  end function
  integer(c_int) function c_get_reduction(slot, operation, number) &
    bind(c, name='tdm_get_reduction')
    import
    integer(c_int), value :: slot, operation
    real(c_double), intent(inout) :: number
  end function
  integer(c_int) function c_run_kernel(kernel, arguments, size) bind(c, name='tdm_run_kernel')
    import
    type(c_funptr), value :: kernel
    type(c_ptr), value :: arguments
    integer(c_size_t), value :: size
  end function
  integer(c_int) function c_free_region(name) bind(c, name='tdm_free_region')
    import
    character(kind=c_char), intent(in) :: name(*)
  end function
  integer(c_int) function c_try_acquire_lock(lock_id, timeout_ms) &
    bind(c, name='tdm_try_acquire_lock')
    import
    integer(c_int64_t), value :: lock_id, timeout_ms
  end function
  integer(c_int) function c_wait_condition(condition_id, lock_id, timeout_ms) &
    bind(c, name='tdm_wait_condition')
    import
    integer(c_int64_t), value :: condition_id, lock_id, timeout_ms
  end function
  integer(c_int) function c_signal_condition(condition_id) bind(c, name='tdm_signal_condition')
    import
    integer(c_int64_t), value :: condition_id
  end function
  integer(c_int) function c_broadcast_condition(condition_id) &
    bind(c, name='tdm_broadcast_condition')
    import
    integer(c_int64_t), value :: condition_id
  end function
  integer(c_int) function c_map_position(name, position) bind(c, name='tdm_map_position')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(c_ptr), intent(out) :: position
  end function
  integer(c_int) function c_begin_phase(position, phase, should_run) bind(c, name='tdm_begin_phase')
    import
    type(c_ptr), value :: position
    integer(c_int64_t), value :: phase
    integer(c_int), intent(out) :: should_run
  end function
  integer(c_int) function c_end_phase(position) bind(c, name='tdm_end_phase')
    import
    type(c_ptr), value :: position
  end function
  integer(c_int) function c_advance_step(position) bind(c, name='tdm_advance_step')
    import
    type(c_ptr), value :: position
  end function
  integer(c_int) function c_map_heap(arena_size) bind(c, name='tdm_map_heap')
    import
    integer(c_size_t), value :: arena_size
  end function
  integer(c_int) function c_allocate_memory(size_bytes, address) bind(c, name='tdm_allocate_memory')
    import
    integer(c_size_t), value :: size_bytes
    type(c_ptr), intent(inout) :: address
  end function
  integer(c_int) function c_free_memory(address) bind(c, name='tdm_free_memory')
    import
    type(c_ptr), value :: address
  end function
  type(c_ptr) function c_get_error_message() bind(c, name='tdm_get_error_message')
    import
  end function
  integer(c_size_t) function c_get_length(text) bind(c, name='strlen')
    import
    type(c_ptr), value :: text
  end function
end interface
