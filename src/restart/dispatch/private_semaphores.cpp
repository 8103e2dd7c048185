#include "restart/dispatch/private_semaphores.h"

#include <fcntl.h>
#include <semaphore.h>

#include <cstdarg>

#include "interpose/redirection.h"
#include "restart/descriptors/last_write.h"
#include "restart/files/exclusive_mappings.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/expected_record.h"
#include "restart/log/hints.h"
#include "restart/log/log_state.h"
#include "restart/log/write_run.h"
#include "restart/signals/deferred_signals.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// One intent precedes sem_open(). Its `call` record follows a failure, or else sem_unlink().
constexpr CallRecord kCreationRecord{.number = SYS_mknod, .finishes_output = true};

// A semaphore between sem_open() and sem_unlink(). Only the initial thread accesses it.
struct NewSemaphore {
  sem_t* semaphore = nullptr;
  uint64_t name_hash = 0;
  unsigned initial_value = 0;
  // It stands in for that of the recorded process, and has no name.
  bool is_replayed = false;
};

constinit NewSemaphore new_semaphore;

uint64_t hash_name(const char* name) { return std::hash<std::string_view>{}(name); }

bool is_logged_caller() {
  return is_application_code() && is_recorded_thread && is_log_active() &&
         get_real_process_id() == log_state.process_id;
}

bool has_initial_value(const NewSemaphore& created) {
  int value = 0;
  return ::sem_getvalue(created.semaphore, &value) == 0 &&
         std::cmp_equal(value, created.initial_value);
}

bool is_exclusive_semaphore(const sem_t* semaphore) {
  bool is_exclusive = false;
  for_each_line("/proc/self/maps", [&](std::string_view line) {
    const AddressRange range{parse_integer(take_word(line, "-"), 16),
                             parse_integer(take_word(line), 16)};
    if (!range.contains(reinterpret_cast<uintptr_t>(semaphore))) return;
    for (int index = 0; index < 3; ++index) take_word(line);
    const uint64_t inode = parse_integer(take_word(line));
    is_exclusive = is_exclusive_mapping(range, inode, take_word(line));
  });
  // Other threads may have forked meanwhile.
  clear_exclusive_mappings();
  return is_exclusive;
}

void replicate_record(CallRecordKind kind, uint64_t name_hash, int error = 0) {
  CallRecord record = kCreationRecord;
  record.kind = kind;
  record.checksum = name_hash;
  record.result = -error;
  append_record(record);
  replicate_synced_records();
}

// The functions below return an error number, and set `new_semaphore` if it is 0.
int record_creation(const char* name, int flags, mode_t mode, unsigned value) {
  replicate_record(CallRecordKind::intent, hash_name(name));
  sem_t* semaphore = nullptr;
  {
    const LibraryScope scope;
    semaphore = ::sem_open(name, flags, mode, value);
  }
  if (semaphore != SEM_FAILED) return new_semaphore = {semaphore, hash_name(name), value}, 0;
  const int error = errno;
  replicate_record(CallRecordKind::call, hash_name(name), error);
  return error;
}

int replay_creation(const char* name, int flags, mode_t mode, unsigned value) {
  const CallRecord record =
      expect_record(CallRecordKind::call, kCreationRecord.number, hash_name(name), "sem_open()");
  log_state.reader.consume_record();
  if (record.kind == CallRecordKind::intent) {
    log_state.options.report_unverified_result(
        "it creates a semaphore again, which it may have created before the failure");
    return record_creation(name, flags, mode, value);
  }
  if (record.result < 0) return static_cast<int>(-record.result);
  const LibraryScope scope;
  uint64_t nonce = 0;
  call_kernel(SYS_getrandom, &nonce, sizeof nonce, 0);
  const FixedMessage unique_name("/tidemark-{:x}", nonce);
  sem_t* const semaphore = ::sem_open(unique_name.get_text(), flags, mode, value);
  if (semaphore == SEM_FAILED || ::sem_unlink(unique_name.get_text()) != 0) {
    fail_replay(FixedMessage("creating the semaphore {} again failed with errno {}", name, errno));
  }
  new_semaphore = {semaphore, hash_name(name), value, /*is_replayed=*/true};
  return 0;
}

int run_creation(const char* name, int flags, mode_t mode, unsigned value) {
  const RecordingScope scope;
  require_commit_checkpoint(FixedMessage("the program created a semaphore"));
  check_unlogged_inputs(Call(*find_call_description(SYS_wait4), {}));
  skip_optional_hints();
  write_run.end_run();
  return (is_replaying() ? replay_creation : record_creation)(name, flags, mode, value);
}

// Returns the result of sem_unlink() as an error number.
int run_removal(const char* name) {
  const RecordingScope scope;
  const NewSemaphore created = std::exchange(new_semaphore, {});
  if (created.is_replayed) {
    if (has_initial_value(created)) return 0;
    fail_replay(FixedMessage("the semaphore {} has changed before sem_unlink()", name));
  }
  int error = 0;
  bool is_private = false;
  {
    const LibraryScope library_scope;
    error = ::sem_unlink(name) == 0 ? 0 : errno;
    is_private =
        error == 0 && is_exclusive_semaphore(created.semaphore) && has_initial_value(created);
  }
  if (is_private) {
    replicate_record(CallRecordKind::call, created.name_hash);
  } else {
    disable_replay(FixedMessage("another process may have used the semaphore {}", name));
  }
  return error;
}

// NOLINTNEXTLINE(cert-dcl50-cpp): it has the signature of sem_open().
sem_t* wrap_sem_open(const char* name, int flags, ...) {
  if ((flags & O_CREAT) == 0) return ::sem_open(name, flags);
  va_list arguments;
  va_start(arguments, flags);
  const auto mode = va_arg(arguments, mode_t);
  const auto value = va_arg(arguments, unsigned);
  va_end(arguments);
  if (is_logged_caller()) check_named_semaphore();
  if ((flags & O_EXCL) == 0 || !is_logged_caller()) return ::sem_open(name, flags, mode, value);
  const int error = run_creation(name, flags, mode, value);
  sem_t* const semaphore = error == 0 ? new_semaphore.semaphore : SEM_FAILED;
  release_signals_after_replay();
  if (error != 0) errno = error;
  return semaphore;
}

int wrap_sem_unlink(const char* name) {
  if (!is_logged_caller() || new_semaphore.semaphore == nullptr ||
      new_semaphore.name_hash != hash_name(name)) {
    return ::sem_unlink(name);
  }
  const int error = run_removal(name);
  release_signals_after_replay();
  if (error != 0) errno = error;
  return error == 0 ? 0 : -1;
}

int wrap_sem_close(sem_t* semaphore) {
  if (is_logged_caller() && semaphore == new_semaphore.semaphore) check_named_semaphore();
  return ::sem_close(semaphore);
}

}  // namespace

void redirect_semaphore_functions() {
  redirect_functions({{"sem_open", wrap_sem_open},
                      {"sem_unlink", wrap_sem_unlink},
                      {"sem_close", wrap_sem_close}});
}

void check_named_semaphore() {
  if (new_semaphore.semaphore == nullptr) return;
  const FixedMessage reason("the program has created a named semaphore");
  if (std::exchange(new_semaphore, {}).is_replayed) report_divergence(reason);
  disable_replay(reason);
}

}  // namespace tidemark
