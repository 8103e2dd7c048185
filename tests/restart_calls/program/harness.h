// Stands in for the worker and its backup: the files `image` and `log` are in the parent of the
// directory `files`, in which the scenario runs.
#pragma once

#include <cstdint>

namespace tidemark::test {

constexpr int kKilledStatus = 10;
constexpr int kReplayFailedStatus = 11;
constexpr int kRefusedStatus = 12;
constexpr int kUnreproducibleStatus = 13;
constexpr int kDivergedStatus = 14;
// The harness ends the process at the first report.
constexpr int kUnverifiedStatus = 15;

// `mode` is record, record-strict, restore or audit; the last two do not return. The process ends
// with kKilledStatus at the execution point `kill_point`, which may be -1. There is one before and
// one after each append to the log.
//
// If the directory `synced` exists beside `files`, no file system counts as host-local, and
// fdatasync() copies its file into that directory. It fails once if the file `sync_error` exists.
void start_harness(const char* mode, const char* kill_point);

// Ends the process with kRefusedStatus if no checkpoint is possible. `on_resumed` runs between the
// release of the other threads and the start of the new log.
void take_checkpoint(void (*on_resumed)() = [] {});

void receive_grant();

// A replay fails unless it has the same `state_hash`. An audit ends after the last commit. In
// strict mode, an unreproducible interval ends the process.
void commit_interval(uint64_t state_hash = 0);
// Inspects the other threads, of which `faulting_count` are taken to be in the fault handler.
bool requires_commit_checkpoint(int faulting_count);

}  // namespace tidemark::test
