#include "restart/dispatch/process_resources.h"

#include <array>

#include "restart/clocks/clocks.h"
#include "restart/clocks/processor_usage.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/working_directory.h"
#include "restart/files/host_paths.h"
#include "restart/files/saved_mappings.h"
#include "restart/files/scratch_directory.h"
#include "restart/process/process_attributes.h"
#include "restart/process/program_filters.h"

namespace tidemark {
namespace {

// The order of a restore, in which a resource may use the earlier ones. A checkpoint saves them in
// the reverse order.
constexpr std::array kResourceGetters{
    get_clock_resource,
    get_processor_usage_resource,
    // The working directory and open files may be in the scratch directory.
    get_scratch_resource,
    get_host_resource,
    get_working_directory_resource,
    get_descriptor_resource,
    get_mapping_resource,
    // Memory locks and advice apply to the restored mappings.
    get_attribute_resource,
    // The program's own filters may deny the calls of the other restores.
    get_filter_resource,
};

}  // namespace

std::optional<std::string> save_resources() {
  for (auto getter = kResourceGetters.rbegin(); getter != kResourceGetters.rend(); ++getter) {
    if (auto reason = (*getter)().save_state()) return reason;
  }
  return std::nullopt;
}

void discard_saved_resources() {
  for (const auto get_resource : kResourceGetters) get_resource().discard_saved_state();
}

void restore_resources(ReplayMode mode) {
  for (const auto get_resource : kResourceGetters) get_resource().restore_state(mode);
}

}  // namespace tidemark
