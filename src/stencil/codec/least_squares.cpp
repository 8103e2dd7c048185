#include "stencil/codec/least_squares.h"

#include <cmath>

namespace tidemark {
namespace {

// A column counts as dependent if the earlier ones leave less than this fraction of it.
constexpr double kMinRelativeNorm = 1e-11;

Column scale_rows(Column column, const Column& weights) {
  for (size_t row = 0; row < column.size(); ++row) column[row] *= weights[row];
  return column;
}

}  // namespace

LeastSquares::LeastSquares(const std::vector<Column>& columns, Column target,
                           const Column& weights) {
  target = scale_rows(std::move(target), weights);
  std::vector<Column> basis;
  for (size_t index = 0; index < columns.size(); ++index) {
    Column remainder = scale_rows(columns[index], weights);
    const double original_norm = std::sqrt(compute_dot_product(remainder, remainder));
    Column projections;
    for (const Column& unit : basis) {
      projections.push_back(compute_dot_product(unit, remainder));
      subtract_multiple(remainder, projections.back(), unit);
    }
    const double norm = std::sqrt(compute_dot_product(remainder, remainder));
    if (norm <= kMinRelativeNorm * original_norm) continue;
    for (double& value : remainder) value *= 1 / norm;
    projections.push_back(norm);
    projected_target_.push_back(compute_dot_product(remainder, target));
    subtract_multiple(target, projected_target_.back(), remainder);
    basis.push_back(std::move(remainder));
    triangle_.push_back(std::move(projections));
    column_indices_.push_back(index);
  }
  squared_error_ = compute_dot_product(target, target);
}

Column LeastSquares::solve_triangle(Column values) const {
  for (size_t column = values.size(); column-- > 0;) {
    const double value = values[column] /= triangle_[column][column];
    for (size_t row = 0; row < column; ++row) values[row] -= triangle_[column][row] * value;
  }
  return values;
}

Column LeastSquares::compute_removal_costs() const {
  Column inverse_row_norms(triangle_.size());
  for (size_t column = 0; column < triangle_.size(); ++column) {
    Column unit(column + 1);
    unit[column] = 1;
    const Column inverse = solve_triangle(std::move(unit));
    for (size_t row = 0; row <= column; ++row)
      inverse_row_norms[row] += inverse[row] * inverse[row];
  }
  Column costs = solve_system();
  for (size_t row = 0; row < costs.size(); ++row) costs[row] *= costs[row] / inverse_row_norms[row];
  return costs;
}

// Givens rotations restore the triangular form.
void LeastSquares::remove_column(size_t index) {
  column_indices_.erase(column_indices_.begin() + static_cast<ptrdiff_t>(index));
  triangle_.erase(triangle_.begin() + static_cast<ptrdiff_t>(index));
  for (size_t row = index; row < triangle_.size(); ++row) {
    const double radius = std::hypot(triangle_[row][row], triangle_[row][row + 1]);
    const double cosine = triangle_[row][row] / radius;
    const double sine = triangle_[row][row + 1] / radius;
    const auto rotate_column = [&](Column& column) {
      const double upper = column[row];
      const double lower = column[row + 1];
      column[row] = cosine * upper + sine * lower;
      column[row + 1] = cosine * lower - sine * upper;
    };
    for (size_t column = row; column < triangle_.size(); ++column) rotate_column(triangle_[column]);
    rotate_column(projected_target_);
    triangle_[row].pop_back();
  }
  squared_error_ += projected_target_.back() * projected_target_.back();
  projected_target_.pop_back();
}

}  // namespace tidemark
