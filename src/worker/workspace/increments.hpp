// The increments and limits of a block, merged so that nothing is lost and their order doesn't
// matter.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "worker/workspace/array.hpp"
#include "worker/workspace/memory.hpp"
#include "worker/workspace/terms.hpp"

namespace tarn::workspace {

struct TermList {
  std::vector<std::uint32_t> offsets;
  std::vector<Bits> terms;  // A single one stands for all.
  TARN_FIELDS(offsets, terms)

  bool is_uniform() const { return terms.size() == 1; }
  Bits term(std::size_t k) const { return terms[is_uniform() ? 0 : k]; }
  void append(const TermList& more);
};

inline constexpr std::size_t kTermBytes = sizeof(std::uint32_t) + sizeof(Bits);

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
  // Once some of its kind have been merged, one more can be at once. False if a part of it had to
  // be listed. It is quicker if the thread `is_plain`, and so has the default modes.
  bool merges(std::uint32_t offset) const {
    return offset < kLowering ? !high_.empty() : !limits_.empty();
  }
  [[gnu::always_inline]] bool add_merged(std::uint32_t offset, Bits term, bool is_plain) {
    if (offset >= kLowering) {
      Bits& limit = limits_[(offset & ~kTags) + (offset < kRaising ? 0 : elements_)];
      limit = std::max(limit, term);
      return true;
    }
    if (!is_float(type_)) {
      high_[offset] += term;
      return true;
    }
    // A sum of -0 would pass for no term at all, but it makes a NaN the standard one.
    const bool would_vanish = term == detail::to_bits(-0.0) && high_[offset] == term;
    if (is_plain && !would_vanish && add_quickly(high_[offset], low_[offset], term)) return true;
    const Bits rest = would_vanish ? term : add_to_pair(high_[offset], low_[offset], term);
    if (rest != 0) [[unlikely]]
      list(offset, rest);
    return rest == 0;
  }
  // Lists them, and merges when it is time.
  void add(TermList more);

  // At least the number of elements that have terms.
  std::size_t count() const { return high_.size() + limits_.size() + listed_.offsets.size(); }
  std::size_t listed_bytes() const {
    return std::span(listed_.offsets).size_bytes() + std::span(listed_.terms).size_bytes();
  }
  std::size_t merged_bytes() const {
    return (high_.size() + low_.size() + limits_.size()) * sizeof(Bits);
  }

  TermList take();

  // Adds the terms to the elements that `load` gives, then lowers them, and then raises them. It
  // passes each result to `store`.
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
  bool is_merged() const { return !high_.empty() || !limits_.empty(); }
  void begin_merging(std::uint32_t offset);
  void condense_listed();

  ElementType type_;
  std::size_t elements_;
  std::size_t ripe_at_ = elements_;
  TermList listed_;
  // Each element's sum is high + low + its listed terms. Integers need only `high_`.
  std::span<Bits> high_;
  std::span<Bits> low_;
  std::optional<BlockMemory> sums_;  // Holds both, in huge pages, as they are touched at random.
  std::vector<Bits> limits_;         // Those that lower, and then those that raise.
};

}  // namespace tarn::workspace
