#include "restart/files/undo_intents.h"

#include <fcntl.h>
#include <linux/falloc.h>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/files/output_locks.h"
#include "restart/files/used_paths.h"

namespace tidemark {
namespace {

InodeIdentity get_stable_identity(const FileLocation& file) {
  return file.mount_id == 0 ? InodeIdentity{file.inode, file.birth_time_ns} : InodeIdentity{};
}

bool needs_intents(int descriptor, const FileLocation& file) {
  return file.inode != 0 && !is_exempt_path(file.path) &&
         get_descriptor_status(descriptor).status.st_nlink != 0;
}

void describe_write(const Call& call, const FileLocation& file, UndoIntent& intent) {
  const int descriptor = call.get_descriptor();
  if (is_appending(descriptor)) {
    intent.kind = IntentKind::append;
    intent.offset = file.size;
  } else if (descriptor <= STDERR_FILENO && is_inherited(descriptor)) {
    // A wrapper that has redirected the stream with `>` may write to the file too.
    intent.kind = IntentKind::unchecked;
    intent.size = INT64_MAX;
    return;
  } else {
    intent.offset =
        call.has_offset() ? call.arguments[3] : call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR);
  }
  const std::span<const iovec> segments = call.get_segments();
  intent.size = static_cast<int64_t>(call.get_buffer_size());
  intent.checksum = compute_checksum(segments.data(), segments.size(), 0);
  if (intent.offset < file.size) return;
  for_each_segment(segments, kMaxIntentPrefixSize, [&](const std::byte* data, size_t size) {
    intent.prefix.append(reinterpret_cast<const char*>(data), size);
  });
}

}  // namespace

std::optional<UndoIntent> describe_intent(const Call& call, int descriptor) {
  const FileLocation file = locate_file(descriptor);
  if (!needs_intents(descriptor, file)) return std::nullopt;
  UndoIntent intent{.identity = get_stable_identity(file), .path = file.path};
  if (call.effect == Effect::write) {
    if (call.get_buffer_size() == 0) return std::nullopt;
    describe_write(call, file, intent);
  } else if (call.number == SYS_fallocate) {
    const long mode = call.arguments[1] & ~FALLOC_FL_KEEP_SIZE;
    if (mode == 0) return std::nullopt;
    intent.kind = IntentKind::unchecked;
    intent.offset = call.arguments[2];
    // The other modes move the rest of the file.
    const bool is_local = mode == FALLOC_FL_PUNCH_HOLE || mode == FALLOC_FL_ZERO_RANGE;
    intent.size = is_local ? call.arguments[3] : INT64_MAX;
  } else {
    intent.kind = IntentKind::truncation;
    intent.offset = call.arguments[1];
  }
  return intent.offset >= 0 && intent.size >= 0 ? std::optional(intent) : std::nullopt;
}

UndoIntent describe_result(const UndoIntent& intent, const Call& call, long result,
                           bool is_synced) {
  if (result < 0) return {.kind = IntentKind::failure};
  UndoIntent outcome{.kind = IntentKind::result, .offset = intent.offset, .size = intent.size};
  if (intent.kind == IntentKind::write || intent.kind == IntentKind::append) outcome.size = result;
  if (intent.kind == IntentKind::append) {
    // pwrite() appends too, but does not move the descriptor's offset.
    const int descriptor = call.get_descriptor();
    outcome.offset = (call.has_offset() ? get_descriptor_status(descriptor).status.st_size
                                        : call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR)) -
                     result;
  }
  outcome.is_complete = is_synced && outcome.size == intent.size;
  return outcome;
}

std::optional<UndoIntent> describe_empty_file(int descriptor) {
  const FileLocation file = locate_file(descriptor);
  if (!needs_intents(descriptor, file)) return std::nullopt;
  return UndoIntent{.kind = IntentKind::truncation,
                    .identity = get_stable_identity(file),
                    .is_complete = true,
                    .path = file.path};
}

UndoIntent describe_unchecked_file(int descriptor) {
  const FileLocation file = locate_file(descriptor);
  return {.kind = IntentKind::unchecked,
          .identity = get_stable_identity(file),
          .size = file.size,
          .path = file.path};
}

}  // namespace tidemark
