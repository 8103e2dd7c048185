// Messages that create regions and move homes.
#pragma once

#include <set>
#include <variant>

#include "protocol/types/home_map.h"
#include "protocol/types/page_image.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// Goes down the tree. A node's arrival may precede the seals of other nodes, and this follows all.
struct FirstWritersQuery {
  TIDEMARK_FIELDS()
};

// In FirstWritersReply::writers: a page that has contents but no first writer, and does not move.
inline constexpr ShardId kNoSoleWriter{UINT16_MAX};

// Goes up the tree, with the first writers that the subtree knows of.
struct FirstWritersReply {
  HomeTable writers;
  // The first blocks of the regions of which the subtree stores pages.
  std::set<BlockId> written_regions;
  TIDEMARK_FIELDS(writers, written_regions)
};

struct MigrationPrepare {
  // The new homes.
  HomeTable moves;
  // Pages to combine, with their homes.
  std::vector<std::pair<ShardId, PageSet>> combined_pages;
  std::vector<Region> freed_regions;
  // See HomeMap::get_retired_ranges().
  bool reclaims_blocks = false;
  bool is_empty() const {
    return moves.is_empty() && combined_pages.empty() && freed_regions.empty() && !reclaims_blocks;
  }
  TIDEMARK_FIELDS(moves, combined_pages, freed_regions, reclaims_blocks)
};

struct MigrationPages {
  // The pages for each new home.
  std::vector<std::pair<ShardId, PageImage>> images;
  TIDEMARK_FIELDS(images)
};

struct MigrationReady {
  std::vector<PageImage> combined_pages;
  TIDEMARK_FIELDS(combined_pages)
};

struct RegionRequest {
  std::string name;
  uint64_t size = 0;
  std::optional<ArrayType> array_type;
  auto operator<=>(const RegionRequest&) const = default;
  TIDEMARK_FIELDS(name, size, array_type)
};

struct RegionReply {
  RegionRequest request;
  // The region of that name, whatever its size, or else why it cannot be created.
  std::optional<Region> region;
  std::string error_message;
  TIDEMARK_FIELDS(request, region, error_message)
};

// Up the tree: the rank waits for the RegionPlacement of `region`.
struct FirstTouch {
  Rank rank{};
  BlockId region{};
  // Counted from the start of the region.
  uint64_t page = 0;
  RowPattern pattern;
  TIDEMARK_FIELDS(rank, region, page, pattern)
};

using PlacementMessage =
    std::variant<FirstWritersQuery, FirstWritersReply, MigrationPrepare, MigrationPages,
                 MigrationReady, RegionRequest, RegionReply, FirstTouch, RegionPlacement>;

}  // namespace tidemark
