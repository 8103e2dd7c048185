#include "node/wrappers/wrapper_probe.h"

namespace tidemark {

// No rank has a checkpoint on this platform, so no restore can omit any work.
std::optional<ProbeResult> probe_ancestors(const std::vector<Ancestor>&, const std::string&) {
  return ProbeResult{};
}

}  // namespace tidemark
