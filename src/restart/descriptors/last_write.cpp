#include "restart/descriptors/last_write.h"

#include "restart/descriptors/descriptor_table.h"

namespace tidemark {

void LastWrite::record_write(int descriptor) {
  get_descriptor_state(descriptor).is_dirty = true;
  interval_descriptor_ = unsynced_descriptor_ = descriptor;
}

void LastWrite::sync_file() {
  const int descriptor = unsynced_descriptor_.exchange(-1);
  if (descriptor < 0 || sync_descriptor(descriptor)) return;
  // Only a checkpoint has DescriptorState::sync_error.
  log_state.unreplayable_reason.set_reason(
      FixedMessage("fdatasync of {} failed", get_descriptor_path(descriptor).get_text()));
}

void LastWrite::finish_interval() {
  sync_file();
  interval_descriptor_ = -1;
}

void replicate_synced_records() {
  if (!is_log_active()) return replicate_unreplayable_reason();
  last_write.sync_file();
  replicate_records();
}

}  // namespace tidemark
