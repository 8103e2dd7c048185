# Another user could replace the membership directory

Findings: `membership_directory_in_writable_parent`. Found by the tester who followed up the leads, a model.

## Symptom

A user with write access to `--membership-directory` renamed the job's subdirectory and created another. The nodes
used that one, and the next failure ended the job.

## Cause

`DirectoryStore` checked the owner and the mode once, and then used the directory by its path.

## Fix

It opens the directory, checks the descriptor, and makes every access through that. A refusal of writable parents was
rejected: it would exclude every directory below a group's project directory.

## Cost

One descriptor per node. A node that starts after such a replacement refuses the other user's directory, and stays out of the job.

## Test

`DirectoryStoreTest.RenamedAndReplacedDirectoryStaysInUse`, and the script.
