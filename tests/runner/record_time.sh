#!/usr/bin/env bash
# Usage: record_time.sh TIMES_FILE INDEX COMMAND [ARGUMENT...]
#
# Runs the command, and appends to TIMES_FILE a line with INDEX, the start time, and the elapsed, user
# and system seconds.
TIMEFORMAT="time $2 $EPOCHREALTIME %R %U %S"
{ time "${@:3}" 2>&3 3>&-; } 3>&2 2>>"$1"
