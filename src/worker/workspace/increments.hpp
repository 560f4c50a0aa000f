// Sums of `+=` that lose nothing, so that their order doesn't matter.
//
// A *term* is an increment as it is summed: an integer's bits, or for both float types a double's.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cmath>
#include <optional>
#include <span>
#include <vector>

#include "worker/workspace/array.hpp"
#include "worker/workspace/memory.hpp"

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
  std::vector<Bits> terms;  // A single one stands for all.
  TARN_FIELDS(offsets, terms)

  bool is_uniform() const { return terms.size() == 1; }
  Bits term(std::size_t k) const { return terms[is_uniform() ? 0 : k]; }
  void append(const TermList& more);
};

inline constexpr std::size_t kTermBytes = sizeof(std::uint32_t) + sizeof(Bits);

// Adds `term` to `sum` and returns what rounding dropped, or changes nothing and returns the whole
// term if the sum would not be finite.
inline double add_exactly(double& sum, double term) {
  const double rounded = sum + term;
  const double from_term = rounded - sum;
  const double dropped = (sum - (rounded - from_term)) + (term - from_term);
  if (dropped != 0 && !std::isfinite(dropped)) [[unlikely]]
    return term;
  sum = rounded;
  return dropped;
}

// The terms for one block. Once they are many they are merged by element, which bounds their
// memory.
class Increments {
 public:
  explicit Increments(const codec::BlockShape& shape)
      : type_(shape.type), elements_(shape.elements()) {}

  // Returns about how many more bytes it holds.
  std::size_t list(std::uint32_t offset, Bits term) {
    listed_.offsets.push_back(offset);
    if (listed_.is_uniform() && listed_.terms.front() == term) return sizeof offset;
    return list_term(term);
  }
  // Whether so many are listed that they should be merged.
  bool is_ripe() const { return listed_.offsets.size() >= ripe_at_; }
  void merge();
  // Once some have been merged, one more can be at once. False if a part of it had to be listed.
  bool is_merged() const { return !high_.empty(); }
  bool add_merged(std::uint32_t offset, Bits term) {
    if (!is_float(type_)) {
      high_[offset] += term;
      return true;
    }
    auto high = detail::from_bits<double>(high_[offset]);
    double dropped = add_exactly(high, detail::from_bits<double>(term));
    high_[offset] = detail::to_bits(high);
    if (dropped != 0) dropped = add_exactly(low_[offset], dropped);
    if (dropped != 0) [[unlikely]]
      list(offset, detail::to_bits(dropped));
    return dropped == 0;
  }
  // Lists them, and merges when it is time.
  void add(TermList more);

  // At least the number of elements that have terms.
  std::size_t count() const { return high_.size() + listed_.offsets.size(); }
  std::size_t listed_bytes() const {
    return std::span(listed_.offsets).size_bytes() + std::span(listed_.terms).size_bytes();
  }
  std::size_t merged_bytes() const { return high_.size_bytes() + low_.size_bytes(); }

  TermList take();

  // Adds the terms to the elements that `load` gives, passing the results to `store`.
  void apply(absl::FunctionRef<Bits(std::uint32_t)> load,
             absl::FunctionRef<void(std::uint32_t, Bits)> store);

 private:
  std::size_t list_term(Bits term) {
    std::vector<Bits>& terms = listed_.terms;
    const std::size_t before = terms.size();
    if (listed_.is_uniform()) [[unlikely]]
      terms.resize(listed_.offsets.size() - 1, Bits{terms.front()});
    terms.push_back(term);
    return sizeof(std::uint32_t) + (terms.size() - before) * sizeof term;
  }
  Bits nothing() const;

  ElementType type_;
  std::size_t elements_;
  std::size_t ripe_at_ = elements_;
  TermList listed_;
  // Each element's sum is high + low + its listed terms. Integers need only `high_`.
  std::span<Bits> high_;
  std::span<double> low_;
  std::optional<BlockMemory> sums_;  // Holds both, in huge pages, as they are touched at random.
};

}  // namespace tarn::workspace
