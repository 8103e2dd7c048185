// The format of the call log: records, each followed by its data, padded to 8 bytes.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemark {

enum class CallRecordKind : uint8_t {
  call,          // A finished call.
  intent,        // An output that is about to execute. Its `call` record follows.
  hint,          // A value that an attached replay may skip or lack.
  commit,        // The end of an interval.
  unreplayable,  // The data is the reason. No record follows before the next checkpoint.
  discard,       // A restart has dropped the `result` bytes before this record.
};

// What a successful call does to descriptors and files, and so what its replay repeats.
enum class Effect : uint8_t {
  none,
  open,
  close,
  duplicate,
  read,
  seek,  // The descriptor's offset afterwards is CallRecord::offset.
  write,
  resize,
  lock,
  set_attribute,  // Changes the process or a descriptor, but no file.
  create_path,
  remove_path,
};

// What a successful output does to the rank's TMPDIR; see scratch_directory.h.
enum class ScratchEffect : uint8_t {
  none,
  change,   // All its paths are there.
  removal,  // It renames a file from there to another directory.
};

// The library's own hints have numbers that no system call has.
constexpr uint16_t kQueryNumber = 0xfff0;
constexpr uint16_t kAcquireNumber = 0xfff1;
constexpr uint16_t kInputFileNumber = 0xfff2;
// See directory_listings.h.
constexpr uint16_t kDirectoryListingNumber = 0xffb0;
// See directory_statuses.h.
constexpr uint16_t kDirectoryStatusNumber = 0xffb8;
// The result is a hash of the names in a directory; see local_listings.h.
constexpr uint16_t kNamesHashNumber = 0xffb9;
// The next output changes a file that was mapped. The preceding `result` bytes have its contents.
constexpr uint16_t kChangedInputNumber = 0xffb1;
// The bytes at `offset` of the file that the next call maps or removes.
constexpr uint16_t kFileContentsNumber = 0xfff3;
// A signal that has ended a wait; see wait_signals.h.
constexpr uint16_t kWaitSignalNumber = 0xffe0;
// The handler of a signal begins; see handled_signals.h.
constexpr uint16_t kHandledSignalNumber = 0xffe1;
// The data is the result of backtrace().
constexpr uint16_t kBacktraceNumber = 0xffe2;
// A clock has reached its next value; see coarse_clocks.h.
constexpr uint16_t kCoarseClockNumber = 0xffd0;
// The modification times that the preceding output has left in TMPDIR.
constexpr uint16_t kScratchTimesNumber = 0xfffa;
// The log has stopped before a subprocess; see stop_log_for_subprocess().
constexpr uint16_t kSubprocessNumber = 0xfff9;
// Another thread writes at `offset` of `stream`; see ordered_outputs.h.
constexpr uint16_t kOrderedOutputNumber = 0xffc8;
// An effect of the library follows.
constexpr uint16_t kEffectNumber = 0xfff8;

struct CallRecord {
  uint16_t number = 0;
  CallRecordKind kind = CallRecordKind::call;
  Effect effect = Effect::none;
  int16_t descriptor = -1;
  // The standard stream that `descriptor` refers to, or -1.
  int8_t stream : 6 = -1;
  // A ScratchEffect, for an output that neither opens a file nor writes to one. GCC 12 cannot
  // initialize an aggregate with a bit field of that type.
  uint8_t scratch_effect : 2 = 0;
  // The data is the locks that the process holds after the call; see file_locks.h.
  bool has_lock_state : 1 = false;
  // For an intent with a path.
  bool did_path_exist : 1 = false;
  // For an output: it executes under a lock; see output_locks.h.
  bool has_output_lock : 1 = false;
  // The backup has this record when the call returns, so no successor repeats an earlier output.
  bool finishes_output : 1 = false;
  // For write: it extends the file, so the next one may continue a WriteRun.
  bool extends_file : 1 = false;
  // For set_attribute: the data is the new working directory.
  bool changes_directory : 1 = false;
  // CallRecordReader sets it. For open: the file is open at the end of the log. Otherwise this is
  // the last record with `has_lock_state`, or with `changes_directory`.
  bool is_needed : 1 = false;
  uint64_t data_size = 0;
  // Of the arguments that select the call's object, and of the bytes that it writes.
  uint64_t checksum = 0;
  int64_t result = 0;
  // For write: the file offset of the first byte, or -1. For a read without its data: their hash.
  int64_t offset = -1;

  ScratchEffect get_scratch_effect() const { return static_cast<ScratchEffect>(scratch_effect); }
  const std::byte* get_data() const { return reinterpret_cast<const std::byte*>(this + 1); }
  size_t get_total_size() const { return sizeof(CallRecord) + (data_size + 7) / 8 * 8; }
};

}  // namespace tidemark
