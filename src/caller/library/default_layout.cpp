#include "caller/library/default_layout.hpp"

#include "caller/library/runtime.hpp"

namespace tarn::library {

detail::Point4 default_block(int rank, const detail::Point4& extents) {
  const std::string what = "finding the default layout";
  return checked(what, loops::layout_for(program(what), {.rank = rank, .extents = extents})).block;
}

}  // namespace tarn::library
