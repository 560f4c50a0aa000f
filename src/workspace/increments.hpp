// Sums of `+=` that lose nothing, so that their order doesn't matter.
//
// A *term* is an increment as it is summed: an integer's bits, or for both float types a double's.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "workspace/array.hpp"
#include "workspace/memory.hpp"

namespace tarn::workspace {

inline bool is_float(ElementType type) { return type >= ElementType::float32; }

inline Bits term_of(ElementType type, Bits value) {
  return type == ElementType::float32 ? detail::to_bits<double>(detail::from_bits<float>(value))
                                      : value;
}

// The element that results from adding terms to one.
Bits add_terms(ElementType type, Bits value, std::span<const Bits> terms);

// The terms for one element. Adding one keeps their number small.
using Terms = absl::InlinedVector<Bits, 1>;
void merge_term(ElementType type, Terms& terms, Bits term);

struct TermList {
  std::vector<std::uint32_t> offsets;
  std::vector<Bits> terms;  // On its way to another worker, a single one stands for all.
  TARN_FIELDS(offsets, terms)
};

// The terms for one block. Once they are many they are merged by element, which bounds their
// memory.
class Increments {
 public:
  explicit Increments(const codec::BlockShape& shape)
      : type_(shape.type), elements_(shape.elements()) {}

  // Returns how many more terms' worth of memory it holds now.
  std::ptrdiff_t add(std::uint32_t offset, Bits term) {
    if (!high_.empty()) return add_merged(offset, term);
    list(offset, term);
    return listed_.terms.size() < elements_ ? 1 : 1 + merge_listed();
  }
  void add(TermList more);

  // At least the number of elements that have terms.
  std::size_t count() const { return high_.size() + listed_.terms.size(); }

  TermList take();

  // Adds the terms to the elements that `load` gives, passing the results to `store`.
  void apply(absl::FunctionRef<Bits(std::uint32_t)> load,
             absl::FunctionRef<void(std::uint32_t, Bits)> store);

 private:
  void list(std::uint32_t offset, Bits term) {
    listed_.offsets.push_back(offset);
    listed_.terms.push_back(term);
  }
  std::ptrdiff_t add_merged(std::uint32_t offset, Bits term);
  void add_merged(const TermList& list);
  std::ptrdiff_t merge_listed();
  Bits nothing() const;

  ElementType type_;
  std::size_t elements_;
  TermList listed_;
  // Each element's sum is high + low + its listed terms. Integers need only `high_`.
  std::span<Bits> high_;
  std::span<double> low_;
  std::optional<BlockMemory> sums_;  // Holds both, in huge pages, as they are touched at random.
};

}  // namespace tarn::workspace
