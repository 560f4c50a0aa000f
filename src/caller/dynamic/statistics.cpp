#include <limits>

#include "caller/dynamic/loops.hpp"
#include "tarn/files.hpp"
#include "tarn/reduce.hpp"

namespace tarn {

Statistics statistics(const std::string& name) {
  return dynamic::statistics(dynamic::Array::open(name));
}

Statistics dynamic::statistics(const Array& any) {
  return any.visit([](const auto& array) -> Statistics {
    constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
    if (array.domain().size() == 0) return {0, kNan, kNan, kNan};
    const auto [count, least, greatest, average] =
        reduce(array.domain(), std::tuple(nancount, nanmin, nanmax, nanmean),
               [=](Index i, Index j, Index k, Index l) { return array(i, j, k, l); });
    return {count, static_cast<long double>(least), static_cast<long double>(greatest), average};
  });
}

}  // namespace tarn
