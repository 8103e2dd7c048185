#!/bin/bash
# Stands for the command in TIDEMARK_REAL_EXECUTABLE, with `--restart phases` as the default of jobs.
if [[ $1 =~ ^(run|node)$ && " $*" != *" --restart"[=\ ]* ]]; then
  set -- "$1" --restart phases "${@:2}"
fi
exec "$TIDEMARK_REAL_EXECUTABLE" "$@"
