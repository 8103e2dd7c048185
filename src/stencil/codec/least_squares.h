// Weighted least squares by modified Gram-Schmidt. The normal equations would lose the precision
// that an exact linear relation between arrays needs.
#pragma once

#include "stencil/codec/vector_math.h"

namespace tidemark {

// The triangular system for those of a matrix's columns that are linearly independent.
class LeastSquares {
 public:
  // Scales row i of `columns` and `target` by weights[i].
  LeastSquares(const std::vector<Column>& columns, Column target, const Column& weights);

  // The indices in `columns` of the remaining columns. The other functions use this order.
  const std::vector<size_t>& get_column_indices() const { return column_indices_; }
  Column solve_system() const { return solve_triangle(projected_target_); }
  double get_squared_error() const { return squared_error_; }
  // For each column, the increase of the squared error if it is removed.
  Column compute_removal_costs() const;
  void remove_column(size_t index);

 private:
  // Solves the leading rows and columns, as many as `values` has.
  Column solve_triangle(Column values) const;

  std::vector<size_t> column_indices_;
  // Each column has the entries down to the diagonal.
  std::vector<Column> triangle_;
  Column projected_target_;
  double squared_error_ = 0;
};

}  // namespace tidemark
