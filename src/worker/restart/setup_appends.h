// The worker's side of channel/setup_append.h.
#pragma once

namespace tidemark {

// For the library's constructor.
void begin_append_tracking();
// For tdm_init_worker.
void end_append_tracking();

}  // namespace tidemark
