#include "flood/raster/source_driver.h"

#include <atomic>

#include "flood/raster/band_reader.h"
#include "flood/raster/dataset_opener.h"
#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

constexpr int kMaxBlockWidth = 1024;
constexpr int kMaxNestingDepth = 16;

// GDAL caches the sources of all mosaics by their names.
std::atomic<uint64_t> name_count = 0;

std::string create_unique_name() { return fmt::format("TIDEMARK_SOURCE_{}", ++name_count); }

}  // namespace

class SourceDriver::SourceBand : public GDALRasterBand {
 public:
  // Without a `reader`, the band has the values of `original`.
  SourceBand(SourceDriver& driver, GDALRasterBand& original, const BandReader* reader,
             double missing_value)
      : driver_(driver), original_(original), reader_(reader), missing_value_(missing_value) {
    eDataType = GDALDataTypeUnion(original.GetRasterDataType(), GDT_Float32);
    nBlockXSize = std::min(original.GetXSize(), kMaxBlockWidth);
    nBlockYSize = 1;
  }

  double GetNoDataValue(int* has_value) override {
    if (has_value != nullptr) *has_value = 1;
    return missing_value_;
  }

 protected:
  CPLErr IReadBlock(int block_column, int row, void* data) override {
    const int first_column = block_column * nBlockXSize;
    const int width = std::min(nBlockXSize, nRasterXSize - first_column);
    if (reader_ == nullptr) {
      return original_.RasterIO(GF_Read, first_column, row, width, 1, data, width, 1, eDataType, 0,
                                0, nullptr);
    }
    return driver_.capture_error([&] {
      std::vector<double> values(width);
      reader_->read_row(row, first_column, values);
      // The mosaic skips only one value, so the band's own no-data value is replaced unless the
      // mosaic overrides it.
      for (double& value : values) {
        const bool is_no_data = std::isnan(missing_value_) && reader_->is_no_data(value);
        if (std::isnan(value) || is_no_data) value = missing_value_;
      }
      GDALCopyWords(values.data(), GDT_Float64, sizeof(double), data, eDataType,
                    GDALGetDataTypeSizeBytes(eDataType), width);
    });
  }

 private:
  SourceDriver& driver_;
  GDALRasterBand& original_;
  const BandReader* reader_;
  double missing_value_;
};

class SourceDriver::SourceDataset : public GDALDataset {
 public:
  SourceDataset(SourceDriver& driver, const MosaicSource& source)
      : original_(open_mosaic_source(source.name, source.open_options.List())) {
    require(source.band_number >= 1 && source.band_number <= original_->GetRasterCount(),
            "a VRT refers to band {} of '{}', which has {} bands", source.band_number, source.name,
            original_->GetRasterCount());
    GDALRasterBand& selected_band = *original_->GetRasterBand(source.band_number);
    driver.check_declarations_(source, selected_band);
    const auto open_again = [&](CSLConstList options) {
      const CPLStringList all_options(CSLMerge(CSLDuplicate(source.open_options.List()), options));
      return open_mosaic_source(source.name, all_options.List());
    };
    reader_.emplace(source.name, selected_band, open_again, driver.get_replacer());
    nRasterXSize = original_->GetRasterXSize();
    nRasterYSize = original_->GetRasterYSize();
    for (GDALRasterBand* band : original_->GetBands()) {
      SetBand(band->GetBand(),
              new SourceBand(driver, *band, band == &selected_band ? &*reader_ : nullptr,
                             source.no_data_value.value_or(NAN)));
    }
  }

  // A dataset in memory replaces a file that GDAL misreads.
  bool changes_values() const {
    return reader_->changes_values() || EQUAL(original_->GetDriverName(), "MEM");
  }

 private:
  GDALDatasetUniquePtr original_;
  std::optional<BandReader> reader_;
};

SourceDriver::SourceDriver(DeclarationCheck check_declarations)
    : check_declarations_(std::move(check_declarations)) {
  SetDescription(create_unique_name().c_str());
  GDALDriver::SetMetadataItem(GDAL_DCAP_RASTER, "YES");
  pfnOpenWithDriverArg = [](GDALDriver* driver, GDALOpenInfo* file) {
    return static_cast<SourceDriver*>(driver)->open_source(file->pszFilename);
  };
  GetGDALDriverManager()->RegisterDriver(this);
}

SourceDriver::~SourceDriver() { GetGDALDriverManager()->DeregisterDriver(this); }

SourceReplacer SourceDriver::get_replacer() {
  return std::bind_front(&SourceDriver::replace_source, this);
}

std::optional<std::string> SourceDriver::replace_source(const MosaicSource& source) {
  // An ASCII grid is slow to open, so it waits until a cell is needed. An absent source is an error
  // only then.
  if (const std::string format = identify_format(source.name);
      !format.empty() && format != "AAIGrid") {
    require(++nesting_depth_ <= kMaxNestingDepth,
            "'{}' is nested in more than {} VRTs, or is its own source", source.name,
            kMaxNestingDepth);
    const bool changes_values = SourceDataset(*this, source).changes_values();
    --nesting_depth_;
    // GDAL reads the other sources faster, and from their overviews.
    if (!changes_values) return std::nullopt;
  }
  return sources_.emplace(create_unique_name(), source).first->first;
}

GDALDataset* SourceDriver::open_source(const std::string& name) {
  GDALDataset* dataset = nullptr;
  if (const auto source = sources_.find(name); source != sources_.end()) {
    capture_error([&] { dataset = new SourceDataset(*this, source->second); });
  }
  return dataset;
}

CPLErr SourceDriver::capture_error(const std::function<void()>& action) {
  try {
    action();
    return CE_None;
  } catch (const std::exception& error) {
    if (!first_error_) first_error_ = std::current_exception();
    CPLError(CE_Failure, CPLE_AppDefined, "%s", error.what());
    return CE_Failure;
  }
}

void SourceDriver::run_action(const std::function<void()>& action) const {
  try {
    action();
  } catch (const std::runtime_error&) {
    if (!first_error_) throw;
  }
  if (first_error_) std::rethrow_exception(first_error_);
}

}  // namespace tidemark::flood
