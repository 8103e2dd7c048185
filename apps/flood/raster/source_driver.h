#pragma once

#include <exception>
#include <map>

#include "flood/raster/mosaic.h"

namespace tidemark::flood {

// A GDAL driver through which a mosaic reads a source with BandReader. So every source, at every
// level of nested mosaics, is checked and decoded like a file on its own. It is registered during
// its lifetime, which must exceed that of the mosaics.
class SourceDriver : public GDALDriver {
 public:
  // Throws std::runtime_error if the declarations of a source contradict those of the raster.
  using DeclarationCheck = std::function<void(const MosaicSource& source, GDALRasterBand& band)>;

  explicit SourceDriver(DeclarationCheck check_declarations);
  SourceDriver(const SourceDriver&) = delete;
  SourceDriver& operator=(const SourceDriver&) = delete;
  ~SourceDriver() override;

  SourceReplacer get_replacer();

  // Calls `action`, which uses GDAL. An error in a source takes precedence over its own.
  void run_action(const std::function<void()>& action) const;

 private:
  class SourceDataset;
  class SourceBand;

  std::optional<std::string> replace_source(const MosaicSource& source);
  GDALDataset* open_source(const std::string& name);
  // Keeps an exception of `action` from passing through GDAL.
  CPLErr capture_error(const std::function<void()>& action);

  DeclarationCheck check_declarations_;
  std::map<std::string, MosaicSource> sources_;
  int nesting_depth_ = 0;
  std::exception_ptr first_error_;
};

}  // namespace tidemark::flood
