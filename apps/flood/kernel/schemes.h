// The update rules for one face and one cell. They use only operations that IEEE 754 rounds
// exactly, so scalar and vector code give the same bits on every CPU.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "flood/kernel/hash.h"
#include "flood/kernel/model.h"

namespace tidemark::flood {

constexpr double kFixedPointUnitsPerCubicMetre = 1024;

// The constants of one step for faces of one orientation.
struct FaceCoefficients {
  double gravity;             // g dt / spacing
  double friction;            // 4 g dt n^2
  double wind;                // dt * wind stress / water density
  double outflow_limit;       // Largest discharge per metre of upstream depth.
  double depth_change;        // dt / spacing
  double fixed_point_volume;  // Volume per step and unit of discharge.
};

struct CellState {
  double bed;
  double depth;
};

// x^(-1/3) within 2e-5 for normal x > 0: an estimate from the exponent, then two Newton steps.
inline double approximate_inverse_cube_root(double value) {
  uint64_t third = std::bit_cast<uint64_t>(value) >> 2;
  third += third >> 2;
  third += third >> 4;
  third += third >> 8;
  third += third >> 16;
  double root = std::bit_cast<double>(0x553ef0ff00000000 - third);
  const double value_third = value * (1.0 / 3);
  root *= 4.0 / 3 - value_third * root * (root * root);
  return root * (4.0 / 3 - value_third * root * (root * root));
}

// The local-inertial equations with implicit Manning friction.
struct LocalInertialScheme {
  static constexpr double kDryDepthM = 1e-3;
  // In shallower water the wind stress is reduced in proportion to the depth.
  static constexpr double kFullWindDepthM = 1;

  // Positive discharge flows from `first` to `second`.
  static double compute_discharge(const FaceCoefficients& face, CellState first, CellState second,
                                  double discharge) {
    const double first_level = first.bed + first.depth;
    const double second_level = second.bed + second.depth;
    const double face_bed = std::max(first.bed, second.bed);
    const double flow_depth = std::max(first_level, second_level) - face_bed;
    const double depth = flow_depth > kDryDepthM ? flow_depth : kDryDepthM;
    const double wind_depth = depth < kFullWindDepthM ? depth : kFullWindDepthM;
    const double frictionless = discharge - face.gravity * depth * (second_level - first_level) +
                                face.wind * (wind_depth / kFullWindDepthM);
    const double root = approximate_inverse_cube_root(depth);
    const double root_cubed = root * root * root;
    const double drag = face.friction * std::abs(frictionless) * (root_cubed * root_cubed * root);
    const double unlimited = 2 * frictionless / (1 + std::sqrt(1 + drag));
    const double limited = std::min(std::max(unlimited, -face.outflow_limit * second.depth),
                                    face.outflow_limit * first.depth);
    const double open_discharge = face_bed < kWallElevationM ? limited : 0;
    return flow_depth > kDryDepthM ? open_discharge : 0;
  }

  static double add_net_inflow(const FaceCoefficients& face, double depth, double inflow,
                               double outflow) {
    return depth + face.depth_change * (inflow - outflow);
  }

  static double compute_mean(double first, double second) { return (first + second) / 2; }

  static uint64_t convert_to_volume(const FaceCoefficients& face, double discharge) {
    return static_cast<int64_t>(discharge * face.fixed_point_volume);
  }
};

// Makes all 64 bits of every word unpredictable. Requires a terrain without walls.
struct RandomScheme {
  static double combine_words(double first, double second, double third) {
    const uint64_t word = combine_hashes(
        std::bit_cast<uint64_t>(first),
        std::bit_cast<uint64_t>(second) + std::rotl(std::bit_cast<uint64_t>(third), 21));
    // The NaN of a tiled array's undeclared cells has bit 50 set, and no other may look like it.
    const uint64_t has_max_exponent = ((word >> 52 & 0x7ff) + 1) >> 11;
    return std::bit_cast<double>(word & ~(has_max_exponent << 50));
  }

  static double compute_discharge(const FaceCoefficients&, CellState first, CellState second,
                                  double discharge) {
    return combine_words(first.depth, second.depth, discharge);
  }

  static double add_net_inflow(const FaceCoefficients&, double depth, double inflow,
                               double outflow) {
    return combine_words(depth, inflow, outflow);
  }

  static double compute_mean(double first, double second) {
    return combine_words(first, second, 0);
  }

  static uint64_t convert_to_volume(const FaceCoefficients&, double discharge) {
    return std::bit_cast<uint64_t>(discharge);
  }
};

}  // namespace tidemark::flood
