#include "flood/raster/source_files.h"

#include <cpl_virtualmem.h>
#include <rawdataset.h>

#include <algorithm>
#include <filesystem>

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

// The size of the header of a PCRaster map, which its rows follow.
constexpr int64_t kPcRasterHeaderSize = 256;

// Unlike those of the C++ library, GDAL's file functions accept paths such as /vsizip/a.zip/b.nc.
using VirtualFile = std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)>;

VirtualFile open_file(const char* path) { return {VSIFOpenL(path, "rb"), VSIFCloseL}; }

int64_t get_file_size(VSILFILE* file) {
  VSIFSeekL(file, 0, SEEK_END);
  return static_cast<int64_t>(VSIFTellL(file));
}

bool is_classic_netcdf_file(VSILFILE* file) {
  std::array<char, 3> signature{};
  VSIFReadL(signature.data(), 1, signature.size(), file);
  return std::string_view(signature.data(), signature.size()) == "CDF";
}

bool can_read_last_element(const GDALMDArray& variable) {
  if (variable.GetTotalElementsCount() == 0 || variable.GetDataType().GetClass() != GEDTC_NUMERIC) {
    return true;
  }
  std::vector<GUInt64> indices;
  for (const auto& dimension : variable.GetDimensions())
    indices.push_back(dimension->GetSize() - 1);
  const std::vector<size_t> counts(indices.size(), 1);
  double value = 0;
  return variable.Read(indices.data(), counts.data(), nullptr, nullptr,
                       GDALExtendedDataType::Create(GDT_Float64), &value);
}

bool can_read_all_variables(const char* path) {
  const CPLErrorHandlerPusher handler(CPLQuietErrorHandler);
  const GDALDatasetUniquePtr container(GDALDataset::Open(path, GDAL_OF_MULTIDIM_RASTER));
  if (!container) return false;
  const auto group = container->GetRootGroup();
  return std::ranges::all_of(group->GetMDArrayNames(), [&](const std::string& name) {
    const auto variable = group->OpenMDArray(name);
    return !variable || can_read_last_element(*variable);
  });
}

// libnetcdf returns zeros beyond the end of a file, but fails beyond the end of a memory image.
void check_netcdf_image(const char* path, GByte* bytes, int64_t size) {
  constexpr const char* kImagePath = "/vsimem/length_check.nc";
  VSIFCloseL(VSIFileFromMemBuffer(kImagePath, bytes, size, FALSE));
  const bool is_complete = can_read_all_variables(kImagePath);
  VSIUnlink(kImagePath);
  require(is_complete, "'{}' is truncated: its variables end beyond its {} bytes", path, size);
}

void check_netcdf_length(const char* path, VSILFILE* file) {
  const int64_t size = get_file_size(file);
  // A member of an archive cannot be mapped.
  if (VSIFGetNativeFileDescriptorL(file) == nullptr) {
    GByte* bytes = nullptr;
    const bool is_read = VSIIngestFile(nullptr, path, &bytes, nullptr, -1) != 0;
    const std::unique_ptr<GByte, decltype(&VSIFree)> image(bytes, VSIFree);
    require(is_read, "cannot read '{}': {}", path, CPLGetLastErrorMsg());
    return check_netcdf_image(path, image.get(), size);
  }
  const std::unique_ptr<CPLVirtualMem, decltype(&CPLVirtualMemFree)> image(
      CPLVirtualMemFileMapNew(file, 0, size, VIRTUALMEM_READONLY, nullptr, nullptr),
      CPLVirtualMemFree);
  require(image != nullptr, "cannot map '{}': {}", path, CPLGetLastErrorMsg());
  check_netcdf_image(path, static_cast<GByte*>(CPLVirtualMemGetAddr(image.get())), size);
}

void require_file_size(const char* path, VSILFILE* file, int64_t min_size) {
  const int64_t size = get_file_size(file);
  require(size >= min_size, "'{}' is truncated: its values need {} bytes, but it has {}", path,
          min_size, size);
}

// Returns the size of the header and the blocks in the spill file of an Erdas Imagine raster.
int64_t compute_spill_file_size(GDALDataset& dataset) {
  constexpr int64_t kFileHeaderSize = 49;
  constexpr int64_t kBandHeaderSize = 20;
  int64_t size = kFileHeaderSize;
  for (GDALRasterBand* band : dataset.GetBands()) {
    int width = 0;
    int height = 0;
    band->GetBlockSize(&width, &height);
    const char* bit_count = band->GetMetadataItem("NBITS", "IMAGE_STRUCTURE");
    const int64_t block_bit_count =
        int64_t{width} * height *
        (bit_count != nullptr ? std::atoi(bit_count)
                              : GDALGetDataTypeSizeBits(band->GetRasterDataType()));
    const int64_t column_count = DIV_ROUND_UP(band->GetXSize(), width);
    const int64_t row_count = DIV_ROUND_UP(band->GetYSize(), height);
    size += kBandHeaderSize + row_count * (DIV_ROUND_UP(column_count, 8) +
                                           column_count * DIV_ROUND_UP(block_bit_count, 8));
  }
  return size;
}

// Returns the size that the header of an SQLite database declares.
int64_t read_database_size(VSILFILE* file) {
  std::array<uint8_t, 32> header{};
  VSIFSeekL(file, 0, SEEK_SET);
  VSIFReadL(header.data(), 1, header.size(), file);
  // The page size 1 stands for 65,536.
  const int64_t page_size = header[16] << 8 | header[17] << 16;
  int64_t page_count = 0;
  for (size_t index = 28; index < header.size(); ++index)
    page_count = page_count << 8 | header[index];
  return page_size * page_count;
}

}  // namespace

void check_file_lengths(GDALDataset& dataset) {
  const CPLStringList paths(dataset.GetFileList());
  for (int index = 0; index < paths.size(); ++index) {
    const VirtualFile file = open_file(paths[index]);
    if (!file) continue;
    if (is_classic_netcdf_file(file.get())) check_netcdf_length(paths[index], file.get());
    if (EQUAL(dataset.GetDriverName(), "HFA") &&
        EQUAL(std::filesystem::path(paths[index]).extension().c_str(), ".ige"))
      require_file_size(paths[index], file.get(), compute_spill_file_size(dataset));
    if (index == 0 && EQUAL(dataset.GetDriverName(), "GPKG"))
      require_file_size(paths[index], file.get(), read_database_size(file.get()));
    if (index != 0 || !EQUAL(dataset.GetDriverName(), "PCRaster")) continue;
    GDALRasterBand& band = *dataset.GetRasterBand(1);
    const int64_t cell_size = GDALGetDataTypeSizeBytes(band.GetRasterDataType());
    check_raw_length(paths[index], get_file_size(file.get()), band,
                     {kPcRasterHeaderSize, cell_size, cell_size * band.GetXSize()});
  }
  for (GDALRasterBand* band : dataset.GetBands()) {
    auto* raw_band = dynamic_cast<RawRasterBand*>(band);
    if (raw_band == nullptr || raw_band->GetFPL() == nullptr) continue;
    check_raw_length(dataset.GetDescription(), get_file_size(raw_band->GetFPL()), *band,
                     {static_cast<int64_t>(raw_band->GetImgOffset()), raw_band->GetPixelOffset(),
                      raw_band->GetLineOffset()});
  }
}

void check_raw_length(const std::string& path, int64_t file_size, GDALRasterBand& band,
                      const RawLayout& layout) {
  const int64_t end_offset = layout.image_offset +
                             std::max<int64_t>(layout.pixel_offset, 0) * (band.GetXSize() - 1) +
                             std::max<int64_t>(layout.line_offset, 0) * (band.GetYSize() - 1) +
                             GDALGetDataTypeSizeBytes(band.GetRasterDataType());
  require(end_offset <= file_size, "'{}' is truncated: its values need {} bytes, but it has {}",
          path, end_offset, file_size);
}

}  // namespace tidemark::flood
