// Scratch arrays, which live only in their step.
#pragma once

#include "tarn/array.hpp"

namespace tarn {
namespace detail {

AnyArray temporary(ElementType type, const AnyDomain& domain);

}  // namespace detail

// Makes an array of zeros that has no name, and is never saved. Only the step that is open on this
// thread can use it, and its handle throws once that has ended. Throws outside a step.
//
// Make it before the step's first loop. Like opening an array later, doing so afterwards has the
// nodes repeat the step's work so far. A step_async that has any is saved before the next begins.
template <ElementValue T, int Rank>
Array<T, Rank> temporary(const Domain<Rank>& domain) {
  return Array<T, Rank>(detail::temporary(element_type_of<T>, domain.erased()));
}

}  // namespace tarn
