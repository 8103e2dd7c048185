# Through ssh, over 128 KiB of arguments prevented the start

Findings: `ssh_long_argument_list`. Found by the tester of the operator's tools, a model.

## Symptom

With 5,000 file names as arguments, the launcher failed with `Argument list too long`.

## Cause

The program's arguments were joined into ssh's remote command, which is one argument.

## Fix

The remote command names only the program. The agent receives the arguments on its connection, like the variables.

## Test

The script.
