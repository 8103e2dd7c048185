#include "flood/raster/source_files.h"

#include <cpl_minixml.h>
#include <cpl_virtualmem.h>

#include <cmath>
#include <filesystem>
#include <fstream>

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

bool is_classic_netcdf_file(const char* path) {
  std::array<char, 3> signature{};
  std::ifstream(path).read(signature.data(), signature.size());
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
void check_netcdf_length(const char* path) {
  constexpr const char* kImagePath = "/vsimem/length_check.nc";
  const uintmax_t size = std::filesystem::file_size(path);
  const std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> file(VSIFOpenL(path, "rb"), VSIFCloseL);
  const std::unique_ptr<CPLVirtualMem, decltype(&CPLVirtualMemFree)> image(
      CPLVirtualMemFileMapNew(file.get(), 0, size, VIRTUALMEM_READONLY, nullptr, nullptr),
      CPLVirtualMemFree);
  require(image != nullptr, "cannot map '{}': {}", path, CPLGetLastErrorMsg());
  auto* bytes = static_cast<GByte*>(CPLVirtualMemGetAddr(image.get()));
  VSIFCloseL(VSIFileFromMemBuffer(kImagePath, bytes, size, FALSE));
  const bool is_complete = can_read_all_variables(kImagePath);
  VSIUnlink(kImagePath);
  require(is_complete, "'{}' is truncated: its variables end beyond its {} bytes", path, size);
}

}  // namespace

void check_file_lengths(GDALDataset& dataset) {
  const CPLStringList paths(dataset.GetFileList());
  for (int index = 0; index < paths.size(); ++index) {
    if (is_classic_netcdf_file(paths[index])) check_netcdf_length(paths[index]);
  }
}

SourceCoverage::SourceCoverage(GDALRasterBand& band) {
  for (CSLConstList source = band.GetMetadata("vrt_sources"); source && *source; ++source) {
    const CPLXMLTreeCloser tree(CPLParseXMLString(CPLParseNameValue(*source, nullptr)));
    const CPLXMLNode* window = CPLGetXMLNode(tree.get(), "DstRect");
    if (window == nullptr) {
      windows_.clear();
      return;
    }
    const auto get_number = [&](const char* name) {
      return CPLAtof(CPLGetXMLValue(window, name, "0"));
    };
    const double row = get_number("yOff");
    const double column = get_number("xOff");
    windows_.push_back({std::llround(row), std::llround(row + get_number("ySize")),
                        std::llround(column), std::llround(column + get_number("xSize"))});
  }
}

void SourceCoverage::clear_uncovered_cells(int64_t row, int64_t first_column,
                                           std::span<uint8_t> mask) const {
  if (windows_.empty()) return;
  std::vector<bool> is_covered(mask.size());
  const auto locate_column = [&](int64_t column) {
    return is_covered.begin() + std::clamp<int64_t>(column - first_column, 0, std::ssize(mask));
  };
  for (const Window& window : windows_) {
    if (row < window.first_row || row >= window.end_row) continue;
    std::fill(locate_column(window.first_column), locate_column(window.end_column), true);
  }
  for (size_t index = 0; index < mask.size(); ++index) {
    if (!is_covered[index]) mask[index] = 0;
  }
}

}  // namespace tidemark::flood
