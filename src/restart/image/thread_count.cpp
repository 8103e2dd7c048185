#include "restart/image/process_image.h"
#include "restart/system/proc_files.h"

namespace tidemark {

size_t count_threads() { return read_status_field("Threads:", 10); }

}  // namespace tidemark
