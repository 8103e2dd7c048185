#!/bin/bash
# Clang builds a program that defines `restrict` as Autoconf does, with -Werror. The control does not define it.
source "$(dirname "$0")/../support/common.sh"
require_commands clang
options=()
[[ $mode == control ]] && options=(-DCONTROL)
clang -Werror "${options[@]}" "$source_directory/program.c" -o program $(pkg-config --cflags --libs tidemark) ||
  finish_test 1 "BUG: a correct program does not build"
finish_test 0 "PASS: the program builds"
