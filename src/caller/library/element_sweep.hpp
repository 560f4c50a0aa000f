// One sweep of a stencil as an ordinary loop, whose iterations gather their own neighbourhoods.
#pragma once

#include <vector>

#include "worker/code_address.hpp"
#include "worker/stencil/plan.hpp"

namespace tarn::library {

struct ElementSweep {
  worker::CodeAddress by_tiles;
  stencil_form::Pass pass;
  std::vector<ElementType> types;  // Of the pass's arrays.
  detail::Point4 extents{};
  std::vector<std::byte> body;
  TARN_FIELDS(by_tiles, pass, types, extents, body)

  // For detail::load_element_sweep().
  std::vector<std::byte> packed() const;
};

}  // namespace tarn::library
