#include "flood/raster/zarr_chunks.h"

#include <cpl_json.h>

#include <regex>

#include "flood/raster/array_variable.h"
#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

// Returns the text before the indices in a chunk's path, and their separator.
std::pair<std::string, std::string> read_key_encoding(const std::string& metadata_path) {
  CPLJSONDocument document;
  const std::string directory = metadata_path.substr(0, metadata_path.rfind('/') + 1);
  require(document.Load(metadata_path), "cannot read '{}'", metadata_path);
  const CPLJSONObject metadata = document.GetRoot();
  if (metadata_path.ends_with(".zarray")) {
    return {directory, metadata.GetString("dimension_separator", ".")};
  }
  // GDAL before 3.8 implements a draft of version 3.
  if (metadata_path.ends_with(".array.json")) {
    return {std::regex_replace(metadata_path, std::regex(R"((.*)/meta/(root.*)\.array\.json)"),
                               "$1/data/$2/c"),
            metadata.GetString("chunk_grid/separator", "/")};
  }
  const bool has_version_2_keys = metadata.GetString("chunk_key_encoding/name") == "v2";
  const std::string separator = metadata.GetString("chunk_key_encoding/configuration/separator",
                                                   has_version_2_keys ? "." : "/");
  return {has_version_2_keys ? directory : directory + "c" + separator, separator};
}

}  // namespace

ZarrChunks::ZarrChunks(GDALRasterBand& band) {
  const ArrayVariable variable = open_array_variable(*band.GetDataset());
  const char* name = band.GetDataset()->GetDescription();
  const auto& dimensions = variable.array->GetDimensions();
  const int outer_count = static_cast<int>(dimensions.size()) - 2;
  require(outer_count >= 0, "'{}' has no two-dimensional variable", name);
  std::tie(path_prefix_, separator_) = read_key_encoding(variable.array->GetFilename());
  const std::vector<GUInt64> chunk_shape = variable.array->GetBlockSize();
  // A slice is either a band, or a subdataset whose name ends with its indices.
  const CPLStringList name_parts(CSLTokenizeString2(name, ":", CSLT_HONOURSTRINGS));
  for (int index = 0; index < outer_count; ++index) {
    const std::string key = fmt::format("DIM_{}_INDEX", dimensions[index]->GetName());
    const char* slice_index = CSLFetchNameValueDef(band.GetMetadata(), key.c_str(),
                                                   CSLGetField(name_parts.List(), 3 + index));
    path_prefix_ += std::to_string(CPLAtoGIntBig(slice_index) / chunk_shape[index]) + separator_;
  }
  chunk_height_ = chunk_shape[outer_count];
  chunk_width_ = chunk_shape[outer_count + 1];
  checked_chunk_rows_.assign(band.GetXSize() / chunk_width_ + 1, -1);
}

void ZarrChunks::require_chunks(int64_t row, Range columns) const {
  const int64_t chunk_row = row / chunk_height_;
  for (int64_t index = columns.begin / chunk_width_; index * chunk_width_ < columns.end; ++index) {
    if (checked_chunk_rows_[index] == chunk_row) continue;
    const std::string path = fmt::format("{}{}{}{}", path_prefix_, chunk_row, separator_, index);
    VSIStatBufL status{};
    require(VSIStatL(path.c_str(), &status) == 0,
            "the chunk '{}' is missing, and its array has no fill_value; copy the store again, or "
            "convert it with gdal_translate if all values of its missing chunks are 0",
            path);
    checked_chunk_rows_[index] = chunk_row;
  }
}

}  // namespace tidemark::flood
