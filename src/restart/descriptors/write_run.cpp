#include "restart/descriptors/write_run.h"

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_repair.h"

namespace tidemark {
namespace {

constinit std::atomic<int> run_descriptor = -1;
constinit int64_t run_end = 0;
constinit bool is_repeated_run = false;

bool is_next_write(const CallRecord& record) {
  return record.effect == Effect::write && record.offset >= 0 &&
         record.descriptor == run_descriptor && record.offset == run_end;
}

}  // namespace

void update_write_run(const CallRecord& record, bool is_repetition) {
  is_repeated_run = is_repetition || (is_repeated_run && is_next_write(record));
  run_end = record.offset + record.result;
  run_descriptor = record.extends_file && record.result > 0 ? record.descriptor : -1;
}

void end_write_run() { run_descriptor = -1; }

bool continues_write_run(const Call& call, const CallRecord& record, int64_t file_size) {
  if (!is_next_write(record)) return false;
  if (!is_repeated_run) return record.offset == file_size;
  if (has_other_bytes(record.descriptor, call.get_segments(), call.get_buffer_size(),
                      record.offset)) {
    report_divergence(FixedMessage("{} has other data than the failed process wrote to {}",
                                   call.name, get_descriptor_path(record.descriptor).get_text()));
  }
  return true;
}

}  // namespace tidemark
