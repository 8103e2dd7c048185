// The inputs of a simulation: terrain, discretization and forcing.
#pragma once

#include <cstdint>
#include <vector>

#include "flood/kernel/grid.h"

namespace tidemark::flood {

constexpr double kGravity = 9.81;

// Cells with a bed at or above this elevation are walls. The kernel skips them.
constexpr double kWallElevationM = 50;

// Bed elevation in metres, positive up. Cells below 0 start filled to level 0. The outermost
// cells are the boundary: those that are not walls follow the surge level.
class Terrain {
 public:
  virtual ~Terrain() = default;

  virtual Rectangle get_extent() const = 0;
  virtual double get_bed(int64_t row, int64_t column) const = 0;
  // The columns of `row` whose bed is below 0. The default evaluates every cell.
  virtual std::vector<Range> find_wet_runs(int64_t row) const;
};

// Intensity rises smoothly from 0 to 1 and falls back within `duration_s`, periodically. The surge
// is proportional to it, and the wind varies between half of its peak speed and all of it.
struct Storm {
  double duration_s = 1;
  double peak_surge_m = 0;
  double peak_east_wind_m_s = 0;  // Velocity toward the east.
  double peak_south_wind_m_s = 0;
};

// These select Kernel and StagedKernel.
enum class TimeScheme { kBuffered, kStaged };

struct Model {
  const Terrain* terrain = nullptr;  // Not owned.
  double cell_width_m = 1;
  double cell_height_m = 1;
  double time_step_s = 1;
  double manning_coefficient = 0;
  Storm storm;
  // Number of times that each row's arithmetic is executed. Does not change the result.
  int work_factor = 1;
  // Number of OpenMP threads of each kernel. Does not change the result.
  int thread_count = 1;
  // All workers add their inflows to one counter in each step. Does not change the result.
  bool has_global_counter = false;
  // Replaces the physics by a hash over the same stencil, so that changes do not compress.
  bool is_random = false;
  TimeScheme time_scheme = TimeScheme::kBuffered;
  // The `staged` scheme gathers a coarse field every this many steps.
  int64_t field_interval = 500;
};

// A time step that satisfies the Courant condition in water of up to `max_depth_m`.
double compute_stable_time_step(double cell_width_m, double cell_height_m, double max_depth_m);

// Writes the bed and the initial depth of `part` into a zero-filled grid.
void initialize_part(const Terrain& terrain, const GridView& grid, const Rectangle& part);

}  // namespace tidemark::flood
