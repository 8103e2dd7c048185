! Keeps one scratch unit open. Each step also opens another, and deletes and rewrites a named file.
module scratch_files
  use, intrinsic :: iso_c_binding
  implicit none
  integer :: history_unit
contains
  subroutine start_rank() bind(c)
    open (newunit=history_unit, status='scratch', access='direct', recl=4)
  end subroutine

  integer(c_int) function run_step(step) bind(c)
    integer(c_int), value :: step
    character(400) :: directory
    integer :: unit, index, stored_value
    logical :: has_file
    write (history_unit, rec=step) 10*step
    flush (history_unit)
    open (newunit=unit, status='scratch')
    do index = 1, step
      read (history_unit, rec=index) stored_value
      write (unit, *) stored_value
    end do
    backspace (unit)
    read (unit, *) run_step
    close (unit)

    call get_environment_variable('TMPDIR', directory)
    inquire (file=trim(directory)//'/total', exist=has_file)
    if (has_file) then
      open (newunit=unit, file=trim(directory)//'/total', status='old')
      read (unit, *) stored_value
      run_step = run_step + stored_value
      close (unit, status='delete')
    end if
    open (newunit=unit, file=trim(directory)//'/total')
    write (unit, *) run_step
    close (unit)
  end function
end module
