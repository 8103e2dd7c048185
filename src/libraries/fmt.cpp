// The functions of fmt that its headers only declare.
#include <fmt/format-inl.h>

namespace fmt {

// locale_ref is in fmt::detail up to version 11, and in fmt afterwards.
using namespace detail;
template std::locale locale_ref::get<std::locale>() const;

template auto detail::thousands_sep_impl<char>(locale_ref) -> thousands_sep_result<char>;
template auto detail::decimal_point_impl<char>(locale_ref) -> char;
template auto detail::dragonbox::to_decimal(float) noexcept -> dragonbox::decimal_fp<float>;
template auto detail::dragonbox::to_decimal(double) noexcept -> dragonbox::decimal_fp<double>;

}  // namespace fmt
