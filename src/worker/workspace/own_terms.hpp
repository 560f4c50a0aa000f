// Increments that iterations have made to their own elements, at most one each, in a draft of
// terms.
#pragma once

#include "worker/workspace/draft.hpp"
#include "worker/workspace/increments.hpp"

namespace tarn::workspace {

// The type of a draft of terms for an array's type.
inline ElementType type_of_terms(ElementType type) {
  return is_float(type) ? ElementType::float64 : ElementType::uint64;
}

// Moves to the list all of the terms, or just those for elements that it has already.
void list_own_terms(const OpenArray& array, const DenseWrites& terms, TermList& list);
void list_own_terms_beside(const OpenArray& array, const DenseWrites& terms, TermList& list);

// Gives each element of `block` its old value plus its term, as add_terms() would. `old` may be
// `block`.
void add_own_terms(const OpenArray& array, const DenseWrites& terms, const std::byte* old,
                   std::byte* block);

}  // namespace tarn::workspace
