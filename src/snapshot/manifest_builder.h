#pragma once

#include "snapshot/owned_directory.h"
#include "snapshot/publication.h"

namespace tidemark {

// Completes `manifest` from the nodes' reports, and publishes it in the coordinator's directory. It
// blocks. `descriptions` are JSON: a PartDescription, or a string with the error of a node. The
// first may also have the keys `image_set` and `image_error`.
Publication begin_publication(NodeId self, const OwnedDirectory& directory, Manifest manifest,
                              const std::vector<std::string>& descriptions);

}  // namespace tidemark
