! An internal procedure of the examples. Returns an integer argument of the command line.
integer function parse_argument(argument_index, name, minimum, default_value) result(number)
  integer, intent(in) :: argument_index, minimum, default_value
  character(*), intent(in) :: name
  character(64) :: text, minimum_text
  integer :: status

  number = default_value
  if (argument_index > command_argument_count()) return
  call get_command_argument(argument_index, text)
  read (text, '(i64)', iostat=status) number
  if (status == 0 .and. number >= minimum) return
  write (minimum_text, '(i0)') minimum
  error stop name//' is "'//trim(text)//'"; expected an integer of at least '//trim(minimum_text)
end function
